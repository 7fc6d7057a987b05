package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.TreeHash;
import org.jspecify.annotations.Nullable;

/** What the manifest records of one shard. It stays in its serialized form, which takes 252 bytes per subtree at dimension 64. */
public final class ShardSummary {

    private static final int SUBTREE_SCALAR_SIZE = TreeHash.SIZE_BYTES + 3 * Integer.BYTES;

    private final byte[] bytes;
    private final IndexFormat format;
    private final long rowCount;
    private final long rowChecksum;
    private final long attributeChecksum;
    private final int subtreeOffset;

    private ShardSummary(byte[] bytes) {
        format = IndexFormat.findClosestFormat(Byte.toUnsignedInt(bytes[0]));
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "shard summary", format.getFormatVersion());
        this.bytes = bytes;
        this.rowCount = buffer.getLong();
        this.rowChecksum = buffer.getLong();
        this.attributeChecksum = format == IndexFormat.MONOLITHIC ? 0 : buffer.getLong();
        this.subtreeOffset = buffer.position();
    }

    /**
     * Layout: uint8 version of the index format, int64 row count, int64 row checksum, int32 dimension, int32 subtree count, the float32 lower
     * and upper bounds of the shard. For each subtree: its hash, int32 row count, leaf count and maximum leaf size, and its
     * region on the {@link RegionGrid} of the shard's bounds. From version 2, the int64 attribute checksum follows the row checksum, and the int64 codebook hash each region.
     */
    public static ShardSummary create(
            IndexFormat format, List<SubtreeSummary> subtrees, long rowChecksum, long attributeChecksum) {
        boolean isInitial = format == IndexFormat.MONOLITHIC;
        Hyperbox extent = subtrees.stream()
                .map(subtree -> subtree.region().box())
                .reduce(Hyperbox::merge)
                .orElseThrow();
        RegionGrid grid = new RegionGrid(extent);
        int dimension = extent.lower().length;
        int size = 2 * Long.BYTES
                + 2 * Integer.BYTES
                + 2 * dimension * Float.BYTES
                + subtrees.size() * (SUBTREE_SCALAR_SIZE + grid.getRegionSize())
                + (isInitial ? 0 : (1 + subtrees.size()) * Long.BYTES);
        return new ShardSummary(Buffers.encodeVersioned(format.getFormatVersion(), size, buffer -> {
            buffer.putLong(subtrees.stream().mapToLong(SubtreeSummary::rowCount).sum())
                    .putLong(rowChecksum);
            if (!isInitial) {
                buffer.putLong(attributeChecksum);
            }
            buffer.putInt(dimension).putInt(subtrees.size());
            Buffers.putFloats(buffer, extent.lower());
            Buffers.putFloats(buffer, extent.upper());
            for (SubtreeSummary subtree : subtrees) {
                buffer.put(subtree.hash())
                        .putInt(subtree.rowCount())
                        .putInt(subtree.leafCount())
                        .putInt(subtree.maxLeafSize());
                grid.writeRegion(subtree.region(), buffer);
                if (!isInitial) {
                    buffer.putLong(subtree.codebookHash());
                }
            }
        }));
    }

    public long getRowCount() {
        return rowCount;
    }

    /** See {@link RowChecksum}. */
    public long getRowChecksum() {
        return rowChecksum;
    }

    /** Returns the wrapping sum of each {@link SubtreeColumns#checksum}, or 0 if the format has no columns. */
    public long getAttributeChecksum() {
        return attributeChecksum;
    }

    /** Returns the format of the shard's index file. */
    public IndexFormat getFormat() {
        return format;
    }

    /** Decodes the subtrees' summaries, in the order of the shard's tree node ids. Their regions are rounded outward. */
    public List<SubtreeSummary> decodeSubtrees() {
        ByteBuffer buffer = Buffers.wrap(bytes).position(subtreeOffset);
        int dimension = buffer.getInt();
        int subtreeCount = buffer.getInt();
        RegionGrid grid = new RegionGrid(
                new Hyperbox(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension)));
        List<SubtreeSummary> subtrees = new ArrayList<>();
        while (subtrees.size() < subtreeCount) {
            SubtreeTotals totals = readTotals(buffer);
            subtrees.add(new SubtreeSummary(
                    totals.hash,
                    totals.rowCount,
                    totals.leafCount,
                    totals.maxLeafSize,
                    grid.readRegion(buffer),
                    getFormat() == IndexFormat.MONOLITHIC ? 0 : buffer.getLong()));
        }
        return subtrees;
    }

    /** Like {@link #decodeSubtrees}, without the regions, which take most of its time. */
    List<SubtreeTotals> decodeTotals() {
        ByteBuffer buffer = Buffers.wrap(bytes).position(subtreeOffset);
        int dimension = buffer.getInt();
        int subtreeCount = buffer.getInt();
        int firstOffset = buffer.position() + 2 * dimension * Float.BYTES;
        int stride = SUBTREE_SCALAR_SIZE
                + RegionGrid.computeRegionSize(dimension)
                + (format == IndexFormat.MONOLITHIC ? 0 : Long.BYTES);
        List<SubtreeTotals> subtrees = new ArrayList<>();
        while (subtrees.size() < subtreeCount) {
            subtrees.add(readTotals(buffer.position(firstOffset + subtrees.size() * stride)));
        }
        return subtrees;
    }

    private static SubtreeTotals readTotals(ByteBuffer buffer) {
        byte[] hash = new byte[TreeHash.SIZE_BYTES];
        buffer.get(hash);
        return new SubtreeTotals(hash, buffer.getInt(), buffer.getInt(), buffer.getInt());
    }

    /** Returns whether both summaries describe the same rows, attributes, trees and row order. Their regions may differ. */
    public boolean hasSameSubtrees(ShardSummary other) {
        return rowChecksum == other.rowChecksum
                && attributeChecksum == other.attributeChecksum
                && ShardShape.fromSummaries(decodeSubtrees()).equals(ShardShape.fromSummaries(other.decodeSubtrees()))
                && hasSubtreeHashes(other.decodeSubtrees().stream()
                        .map(SubtreeSummary::hash)
                        .toList());
    }

    public boolean hasSubtreeHashes(List<byte[]> hashes) {
        return Arrays.deepEquals(
                decodeSubtrees().stream().map(SubtreeSummary::hash).toArray(), hashes.toArray());
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    public static ShardSummary fromBytes(byte[] bytes) {
        return new ShardSummary(bytes.clone());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardSummary summary && Arrays.equals(bytes, summary.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** The fields of a {@link SubtreeSummary} that precede its region. */
    record SubtreeTotals(byte[] hash, int rowCount, int leafCount, int maxLeafSize) {}
}
