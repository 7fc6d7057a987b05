package org.gngtree.core.shard;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.FloatCodec;

/**
 * The record of one row in a shard: its float32 values, then its id minus the subtree's minimum id, in as few
 * little-endian bytes as the subtree's id range needs.
 */
record RowFormat(int dimension, long minId, int idSize) {
    static RowFormat ofSubtree(ShardNode root) {
        int idBits = Long.SIZE - Long.numberOfLeadingZeros(root.maxId() - root.minId());
        return new RowFormat(root.region().centre().length, root.minId(), Math.ceilDiv(idBits, Byte.SIZE));
    }

    int getRecordSize() {
        return dimension * Float.BYTES + idSize;
    }

    void encodeRow(RowBlock rows, int row, byte[] destination, int offset) {
        FloatCodec.encodeFloats(rows.getValues(), row * dimension, destination, offset, dimension);
        long idOffset = rows.getIds()[row] - minId;
        for (int index = 0; index < idSize; index++) {
            destination[offset + dimension * Float.BYTES + index] = (byte) (idOffset >>> (index * Byte.SIZE));
        }
    }

    /** Copies the record's values to {@code values} and returns its id. */
    long decodeRow(byte[] source, int offset, float[] values) {
        FloatCodec.decodeFloats(source, offset, values, 0, dimension);
        long idOffset = 0;
        for (int index = 0; index < idSize; index++) {
            idOffset |= Byte.toUnsignedLong(source[offset + dimension * Float.BYTES + index]) << (index * Byte.SIZE);
        }
        return minId + idOffset;
    }
}
