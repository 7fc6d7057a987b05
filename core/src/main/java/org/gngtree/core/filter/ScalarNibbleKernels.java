package org.gngtree.core.filter;

/** The nibble kernel without the Vector API. */
final class ScalarNibbleKernels implements NibbleKernels {
    @Override
    public char[] sumEntries(byte[] columns, int[] columnOffsets, int rowCount, byte[] tables) {
        char[] sums = new char[rowCount];
        for (int column = 0; column < columnOffsets.length; column++) {
            for (int row = 0; row < rowCount; row++) {
                byte entry = tables[column * TABLE_SIZE + NibbleKernels.getNibble(columns, columnOffsets[column], row)];
                sums[row] = (char) (sums[row] + Byte.toUnsignedInt(entry));
            }
        }
        return sums;
    }
}
