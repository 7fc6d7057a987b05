package org.gngtree.cluster.config;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.gng.TrainingVariant;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node. Only {@code trainingVariant} affects the tree.
 *
 * @param coordinatorAddresses transport addresses at which the node first looks for the leader
 * @param initialWorkerCount the configured number of workers, which gives a new cluster its replica count
 * @param memoryBytes the heap size, which {@link MemoryPool} divides
 * @param maxChunkBytes the largest chunk of a dataset
 * @param maxSubtreeBytes the largest subtree that one worker builds, and the target size of a shard
 * @param transferBytes the target size of one bulk message
 * @param reduceFanOut the number of children per node of a reduce tree
 * @param repairDelay how long a worker is unresponsive before its replicas are recreated elsewhere
 * @param scrubInterval the pause between two checks of all local files
 * @param trainingVariant that of the builds which this node starts as the leader. No configuration sets it; tests do
 * @param configuredWorkers those of cluster.json, which a restored catalog may lack
 */
public record ClusterSettings(
        List<String> coordinatorAddresses,
        int initialWorkerCount,
        long memoryBytes,
        int maxChunkBytes,
        long maxSubtreeBytes,
        int transferBytes,
        int reduceFanOut,

        Duration repairDelay,
        Duration scrubInterval,
        TrainingVariant trainingVariant,
        List<NodeDescriptor> configuredWorkers) {

    /** So many labels of the maximum size fit one request. */
    private static final int MAX_LABELLED_ROW_COUNT = 32_000;

    private static final long MAX_SUBTREE_BYTES = 128 << 20;

    /** Creates settings with the training variant of production. */
    public ClusterSettings(
            List<String> coordinatorAddresses,
            int initialWorkerCount,
            long memoryBytes,
            int maxChunkBytes,
            long maxSubtreeBytes,
            int transferBytes,
            int reduceFanOut,
            Duration repairDelay,
            Duration scrubInterval) {
        this(
                coordinatorAddresses,
                initialWorkerCount,
                memoryBytes,
                maxChunkBytes,
                maxSubtreeBytes,
                transferBytes,
                reduceFanOut,
                repairDelay,
                scrubInterval,
                TrainingVariant.STABLE,
                List.of());
    }

    /** Returns the production settings. */
    public static ClusterSettings createDefault(
            List<String> coordinatorAddresses, int initialWorkerCount, long memoryBytes) {
        return new ClusterSettings(
                coordinatorAddresses,
                initialWorkerCount,
                memoryBytes,
                ImportSession.MAX_CHUNK_BYTES,
                Math.min(MAX_SUBTREE_BYTES, (long) (memoryBytes * MemoryPool.SUBTREE_FRACTION)),
                2 << 20,
                8,
                Duration.ofMinutes(5),
                Duration.ofHours(6));
    }

    /** Returns the heap for which {@link #createDefault} gives {@code maxSubtreeBytes}, or the possible one nearest to {@code expectedBytes}. */
    public static long inferHeapBytes(@Nullable Long maxSubtreeBytes, long expectedBytes) {
        if (maxSubtreeBytes == null) {
            return expectedBytes;
        }
        long minBytes = (long) (maxSubtreeBytes / MemoryPool.SUBTREE_FRACTION);
        return maxSubtreeBytes < MAX_SUBTREE_BYTES ? minBytes : Math.max(minBytes, expectedBytes);
    }

    /** Returns the most rows of a chunk, which must still fit one message when the shuffle adds an id and a label to each row. */
    public int computeMaxChunkRowCount(int dimension, boolean hasColumns) {
        return Math.clamp(
                maxChunkBytes / (dimension * Float.BYTES + Long.BYTES + Integer.BYTES),
                1,
                hasColumns ? MAX_LABELLED_ROW_COUNT : Integer.MAX_VALUE);
    }

    /** Returns whether a reduce tree over {@code workerCount} workers has more than two levels. From there on, builds spare the leader and the sources. */
    public boolean isLargeCluster(int workerCount) {
        return workerCount > reduceFanOut * reduceFanOut;
    }

    public ClusterSettings withTrainingVariant(TrainingVariant variant) {
        return new ClusterSettings(
                coordinatorAddresses,
                initialWorkerCount,
                memoryBytes,
                maxChunkBytes,
                maxSubtreeBytes,
                transferBytes,
                reduceFanOut,
                repairDelay,
                scrubInterval,
                variant,
                configuredWorkers);
    }

    public ClusterSettings withConfiguredWorkers(List<NodeDescriptor> workers) {
        return new ClusterSettings(
                coordinatorAddresses,
                initialWorkerCount,
                memoryBytes,
                maxChunkBytes,
                maxSubtreeBytes,
                transferBytes,
                reduceFanOut,
                repairDelay,
                scrubInterval,
                trainingVariant,
                workers);
    }

    /** Returns a copy with other repair and scrub timing. */
    public ClusterSettings withMaintenance(Duration newRepairDelay, Duration newScrubInterval) {
        return new ClusterSettings(
                coordinatorAddresses,
                initialWorkerCount,
                memoryBytes,
                maxChunkBytes,
                maxSubtreeBytes,
                transferBytes,
                reduceFanOut,
                newRepairDelay,
                newScrubInterval,
                trainingVariant,
                configuredWorkers);
    }
}
