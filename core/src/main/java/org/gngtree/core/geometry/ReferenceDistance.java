package org.gngtree.core.geometry;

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
}
