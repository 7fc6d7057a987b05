package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;

/**
 * Finds principal directions with the cyclic Jacobi method. Its result is a product of plane rotations, so it is orthogonal
 * whether or not it has converged, and it has the same bits on every machine.
 */
final class BasisTrainer {
    private static final int MAX_SAMPLE_ROW_COUNT = 2048;
    private static final int SWEEP_COUNT = 4;
    /** A smaller correlation between two axes is below the sampling error, and is not eliminated. */
    private static final double MIN_CORRELATION = 0.02;
    /** The sample is scaled to norms near 1, so a smaller covariance is negligible. */
    private static final double MIN_COVARIANCE = 0x1p-30;
    /** A rotation must reduce the variance after the first stage to this share. */
    private static final double MAX_TRAILING_VARIANCE_RATIO = 0.75;

    private BasisTrainer() {}

    static CodeBasis trainBasis(RowBlock rows) {
        int dimension = rows.getDimension();
        int[] sampleRows =
                Normalization.sampleInliers(rows, RowGroups.createRange(0, rows.getRowCount()), MAX_SAMPLE_ROW_COUNT);
        Normalization normalization = Normalization.fitRows(rows, sampleRows);
        float[][] sample = new float[sampleRows.length][dimension];
        for (int index = 0; index < sample.length; index++) {
            normalization.normalizeAxes(
                    rows.getValues(), sampleRows[index] * dimension, 0, dimension, sample[index], 0);
        }
        float[] weights = new float[dimension * GROUP_AXIS_COUNT];
        for (int firstAxis = 0; firstAxis < dimension; firstAxis += GROUP_AXIS_COUNT) {
            int axisCount = Math.min(GROUP_AXIS_COUNT, dimension - firstAxis);
            double[][] directions = selectDirections(computeCovariance(sample, firstAxis, axisCount));
            for (int output = 0; output < axisCount; output++) {
                for (int axis = 0; axis < axisCount; axis++) {
                    weights[(firstAxis + axis) * GROUP_AXIS_COUNT + output] = (float) directions[output][axis];
                }
            }
        }
        return new CodeBasis(dimension, weights);
    }

    private static double[][] computeCovariance(float[][] sample, int firstAxis, int axisCount) {
        double[][] covariance = new double[axisCount][axisCount];
        double[] values = new double[axisCount];
        for (float[] row : sample) {
            Arrays.setAll(values, axis -> row[firstAxis + axis]);
            for (int axis = 0; axis < axisCount; axis++) {
                addMultiple(covariance[axis], values, values[axis]);
            }
        }
        return covariance;
    }

    private static void addMultiple(double[] sums, double[] values, double factor) {
        for (int axis = 0; axis < sums.length; axis++) {
            sums[axis] += factor * values[axis];
        }
    }

    /**
     * Diagonalizes the covariance {@code matrix} in place, and returns its eigenvectors by descending variance. It returns the input
     * axes instead if they concentrate the variance nearly as well, because box queries are far faster without a rotation.
     */
    private static double[][] selectDirections(double[][] matrix) {
        int size = matrix.length;
        double[][] vectors = new double[size][size];
        for (int axis = 0; axis < size; axis++) {
            vectors[axis][axis] = 1;
        }
        double[][] inputAxes = sortByVariance(vectors, matrix);
        double inputVariance = sumTrailingVariances(matrix);
        for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
            for (int first = 0; first < size; first++) {
                for (int second = first + 1; second < size; second++) {
                    eliminateCovariance(matrix, vectors, first, second);
                }
            }
        }
        return sumTrailingVariances(matrix) < MAX_TRAILING_VARIANCE_RATIO * inputVariance
                ? sortByVariance(vectors, matrix)
                : inputAxes;
    }

    private static double[][] sortByVariance(double[][] vectors, double[][] matrix) {
        return IntStream.range(0, vectors.length)
                .boxed()
                .sorted(Comparator.comparingDouble(axis -> -matrix[axis][axis]))
                .map(axis -> vectors[axis].clone())
                .toArray(double[][]::new);
    }

    /** Sums the variances of the axes after the first stage. */
    private static double sumTrailingVariances(double[][] matrix) {
        double[] variances = new double[matrix.length];
        Arrays.setAll(variances, axis -> matrix[axis][axis]);
        Arrays.sort(variances);
        double sum = 0;
        for (int rank = 0; rank < variances.length - CodeSegment.STAGE_AXIS_COUNT; rank++) {
            sum += variances[rank];
        }
        return sum;
    }

    private static void eliminateCovariance(double[][] matrix, double[][] vectors, int first, int second) {
        double covariance = matrix[first][second];
        double firstVariance = matrix[first][first];
        double secondVariance = matrix[second][second];
        if (Math.abs(covariance)
                <= MIN_COVARIANCE + MIN_CORRELATION * Math.sqrt(Math.abs(firstVariance * secondVariance))) {
            return;
        }
        double ratio = (secondVariance - firstVariance) / (2 * covariance);
        double tangent = Math.copySign(1, ratio) / (Math.abs(ratio) + Math.sqrt(ratio * ratio + 1));
        double cosine = 1 / Math.sqrt(tangent * tangent + 1);
        rotatePlane(vectors[first], vectors[second], cosine, tangent * cosine);
        rotatePlane(matrix[first], matrix[second], cosine, tangent * cosine);
        matrix[first][first] = firstVariance - tangent * covariance;
        matrix[second][second] = secondVariance + tangent * covariance;
        matrix[first][second] = 0;
        matrix[second][first] = 0;
        for (int axis = 0; axis < matrix.length; axis++) {
            matrix[axis][first] = matrix[first][axis];
            matrix[axis][second] = matrix[second][axis];
        }
    }

    private static void rotatePlane(double[] first, double[] second, double cosine, double sine) {
        for (int axis = 0; axis < first.length; axis++) {
            double firstValue = first[axis];
            double secondValue = second[axis];
            first[axis] = cosine * firstValue - sine * secondValue;
            second[axis] = sine * firstValue + cosine * secondValue;
        }
    }
}
