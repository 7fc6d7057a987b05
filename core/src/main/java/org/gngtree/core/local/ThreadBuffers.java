package org.gngtree.core.local;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.core.data.RowBlock;

/** One reusable row block per thread. Unlike a new block it takes no page faults, no zeroing and few cache misses. */
final class ThreadBuffers {
    private final int dimension;
    private final Map<Thread, RowBlock> blocks = new ConcurrentHashMap<>();

    ThreadBuffers(int dimension) {
        this.dimension = dimension;
    }

    /** Returns an empty block with space for {@code rowCount} rows. The calling thread's next call invalidates it. */
    RowBlock getEmptyBlock(int rowCount) {
        RowBlock block = blocks.get(Thread.currentThread());
        if (block == null || block.getIds().length < rowCount) {
            block = new RowBlock(dimension, rowCount + rowCount / 2);
            blocks.put(Thread.currentThread(), block);
        }
        block.clear();
        return block;
    }
}
