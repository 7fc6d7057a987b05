package org.gngtree.cluster.build.workspace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.tree.SampleSelectors;

/** The state of the partitions that this worker has scanned for one build, and what they share. Thread-safe. */
public final class PartitionCache {
    final BlobStore store;
    final BuildInput input;
    final SharedValues values;
    final CacheBudget budget;

    /** The most rows in a piece of {@link SelectedSample}. */
    final int pieceRowCount;

    private final Map<Integer, PartitionState> states = new ConcurrentHashMap<>();
    private final Memoizer<Integer, SampleSelectors> selectorsByLevel = new Memoizer<>();
    private final Memoizer<Integer, SampleSelectors> candidateSelectorsByLevel = new Memoizer<>();

    PartitionCache(NodeContext node, BlobStore store, BuildInput input, SharedValues values) {
        this.store = store;
        this.input = input;
        this.values = values;
        this.budget = new CacheBudget(node, input.rowCount(), input.dimension());
        this.pieceRowCount =
                (int) Math.ceilDiv(node.settings().transferBytes(), BuildSizing.estimateRowBytes(1, input.dimension()));
    }

    public PartitionState getState(int partitionIndex) {
        return states.computeIfAbsent(
                partitionIndex,
                index -> new PartitionState(this, input.partitions().get(index)));
    }

    /** Returns the selectors of the open nodes after {@code levelCount} levels. */
    SampleSelectors getSelectors(BuildJob job, int levelCount) {
        return selectorsByLevel.getValue(
                levelCount,
                () -> SampleSelectors.selectSamples(input.parameters(), values.getOpenNodes(job, levelCount)));
    }

    /** Returns selectors that normally include those of {@link #getSelectors}, and are known before the child statistics. */
    public SampleSelectors getCandidateSelectors(BuildJob job, int levelCount) {
        return candidateSelectorsByLevel.getValue(
                levelCount,
                () -> SampleSelectors.selectCandidates(
                        input.parameters(),
                        values.getLevels(job, levelCount).getLast(),
                        values.getOpenNodes(job, levelCount - 1),
                        input.subtreeRowLimit()));
    }
}
