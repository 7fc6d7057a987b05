package org.gngtree.core.cells;

import java.util.function.IntUnaryOperator;

/** The cell kernels without the Vector API. */
final class ScalarCellKernels implements CellKernels {
    @Override
    public long findOverlappingRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        return findRows(row -> cells[offset + row], row -> -Byte.toUnsignedInt(errors[errorOffset + row]), min, max);
    }

    @Override
    public long findContainedRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        return findRows(row -> cells[offset + row], row -> Byte.toUnsignedInt(errors[errorOffset + row]), min, max);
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
