package org.gngtree.core.filter;

import static org.gngtree.core.kernel.PreferredSpecies.DOUBLES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.LONGS;
import static org.gngtree.core.kernel.PreferredSpecies.loadDoubles;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.gngtree.core.tree.Hyperbox;

/** The encoding kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdEncodingKernels implements EncodingKernels {
    @Override
    public void packCodes(
            float[] values, int offset, int rowCount, double[] origins, double[] scales, long[] packedCodes) {
        int dimension = origins.length;
        int vectorEnd = DOUBLES.loopBound(dimension);
        for (int axis = 0; axis < vectorEnd; axis += DOUBLES.length()) {
            DoubleVector axisOrigins = DoubleVector.fromArray(DOUBLES, origins, axis);
            DoubleVector axisScales = DoubleVector.fromArray(DOUBLES, scales, axis);
            LongVector packed = LongVector.zero(LONGS);
            for (int row = rowCount - 1; row >= 0; row--) {
                LongVector codes = loadDoubles(values, offset + row * dimension + axis)
                        .sub(axisOrigins)
                        .mul(axisScales)
                        .sub(0.5)
                        .add(DOUBLE_ROUNDING_BIAS)
                        .reinterpretAsLongs()
                        .and(LeafCodes.CODE_MASK);
                packed = packed.lanewise(VectorOperators.LSHL, Byte.SIZE).or(codes);
            }
            packed.intoArray(packedCodes, axis);
        }
        ScalarEncodingKernels.packCodesFrom(vectorEnd, values, offset, rowCount, origins, scales, packedCodes);
    }

    @Override
    public void computePointCodes(float[] point, Hyperbox box, long[] codes) {
        int axis = 0;
        for (; axis < DOUBLES.loopBound(point.length); axis += DOUBLES.length()) {
            DoubleVector origins = loadDoubles(box.lower(), axis);
            DoubleVector widths = loadDoubles(box.upper(), axis).sub(origins);
            // A zero width has a zero offset, so any finite scale gives its code.
            DoubleVector scales =
                    DoubleVector.broadcast(DOUBLES, LeafCodes.GRID_EXTENT).div(widths.max(Float.MIN_VALUE));
            loadDoubles(point, axis)
                    .sub(origins)
                    .max(0.0)
                    .min(widths)
                    .mul(scales)
                    .sub(0.5)
                    .add(DOUBLE_ROUNDING_BIAS)
                    .reinterpretAsLongs()
                    .and(LeafCodes.CODE_MASK)
                    .intoArray(codes, axis);
        }
        ScalarEncodingKernels.computePointCodesFrom(axis, point, box, codes);
    }

    @Override
    public void subtractOrigin(float[] values, int offset, float[] origin, float[] differences) {
        int axis = 0;
        for (; axis < FLOATS.loopBound(origin.length); axis += FLOATS.length()) {
            FloatVector.fromArray(FLOATS, values, offset + axis)
                    .sub(FloatVector.fromArray(FLOATS, origin, axis))
                    .intoArray(differences, axis);
        }
        ScalarEncodingKernels.subtractOriginFrom(axis, values, offset, origin, differences);
    }

    @Override
    public void projectVector(float[] vector, float[] basis, float[] projected, int offset) {
        int count = Projection.DIRECTION_COUNT;
        for (int direction = 0; direction < count; direction += FLOATS.length()) {
            FloatVector sums0 = FloatVector.zero(FLOATS);
            FloatVector sums1 = sums0;
            FloatVector sums2 = sums0;
            FloatVector sums3 = sums0;
            for (int axis = 0; axis < vector.length; axis += PARTIAL_SUM_COUNT) {
                int index = axis * count + direction;
                sums0 = sums0.add(FloatVector.fromArray(FLOATS, basis, index).mul(vector[axis]));
                sums1 = sums1.add(
                        FloatVector.fromArray(FLOATS, basis, index + count).mul(vector[axis + 1]));
                sums2 = sums2.add(
                        FloatVector.fromArray(FLOATS, basis, index + 2 * count).mul(vector[axis + 2]));
                sums3 = sums3.add(
                        FloatVector.fromArray(FLOATS, basis, index + 3 * count).mul(vector[axis + 3]));
            }
            sums0.add(sums1).add(sums2.add(sums3)).intoArray(projected, offset + direction);
        }
    }
}
