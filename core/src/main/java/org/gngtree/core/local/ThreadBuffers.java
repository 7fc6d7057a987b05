package org.gngtree.core.local;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.GroupedRows;

/** A reusable row block for each thread. Unlike a new block it takes no page faults, no zeroing and few cache misses. */
final class ThreadBuffers {
    private final int dimension;
    private final Map<Thread, RowBlock> blocks = new ConcurrentHashMap<>();

    ThreadBuffers(int dimension) {
        this.dimension = dimension;
    }

    /** Returns the rows of {@code treeNodeId} in all {@code sources}. The calling thread's next call overwrites them. */
    RowBlock gatherRows(List<GroupedRows> sources, int treeNodeId) {
        int rowCount = 0;
        for (GroupedRows source : sources) {
            rowCount += source.countRows(treeNodeId);
        }
        RowBlock block = takeBlock(rowCount);
        for (GroupedRows source : sources) {
            source.appendRows(treeNodeId, block);
        }
        return block;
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
