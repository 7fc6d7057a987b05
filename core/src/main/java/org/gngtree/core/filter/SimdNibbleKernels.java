package org.gngtree.core.filter;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.gngtree.core.kernel.PreferredSpecies.BYTES;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/** The nibble kernel on the Vector API, for vectors of 128 to 512 bits. Each pass sums one of the four rows of a 16-bit lane. */
final class SimdNibbleKernels implements NibbleKernels {
    private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
    private static final int LANE_ROW_COUNT = Short.SIZE / NIBBLE_SIZE;

    @Override
    public char[] sumEntries(byte[] columns, int[] columnOffsets, int rowCount, byte[] tables) {
        char[] sums = new char[rowCount + 2 * BYTES.length()];
        char[] laneSums = new char[SHORTS.length()];
        for (int firstRow = 0; firstRow < rowCount; firstRow += 2 * BYTES.length()) {
            for (int pass = 0; pass < LANE_ROW_COUNT; pass++) {
                sumLanes(columns, columnOffsets, firstRow / 2, pass * NIBBLE_SIZE, tables, laneSums);
                for (int lane = 0; lane < laneSums.length; lane++) {
                    sums[firstRow + lane * LANE_ROW_COUNT + pass] = laneSums[lane];
                }
            }
        }
        return sums;
    }

    private static void sumLanes(
            byte[] columns, int[] columnOffsets, int offset, int shift, byte[] tables, char[] laneSums) {
        ShortVector sums = ShortVector.zero(SHORTS);
        for (int column = 0; column < columnOffsets.length; column++) {
            ShortVector entries = ByteVector.fromArray(BYTES, columns, columnOffsets[column] + offset)
                    .reinterpretAsShorts()
                    .lanewise(LSHR, shift)
                    .and((short) (TABLE_SIZE - 1))
                    .reinterpretAsBytes()
                    .selectFrom(ByteVector.fromArray(BYTES, tables, column * TABLE_SIZE))
                    .reinterpretAsShorts();
            sums = sums.add(entries.and((short) 0xff));
        }
        sums.intoCharArray(laneSums, 0);
    }
}
