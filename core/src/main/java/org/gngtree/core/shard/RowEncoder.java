package org.gngtree.core.shard;

import java.io.IOException;
import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Hyperbox;

/** Writes the {@link RowFormat} records of one leaf at a time. Holds a copy of that leaf, so is not thread-safe. */
final class RowEncoder {
    /** The packed size of a row that has a value outside its cell. It makes the leaf raw, so no value is ever altered. */
    private static final int UNPACKABLE = Integer.MAX_VALUE;

    private final SectionWriter writer;
    private final int dimension;
    /** The space of a row in {@link #packedRows}. Its last store can extend this far. */
    private final int slotSize;

    private final long[] cells;
    private byte[] packedRows = {};

    RowEncoder(SectionWriter writer, int dimension) {
        this.writer = writer;
        this.dimension = dimension;
        this.slotSize = dimension * Float.BYTES + Long.BYTES;
        this.cells = new long[dimension * LeafCodes.CELL_COUNT];
    }

    /** Writes a record section for {@code leaf}, whose codes start at {@code codes[codeOffset]}. Returns the record size. */
    int writeRows(RowBlock rows, ShardNode leaf, byte[] codes, int codeOffset) throws IOException {
        int rawSize = dimension * Float.BYTES;
        int valueSize = Math.min(rawSize, packRows(rows, leaf, codes, codeOffset));
        int idSize = RowFormat.getIdSize(leaf);
        writer.writeRecords(idSize + valueSize, leaf.rowCount(), (index, bytes, offset) -> {
            int row = leaf.firstRow() + index;
            // The values overwrite the unused bytes of the id, or else the next record or checksum does.
            RowFormat.LONGS.set(bytes, offset, rows.getIds()[row] - leaf.minId());
            if (valueSize < rawSize) {
                System.arraycopy(packedRows, index * slotSize, bytes, offset + idSize, valueSize);
            } else {
                FloatCodec.encodeFloats(rows.getValues(), row * dimension, bytes, offset + idSize, dimension);
            }
        });
        return idSize + valueSize;
    }

    /** Fills {@link #packedRows} and returns the size of the largest row. */
    private int packRows(RowBlock rows, ShardNode leaf, byte[] codes, int codeOffset) {
        int size = Math.multiplyExact(leaf.rowCount(), slotSize);
        if (packedRows.length < size) {
            packedRows = new byte[size];
        }
        Arrays.fill(packedRows, 0, size, (byte) 0);
        describeCells(leaf.region().box());
        int maxSize = 0;
        for (int index = 0; index < leaf.rowCount(); index++) {
            maxSize = Math.max(
                    maxSize,
                    packRow(
                            rows.getValues(),
                            (leaf.firstRow() + index) * dimension,
                            codes,
                            codeOffset + LeafCodes.locateRow(index, dimension),
                            LeafCodes.getStride(index, leaf.rowCount()),
                            index * slotSize));
        }
        return maxSize;
    }

    private void describeCells(Hyperbox box) {
        for (int cell = 0; cell < cells.length; cell++) {
            int axis = cell >>> LeafCodes.CODE_BITS;
            cells[cell] = RowFormat.describeCell(box.lower()[axis], box.upper()[axis], cell & LeafCodes.CODE_MASK);
        }
    }

    /** Appends each value's offset to a little-endian bit stream at {@code packedRows[start]}, and returns its size. */
    private int packRow(float[] values, int valueOffset, byte[] codes, int codeOffset, int codeStride, int start) {
        byte[] destination = packedRows;
        int position = start;
        long pendingBits = 0;
        int pendingCount = 0;
        long excessBits = 0;
        for (int axis = 0; axis < dimension; axis++) {
            long cell = cells[axis * LeafCodes.CELL_COUNT + LeafCodes.getCode(codes, codeOffset, codeStride, axis)];
            long offset = Integer.toUnsignedLong(
                    Float.floatToRawIntBits(values[valueOffset + axis]) - RowFormat.getFirstBits(cell));
            excessBits |= offset >>> RowFormat.getBitCount(cell);
            pendingBits |= offset << pendingCount;
            pendingCount += RowFormat.getBitCount(cell);
            RowFormat.LONGS.set(destination, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & -Byte.SIZE;
            pendingCount &= Byte.SIZE - 1;
        }
        return excessBits == 0 ? position - start + Integer.signum(pendingCount) : UNPACKABLE;
    }
}
