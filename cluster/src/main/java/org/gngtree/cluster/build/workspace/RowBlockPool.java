package org.gngtree.cluster.build.workspace;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Passes the row blocks of one sort or shard to the next, which saves zeroing them and the collections that large allocations start. A free block
 * is weakly referenced, so it needs no reserved memory. Thread-safe.
 */
public final class RowBlockPool implements Workspace.StageState {
    /** Covers the replication of a shard, for which the next one may wait. */
    private static final Duration SHARD_RETENTION = Duration.ofSeconds(5);

    private final int dimension;
    private final Deque<WeakReference<RowBlock>> freeBlocks = new ConcurrentLinkedDeque<>();

    /** Null unless the blocks hold shards. */
    private final @Nullable Scheduler shardScheduler;

    /** Creates a pool for sorts, whose blocks have the requested capacity or up to half more. */
    public RowBlockPool(int dimension) {
        this(dimension, null);
    }

    private RowBlockPool(int dimension, @Nullable Scheduler shardScheduler) {
        this.dimension = dimension;
        this.shardScheduler = shardScheduler;
    }

    /**
     * Creates a pool that allocates about one block per task slot in a build. Shards exceed their mean by up to a quarter, so a new block has that
     * much room to spare, serves any smaller shard, and outlasts the collections between two shards. See journal/K752-full-collections.md.
     */
    public static RowBlockPool createForShards(int dimension, Scheduler scheduler) {
        return new RowBlockPool(dimension, scheduler);
    }

    /** Returns an empty block with a capacity of at least {@code rowCount} rows. */
    public RowBlock acquireBlock(int rowCount) {
        boolean holdsShards = shardScheduler != null;
        for (WeakReference<RowBlock> reference; (reference = freeBlocks.pollFirst()) != null; ) {
            RowBlock block = reference.get();
            if (block != null
                    && block.getIds().length >= rowCount
                    && (holdsShards || block.getIds().length <= rowCount + rowCount / 2)) {
                block.clear();
                return block;
            }
        }
        return new RowBlock(dimension, holdsShards ? rowCount + rowCount / 4 : rowCount);
    }

    /** Takes back a block that no thread uses any longer. */
    public void releaseBlock(RowBlock block) {
        freeBlocks.addFirst(new WeakReference<>(block));
        if (shardScheduler != null) {
            // Unlike a strong reference, it cannot exhaust the heap.
            SoftReference<RowBlock> retained = new SoftReference<>(block);
            shardScheduler.startTimer(SHARD_RETENTION).thenRun(retained::clear);
        }
    }
}
