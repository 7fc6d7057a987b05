package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.Hyperbox;
import org.jspecify.annotations.Nullable;

/**
 * A tree node of a {@link ShardIndex}. Its rows are consecutive.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows
 * @param firstRow a row index of the shard
 * @param splitter null for a leaf
 * @param children empty for a leaf
 */
public record IndexNode(
        int childIndex,
        int firstRow,
        int rowCount,
        long minId,
        long maxId,
        Hyperbox box,
        @Nullable Splitter splitter,
        List<IndexNode> children) {
    static final int SCALAR_SIZE = 2 + Integer.BYTES + 2 * Long.BYTES;

    public boolean isLeaf() {
        return children.isEmpty();
    }

    /** Returns the row index after this node's last row. */
    public int getEndRow() {
        return firstRow + rowCount;
    }

    /** Returns this node and its descendants in depth-first order. */
    public Stream<IndexNode> streamNodes() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(IndexNode::streamNodes));
    }

    /** Returns the leaves at or below this node in row order. */
    public List<IndexNode> listLeaves() {
        return streamNodes().filter(IndexNode::isLeaf).toList();
    }

    /**
     * Serializes this node and its descendants in depth-first order. Each has uint8 child index, uint8 child count, int32
     * row count, int64 minimum and maximum id, float32 lower and upper bounds and, unless it is a leaf, its splitter.
     */
    byte[] toBytes() {
        List<IndexNode> nodes = streamNodes().toList();
        int size = Math.toIntExact(
                nodes.stream().mapToLong(IndexNode::getSerializedSize).sum());
        return Buffers.encode(size, buffer -> nodes.forEach(node -> node.writeTo(buffer)));
    }

    private int getSerializedSize() {
        return SCALAR_SIZE
                + 2 * box.lower().length * Float.BYTES
                + (splitter == null ? 0 : splitter.getSerializedSize());
    }

    private void writeTo(ByteBuffer buffer) {
        buffer.put((byte) childIndex)
                .put((byte) children.size())
                .putInt(rowCount)
                .putLong(minId)
                .putLong(maxId);
        Buffers.putFloats(buffer, box.lower());
        Buffers.putFloats(buffer, box.upper());
        if (splitter != null) {
            splitter.writeTo(buffer);
        }
    }

    /** Reads the result of {@link #toBytes}. */
    static IndexNode readFrom(ByteBuffer buffer, int dimension, int firstRow) {
        int childIndex = buffer.get();
        int childCount = buffer.get();
        int rowCount = buffer.getInt();
        long minId = buffer.getLong();
        long maxId = buffer.getLong();
        Hyperbox box = new Hyperbox(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension));
        Splitter splitter = childCount == 0 ? null : Splitter.readFrom(buffer).removePadding();
        List<IndexNode> children = new ArrayList<>();
        for (int childRow = firstRow;
                children.size() < childCount;
                childRow = children.getLast().getEndRow()) {
            children.add(readFrom(buffer, dimension, childRow));
        }
        return new IndexNode(childIndex, firstRow, rowCount, minId, maxId, box, splitter, List.copyOf(children));
    }
}
