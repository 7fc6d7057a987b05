package org.gngtree.core.filter;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;

/** Serializes the {@link ProjectedCodes} of a subtree, one leaf at a time in row order. Not thread-safe. */
public final class ProjectedCodeEncoder {
    private final Projection projection;
    private final RowBlock projectedRows = new RowBlock(Projection.DIRECTION_COUNT, 0);
    private final byte[] bytes;

    /** Positioned at the next leaf's bounds. */
    private final ByteBuffer bounds;

    private int codeOffset;

    public ProjectedCodeEncoder(Projection projection, int rowCount, int leafCount) {
        this.projection = projection;
        int codeSize = rowCount * ProjectedCodes.BYTES_PER_ROW;
        int basisOffset = codeSize + leafCount * ProjectedCodes.BOUNDS_PER_LEAF * Float.BYTES;
        bytes = new byte[basisOffset + projection.getBasis().length * Float.BYTES];
        Buffers.putFloats(Buffers.wrap(bytes).position(basisOffset), projection.getBasis());
        bounds = Buffers.wrap(bytes).position(codeSize);
    }

    public void addLeaf(RowBlock leafRows) {
        Hyperbox box = encodeLeaf(projection, leafRows, projectedRows, bytes, codeOffset);
        codeOffset += leafRows.getRowCount() * ProjectedCodes.BYTES_PER_ROW;
        Buffers.putFloats(bounds, box.lower());
        Buffers.putFloats(bounds, box.upper());
    }

    /** Returns the serialized form, which is complete after the last leaf. */
    public byte[] toBytes() {
        return bytes;
    }

    /** Writes the codes of one leaf and returns its projected box. Overwrites {@code projectedRows}. */
    static Hyperbox encodeLeaf(
            Projection projection, RowBlock leafRows, RowBlock projectedRows, byte[] codes, int codeOffset) {
        projectedRows.clear();
        projectedRows.reserveRows(leafRows.getRowCount());
        projection.projectRows(leafRows.getValues(), 0, leafRows.getRowCount(), projectedRows.getValues());
        Hyperbox box = Hyperbox.ofRows(projectedRows, 0, leafRows.getRowCount());
        LeafCodes.encodeRows(projectedRows, box, codes, codeOffset);
        return box;
    }
}
