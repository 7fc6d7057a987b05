package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.NodeOrder;

/** Sorts the rows that several {@link SortedRun}s have in one range of subtree ranks together. Not thread-safe. */
public final class RunMerger {
    private final NodeOrder order;
    private final int firstRank;
    private final int endRank;
    private final RowBlock rows;
    private final RowSegments.Decoder decoder;
    private int[] treeNodeIds;

    /** {@code buffer} is an empty block that receives the rows with ranks from {@code firstRank} below {@code endRank}. */
    public RunMerger(NodeOrder order, int firstRank, int endRank, RowBlock buffer) {
        this.order = order;
        this.firstRank = firstRank;
        this.endRank = endRank;
        rows = buffer;
        decoder = new RowSegments.Decoder(buffer.getDimension());
        treeNodeIds = new int[buffer.getIds().length];
    }

    /** Adds the rows of the remaining {@link RowSegments} of {@code segments}, and drops those outside the range. */
    public void addSegments(ByteBuffer segments) {
        while (segments.hasRemaining()) {
            RowBlock block = decoder.decodeBlock(segments);
            for (int row = 0; row < block.getRowCount(); row++) {
                int treeNodeId = decoder.getTreeNodeIds()[row];
                if (order.getRank(treeNodeId) >= firstRank && order.getRank(treeNodeId) < endRank) {
                    addRow(block, row, treeNodeId);
                }
            }
        }
    }

    /** Returns the added rows, which the result reads from the buffer. */
    public SortedRun sortRows(int maxSegmentRowCount) {
        return new SortedRun(new AssignedRows(rows, treeNodeIds), order, maxSegmentRowCount);
    }

    private void addRow(RowBlock source, int row, int treeNodeId) {
        rows.addRow(source, row);
        if (treeNodeIds.length < rows.getRowCount()) {
            treeNodeIds = Arrays.copyOf(treeNodeIds, rows.getIds().length);
        }
        treeNodeIds[rows.getRowCount() - 1] = treeNodeId;
    }
}
