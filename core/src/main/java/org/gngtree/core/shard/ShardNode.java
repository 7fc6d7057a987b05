package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.Region;
import org.gngtree.core.tree.Hyperbox;
import org.jspecify.annotations.Nullable;

/**
 * A tree node as a shard holds it in memory for searching. Its rows are consecutive in its {@link StoredSubtree}.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows
 * @param codeChecksum the CRC32C of a leaf's codes; 0 for an inner node
 * @param repeatedRow null for an inner node and for most leaves
 * @param children empty for a leaf
 */
public record ShardNode(
        int childIndex,
        int firstRow,
        int rowCount,
        long minId,
        long maxId,
        Region region,
        int codeChecksum,
        @Nullable RepeatedRow repeatedRow,
        List<ShardNode> children) {
    private static final int SCALAR_SIZE = 3 + 2 * Integer.BYTES + 2 * Long.BYTES + Double.BYTES;

    /** The heap size of a node's objects without the contents of their arrays. */
    private static final int OBJECT_OVERHEAD_BYTES = 208;

    public boolean isLeaf() {
        return children.isEmpty();
    }

    int getRepeatedRowSize() {
        return repeatedRow == null ? 0 : repeatedRow.getSerializedSize();
    }

    /** Returns this node and its descendants in depth-first order. */
    Stream<ShardNode> streamNodes() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(ShardNode::streamNodes));
    }

    /** Returns the leaves below this node in row order. */
    List<ShardNode> listLeaves() {
        return streamNodes().filter(ShardNode::isLeaf).toList();
    }

    /** Returns the first row of each leaf below this node, then the row after the last leaf. */
    int[] listLeafStarts() {
        return IntStream.concat(listLeaves().stream().mapToInt(ShardNode::firstRow), IntStream.of(firstRow + rowCount))
                .toArray();
    }

    /** Returns the size of a node that has no repeated row, in memory. */
    static long estimateNodeBytes(int dimension) {
        return OBJECT_OVERHEAD_BYTES + 3L * dimension * Float.BYTES;
    }

    /**
     * Serializes this node and its descendants in depth-first order. Each has uint8 child index, uint8 child count, int32
     * row count, int64 minimum and maximum id, float32 lower bounds, upper bounds and centre, float64 radius, int32 code
     * checksum, and uint8 1 followed by the {@link RepeatedRow}, or 0.
     */
    byte[] toBytes() {
        List<ShardNode> nodes = streamNodes().toList();
        int nodeSize = SCALAR_SIZE + 3 * region.centre().length * Float.BYTES;
        return Buffers.encode(
                Math.toIntExact(nodes.stream()
                        .mapToLong(node -> nodeSize + (long) node.getRepeatedRowSize())
                        .sum()),
                buffer -> {
                    for (ShardNode node : nodes) {
                        buffer.put((byte) node.childIndex)
                                .put((byte) node.children.size())
                                .putInt(node.rowCount)
                                .putLong(node.minId)
                                .putLong(node.maxId);
                        Buffers.putFloats(buffer, node.region.box().lower());
                        Buffers.putFloats(buffer, node.region.box().upper());
                        Buffers.putFloats(buffer, node.region.centre());
                        buffer.putDouble(node.region.radius())
                                .putInt(node.codeChecksum)
                                .put((byte) (node.repeatedRow == null ? 0 : 1));
                        if (node.repeatedRow != null) {
                            node.repeatedRow.writeTo(buffer);
                        }
                    }
                });
    }

    static ShardNode fromBytes(byte[] bytes, int dimension) {
        return readNode(Buffers.wrap(bytes), dimension, 0);
    }

    private static ShardNode readNode(ByteBuffer buffer, int dimension, int firstRow) {
        int childIndex = buffer.get();
        int childCount = buffer.get();
        int rowCount = buffer.getInt();
        long minId = buffer.getLong();
        long maxId = buffer.getLong();
        Hyperbox box = new Hyperbox(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension));
        Region region = new Region(box, Buffers.getFloats(buffer, dimension), buffer.getDouble());
        int codeChecksum = buffer.getInt();
        RepeatedRow repeatedRow = buffer.get() == 0 ? null : RepeatedRow.readFrom(buffer, dimension, rowCount);
        List<ShardNode> children = new ArrayList<>();
        for (int childRow = firstRow; children.size() < childCount; childRow += children.getLast().rowCount) {
            children.add(readNode(buffer, dimension, childRow));
        }
        return new ShardNode(
                childIndex, firstRow, rowCount, minId, maxId, region, codeChecksum, repeatedRow, List.copyOf(children));
    }
}
