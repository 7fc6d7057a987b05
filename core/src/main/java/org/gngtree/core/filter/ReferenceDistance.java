package org.gngtree.core.filter;

/** The distance that defines every answer. All faster computations are conservative filters in front of it. */
public final class ReferenceDistance {
    private ReferenceDistance() {}

    /**
     * Returns the squared Euclidean distance from {@code vector} to the row at {@code values[offset]}, accumulated in
     * float64 in dimension order without fused multiply-add. For float32 inputs it neither overflows nor underflows.
     */
    public static double computeSquaredDistance(float[] vector, float[] values, int offset) {
        double sum = 0;
        for (int axis = 0; axis < vector.length; axis++) {
            double difference = (double) vector[axis] - values[offset + axis];
            sum += difference * difference;
        }
        return sum;
    }

    /**
     * Returns the squared distance from {@code vector} to a box, over the axes from {@code firstAxis}. It uses the
     * operations of {@link #computeSquaredDistance} in the same order, and rounding is monotonic, so it is a lower bound
     * for every row in the box without a margin.
     */
    static double computeSquaredBoxDistance(float[] vector, float[] lower, float[] upper, int firstAxis) {
        double sum = 0;
        for (int axis = firstAxis; axis < vector.length; axis++) {
            double difference = (double) vector[axis] - Math.min(Math.max(vector[axis], lower[axis]), upper[axis]);
            sum += difference * difference;
        }
        return sum;
    }
}
