package org.gngtree.core.local;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.core.data.RowBlock;

/** A reusable row block for each thread. Unlike a new block it takes no page faults, no zeroing and few cache misses. */
final class ThreadBuffers {
    private final int dimension;
    private final Map<Thread, RowBlock> blocks = new ConcurrentHashMap<>();

    ThreadBuffers(int dimension) {
        this.dimension = dimension;
    }

    /** Returns an empty block for {@code rowCount} rows, which the calling thread's next call reuses. */
    RowBlock takeBlock(int rowCount) {
        RowBlock block = blocks.get(Thread.currentThread());
        if (block == null || block.getIds().length < rowCount) {
            block = new RowBlock(dimension, rowCount + rowCount / 2);
            blocks.put(Thread.currentThread(), block);
        }
        block.clear();
        return block;
    }
}
