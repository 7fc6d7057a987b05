package org.gngtree.core.kernel;

import java.util.Arrays;

/**
 * Finds the nearest and second-nearest centre for groups of rows. Holds scratch space, so is not thread-safe.
 *
 * <p>Centres are compared by their float32 squared distance with the five low mantissa bits replaced by the centre
 * index, so one integer minimum finds the nearest and ties go to the lowest index. If that distance overflows or is too
 * small to be accurate, the row is compared in float64, where the square of every float32 difference is a normal
 * number. The result is therefore nearest up to rounding for all finite input.
 */
public final class NearestCentreFinder {
    /** The maximum number of rows per call of {@link #matchRows}. */
    public static final int GROUP_SIZE = KernelSet.GROUP_SIZE;

    private static final int STRIDE = CentreSet.MAX_CENTRE_COUNT;
    private static final int MIN_ACCURATE_KEY = Float.floatToRawIntBits(0x1p-100f);
    private static final int MAX_ACCURATE_KEY = Float.floatToRawIntBits(0x1p120f);

    private final CentreSet centres;
    private final int[] rowOffsets = new int[GROUP_SIZE];
    private final float[] distances = new float[GROUP_SIZE * STRIDE];
    private final double[] wideDistances = new double[STRIDE];
    private final int[] nearestCentres = new int[GROUP_SIZE];
    private final int[] secondCentres = new int[GROUP_SIZE];
    private final double[] nearestDistances = new double[GROUP_SIZE];
    private final double[] secondDistances = new double[GROUP_SIZE];

    public NearestCentreFinder(CentreSet centres) {
        this.centres = centres;
    }

    /**
     * Matches rows {@code rowIndexes[start]} to {@code rowIndexes[start + rowCount - 1]} of the row-major {@code values}
     * and stores the results in slots 0 to {@code rowCount - 1}.
     *
     * @param includeSecond whether to find the second-nearest centre too, which requires at least two centres
     */
    public void matchRows(float[] values, int[] rowIndexes, int start, int rowCount, boolean includeSecond) {
        for (int slot = 0; slot < GROUP_SIZE; slot++) {
            rowOffsets[slot] = rowIndexes[start + Math.min(slot, rowCount - 1)] * centres.getDimension();
        }
        Kernels.prefetchRows(values, centres.getDimension(), rowIndexes, start, start + rowCount);
        Kernels.SELECTED.computeDistances(values, rowOffsets, centres, distances);
        int centreCount = centres.getCentreCount();
        for (int slot = 0; slot < rowCount; slot++) {
            int key = Kernels.SELECTED.findMinimumKey(distances, slot * STRIDE, centreCount, -1);
            nearestCentres[slot] = key & KernelSet.INDEX_MASK;
            nearestDistances[slot] = decodeDistance(key);
            if (includeSecond) {
                int secondKey = Kernels.SELECTED.findMinimumKey(distances, slot * STRIDE, centreCount, key);
                secondCentres[slot] = secondKey & KernelSet.INDEX_MASK;
                secondDistances[slot] = decodeDistance(secondKey);
            }
            if ((key < MIN_ACCURATE_KEY || key > MAX_ACCURATE_KEY) && !equalsNearestCentre(values, slot)) {
                matchInFloat64(values, slot);
            }
        }
    }

    public int getNearestCentre(int slot) {
        return nearestCentres[slot];
    }

    /** Returns the squared distance to the nearest centre. */
    public double getNearestDistance(int slot) {
        return nearestDistances[slot];
    }

    public int getSecondCentre(int slot) {
        return secondCentres[slot];
    }

    /** Returns the squared distance to the second-nearest centre, or infinity if only that one overflowed float32. */
    public double getSecondDistance(int slot) {
        return secondDistances[slot];
    }

    private static float decodeDistance(int key) {
        return Float.intBitsToFloat(key & ~KernelSet.INDEX_MASK);
    }

    /** Duplicated rows coincide with their centre; their distance of zero is exact and needs no float64 pass. */
    private boolean equalsNearestCentre(float[] values, int slot) {
        for (int axis = 0; axis < centres.getDimension(); axis++) {
            if (values[rowOffsets[slot] + axis] != centres.getCoordinate(nearestCentres[slot], axis)) {
                return false;
            }
        }
        return true;
    }

    private void matchInFloat64(float[] values, int slot) {
        int centreCount = centres.getCentreCount();
        Arrays.fill(wideDistances, 0);
        for (int axis = 0; axis < centres.getDimension(); axis++) {
            double value = values[rowOffsets[slot] + axis];
            for (int centre = 0; centre < centreCount; centre++) {
                double difference = value - centres.getCoordinate(centre, axis);
                wideDistances[centre] += difference * difference;
            }
        }
        nearestDistances[slot] = Double.POSITIVE_INFINITY;
        for (int centre = 0; centre < centreCount; centre++) {
            if (wideDistances[centre] < nearestDistances[slot]) {
                secondCentres[slot] = nearestCentres[slot];
                secondDistances[slot] = nearestDistances[slot];
                nearestCentres[slot] = centre;
                nearestDistances[slot] = wideDistances[centre];
            } else if (wideDistances[centre] < secondDistances[slot]) {
                secondCentres[slot] = centre;
                secondDistances[slot] = wideDistances[centre];
            }
        }
    }
}
