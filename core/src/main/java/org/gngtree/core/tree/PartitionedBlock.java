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

    /** The range of {@link #rowOrder} that each label's rows take, in id order. */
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
        int childLabel = level.getFirstChildLabel();
        starts = Arrays.copyOf(starts, childLabel + level.getChildCount());
        ends = Arrays.copyOf(ends, starts.length);
        for (int parent = 0; parent < level.getParentLabels().length; parent++) {
            int label = level.getParentLabels()[parent];
            int[] childStarts =
                    partitioner.partition(level.getSplitters().get(parent), starts[label], ends[label], null);
            int childCount = childStarts.length - 1;
            System.arraycopy(childStarts, 0, starts, childLabel, childCount);
            System.arraycopy(childStarts, 1, ends, childLabel, childCount);
            childLabel += childCount;
        }
    }

    /** Counts the rows of the children of {@code level}, which must be the last applied level. */
    public Census takeCensus(Level level) {
        Census census = Census.createEmpty(level);
        long[] ids = rows.getIds();
        for (int child = 0; child < level.getChildCount(); child++) {
            int label = level.getFirstChildLabel() + child;
            if (countRows(label) > 0) {
                census.addRows(child, countRows(label), ids[rowOrder[starts[label]]], ids[rowOrder[ends[label] - 1]]);
            }
        }
        return census;
    }

    public int countRows(int label) {
        return ends[label] - starts[label];
    }

    /** Appends the rows of the unsplit node {@code label} to {@code destination} in id order. */
    public void appendRows(int label, RowBlock destination) {
        Kernels.gatherRows(rows, rowOrder, starts[label], ends[label], destination);
    }

    /** Appends those rows of the unsplit node {@code label} that {@code selector} contains. */
    public void appendSample(int label, SampleSelector selector, RowBlock destination) {
        long[] ids = rows.getIds();
        int[] sampledRows = new int[countRows(label)];
        int sampledCount = 0;
        for (int position = starts[label]; position < ends[label]; position++) {
            sampledRows[sampledCount] = rowOrder[position];
            sampledCount += selector.contains(ids[rowOrder[position]]) ? 1 : 0;
        }
        Kernels.gatherRows(rows, sampledRows, 0, sampledCount, destination);
    }
}
