package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;

/** The state of one build on one node. All of it can be recomputed, so losing it costs time only. */
final class Workspace {
    private final NodeContext node;
    private final BlobStore store;
    private final TreeParameters parameters;
    private final int dimension;
    private final long subtreeRowLimit;
    private final List<Partition> partitions;
    private final SharedValues values;
    private final Map<Integer, PartitionState> partitionStates = new ConcurrentHashMap<>();
    private final Memoizer<Integer, SampleSelectors> selectorsByLevel = new Memoizer<>();
    private final Memoizer<Integer, SampleSelectors> candidateSelectorsByLevel = new Memoizer<>();

    private final Memoizer<Integer, ShardBuilder.Result> shardResults = new Memoizer<>();
    private final ExecutionPlan plan;
    private final ShuffleStore shuffleStore;
    private final CacheBudget cacheBudget;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private volatile @Nullable Long sortingNanoTime;

    Workspace(NodeContext node, BlobStore store, Catalog catalog, long buildId) {
        Build.Specification specification = catalog.requireBuild(buildId).specification();
        this.node = node;
        this.store = store;
        this.parameters = specification.toTreeParameters();
        this.dimension = catalog.requireDataset(specification.dataset()).dimension();
        this.subtreeRowLimit = catalog.requireBuild(buildId).subtreeRowLimit();
        this.partitions = Partition.sliceChunks(catalog.getInput(buildId), specification.partitionCount());
        this.values = new SharedValues(node);
        this.plan = specification.plan();
        this.shuffleStore = new ShuffleStore(node, this);
        this.cacheBudget = new CacheBudget(node, specification.rowCount(), dimension);
    }

    /** Returns true for the first call only. */
    boolean markStarted() {
        return isStarted.compareAndSet(false, true);
    }

    /** Records that a source has replied that it is still sorting. */
    void recordSortingSource() {
        sortingNanoTime = node.scheduler().getNanoTime();
    }

    boolean hasSeenSortingSource(Duration window) {
        Long nanoTime = sortingNanoTime;
        return nanoTime != null && !node.tasks().hasElapsed(nanoTime, window);
    }

    BlobStore getStore() {
        return store;
    }

    TreeParameters getParameters() {
        return parameters;
    }

    int getDimension() {
        return dimension;
    }

    /** Returns the target size of the rows of a shard. */
    long getShardBytes() {
        return subtreeRowLimit * dimension * Float.BYTES;
    }

    SharedValues getValues() {
        return values;
    }

    Memoizer<Integer, ShardBuilder.Result> getShardResults() {
        return shardResults;
    }

    List<Integer> listPartitionIndexes() {
        return IntStream.range(0, partitions.size()).boxed().toList();
    }

    /** Returns the workers that can scan a partition. All nodes prefer the same one, which holds the cached state. */
    List<String> orderReplicas(int partitionIndex) {
        Partition partition = partitions.get(partitionIndex);
        List<String> replicas = new ArrayList<>(
                node.getCatalog().requireBlob(partition.chunk().blobName()).replicas());
        Collections.rotate(replicas, -partition.replicaOffset());
        if (Hashes.combine(0, partitionIndex) < 0 && !replicas.isEmpty()) {
            // Spreads the partitions of a failed worker over all its peers.
            Collections.reverse(replicas.subList(1, replicas.size()));
        }
        return node.peers().orderByHealth(replicas);
    }

    PartitionState getPartitionState(int partitionIndex) {
        return partitionStates.computeIfAbsent(
                partitionIndex, index -> new PartitionState(this, partitions.get(index)));
    }

    /** Returns the selectors of the open nodes after {@code levelCount} levels. */
    SampleSelectors getSelectors(BuildJob job, int levelCount) {
        return selectorsByLevel.getValue(
                levelCount, () -> SampleSelectors.selectSamples(parameters, values.getOpenNodes(job, levelCount)));
    }

    /** Returns selectors that normally include those of {@link #getSelectors}, and are known before the child statistics. */
    SampleSelectors getCandidateSelectors(BuildJob job, int levelCount) {
        return candidateSelectorsByLevel.getValue(
                levelCount,
                () -> SampleSelectors.selectCandidates(
                        parameters,
                        values.getLevels(job, levelCount).getLast(),
                        values.getOpenNodes(job, levelCount - 1),
                        subtreeRowLimit));
    }

    ExecutionPlan getPlan() {
        return plan;
    }

    boolean isTwoHop() {
        return plan.shuffle() == ExecutionPlan.Shuffle.TWO_HOP;
    }

    CacheBudget getCacheBudget() {
        return cacheBudget;
    }

    ShuffleStore getShuffleStore() {
        return shuffleStore;
    }
}
