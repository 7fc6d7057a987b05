package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shuffle.NodeStatistics;

/** Builds trees in memory, either as one subtree or by the steps of a cluster build. */
public final class TreeFixtures {
    private TreeFixtures() {}

    /** Returns the same subtree with its rows stored in leaf order. */
    public static Subtree copyInLeafOrder(Subtree subtree) {
        return new Subtree(
                subtree.root(),
                subtree.copyRows(subtree.root(), new RowBlock(subtree.rows().getDimension(), 0)));
    }

    /** Builds one subtree from a shuffled copy of {@code rows}, whose ids ascend. */
    public static Subtree buildWholeTree(TreeParameters parameters, RowBlock rows, Random random) {
        long[] ids = rows.getIds();
        return SubtreeBuilder.build(
                parameters,
                NodeSpec.createRoot(parameters, rows.getRowCount(), ids[0], ids[rows.getRowCount() - 1]),
                shuffleRows(rows, random));
    }

    public static String computeDigest(TreeParameters parameters, RowBlock rows) {
        return HexFormat.of()
                .formatHex(
                        buildWholeTree(parameters, rows, new Random(0)).root().hash());
    }

    /** Grows the upper tree of {@code rows}, whose ids ascend, with every result sent through its encoding. */
    public static UpperTree growUpperTree(
            TreeParameters parameters, RowBlock rows, int subtreeRowLimit, int maxTaskRowCount, Random random) {
        int rowCount = rows.getRowCount();
        UpperTree tree = UpperTree.createRoot(
                parameters,
                rows.getDimension(),
                rowCount,
                rowCount == 0 ? 0 : rows.getId(0),
                rowCount == 0 ? -1 : rows.getId(rowCount - 1),
                subtreeRowLimit);
        RowBlock shuffled = shuffleRows(rows, random);
        UpperTree grown = new UpperTreeDriver(tree)
                .growTree(
                        new UpperTreeDriver.Executor() {
                            @Override
                            public long computeMaxTaskRowCount() {
                                return maxTaskRowCount;
                            }

                            @Override
                            public List<TrainedNode> runWave(UpperTree counted, TrainingWave wave) {
                                return TreeFixtures.runWave(wave, shuffled);
                            }

                            @Override
                            public NodeCounts countRows(UpperTree counted, List<Level> levels, boolean areLikelyLast) {
                                return TreeFixtures.countRows(shuffled, levels);
                            }
                        },
                        UpperTreeDriver.Listener.NONE);
        return UpperTree.fromBytes(grown.toBytes());
    }

    static List<TrainedNode> runWave(TrainingWave wave, RowBlock rows) {
        GroupedRows samples = wave.groupSamples(AssignedRows.createAtRoot(rows), 0);
        return IntStream.range(0, wave.getTasks().size())
                .mapToObj(index -> TrainedNode.fromBytes(
                        wave.runTask(index, copyRows(samples, index)).toBytes()))
                .toList();
    }

    static NodeStatistics countRows(RowBlock rows, List<Level> levels) {
        return NodeStatistics.countRows(assignRows(rows, levels), levels);
    }

    static AssignedRows assignRows(RowBlock rows, List<Level> levels) {
        AssignedRows assigned = AssignedRows.createAtRoot(rows);
        assigned.applyLevels(levels);
        return assigned;
    }

    /** Returns the function that builds the subtree of an unsplit node of {@code tree}. */
    public static IntFunction<Subtree> createSubtreeBuilder(UpperTree tree, RowBlock rows) {
        GroupedRows groups = assignRows(rows, tree.getLevels()).groupByNode(tree.getTreeNodeCount());
        return treeNodeId ->
                SubtreeBuilder.build(tree.getParameters(), tree.getSpec(treeNodeId), copyRows(groups, treeNodeId));
    }

    static String computeDigest(UpperTree tree, RowBlock rows) {
        return HexFormat.of().formatHex(hashNode(tree, UpperTree.ROOT_NODE_ID, createSubtreeBuilder(tree, rows)));
    }

    private static byte[] hashNode(UpperTree tree, int treeNodeId, IntFunction<Subtree> builder) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter == null) {
            return builder.apply(treeNodeId).root().hash();
        }
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        return TreeHash.hashInnerNode(
                splitter,
                child -> tree.getSpec(childNodeIds[child]).rowCount() == 0
                        ? null
                        : hashNode(tree, childNodeIds[child], builder));
    }

    private static RowBlock copyRows(GroupedRows groups, int group) {
        RowBlock copy = new RowBlock(groups.rows().getDimension(), 0);
        groups.appendRows(group, copy);
        return copy;
    }

    private static RowBlock shuffleRows(RowBlock rows, Random random) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, rows.getRowCount()).boxed().toList());
        Collections.shuffle(order, random);
        RowBlock shuffled = new RowBlock(rows.getDimension(), 0);
        order.forEach(row -> shuffled.addRow(rows, row));
        return shuffled;
    }
}
