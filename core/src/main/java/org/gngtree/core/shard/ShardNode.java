package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Buffers;
import org.gngtree.core.tree.Hyperbox;

/**
 * A tree node as a shard holds it in memory for searching. Its rows are consecutive in its {@link StoredSubtree}.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows
 * @param codeChecksum the CRC32C of a leaf's codes; 0 for an inner node
 * @param repeatMasks for each code block of a leaf, the rows that are bitwise equal to their predecessor; empty if there
 *     are none, and for an inner node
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
        long[] repeatMasks,
        List<ShardNode> children) {
    static final long[] NO_REPEATS = {};

    private static final int SCALAR_SIZE = 2 + 3 * Integer.BYTES + 2 * Long.BYTES + Double.BYTES;

    /** The heap size of a node's objects without the contents of their arrays. */
    private static final int OBJECT_OVERHEAD_BYTES = 160;

    public boolean isLeaf() {
        return children.isEmpty();
    }

    /** Returns the repeated rows of code block {@code block}. */
    public long getRepeatMask(int block) {
        return repeatMasks.length == 0 ? 0 : repeatMasks[block];
    }

    /** Returns the first row after {@code row} that does not repeat its predecessor. Rows are relative to this leaf. */
    public int findRepeatEnd(int row) {
        int end = row + 1;
        while (end < rowCount && ((getRepeatMask(end / Long.SIZE) >>> (end % Long.SIZE)) & 1) != 0) {
            end++;
        }
        return end;
    }

    /** Returns this node and its descendants in depth-first order. */
    Stream<ShardNode> streamNodes() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(ShardNode::streamNodes));
    }

    /** Returns the size of a node that has no repeat masks, in memory. */
    static long estimateNodeBytes(int dimension) {
        return OBJECT_OVERHEAD_BYTES + 3L * dimension * Float.BYTES;
    }

    /**
     * Serializes this node and its descendants in depth-first order. Each has uint8 child index, uint8 child count, int32
     * row count, int64 minimum and maximum id, float32 lower bounds, upper bounds and centre, float64 radius, int32 code
     * checksum, int32 repeat mask count and int64 repeat masks.
     */
    byte[] toBytes() {
        List<ShardNode> nodes = streamNodes().toList();
        int nodeSize = SCALAR_SIZE + 3 * region.centre().length * Float.BYTES;
        return Buffers.encode(
                Math.toIntExact(nodes.stream()
                        .mapToLong(node -> nodeSize + (long) node.repeatMasks.length * Long.BYTES)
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
                                .putInt(node.repeatMasks.length);
                        Arrays.stream(node.repeatMasks).forEach(buffer::putLong);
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
        int maskCount = buffer.getInt();
        long[] repeatMasks = maskCount == 0 ? NO_REPEATS : new long[maskCount];
        Arrays.setAll(repeatMasks, _ -> buffer.getLong());
        List<ShardNode> children = new ArrayList<>();
        for (int childRow = firstRow; children.size() < childCount; childRow += children.getLast().rowCount) {
            children.add(readNode(buffer, dimension, childRow));
        }
        return new ShardNode(
                childIndex, firstRow, rowCount, minId, maxId, region, codeChecksum, repeatMasks, List.copyOf(children));
    }
}
