package org.gngtree.core.cells;

import java.util.function.IntUnaryOperator;

/** The cell kernels without the Vector API. */
final class ScalarCellKernels implements CellKernels {
    @Override
    public int retainRows(byte[] cells, int offset, int min, int max, long[] mask, int firstWord, int endWord) {
        int rowCount = 0;
        for (int word = firstWord; word < endWord; word++) {
            int wordOffset = offset + word * Long.SIZE;
            mask[word] &= findRows(row -> cells[wordOffset + row], _ -> 0, (byte) min, (byte) max);
            rowCount += Long.bitCount(mask[word]);
        }
        return rowCount;
    }

    @Override
    public long findOverlappingRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        return findRows(row -> cells[offset + row], row -> -Byte.toUnsignedInt(errors[errorOffset + row]), min, max);
    }

    @Override
    public long findContainedRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        return findRows(row -> cells[offset + row], row -> Byte.toUnsignedInt(errors[errorOffset + row]), min, max);
    }

    @Override
    public void encodeFourRows(CellGrid grid, float[] values, int offset, int[] packedCells, int packedOffset) {
        encodeAxesFrom(0, grid, values, offset, packedCells, packedOffset);
    }

    static void encodeAxesFrom(
            int firstAxis, CellGrid grid, float[] values, int offset, int[] packedCells, int packedOffset) {
        int dimension = grid.origins().length;
        for (int axis = firstAxis; axis < dimension; axis++) {
            int packed = 0;
            for (int row = 0; row < Integer.BYTES; row++) {
                packed |= grid.findCell(axis, values[offset + row * dimension + axis]) << (row * Byte.SIZE);
            }
            packedCells[packedOffset + axis] = packed;
        }
    }

    private static long findRows(IntUnaryOperator cellOfRow, IntUnaryOperator marginOfRow, byte min, byte max) {
        long rows = 0;
        for (int row = 0; row < Long.SIZE; row++) {
            int cell = cellOfRow.applyAsInt(row) & CellGrid.MAX_CELL;
            int margin = marginOfRow.applyAsInt(row);
            boolean passes = Math.max(0, cell - margin) >= Byte.toUnsignedInt(min)
                    && Math.min(CellGrid.MAX_CELL, cell + margin) <= Byte.toUnsignedInt(max);
            rows |= (passes ? 1L : 0) << row;
        }
        return rows;
    }
}
