package org.gngtree.benchmarks.routing;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.TreeHash;
import org.gngtree.core.tree.UpperTree;

/**
 * The manifest of a sample, with the subtrees and shards of the whole dataset: its row limit is scaled down like its rows. Its regions
 * enclose only the sample, and so are too small.
 */
final class SyntheticManifest {
    private static final int MAX_TRAINING_ROW_COUNT = 32_768;

    private SyntheticManifest() {}

    /** The ids of {@code sample} must be its row indexes. */
    static Manifest create(RowBlock sample, long subtreeRowLimit) {
        int rowCount = sample.getRowCount();
        UpperTree tree = UpperTree.createRoot(
                new TreeParameters(1, 1), sample.getDimension(), rowCount, 0, rowCount - 1, subtreeRowLimit);
        int[] nodeIds = new int[rowCount];
        while (tree.getOpenNodeIds().length > 0) {
            RowGroups groups = RowGroups.sort(nodeIds, tree.getTreeNodeCount(), 0);
            Level level = new Level(
                    tree.getOpenNodeIds(),
                    Arrays.stream(tree.getOpenNodeIds())
                            .parallel()
                            .mapToObj(nodeId -> trainSplitter(copyRows(sample, groups, nodeId, MAX_TRAINING_ROW_COUNT)))
                            .toList(),
                    tree.getTreeNodeCount());
            level.assignRows(sample, nodeIds);
            tree = tree.grow(
                    List.of(level), NodeStatistics.countRows(new AssignedRows(sample, nodeIds), List.of(level)));
        }
        RowGroups groups = RowGroups.sort(nodeIds, tree.getTreeNodeCount(), 0);
        ShardPlan plan = ShardPlan.pack(tree, subtreeRowLimit);
        List<ShardSummary> summaries = IntStream.range(0, plan.getShardCount())
                .mapToObj(shard -> Arrays.stream(plan.getTreeNodeIds(shard))
                        .mapToObj(nodeId -> summarizeRows(copyRows(sample, groups, nodeId, rowCount)))
                        .toList())
                .map(subtrees -> ShardSummary.create(IndexFormat.RELOCATABLE, subtrees, 0, 0))
                .toList();
        return Manifest.create(tree, subtreeRowLimit, summaries);
    }

    /** The leaf size asks for the largest number of children, which every upper tree node has. */
    private static Splitter trainSplitter(RowBlock rows) {
        int rowCount = rows.getRowCount();
        TreeParameters parameters = new TreeParameters(1, Math.max(1, 2 * rowCount / Splitter.MAX_CHILD_COUNT));
        NodeSpec spec = NodeSpec.createRoot(parameters, rowCount, rows.getId(0), rows.getId(rowCount - 1));
        return Objects.requireNonNull(
                SubtreeBuilder.build(parameters, spec, rows).root().splitter());
    }

    private static SubtreeSummary summarizeRows(RowBlock rows) {
        Region region = Region.encloseRows(rows, Hyperbox.ofRows(rows, 0, rows.getRowCount()));
        return new SubtreeSummary(new byte[TreeHash.SIZE_BYTES], rows.getRowCount(), 1, 1, region, 0);
    }

    private static RowBlock copyRows(RowBlock sample, RowGroups groups, int nodeId, int maxRowCount) {
        int start = groups.getStart(nodeId);
        int rowCount = Math.min(maxRowCount, groups.getStart(nodeId + 1) - start);
        RowBlock rows = new RowBlock(sample.getDimension(), rowCount);
        rows.addRows(sample, groups.getRowIndexes(), start, start + rowCount);
        return rows;
    }
}
