package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeCounts;

/** The row count and id range of each unsplit tree node over some rows. It stores only the nodes that have any. Immutable. */
public final class NodeStatistics implements NodeCounts {
    public static final NodeStatistics EMPTY = new NodeStatistics(0);

    /** Ascending. The first {@link #size} elements of each array are in use. */
    private final int[] treeNodeIds;

    private final long[] rowCounts;
    private final long[] minIds;
    private final long[] maxIds;
    private int size;

    private NodeStatistics(int capacity) {
        treeNodeIds = new int[capacity];
        rowCounts = new long[capacity];
        minIds = new long[capacity];
        maxIds = new long[capacity];
    }

    /** Counts {@code rows}, which {@code levels} have assigned. */
    public static NodeStatistics countRows(AssignedRows rows, List<Level> levels) {
        Counter counter = new Counter(levels.getLast().getEndNodeId());
        counter.addRows(rows);
        return counter.takeStatistics();
    }

    /** Returns the ascending ids of the tree nodes that have rows. */
    public int[] listTreeNodeIds() {
        return Arrays.copyOf(treeNodeIds, size);
    }

    @Override
    public long getRowCount(int treeNodeId) {
        return findValue(rowCounts, treeNodeId);
    }

    /** Returns 0 for a node without rows. */
    @Override
    public long getMinId(int treeNodeId) {
        return findValue(minIds, treeNodeId);
    }

    /** Returns 0 for a node without rows. */
    @Override
    public long getMaxId(int treeNodeId) {
        return findValue(maxIds, treeNodeId);
    }

    private long findValue(long[] values, int treeNodeId) {
        int index = Arrays.binarySearch(treeNodeIds, 0, size, treeNodeId);
        return index < 0 ? 0 : values[index];
    }

    /** Returns the statistics of the union of two disjoint sets of rows. */
    public NodeStatistics merge(NodeStatistics other) {
        NodeStatistics merged = new NodeStatistics(size + other.size);
        for (int index = 0, otherIndex = 0; index < size || otherIndex < other.size; ) {
            if (otherIndex == other.size || (index < size && treeNodeIds[index] <= other.treeNodeIds[otherIndex])) {
                merged.appendEntry(this, index++);
            } else {
                merged.appendEntry(other, otherIndex++);
            }
        }
        return merged;
    }

    /** Returns the statistics of the nodes with at least {@code minRowCount} rows. */
    public NodeStatistics selectNodes(long minRowCount) {
        NodeStatistics selected = new NodeStatistics(size);
        for (int index = 0; index < size; index++) {
            if (rowCounts[index] >= minRowCount) {
                selected.appendEntry(this, index);
            }
        }
        return selected;
    }

    private void appendEntry(NodeStatistics source, int index) {
        appendRows(source.treeNodeIds[index], source.rowCounts[index], source.minIds[index], source.maxIds[index]);
    }

    /** {@code treeNodeId} must be at least that of the last entry. */
    private void appendRows(int treeNodeId, long rowCount, long minId, long maxId) {
        if (size == 0 || treeNodeIds[size - 1] != treeNodeId) {
            treeNodeIds[size] = treeNodeId;
            minIds[size++] = minId;
        }
        rowCounts[size - 1] += rowCount;
        minIds[size - 1] = Math.min(minIds[size - 1], minId);
        maxIds[size - 1] = Math.max(maxIds[size - 1], maxId);
    }

    /** Encodes LEB128 integers: the node count, and for each node the distance from the previous one, its row count, minimum id and id span. */
    public byte[] toBytes() {
        ByteBuffer buffer = ByteBuffer.allocate((1 + 4 * size) * Buffers.MAX_VARINT_SIZE);
        Buffers.putVarint(buffer, size);
        for (int index = 0; index < size; index++) {
            Buffers.putVarint(buffer, treeNodeIds[index] - (index == 0 ? 0 : treeNodeIds[index - 1]));
            Buffers.putVarint(buffer, rowCounts[index]);
            Buffers.putVarint(buffer, minIds[index]);
            Buffers.putVarint(buffer, maxIds[index] - minIds[index]);
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    public static NodeStatistics fromBytes(byte[] bytes) {
        return readFrom(Buffers.wrap(bytes));
    }

    /** Reads what {@link #toBytes} has returned from the position of {@code buffer}. */
    public static NodeStatistics readFrom(ByteBuffer buffer) {
        NodeStatistics statistics = new NodeStatistics(Math.toIntExact(Buffers.getVarint(buffer)));
        for (int treeNodeId = 0; statistics.size < statistics.treeNodeIds.length; ) {
            treeNodeId += (int) Buffers.getVarint(buffer);
            long rowCount = Buffers.getVarint(buffer);
            long minId = Buffers.getVarint(buffer);
            statistics.appendRows(treeNodeId, rowCount, minId, minId + Buffers.getVarint(buffer));
        }
        return statistics;
    }

    /** Counts rows in arrays by tree node id, which successive statistics share. Not thread-safe. */
    public static final class Counter {
        private static final int FIELD_COUNT = 3;

        /** The row count, minimum id and maximum id of each node, which are adjacent so that a row touches one cache line. */
        private final long[] fields;

        private final BitSet countedNodeIds = new BitSet();

        public Counter(int treeNodeCount) {
            fields = new long[FIELD_COUNT * treeNodeCount];
        }

        public void addRows(AssignedRows rows) {
            long[] ids = rows.rows().getIds();
            for (int row = 0; row < rows.rows().getRowCount(); row++) {
                int offset = FIELD_COUNT * rows.treeNodeIds()[row];
                if (fields[offset]++ == 0) {
                    countedNodeIds.set(rows.treeNodeIds()[row]);
                    fields[offset + 1] = ids[row];
                    fields[offset + 2] = ids[row];
                }
                fields[offset + 1] = Math.min(fields[offset + 1], ids[row]);
                fields[offset + 2] = Math.max(fields[offset + 2], ids[row]);
            }
        }

        /** Returns the statistics of the rows that were added since the last call. */
        public NodeStatistics takeStatistics() {
            NodeStatistics statistics = new NodeStatistics(countedNodeIds.cardinality());
            countedNodeIds.stream().forEach(treeNodeId -> {
                int offset = FIELD_COUNT * treeNodeId;
                statistics.appendRows(treeNodeId, fields[offset], fields[offset + 1], fields[offset + 2]);
                fields[offset] = 0;
            });
            countedNodeIds.clear();
            return statistics;
        }
    }
}
