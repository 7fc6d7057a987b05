package org.gngtree.core.filter;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Finds approximate principal directions of a subtree by orthogonal iteration on a sample. The cost does not depend on
 * the row count, and the result does not depend on the vector width.
 */
public final class ProjectionTrainer {
    private static final int DIRECTION_COUNT = Projection.DIRECTION_COUNT;

    /** With fewer dimensions or rows, projected codes would cost about as much as the codes that they save. */
    private static final int MIN_DIMENSION = 2 * DIRECTION_COUNT;

    private static final int MIN_ROW_COUNT = 128;

    private static final int ITERATION_COUNT = 4;

    /** Below this share of the variance, projected distances exclude too few rows. */
    private static final double MIN_VARIANCE_SHARE = 0.6;

    /** A direction that orthogonalization shortens this much is mostly rounding error, and is dropped. */
    private static final double MIN_SQUARED_LENGTH_RATIO = 0x1p-40;

    private final Region region;
    private final int dimension;
    private final float[] sample;
    private final int sampleRowCount;

    private ProjectionTrainer(RowBlock rows, Region region) {
        this.region = region;
        dimension = rows.getDimension();
        sampleRowCount = rows.getRowCount();
        sample = rows.getValues();
    }

    /** Returns a projection for the sample {@code rows}, which lie in {@code region}, or null if none is worth storing. */
    public static @Nullable Projection trainProjection(RowBlock rows, Region region) {
        boolean isEligible = rows.getDimension() >= MIN_DIMENSION
                && rows.getRowCount() >= MIN_ROW_COUNT
                && Projection.supportsRegion(region);
        return isEligible ? new ProjectionTrainer(rows, region).iterateDirections() : null;
    }

    private @Nullable Projection iterateDirections() {
        double[][] residuals = new double[sampleRowCount][dimension];
        double variance = 0;
        for (int row = 0; row < sampleRowCount; row++) {
            for (int axis = 0; axis < dimension; axis++) {
                residuals[row][axis] = (double) sample[row * dimension + axis] - region.centre()[axis];
            }
            variance += computeDotProduct(residuals[row], residuals[row]);
        }
        double[][] directions = new double[DIRECTION_COUNT][];
        Arrays.setAll(directions, direction -> residuals[direction * sampleRowCount / DIRECTION_COUNT].clone());
        Projection projection = orthonormalizeDirections(directions);
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            projection = orthonormalizeDirections(
                    multiplyByCovariance(residuals, projection.projectRows(sample, 0, sampleRowCount)));
        }
        double projectedVariance = 0;
        for (float coordinate : projection.projectRows(sample, 0, sampleRowCount)) {
            projectedVariance += (double) coordinate * coordinate;
        }
        return (projectedVariance > MIN_VARIANCE_SHARE * variance && projection.isValid()) ? projection : null;
    }

    private double[][] multiplyByCovariance(double[][] residuals, float[] projected) {
        double[][] products = new double[DIRECTION_COUNT][dimension];
        for (int row = 0; row < sampleRowCount; row++) {
            for (int direction = 0; direction < DIRECTION_COUNT; direction++) {
                addMultiple(products[direction], residuals[row], projected[row * DIRECTION_COUNT + direction]);
            }
        }
        return products;
    }

    /** Applies modified Gram-Schmidt in place. */
    private Projection orthonormalizeDirections(double[][] directions) {
        float[] basis = new float[Projection.getPaddedDimension(dimension) * DIRECTION_COUNT];
        for (int index = 0; index < DIRECTION_COUNT; index++) {
            double[] direction = directions[index];
            double initialSquaredLength = computeDotProduct(direction, direction);
            for (int earlier = 0; earlier < index; earlier++) {
                addMultiple(direction, directions[earlier], -computeDotProduct(direction, directions[earlier]));
            }
            double squaredLength = computeDotProduct(direction, direction);
            double factor =
                    squaredLength > MIN_SQUARED_LENGTH_RATIO * initialSquaredLength ? 1 / Math.sqrt(squaredLength) : 0;
            for (int axis = 0; axis < dimension; axis++) {
                direction[axis] *= factor;
                basis[axis * DIRECTION_COUNT + index] = (float) direction[axis];
            }
        }
        return new Projection(region, basis);
    }

    private static void addMultiple(double[] sums, double[] values, double factor) {
        for (int axis = 0; axis < sums.length; axis++) {
            sums[axis] += factor * values[axis];
        }
    }

    private static double computeDotProduct(double[] first, double[] second) {
        double sum = 0;
        for (int axis = 0; axis < first.length; axis++) {
            sum += first[axis] * second[axis];
        }
        return sum;
    }
}
