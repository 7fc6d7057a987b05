package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.core.data.Buffers;

/** The row count and id range of each child of consecutive {@link Level}s, as an {@link UpperTree} stores them. Not thread-safe. */
final class ChildStatistics implements NodeCounts {
    private static final int VERSION_INITIAL = 1;

    private final int firstNodeId;
    private final long[] rowCounts;
    private final long[] minIds;
    private final long[] maxIds;

    private ChildStatistics(int firstNodeId, int childCount) {
        this.firstNodeId = firstNodeId;
        this.rowCounts = new long[childCount];
        this.minIds = new long[childCount];
        this.maxIds = new long[childCount];
    }

    static ChildStatistics createEmpty(List<Level> levels) {
        int firstNodeId = levels.getFirst().getFirstChildNodeId();
        return new ChildStatistics(firstNodeId, levels.getLast().getEndNodeId() - firstNodeId);
    }

    @Override
    public long getRowCount(int treeNodeId) {
        return rowCounts[treeNodeId - firstNodeId];
    }

    @Override
    public long getMinId(int treeNodeId) {
        return minIds[treeNodeId - firstNodeId];
    }

    @Override
    public long getMaxId(int treeNodeId) {
        return maxIds[treeNodeId - firstNodeId];
    }

    void checkNodeIds(int expectedFirstNodeId, int expectedChildCount) {
        if (firstNodeId != expectedFirstNodeId || rowCounts.length != expectedChildCount) {
            throw new IllegalArgumentException("the child statistics cover " + rowCounts.length + " tree node ids from "
                    + firstNodeId + ", expected " + expectedChildCount + " tree node ids from " + expectedFirstNodeId);
        }
    }

    /** Counts rows for the tree node id {@code firstNodeId + child}. */
    private void addRows(int child, long rowCount, long minId, long maxId) {
        if (rowCount > 0) {
            minIds[child] = rowCounts[child] == 0 ? minId : Math.min(minIds[child], minId);
            maxIds[child] = Math.max(maxIds[child], maxId);
            rowCounts[child] += rowCount;
        }
    }

    /** Counts the rows that {@code counts} has for {@code sourceNodeId} as rows of {@code treeNodeId}. */
    void addNode(int treeNodeId, NodeCounts counts, int sourceNodeId) {
        if (counts.getRowCount(sourceNodeId) > 0) {
            addRows(
                    treeNodeId - firstNodeId,
                    counts.getRowCount(sourceNodeId),
                    counts.getMinId(sourceNodeId),
                    counts.getMaxId(sourceNodeId));
        }
    }

    /**
     * Encodes uint8 version, int32 first tree node id and int32 child count, then for each non-empty child four LEB128 integers:
     * the distance from the previous such child, the row count, the minimum id, and the maximum minus the minimum id.
     */
    byte[] toBytes() {
        ByteBuffer entries = ByteBuffer.allocate(4 * Buffers.MAX_VARINT_SIZE * rowCounts.length);
        int previousChild = 0;
        for (int child = 0; child < rowCounts.length; child++) {
            if (rowCounts[child] > 0) {
                Buffers.putVarint(entries, child - previousChild);
                Buffers.putVarint(entries, rowCounts[child]);
                Buffers.putVarint(entries, minIds[child]);
                Buffers.putVarint(entries, maxIds[child] - minIds[child]);
                previousChild = child;
            }
        }
        return Buffers.encodeVersioned(
                VERSION_INITIAL,
                2 * Integer.BYTES + entries.position(),
                buffer -> buffer.putInt(firstNodeId).putInt(rowCounts.length).put(entries.flip()));
    }

    static ChildStatistics fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "child statistics", VERSION_INITIAL);
        ChildStatistics statistics = new ChildStatistics(buffer.getInt(), buffer.getInt());
        int child = 0;
        while (buffer.hasRemaining()) {
            child += (int) Buffers.getVarint(buffer);
            long rowCount = Buffers.getVarint(buffer);
            long minId = Buffers.getVarint(buffer);
            statistics.addRows(child, rowCount, minId, minId + Buffers.getVarint(buffer));
        }
        return statistics;
    }
}
