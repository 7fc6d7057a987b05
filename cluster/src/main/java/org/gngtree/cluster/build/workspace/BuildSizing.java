package org.gngtree.cluster.build.workspace;

import java.util.Objects;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.SubtreeBuilder;

/** The size estimates and limits of a build. None of them affects the tree. */
public final class BuildSizing {
    private static final int MIN_SHARDS_PER_WORKER = 8;
    /** One thread writes a shard, so a large worker needs at least one for each of its task slots. */
    private static final int SHARDS_PER_TASK_SLOT = 2;
    /** Smaller subtrees make the upper tree, which every node receives, large in relation to a worker's rows. */
    private static final int PREFERRED_MIN_SUBTREE_ROW_COUNT = 160_000;
    /** The id, the checksum and the tree node id or leaf index that accompany a row. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private static final int CODE_BITS_PER_VALUE = 6;

    private BuildSizing() {}

    /** Returns the largest subtree that one worker builds, which is also the target size of a shard. It suits the smallest worker. */
    public static long chooseSubtreeRowLimit(
            NodeContext node, TreeParameters parameters, long rowCount, int dimension, BuildColumns columns) {
        long share = computeShare(
                node.settings(), rowCount, node.peers().listAvailableWorkers().size());
        int taskSlotCount =
                streamWorkers(node).mapToInt(Member::taskSlotCount).min().orElse(1);
        int shardCount = Math.max(MIN_SHARDS_PER_WORKER, SHARDS_PER_TASK_SLOT * taskSlotCount);
        long balancedLimit = Math.max(share / shardCount, Math.min(share / 2, PREFERRED_MIN_SUBTREE_ROW_COUNT));
        long affordableLimit = computeMaxTaskBytes(node)
                / (estimateSubtreeBytes(parameters, 1, dimension) + columns.estimateMemoryBytes(1));
        return Math.max(parameters.leafSize(), Math.min(balancedLimit, affordableLimit));
    }

    /** Returns the size of a task that fits a slot of every worker. The heap of {@code node} counts for a worker that has stated none. */
    public static long computeMaxTaskBytes(NodeContext node) {
        long defaultBytes = node.settings().maxSubtreeBytes();
        return streamWorkers(node)
                .mapToLong(worker -> Objects.requireNonNullElse(worker.maxSubtreeBytes(), defaultBytes))
                .min()
                .orElse(defaultBytes);
    }

    private static Stream<Member> streamWorkers(NodeContext node) {
        return node.getCatalog().members().values().stream().filter(Member::acceptsData);
    }

    /** Returns the memory of rows, of their tree nodes, and of the construction, which rivals the rows at few dimensions. */
    public static long estimateSubtreeBytes(TreeParameters parameters, long rowCount, int dimension) {
        return estimateRowBytes(rowCount, dimension)
                + rowCount * (parameters.estimateTreeBytesPerRow(dimension) + SubtreeBuilder.WORKING_BYTES_PER_ROW);
    }

    /** Returns the size of rows and their ids in memory. */
    public static long estimateRowBytes(long rowCount, int dimension) {
        return rowCount * (Long.BYTES + (long) dimension * Float.BYTES);
    }

    /** Returns an upper bound of the size of rows in the shuffle. */
    public static long estimateEncodedBytes(long rowCount, int dimension) {
        return rowCount * (dimension * Float.BYTES + ROW_OVERHEAD_BYTES);
    }

    public static long estimateIndexBytes(TreeParameters parameters, long rowCount, int dimension) {
        int codeBytes = Math.ceilDiv(CODE_BITS_PER_VALUE * dimension, Byte.SIZE);
        return rowCount * (codeBytes + ROW_OVERHEAD_BYTES + parameters.estimateTreeBytesPerRow(dimension));
    }

    /** Returns the disk space that a build needs in the whole cluster for its index files, cell files and shuffle files. */
    public static long estimateDiskBytes(TreeParameters parameters, long rowCount, int dimension, int replicaCount) {
        return estimateIndexBytes(parameters, rowCount, dimension) * replicaCount
                + CellFileWriter.estimateFileSize(rowCount, dimension)
                + estimateEncodedBytes(rowCount, dimension);
    }

    /** Returns a worker's even share of {@code rowCount} rows. */
    static long computeShare(ClusterSettings settings, long rowCount, int workerCount) {
        return Math.ceilDiv(rowCount, Math.max(workerCount, settings.initialWorkerCount()));
    }
}
