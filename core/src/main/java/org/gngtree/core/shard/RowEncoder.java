package org.gngtree.core.shard;

import java.io.IOException;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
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
    private final CellOffsets offsets;

    /** The space of a row in {@link #packedRows}. Its last store can extend this far. */
    private final int slotSize;

    private byte[] packedRows = {};
    private int maxPackedSize;

    RowEncoder(SectionWriter writer, int dimension) {
        this.writer = writer;
        this.dimension = dimension;
        this.offsets = new CellOffsets(dimension, LeafCodes.GROUP_ROW_COUNT);
        this.slotSize = dimension * Float.BYTES + Long.BYTES;
    }

    /** Returns the consumer that packs {@code rows}, which must receive all their codes before {@link #writeRows}. */
    LeafCodes.GroupConsumer startLeaf(RowBlock rows, Hyperbox box) {
        int size = Math.multiplyExact(rows.getRowCount(), slotSize);
        if (packedRows.length < size) {
            packedRows = new byte[size];
        }
        Arrays.fill(packedRows, 0, size, (byte) 0);
        maxPackedSize = 0;
        return (firstRow, rowCount, packedCodes) -> {
            offsets.locateCells(box, packedCodes, rowCount);
            packGroup(rows.getValues(), firstRow, rowCount);
        };
    }

    /** Writes a record section for {@code leaf}, and returns the record size. */
    int writeRows(RowBlock rows, ShardNode leaf) throws IOException {
        int rawSize = dimension * Float.BYTES;
        int valueSize = Math.min(rawSize, maxPackedSize);
        int idSize = RowFormat.getIdSize(leaf);
        writer.writeRecords(idSize + valueSize, leaf.rowCount(), (row, bytes, offset) -> {
            // The values overwrite the unused bytes of the id, or else the next record or checksum does.
            Buffers.LONGS.set(bytes, offset, rows.getIds()[row] - leaf.minId());
            if (valueSize < rawSize) {
                System.arraycopy(packedRows, row * slotSize, bytes, offset + idSize, valueSize);
            } else {
                FloatCodec.encodeFloats(rows.getValues(), row * dimension, bytes, offset + idSize, dimension);
            }
        });
        return idSize + valueSize;
    }

    private void packGroup(float[] values, int firstRow, int rowCount) {
        for (int groupRow = 0; groupRow < rowCount; groupRow++) {
            int row = firstRow + groupRow;
            int size = offsets.computePairs(values, row * dimension, groupRow)
                    ? joinPairs(offsets.getPairBits(), offsets.getPairBitCounts(), packedRows, row * slotSize)
                    : UNPACKABLE;
            maxPackedSize = Math.max(maxPackedSize, size);
        }
    }

    /** Concatenates bit strings of up to 64 bits, least significant bit first, at {@code destination[start]}. Returns the size. */
    private static int joinPairs(long[] pairBits, long[] pairBitCounts, byte[] destination, int start) {
        long word = 0;
        int bitCount = 0;
        for (int pair = 0; pair < pairBits.length; pair++) {
            // Shifts use the low six bits of their distance.
            word |= pairBits[pair] << bitCount;
            Buffers.LONGS.set(destination, start + (bitCount >>> 6) * Long.BYTES, word);
            int nextBitCount = bitCount + (int) pairBitCounts[pair];
            long sameWordMask = ((nextBitCount ^ bitCount) >>> 6 & 1) - 1L;
            word = (word & sameWordMask) | (pairBits[pair] >>> 1 >>> ~bitCount);
            bitCount = nextBitCount;
        }
        Buffers.LONGS.set(destination, start + (bitCount >>> 6) * Long.BYTES, word);
        return Math.ceilDiv(bitCount, Byte.SIZE);
    }
}
