package org.gngtree.core.filter;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;

/**
 * The leaves of one subtree in its {@link Projection}: a hyperbox per leaf and {@link LeafCodes} of 8 bytes per row, in
 * flat arrays. Immutable.
 *
 * <p>Layout: the codes of all leaves in row order, then 16 lower and 16 upper float32 bounds per leaf, then the float32
 * basis.
 */
public final class ProjectedCodes {
    public static final int BYTES_PER_ROW = LeafCodes.getBytesPerRow(Projection.DIRECTION_COUNT);

    static final int BOUNDS_PER_LEAF = 2 * Projection.DIRECTION_COUNT;

    private final Projection projection;
    private final int[] leafStarts;
    private final float[] bounds;

    /** The whole serialized form, whose tail serves as the padding of the codes. */
    private final byte[] bytes;

    /**
     * Wraps the result of {@link ProjectedCodeEncoder#toBytes}.
     *
     * @param region the region of the subtree
     * @param leafStarts the first row of each leaf, then the row count
     */
    public ProjectedCodes(byte[] bytes, Region region, int[] leafStarts) {
        this.bytes = bytes;
        this.leafStarts = leafStarts;
        ByteBuffer buffer = Buffers.wrap(bytes).position(leafStarts[getLeafCount()] * BYTES_PER_ROW);
        bounds = Buffers.getFloats(buffer, getLeafCount() * BOUNDS_PER_LEAF);
        int basisSize = Projection.getPaddedDimension(region.centre().length) * Projection.DIRECTION_COUNT;
        projection = new Projection(region, Buffers.getFloats(buffer, basisSize));
    }

    /** Returns whether the stored bounds and codes of {@code leaf} are those of {@code leafRows}. */
    public boolean matchesLeaf(int leaf, RowBlock leafRows) {
        byte[] codes = new byte[leafRows.getRowCount() * BYTES_PER_ROW];
        Hyperbox box = ProjectedCodeEncoder.encodeLeaf(
                projection, leafRows, new RowBlock(Projection.DIRECTION_COUNT, 0), codes, 0);
        int count = Projection.DIRECTION_COUNT;
        int offset = leaf * BOUNDS_PER_LEAF;
        return Arrays.equals(box.lower(), 0, count, bounds, offset, offset + count)
                && Arrays.equals(box.upper(), 0, count, bounds, offset + count, offset + 2 * count)
                && Arrays.equals(
                        codes,
                        0,
                        codes.length,
                        bytes,
                        leafStarts[leaf] * BYTES_PER_ROW,
                        leafStarts[leaf + 1] * BYTES_PER_ROW);
    }

    public Projection getProjection() {
        return projection;
    }

    public int getLeafCount() {
        return leafStarts.length - 1;
    }

    public int getRowCount(int leaf) {
        return leafStarts[leaf + 1] - leafStarts[leaf];
    }

    public long getMemoryBytes() {
        return bytes.length + (long) (bounds.length + projection.getBasis().length) * Float.BYTES;
    }

    float[] getBounds() {
        return bounds;
    }

    byte[] getCodes() {
        return bytes;
    }

    int getCodeOffset(int leaf) {
        return leafStarts[leaf] * BYTES_PER_ROW;
    }
}
