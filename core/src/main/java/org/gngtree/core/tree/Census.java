package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.gng.NodeSpec;

/** The row count and id range of each child of one {@link Level}, over some of the rows. Immutable outside this package. */
public final class Census {
    private static final int VERSION_INITIAL = 1;

    private final int firstLabel;
    private final long[] rowCounts;
    private final long[] minIds;
    private final long[] maxIds;

    private Census(int firstLabel, int childCount) {
        this.firstLabel = firstLabel;
        this.rowCounts = new long[childCount];
        this.minIds = new long[childCount];
        this.maxIds = new long[childCount];
    }

    public static Census createEmpty(Level level) {
        return new Census(level.getFirstChildLabel(), level.getChildCount());
    }

    /** Returns the census of the union of two disjoint sets of rows. */
    public Census merge(Census other) {
        other.checkLabels(firstLabel, rowCounts.length);
        Census merged = new Census(firstLabel, rowCounts.length);
        for (int child = 0; child < rowCounts.length; child++) {
            merged.addRows(child, rowCounts[child], minIds[child], maxIds[child]);
            merged.addRows(child, other.rowCounts[child], other.minIds[child], other.maxIds[child]);
        }
        return merged;
    }

    void checkLabels(int expectedFirstLabel, int expectedChildCount) {
        if (firstLabel != expectedFirstLabel || rowCounts.length != expectedChildCount) {
            throw new IllegalArgumentException("census covers " + rowCounts.length + " labels from " + firstLabel
                    + ", expected " + expectedChildCount + " labels from " + expectedFirstLabel);
        }
    }

    /** Counts rows for the label {@code firstLabel + child}. */
    void addRows(int child, long rowCount, long minId, long maxId) {
        if (rowCount > 0) {
            minIds[child] = rowCounts[child] == 0 ? minId : Math.min(minIds[child], minId);
            maxIds[child] = Math.max(maxIds[child], maxId);
            rowCounts[child] += rowCount;
        }
    }

    /** Returns the spec of the child with {@code label}, which the splitter of {@code parent} numbers {@code childIndex}. */
    NodeSpec createChildSpec(NodeSpec parent, int childIndex, int label) {
        int child = label - firstLabel;
        return parent.createChild(childIndex, rowCounts[child], minIds[child], maxIds[child]);
    }

    /**
     * Encodes uint8 version, int32 first label and int32 child count, then for each non-empty child four LEB128 integers:
     * the distance from the previous such child, the row count, the minimum id, and the maximum minus the minimum id.
     */
    public byte[] toBytes() {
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
                buffer -> buffer.putInt(firstLabel).putInt(rowCounts.length).put(entries.flip()));
    }

    public static Census fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "census", VERSION_INITIAL);
        Census census = new Census(buffer.getInt(), buffer.getInt());
        int child = 0;
        while (buffer.hasRemaining()) {
            child += (int) Buffers.getVarint(buffer);
            long rowCount = Buffers.getVarint(buffer);
            long minId = Buffers.getVarint(buffer);
            census.addRows(child, rowCount, minId, minId + Buffers.getVarint(buffer));
        }
        return census;
    }
}
