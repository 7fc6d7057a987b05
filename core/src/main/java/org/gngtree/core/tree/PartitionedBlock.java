package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.kernel.Kernels;

/**
 * A block of rows that is regrouped in place as the upper tree grows, so that the rows of a node lie in long runs. Any
 * number of threads may read it between calls of {@link #applyLevels}.
 */
public final class PartitionedBlock {
    private final RowBlock rows;
    private final int[] rowOrder;

    /** The range of {@link #rowOrder} that each tree node id's rows take, in id order. */
    private int[] starts = {0};

    private int[] ends;
    private int appliedLevelCount;

    /** Takes ownership of {@code rows}, whose ids must ascend. */
    public PartitionedBlock(RowBlock rows) {
        this.rows = rows;
        this.rowOrder = RowGroups.createRange(0, rows.getRowCount());
        this.ends = new int[] {rows.getRowCount()};
    }

    /** Moves the rows to their nodes after {@code levels}, which must extend the levels of any earlier call. */
    public void applyLevels(List<Level> levels) {
        for (; appliedLevelCount < levels.size(); appliedLevelCount++) {
            applyLevel(levels.get(appliedLevelCount));
        }
    }

    private void applyLevel(Level level) {
        RowPartitioner partitioner = new RowPartitioner(rows, rowOrder);
        int childNodeId = level.getFirstChildNodeId();
        starts = Arrays.copyOf(starts, childNodeId + level.getChildCount());
        ends = Arrays.copyOf(ends, starts.length);
        for (int parent = 0; parent < level.getParentNodeIds().length; parent++) {
            int treeNodeId = level.getParentNodeIds()[parent];
            int[] childStarts =
                    partitioner.partition(level.getSplitters().get(parent), starts[treeNodeId], ends[treeNodeId], null);
            int childCount = childStarts.length - 1;
            System.arraycopy(childStarts, 0, starts, childNodeId, childCount);
            System.arraycopy(childStarts, 1, ends, childNodeId, childCount);
            childNodeId += childCount;
        }
    }

    /** Counts the rows of the children of {@code level}, which must be the last applied level. */
    public ChildStatistics countChildren(Level level) {
        ChildStatistics statistics = ChildStatistics.createEmpty(level);
        long[] ids = rows.getIds();
        for (int child = 0; child < level.getChildCount(); child++) {
            int treeNodeId = level.getFirstChildNodeId() + child;
            if (countRows(treeNodeId) > 0) {
                statistics.addRows(
                        child,
                        countRows(treeNodeId),
                        ids[rowOrder[starts[treeNodeId]]],
                        ids[rowOrder[ends[treeNodeId] - 1]]);
            }
        }
        return statistics;
    }

    public int countRows(int treeNodeId) {
        return ends[treeNodeId] - starts[treeNodeId];
    }

    /** Appends the rows of the unsplit node {@code treeNodeId} to {@code destination} in id order. */
    public void appendRows(int treeNodeId, RowBlock destination) {
        Kernels.gatherRows(rows, rowOrder, starts[treeNodeId], ends[treeNodeId], destination);
    }

    /** Appends those rows of the unsplit node {@code treeNodeId} that {@code selector} contains. */
    public void appendSample(int treeNodeId, SampleSelector selector, RowBlock destination) {
        long[] ids = rows.getIds();
        int[] sampledRows = new int[countRows(treeNodeId)];
        int sampledCount = 0;
        for (int position = starts[treeNodeId]; position < ends[treeNodeId]; position++) {
            sampledRows[sampledCount] = rowOrder[position];
            sampledCount += selector.contains(ids[rowOrder[position]]) ? 1 : 0;
        }
        Kernels.gatherRows(rows, sampledRows, 0, sampledCount, destination);
    }
}
