package org.gngtree.core.shuffle;

import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeOrder;
import org.jspecify.annotations.Nullable;

/**
 * The one pass over the partitions of a run. While a block is in the processor's cache, its rows descend all levels, are counted, and are
 * copied for the {@link SortedRun} unless they become {@link InPlaceRows}. Not thread-safe.
 */
public final class RunSorter {
    private final List<Level> levels;
    private final NodeOrder order;
    private final NodeStatistics.Counter counter;
    private final RowBlock copiedRows;
    private final int maxRowCount;
    private int[] copiedNodeIds = new int[0];

    /** {@code buffer} is an empty block that receives the copied rows. If they exceed it, it grows once, to {@code maxRowCount} rows. */
    public RunSorter(List<Level> levels, NodeOrder order, RowBlock buffer, int maxRowCount) {
        this.maxRowCount = maxRowCount;
        this.levels = levels;
        this.order = order;
        counter = new NodeStatistics.Counter(order.getTreeNodeCount());
        copiedRows = buffer;
    }

    /** Returns the block size from which unclustered rows descend efficiently. */
    public int getPreferredRowCount() {
        return Level.computePreferredRowCount(levels);
    }

    /** Adds the next block of a partition. {@code inPlaceRows} receives all blocks of a clustered partition, and is null for another. */
    public void addRows(RowBlock block, InPlaceRows.@Nullable Builder inPlaceRows) {
        AssignedRows assigned = AssignedRows.createAtRoot(block);
        assigned.applyLevels(levels);
        counter.addRows(assigned);
        int[] rows = inPlaceRows == null
                ? RowGroups.createRange(0, block.getRowCount())
                : inPlaceRows.addRows(assigned.treeNodeIds(), block.getRowCount());
        int firstRow = copiedRows.getRowCount();
        if (firstRow + rows.length > copiedRows.getIds().length) {
            copiedRows.ensureCapacity(maxRowCount);
        }
        copiedRows.addRows(block, rows, 0, rows.length);
        if (copiedNodeIds.length < copiedRows.getRowCount()) {
            copiedNodeIds = Arrays.copyOf(copiedNodeIds, copiedRows.getIds().length);
        }
        for (int index = 0; index < rows.length; index++) {
            copiedNodeIds[firstRow + index] = assigned.treeNodeIds()[rows[index]];
        }
    }

    /** Returns the statistics of the blocks since the last call. */
    public NodeStatistics finishPartition() {
        return counter.takeStatistics();
    }

    /** Returns the copied rows, which the result reads from the buffer. */
    public SortedRun sortRows(int maxSegmentRowCount) {
        return new SortedRun(new AssignedRows(copiedRows, copiedNodeIds), order, maxSegmentRowCount);
    }
}
