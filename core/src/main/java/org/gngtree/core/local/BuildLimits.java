package org.gngtree.core.local;

import org.gngtree.core.gng.TreeParameters;

/**
 * The sizes that keep a local build within its memory budget. None of them changes the logical tree.
 *
 * <p>Half of the budget holds input blocks. A quarter holds either training samples or the shards under construction.
 *
 * @param blockRowCount the rows per input block, which is one parallel task
 * @param residentRowCount the input rows that may be in memory at once
 * @param sampleRowCount the sampled rows that may be in memory at once
 * @param shardRowCount the target size of a shard
 */
record BuildLimits(
        int blockRowCount, long residentRowCount, long sampleRowCount, long shardRowCount, long subtreeRowLimit) {
    private static final int MAX_BLOCK_BYTES = 8 << 20;
    private static final int MAX_SHARD_BYTES = 64 << 20;
    private static final int MIN_SHARD_BYTES = 4 << 20;
    private static final int TASKS_PER_THREAD = 4;

    /** A row's id, tree node id and index. */
    private static final int ROW_OVERHEAD_BYTES = Long.BYTES + 2 * Integer.BYTES;

    /** {@code columnBytes} is the size of a row's labels and attributes. */
    static BuildLimits compute(
            long rowCount,
            int dimension,
            long columnBytes,
            TreeParameters parameters,
            int threadCount,
            long memoryBytes) {
        long rowBytes =
                (long) dimension * Float.BYTES + ROW_OVERHEAD_BYTES + (columnBytes == 0 ? 0 : Long.BYTES + columnBytes);
        long quarterRowCount = Math.max(1, memoryBytes / 4 / rowBytes);
        long balancedRowCount = Math.max(MIN_SHARD_BYTES / rowBytes, rowCount / threadCount / TASKS_PER_THREAD);
        long taskRowCount = Math.clamp(quarterRowCount / threadCount / 2, 1, balancedRowCount);
        long rowAndTreeBytes = rowBytes + parameters.estimateTreeBytesPerRow(dimension);
        long shardRowCount = Math.max(1, Math.min(taskRowCount * rowBytes, MAX_SHARD_BYTES) / rowAndTreeBytes);
        int blockRowCount = (int) Math.min(taskRowCount, MAX_BLOCK_BYTES / rowBytes);
        return new BuildLimits(blockRowCount, 2 * quarterRowCount, quarterRowCount, shardRowCount, shardRowCount / 2);
    }
}
