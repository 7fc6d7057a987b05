package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;

/**
 * A block-diagonal orthogonal matrix. It rotates each group of 64 consecutive axes onto the group's principal directions, by
 * descending variance, so its size and the cost of a rotation are linear in the dimension. Immutable.
 */
public final class CodeBasis {
    static final int GROUP_AXIS_COUNT = 64;
    /** Bounds the Frobenius norm of {@code M * transpose(M) - I} in each group. */
    private static final double MAX_ORTHOGONALITY_ERROR = 0x1p-16;

    final int dimension;
    /** Element {@code 64 * axis + output} is the weight of an input axis in an output axis of its group. Unused ones are 0. */
    final float[] weights;
    /** Whether the basis only reorders the axes, so that a box remains a box. */
    final boolean isPermutation;

    /** The transpose of each group. */
    final float[] inverseWeights;

    CodeBasis(int dimension, float[] weights) {
        this.dimension = dimension;
        this.weights = weights;
        isPermutation =
                IntStream.range(0, weights.length).allMatch(index -> weights[index] == 0 || weights[index] == 1);
        inverseWeights = new float[weights.length];
        for (int firstAxis = 0; firstAxis < dimension; firstAxis += GROUP_AXIS_COUNT) {
            checkOrthogonality(firstAxis, getGroupEnd(firstAxis));
            transposeGroup(firstAxis, getGroupEnd(firstAxis) - firstAxis);
        }
    }

    /** Trains on at most 2,048 evenly spaced rows of {@code sample}, which may be empty. Any basis gives valid bounds. */
    public static CodeBasis trainBasis(RowBlock sample) {
        return BasisTrainer.trainBasis(sample);
    }

    /** Writes the int32 dimension and 64 float32 weights per axis, little-endian. */
    public byte[] toBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(getSerializedSize(dimension)).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putInt(dimension).asFloatBuffer().put(weights);
        return buffer.array();
    }

    /** Throws {@link IllegalArgumentException} if {@code bytes} is not a serialized basis */
    public static CodeBasis fromBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int dimension = bytes.length < Integer.BYTES ? 0 : buffer.getInt();
        if (dimension < 1 || dimension > RowBlock.MAX_DIMENSION || bytes.length != getSerializedSize(dimension)) {
            throw new IllegalArgumentException(
                    "a code basis of " + bytes.length + " bytes cannot have dimension " + dimension);
        }
        float[] weights = new float[dimension * GROUP_AXIS_COUNT];
        buffer.asFloatBuffer().get(weights);
        return new CodeBasis(dimension, weights);
    }

    public int getDimension() {
        return dimension;
    }

    /** Returns whether codes in this basis test a box directly. */
    public boolean isPermutation() {
        return isPermutation;
    }

    public long getMemoryBytes() {
        return estimateMemoryBytes(dimension);
    }

    public static long estimateMemoryBytes(int dimension) {
        return 2L * getSerializedSize(dimension);
    }

    int getGroupEnd(int firstAxis) {
        return Math.min(dimension, firstAxis + GROUP_AXIS_COUNT);
    }

    void checkDimension(int actualDimension) {
        if (actualDimension != dimension) {
            throw new IllegalArgumentException(
                    "dimension must equal the code basis' " + dimension + ", got " + actualDimension);
        }
    }

    /** Returns the rotated {@code vector}, padded with zeros to whole groups. */
    float[] rotateVector(float[] vector) {
        float[] rotated = new float[padDimension(dimension)];
        multiplyVector(weights, vector, rotated);
        return rotated;
    }

    /** Applies {@link #restoreVector} to a lane of {@code block}, by way of the buffer {@code rotated}. */
    void restoreLane(float[] block, int lane, float[] rotated, float[] vector) {
        for (int axis = 0; axis < dimension; axis++) {
            rotated[axis] = block[axis * CodeSegment.BLOCK_ROW_COUNT + lane];
        }
        restoreVector(rotated, vector);
    }

    /** Applies the inverse of {@link #rotateVector}. {@code vector} must be padded to whole groups. */
    void restoreVector(float[] rotated, float[] vector) {
        multiplyVector(inverseWeights, rotated, vector);
    }

    private void multiplyVector(float[] matrix, float[] vector, float[] product) {
        for (int firstAxis = 0; firstAxis < dimension; firstAxis += GROUP_AXIS_COUNT) {
            ScanKernels.SELECTED.rotateVector(matrix, vector, firstAxis, getGroupEnd(firstAxis), product);
        }
    }

    /** Rounds {@code dimension} up to whole groups. */
    static int padDimension(int dimension) {
        return Math.ceilDiv(dimension, GROUP_AXIS_COUNT) * GROUP_AXIS_COUNT;
    }

    private static int getSerializedSize(int dimension) {
        return Integer.BYTES + dimension * GROUP_AXIS_COUNT * Float.BYTES;
    }

    private void transposeGroup(int firstAxis, int axisCount) {
        int offset = firstAxis * GROUP_AXIS_COUNT;
        for (int axis = 0; axis < axisCount; axis++) {
            for (int output = 0; output < axisCount; output++) {
                inverseWeights[offset + output * GROUP_AXIS_COUNT + axis] =
                        weights[offset + axis * GROUP_AXIS_COUNT + output];
            }
        }
    }

    private void checkOrthogonality(int firstAxis, int endAxis) {
        double squaredError = 0;
        for (int first = firstAxis; first < endAxis; first++) {
            for (int second = firstAxis; second <= first; second++) {
                double product = multiplyAxes(first, second);
                squaredError += first == second ? (product - 1) * (product - 1) : 2 * product * product;
            }
            for (int output = endAxis - firstAxis; output < GROUP_AXIS_COUNT; output++) {
                squaredError += weights[first * GROUP_AXIS_COUNT + output] == 0 ? 0 : 1;
            }
        }
        if (!(Math.sqrt(squaredError) <= MAX_ORTHOGONALITY_ERROR)) {
            throw new IllegalArgumentException("the code basis is not orthogonal from axis " + firstAxis + ": error "
                    + Math.sqrt(squaredError) + " exceeds " + MAX_ORTHOGONALITY_ERROR);
        }
    }

    private double multiplyAxes(int first, int second) {
        double sum = 0;
        for (int output = 0; output < GROUP_AXIS_COUNT; output++) {
            sum += (double) weights[first * GROUP_AXIS_COUNT + output] * weights[second * GROUP_AXIS_COUNT + output];
        }
        return sum;
    }
}
