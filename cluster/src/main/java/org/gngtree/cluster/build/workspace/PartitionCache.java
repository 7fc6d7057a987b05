package org.gngtree.cluster.build.workspace;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.tree.OpenNodeForecast;
import org.gngtree.core.tree.SampleSelectors;
import org.jspecify.annotations.Nullable;

/** The state of the partitions that this worker has scanned for one build, and what they share. Thread-safe. */
public final class PartitionCache {
    final NodeContext node;
    final BlobStore store;
    final EditCache edits;
    final BuildInput input;
    final SharedValues values;
    final CacheBudget budget;

    /** The most rows in a piece of {@link SelectedSample}. */
    final int pieceRowCount;

    private final Map<Integer, PartitionState> states = new ConcurrentHashMap<>();
    private final Memoizer<Integer, SampleSelectors> selectorsByLevel = new Memoizer<>();
    private final Memoizer<Integer, SampleSelectors> retentionByLevel = new Memoizer<>();
    private final Memoizer<Integer, List<Boolean>> samplePreloads = new Memoizer<>();

    PartitionCache(NodeContext node, BlobStore store, EditCache edits, BuildInput input, SharedValues values) {
        this.node = node;
        this.store = store;
        this.edits = edits;
        this.input = input;
        this.values = values;
        this.budget = new CacheBudget(node, input.rowCount(), input.dimension(), input.columns());
        this.pieceRowCount =
                (int) Math.ceilDiv(node.settings().transferBytes(), BuildSizing.estimateRowBytes(1, input.dimension()));
    }

    public PartitionState getState(int partitionIndex) {
        return states.computeIfAbsent(
                partitionIndex,
                index -> new PartitionState(this, input.partitions().get(index)));
    }

    /** Loads the samples of {@code partitionIndexes} in parallel, once per level. A failure shows again when that sample is used. */
    public void preloadSamples(BuildJob job, int levelCount, List<Integer> partitionIndexes) {
        // If the sender is unreachable, this fails once instead of once per partition.
        values.getLevels(job, levelCount);
        getSelectors(job, levelCount);
        samplePreloads.getValue(
                levelCount,
                () -> node.tasks()
                        .mapParallel(
                                partitionIndexes,
                                node.getTaskSlotCount(),
                                index -> tryLoadSample(job, levelCount, index)));
    }

    private boolean tryLoadSample(BuildJob job, int levelCount, int partitionIndex) {
        return Tasks.tryAction(
                "Loading a sample",
                () -> getState(partitionIndex).getSamples().selectRows(job, levelCount, new int[0]));
    }

    /** Returns the selectors of the open nodes after {@code levelCount} levels. */
    SampleSelectors getSelectors(BuildJob job, int levelCount) {
        return selectorsByLevel.getValue(
                levelCount,
                () -> SampleSelectors.selectSamples(input.parameters(), values.getOpenNodes(job, levelCount)));
    }

    /**
     * Selects the rows to retain in the pass that ends after {@code levelCount} levels: all rows of the tree nodes of {@code forecast} if
     * they are few, and otherwise the candidates for their samples. Returns null if there are none.
     */
    public @Nullable SampleSelectors selectRetainedRows(BuildJob job, int levelCount, OpenNodeForecast forecast) {
        if (forecast.treeNodeIds().length == 0) {
            return null;
        }
        return retentionByLevel.getValue(levelCount, () -> createRetention(job, levelCount, forecast));
    }

    private SampleSelectors createRetention(BuildJob job, int levelCount, OpenNodeForecast forecast) {
        if (budget.shouldRetainRows((double) forecast.rowCount() / input.rowCount())) {
            return SampleSelectors.selectAllRows(forecast.treeNodeIds());
        }
        return SampleSelectors.selectCandidates(
                input.parameters(),
                values.getLevels(job, levelCount).getLast(),
                values.getOpenNodes(job, levelCount - 1),
                input.subtreeRowLimit(),
                forecast.treeNodeIds());
    }
}
