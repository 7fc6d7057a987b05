package org.gngtree.core.cells;

import static org.gngtree.core.kernel.PreferredSpecies.BYTES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The cell kernels on the Vector API, for vectors of 128 to 512 bits. An operator must be a constant to be compiled, so the loops are separate. */
final class SimdCellKernels implements CellKernels {
    @Override
    public int retainRows(byte[] cells, int offset, int min, int max, long[] mask, int firstWord, int endWord) {
        // Subtracting with wrap-around turns the range test into one signed comparison.
        ByteVector bias = ByteVector.broadcast(BYTES, (byte) (min - Byte.MIN_VALUE));
        ByteVector limit = ByteVector.broadcast(BYTES, (byte) (max - min + Byte.MIN_VALUE));
        int rowCount = 0;
        for (int word = firstWord; word < endWord; word++) {
            long excludedRows = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                excludedRows |= ByteVector.fromArray(BYTES, cells, offset + word * Long.SIZE + lane)
                                .sub(bias)
                                .compare(VectorOperators.GT, limit)
                                .toLong()
                        << lane;
            }
            mask[word] &= ~excludedRows;
            rowCount += Long.bitCount(mask[word]);
        }
        return rowCount;
    }

    @Override
    public long findOverlappingRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        long rows = 0;
        for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
            ByteVector cell = ByteVector.fromArray(BYTES, cells, offset + lane);
            ByteVector error = ByteVector.fromArray(BYTES, errors, errorOffset + lane);
            rows |= cell.lanewise(VectorOperators.SUADD, error)
                            .compare(VectorOperators.UGE, min)
                            .and(cell.lanewise(VectorOperators.SUSUB, error).compare(VectorOperators.ULE, max))
                            .toLong()
                    << lane;
        }
        return rows;
    }

    @Override
    public long findContainedRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max) {
        long rows = 0;
        for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
            ByteVector cell = ByteVector.fromArray(BYTES, cells, offset + lane);
            ByteVector error = ByteVector.fromArray(BYTES, errors, errorOffset + lane);
            rows |= cell.lanewise(VectorOperators.SUSUB, error)
                            .compare(VectorOperators.UGE, min)
                            .and(cell.lanewise(VectorOperators.SUADD, error).compare(VectorOperators.ULE, max))
                            .toLong()
                    << lane;
        }
        return rows;
    }

    @Override
    public void encodeFourRows(CellGrid grid, float[] values, int offset, int[] packedCells, int packedOffset) {
        int dimension = grid.origins().length;
        int vectorEnd = FLOATS.loopBound(dimension);
        for (int row = 0; row < Integer.BYTES; row++) {
            for (int axis = 0; axis < vectorEnd; axis += FLOATS.length()) {
                // Each row enters at the highest byte, so four rows shift out the previous contents.
                FloatVector.fromArray(FLOATS, values, offset + row * dimension + axis)
                        .sub(FloatVector.fromArray(FLOATS, grid.origins(), axis))
                        .mul(FloatVector.fromArray(FLOATS, grid.scales(), axis))
                        .add(CellGrid.ROUNDING_BIAS)
                        .reinterpretAsInts()
                        .max(CellGrid.ROUNDING_BIAS_BITS)
                        .min(CellGrid.ROUNDING_BIAS_BITS + CellGrid.MAX_CELL)
                        .lanewise(VectorOperators.LSHL, Integer.SIZE - Byte.SIZE)
                        .or(IntVector.fromArray(INTS, packedCells, packedOffset + axis)
                                .lanewise(VectorOperators.LSHR, Byte.SIZE))
                        .intoArray(packedCells, packedOffset + axis);
            }
        }
        ScalarCellKernels.encodeAxesFrom(vectorEnd, grid, values, offset, packedCells, packedOffset);
    }
}
