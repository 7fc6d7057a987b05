package org.gngtree.cluster.build.workspace;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.gngtree.core.data.RowBlock;

/**
 * Passes the row blocks of one sort or shard to the next, which saves zeroing them and the collections that large allocations start. A free block
 * is weakly referenced, so it needs no reserved memory. Thread-safe.
 */
public final class RowBlockPool implements Workspace.StageState {
    private final int dimension;
    private final Deque<WeakReference<RowBlock>> freeBlocks = new ConcurrentLinkedDeque<>();

    public RowBlockPool(int dimension) {
        this.dimension = dimension;
    }

    /** Returns an empty block with a capacity of {@code rowCount} rows, or up to half more. */
    public RowBlock acquireBlock(int rowCount) {
        for (WeakReference<RowBlock> reference; (reference = freeBlocks.pollFirst()) != null; ) {
            RowBlock block = reference.get();
            if (block != null
                    && block.getIds().length >= rowCount
                    && block.getIds().length <= rowCount + rowCount / 2) {
                block.clear();
                return block;
            }
        }
        return new RowBlock(dimension, rowCount);
    }

    /** Takes back a block that no thread uses any longer. */
    public void releaseBlock(RowBlock block) {
        freeBlocks.addFirst(new WeakReference<>(block));
    }
}
