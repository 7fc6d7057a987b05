package org.gngtree.core.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.GroupedRows;

/** Reusable row blocks for each thread. Unlike new blocks they take no page faults, no zeroing and few cache misses. */
final class ThreadBuffers {
    private final int dimension;
    private final Map<Thread, RowBlock> blocks = new ConcurrentHashMap<>();
    private final Map<Thread, List<RowBlock>> shardBlocks = new ConcurrentHashMap<>();

    ThreadBuffers(int dimension) {
        this.dimension = dimension;
    }

    /**
     * Returns an empty block for each of {@code rowCounts}, with at most twice that capacity. They replace the blocks of the
     * calling thread's previous call.
     */
    List<RowBlock> takeBlocks(int[] rowCounts) {
        List<RowBlock> freeBlocks = new ArrayList<>(shardBlocks.getOrDefault(Thread.currentThread(), List.of()));
        freeBlocks.sort(Comparator.comparingInt(block -> block.getIds().length));
        List<RowBlock> taken = new ArrayList<>();
        for (int rowCount : rowCounts) {
            RowBlock block = freeBlocks.stream()
                    .filter(free -> free.getIds().length >= rowCount && free.getIds().length <= 2L * rowCount)
                    .findFirst()
                    .orElseGet(() -> new RowBlock(dimension, rowCount + rowCount / 4));
            freeBlocks.remove(block);
            block.clear();
            taken.add(block);
        }
        shardBlocks.put(Thread.currentThread(), taken);
        return taken;
    }

    /** Returns the rows of {@code treeNodeId} in all {@code sources}. The calling thread's next call overwrites them. */
    RowBlock gatherRows(List<GroupedRows> sources, int treeNodeId) {
        int rowCount = 0;
        for (GroupedRows source : sources) {
            rowCount += source.countRows(treeNodeId);
        }
        RowBlock block = blocks.get(Thread.currentThread());
        if (block == null || block.getIds().length < rowCount) {
            block = new RowBlock(dimension, rowCount + rowCount / 2);
            blocks.put(Thread.currentThread(), block);
        }
        block.clear();
        for (GroupedRows source : sources) {
            source.appendRows(treeNodeId, block);
        }
        return block;
    }
}
