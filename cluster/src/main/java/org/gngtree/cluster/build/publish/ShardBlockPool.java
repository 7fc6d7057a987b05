package org.gngtree.cluster.build.publish;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * The row blocks in which this worker builds shards, one per running task. They are kept from build to build, because the heap of a running
 * build may lack that many contiguous regions, and only a full collection would create them. See journal/K752-full-collections.md. Thread-safe.
 *
 * <p>A free block has no reservation. It is dropped once the pools need its memory, and softly referenced until then.
 */
final class ShardBlockPool {
    private final MemoryBudget memory;
    private final int slotCount;
    private final WorkCounters counters;
    private final Deque<SoftReference<RowBlock>> freeBlocks = new ArrayDeque<>();

    ShardBlockPool(MemoryBudget memory, int slotCount, WorkCounters counters) {
        this.counters = counters;
        this.memory = memory;
        this.slotCount = slotCount;
    }

    /** Returns an empty block for at least {@code rowCount} rows, of a build whose shards have up to a quarter more than {@code targetRowCount}. */
    RowBlock acquireBlock(int dimension, int rowCount, long targetRowCount) {
        for (SoftReference<RowBlock> reference; (reference = pollBlock()) != null; ) {
            RowBlock block = reference.get();
            if (block != null && block.getDimension() == dimension && block.getIds().length >= rowCount) {
                return block;
            }
        }
        counters.addCount(WorkCounters.Event.ROW_BLOCK, 1);
        return new RowBlock(dimension, Math.toIntExact(Math.max(rowCount, targetRowCount + targetRowCount / 4)));
    }

    /** Takes back a block that no thread uses any longer, without its payloads. */
    synchronized void releaseBlock(RowBlock block) {
        RowBlock emptyBlock = block.shareRows();
        emptyBlock.clear();
        // A worker runs one task more than it has slots if its memory suffices.
        if (freeBlocks.size() <= slotCount) {
            freeBlocks.addFirst(new SoftReference<>(emptyBlock));
        }
    }

    synchronized void dropBlocks() {
        freeBlocks.clear();
    }

    /** Drops the free blocks that exceed the unused memory. Calling it often also keeps the collector from clearing the others as idle. */
    void trimBlocks() {
        long unusedBytes = memory.getShardCacheCapacity(MemoryPool.SERVING_FRACTION)
                - memory.getReservedBytes(MemoryPool.SHARD_CACHE);
        synchronized (this) {
            while (sumFreeBytes() > Math.max(0, unusedBytes)) {
                freeBlocks.removeLast();
            }
        }
    }

    private long sumFreeBytes() {
        long byteCount = 0;
        for (SoftReference<RowBlock> reference : freeBlocks) {
            RowBlock block = reference.get();
            byteCount += block == null ? 0 : BuildSizing.estimateRowBytes(block.getIds().length, block.getDimension());
        }
        return byteCount;
    }

    private synchronized @Nullable SoftReference<RowBlock> pollBlock() {
        return freeBlocks.pollFirst();
    }
}
