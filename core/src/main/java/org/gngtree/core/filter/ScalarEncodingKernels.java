package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

/** The encoding kernels without the Vector API. {@link SimdEncodingKernels} uses the static methods for its loop tails. */
final class ScalarEncodingKernels implements EncodingKernels {
    @Override
    public void packCodes(
            float[] values, int offset, int rowCount, double[] origins, double[] scales, long[] packedCodes) {
        packCodesFrom(0, values, offset, rowCount, origins, scales, packedCodes);
    }

    static void packCodesFrom(
            int firstAxis,
            float[] values,
            int offset,
            int rowCount,
            double[] origins,
            double[] scales,
            long[] packedCodes) {
        for (int axis = firstAxis; axis < origins.length; axis++) {
            long packed = 0;
            for (int row = 0; row < rowCount; row++) {
                long code = LeafCodes.computeCode(
                        values[offset + row * origins.length + axis], origins[axis], scales[axis]);
                packed |= code << (row * Byte.SIZE);
            }
            packedCodes[axis] = packed;
        }
    }

    @Override
    public void computePointCodes(float[] point, Hyperbox box, long[] codes) {
        computePointCodesFrom(0, point, box, codes);
    }

    static void computePointCodesFrom(int firstAxis, float[] point, Hyperbox box, long[] codes) {
        for (int axis = firstAxis; axis < point.length; axis++) {
            float value = Math.min(Math.max(point[axis], box.lower()[axis]), box.upper()[axis]);
            codes[axis] = LeafCodes.computeCode(value, box.lower()[axis], LeafCodes.computeScale(box, axis));
        }
    }

    @Override
    public void subtractOrigin(float[] values, int offset, float[] origin, float[] differences) {
        subtractOriginFrom(0, values, offset, origin, differences);
    }

    static void subtractOriginFrom(int firstAxis, float[] values, int offset, float[] origin, float[] differences) {
        for (int axis = firstAxis; axis < origin.length; axis++) {
            differences[axis] = values[offset + axis] - origin[axis];
        }
    }

    @Override
    public void projectVector(float[] vector, float[] basis, float[] projected, int offset) {
        int count = Projection.DIRECTION_COUNT;
        for (int direction = 0; direction < count; direction++) {
            float sum0 = 0;
            float sum1 = 0;
            float sum2 = 0;
            float sum3 = 0;
            for (int axis = 0; axis < vector.length; axis += PARTIAL_SUM_COUNT) {
                int index = axis * count + direction;
                sum0 += basis[index] * vector[axis];
                sum1 += basis[index + count] * vector[axis + 1];
                sum2 += basis[index + 2 * count] * vector[axis + 2];
                sum3 += basis[index + 3 * count] * vector[axis + 3];
            }
            projected[offset + direction] = (sum0 + sum1) + (sum2 + sum3);
        }
    }
}
