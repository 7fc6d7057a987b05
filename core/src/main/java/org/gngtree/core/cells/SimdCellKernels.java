package org.gngtree.core.cells;

import static org.gngtree.core.kernel.PreferredSpecies.BYTES;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** The cell kernels on the Vector API, for vectors of 128 to 512 bits. An operator must be a constant to be compiled, so the loops are separate. */
final class SimdCellKernels implements CellKernels {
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
}
