package org.gngtree.core.filter;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;

/**
 * A hyperbox and a ball that both contain a set of rows. The arrays are shared and must not be modified.
 *
 * @param radius at least the exact distance from {@code centre} to every row
 */
public record Region(Hyperbox box, float[] centre, double radius) {
    private static final double ROUND_DOWN = 1 - RegionKernels.RELATIVE_ERROR;
    private static final double ROUND_UP = 1 + RegionKernels.RELATIVE_ERROR;

    /** Exceeds twice the relative error of a float32 sum of 2,048 squared differences. */
    private static final float ESTIMATE_MARGIN = 0x1p-10f;

    /** Below this, underflow may have shortened a float32 estimate by more than the margin. */
    private static final float MIN_ACCURATE_ESTIMATE = 0x1p-100f;

    /** Returns the region of {@code rows}, which lie in {@code box}, with the ball centred on their mean. */
    public static Region encloseRows(RowBlock rows, Hyperbox box) {
        return createAtMean(box, sumRows(rows), rows.getRowCount()).extendBall(rows);
    }

    /** Returns a region that contains all {@code regions}, of which there is at least one. */
    public static Region encloseRegions(List<Region> regions) {
        Hyperbox box = regions.getFirst().box;
        double[] sums = new double[box.lower().length];
        for (Region region : regions) {
            box = box.merge(region.box);
            RegionKernels.SELECTED.addRows(region.centre, 1, sums);
        }
        float[] centre = createAtMean(box, sums, regions.size()).centre;
        double radius = 0;
        for (Region region : regions) {
            radius = Math.max(radius, region.computeEnclosingRadius(centre));
        }
        return new Region(box, centre, radius);
    }

    /** Returns a region whose ball has radius zero and is centred on the mean of rows with these coordinate sums. */
    public static Region createAtMean(Hyperbox box, double[] sums, int rowCount) {
        float[] centre = new float[sums.length];
        for (int axis = 0; axis < sums.length; axis++) {
            centre[axis] = Math.clamp((float) (sums[axis] / rowCount), box.lower()[axis], box.upper()[axis]);
        }
        return new Region(box, centre, 0);
    }

    /**
     * Returns this region with a radius that also covers {@code rows}. Estimates only select the
     * rows to measure, so the result does not depend on the vector width.
     */
    public Region extendBall(RowBlock rows) {
        float[] estimates = new float[rows.getRowCount()];
        RegionKernels.SELECTED.estimateRowDistances(centre, rows.getValues(), estimates);
        float maxEstimate = findMaximum(estimates);
        double maxDistance = maxEstimate >= MIN_ACCURATE_ESTIMATE && Float.isFinite(maxEstimate)
                ? measureFarthestRow(rows, estimates, maxEstimate * (1 - ESTIMATE_MARGIN))
                : measureFarthestRow(rows, estimates, 0);
        return new Region(box, centre, Math.max(radius, Math.sqrt(maxDistance) * ROUND_UP));
    }

    /** Compares bit patterns, which is faster and gives the same order for values that are not negative. */
    private static float findMaximum(float[] values) {
        int maxBits = 0;
        for (float value : values) {
            maxBits = Math.max(maxBits, Float.floatToRawIntBits(value));
        }
        return Float.intBitsToFloat(maxBits);
    }

    /** Returns the largest reference distance among the rows whose estimate is at least {@code minEstimate}. */
    private double measureFarthestRow(RowBlock rows, float[] estimates, float minEstimate) {
        double maxDistance = 0;
        for (int row = 0; row < estimates.length; row++) {
            int offset = row * centre.length;
            if (estimates[row] >= minEstimate
                    && RegionKernels.SELECTED.estimateSquaredDistance(centre, rows.getValues(), offset) * ROUND_UP
                            > maxDistance) {
                maxDistance = Math.max(
                        maxDistance, ReferenceDistance.computeSquaredDistance(centre, rows.getValues(), offset));
            }
        }
        return maxDistance;
    }

    /** Returns the sum of the squared distances from {@code rows}, which lie in {@code box}, to their mean. */
    public static double computeSquaredError(RowBlock rows, Hyperbox box) {
        double[] sums = sumRows(rows);
        float[] centre = createAtMean(box, sums, rows.getRowCount()).centre;
        double error = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            error += RegionKernels.SELECTED.estimateSquaredDistance(centre, rows.getValues(), row * centre.length);
        }
        for (int axis = 0; axis < centre.length; axis++) {
            double roundingError = sums[axis] / rows.getRowCount() - centre[axis];
            error -= rows.getRowCount() * roundingError * roundingError;
        }
        return error;
    }

    private static double[] sumRows(RowBlock rows) {
        double[] sums = new double[rows.getDimension()];
        RegionKernels.SELECTED.addRows(rows.getValues(), rows.getRowCount(), sums);
        return sums;
    }

    /**
     * Returns the radius of a ball around {@code otherCentre} that contains this ball. It is rounded up twice, so that it
     * is never below the radius that {@link #extendBall} computes from the same rows, which verification requires.
     */
    public double computeEnclosingRadius(float[] otherCentre) {
        return (Math.sqrt(ReferenceDistance.computeSquaredDistance(otherCentre, centre, 0)) + radius)
                * ROUND_UP
                * ROUND_UP;
    }

    /** Returns the squared distance from {@code vector} to the centre, within a relative error of 2^-36. */
    public double estimateCentreDistance(float[] vector) {
        return RegionKernels.SELECTED.estimateSquaredDistance(vector, centre, 0);
    }

    /**
     * Returns a value that is at most the reference distance from {@code vector} to every row in this region.
     *
     * @param centreDistance the result of {@link #estimateCentreDistance}
     */
    public double computeLowerBound(float[] vector, double centreDistance) {
        double ballGap = Math.max(0, Math.sqrt(centreDistance) * ROUND_DOWN - radius);
        double boxDistance = RegionKernels.SELECTED.estimateSquaredBoxDistance(vector, box.lower(), box.upper());
        return Math.max(ballGap * ballGap, boxDistance) * ROUND_DOWN;
    }

    /** Returns false only if no row of this region lies in {@code queryBox}. */
    public boolean intersectsBox(Hyperbox queryBox) {
        if (!BoxBounds.intersectsBox(queryBox, box)) {
            return false;
        }
        double centreDistance =
                RegionKernels.SELECTED.estimateSquaredBoxDistance(centre, queryBox.lower(), queryBox.upper());
        return Math.sqrt(centreDistance) * ROUND_DOWN <= radius;
    }
}
