package org.gngtree.core.shard;

import java.io.IOException;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.RecordReader;

/**
 * Verified random access to the {@link RowFormat} records of one leaf. Rows are numbered within the subtree. It is valid
 * as long as the leaf's codes are.
 */
public final class LeafRows {
    private final ByteSource source;
    private final ShardNode leaf;
    private final BlockLayout layout;
    private final StoredSubtree.CodeSlice codes;
    private final int idSize;
    private final boolean isPacked;

    LeafRows(ByteSource source, ShardNode leaf, BlockLayout layout, StoredSubtree.CodeSlice codes) {
        this.source = source;
        this.leaf = leaf;
        this.layout = layout;
        this.codes = codes;
        this.idSize = RowFormat.getIdSize(leaf);
        this.isPacked = layout.recordSize() < RowFormat.getRawRecordSize(leaf);
    }

    /** Returns the size of a row in the file, without its share of a checksum. */
    public int getRowSize() {
        return layout.recordSize();
    }

    /** Returns the largest number of rows that one call of {@link #loadRows} should request. */
    public int getMaxLoadCount() {
        return RecordReader.getMaxLoadCount(layout);
    }

    /** Reads the rows from {@code firstRow} to {@code endRow}, exclusive, into {@code reader} with one read. */
    public void loadRows(RecordReader reader, int firstRow, int endRow) throws IOException {
        reader.loadRecords(source, layout, firstRow - leaf.firstRow(), endRow - leaf.firstRow());
    }

    /** Verifies a loaded row, copies it to {@code values} and returns its id. */
    public long decodeRow(RecordReader reader, RowDecoder decoder, int row, float[] values)
            throws CorruptDataException {
        int index = row - leaf.firstRow();
        int offset = reader.locateRecord(index);
        byte[] bytes = reader.getBytes();
        if (isPacked) {
            unpackValues(decoder, bytes, offset + idSize, index, values);
        } else {
            FloatCodec.decodeFloats(bytes, offset + idSize, values, 0, values.length);
        }
        return leaf.minId() + ((long) Buffers.LONGS.get(bytes, offset) & (-1L >>> (Long.SIZE - idSize * Byte.SIZE)));
    }

    private void unpackValues(RowDecoder decoder, byte[] bytes, int offset, int index, float[] values)
            throws CorruptDataException {
        decoder.locateCells(
                leaf.region().box(),
                codes.codes(),
                codes.offset() + LeafCodes.locateRow(index, values.length),
                LeafCodes.getStride(index, leaf.rowCount()));
        int endBit = (layout.recordSize() - idSize) * Byte.SIZE;
        if (!decoder.unpackValues(bytes, offset, endBit, values)) {
            throw new CorruptDataException("the codes of row %d at position %d need more than its %d bits"
                    .formatted(index, layout.position(), endBit));
        }
    }
}
