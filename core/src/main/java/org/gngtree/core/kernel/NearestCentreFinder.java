package org.gngtree.core.kernel;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the nearest and second-nearest centre for batches of rows. Holds scratch space, so is not thread-safe.
 *
 * <p>Centres are compared by their float32 squared distance with the five low mantissa bits replaced by the centre
 * index, so one integer minimum finds the nearest and ties go to the lowest index. If that distance overflows or is too
 * small to be accurate, the row is compared in float64, where the square of every float32 difference is a normal
 * number. The result is therefore nearest up to rounding for all finite input.
 */
public final class NearestCentreFinder {
    /** The maximum number of rows per call of {@link #matchRows}. */
    public static final int BATCH_SIZE = Long.SIZE;

    private static final int GROUP_SIZE = KernelSet.GROUP_SIZE;
    private static final int STRIDE = CentreSet.MAX_CENTRE_COUNT;
    private static final int[] NO_FLOOR_KEYS =
            IntStream.generate(() -> -1).limit(BATCH_SIZE).toArray();
    private static final int MIN_ACCURATE_KEY = Float.floatToRawIntBits(0x1p-100f);
    private static final int MAX_ACCURATE_KEY = Float.floatToRawIntBits(0x1p120f);

    private final CentreSet centres;
    private final int[] rowOffsets = new int[GROUP_SIZE];
    private final float[] distances = new float[GROUP_SIZE * STRIDE];
    private final int[] nearestKeys = new int[BATCH_SIZE];
    private final int[] secondKeys = new int[BATCH_SIZE];
    /** The float64 distances to the nearest and second-nearest centre, for the slots in {@link #wideSlots}. */
    private double[] wideDistances = {};

    private long wideSlots;

    /** The offset of the last row of this batch that equals its nearest centre, or -1. */
    private int centreRowOffset;

    public NearestCentreFinder(CentreSet centres) {
        this.centres = centres.addPadding();
        Kernels.prefetchArray(this.centres.getColumns());
    }

    /**
     * Matches rows {@code rowIndexes[start]} to {@code rowIndexes[start + rowCount - 1]} of the row-major {@code values}
     * and stores the results in slots 0 to {@code rowCount - 1}.
     *
     * @param includeSecond whether to find the second-nearest centre too, which requires at least two centres
     */
    public void matchRows(float[] values, int[] rowIndexes, int start, int rowCount, boolean includeSecond) {
        Kernels.prefetchRows(values, centres.getDimension(), rowIndexes, start, start + rowCount);
        for (int slot = 0; slot < rowCount; slot += GROUP_SIZE) {
            selectGroup(rowIndexes, start + slot, start + rowCount - 1);
            Kernels.SELECTED.computeDistances(values, rowOffsets, centres, distances);
            Kernels.SELECTED.findMinimumKeys(distances, centres.getCentreCount(), NO_FLOOR_KEYS, nearestKeys, slot);
            if (includeSecond) {
                Kernels.SELECTED.findMinimumKeys(distances, centres.getCentreCount(), nearestKeys, secondKeys, slot);
            }
        }
        wideSlots = 0;
        centreRowOffset = -1;
        for (int slot = 0; slot < rowCount; slot++) {
            if (nearestKeys[slot] < MIN_ACCURATE_KEY || nearestKeys[slot] > MAX_ACCURATE_KEY) {
                matchInFloat64(values, rowIndexes[start + slot] * centres.getDimension(), slot);
            }
        }
    }

    /** Repeats the last row to fill a partial group. */
    private void selectGroup(int[] rowIndexes, int firstIndex, int lastIndex) {
        for (int index = 0; index < GROUP_SIZE; index++) {
            rowOffsets[index] = rowIndexes[Math.min(firstIndex + index, lastIndex)] * centres.getDimension();
        }
    }

    public int getNearestCentre(int slot) {
        return nearestKeys[slot] & KernelSet.INDEX_MASK;
    }

    /** Stores the nearest centres of the first {@code rowCount} slots from {@code destination[offset]} on. */
    public void copyNearestCentres(int[] destination, int offset, int rowCount) {
        for (int slot = 0; slot < rowCount; slot++) {
            destination[offset + slot] = getNearestCentre(slot);
        }
    }

    /** Returns the squared distance to the nearest centre. */
    public double getNearestDistance(int slot) {
        return (wideSlots >>> slot & 1) == 0 ? decodeDistance(nearestKeys[slot]) : wideDistances[2 * slot];
    }

    public int getSecondCentre(int slot) {
        return secondKeys[slot] & KernelSet.INDEX_MASK;
    }

    /** Returns the squared distance to the second-nearest centre, or infinity if only that one overflowed float32. */
    public double getSecondDistance(int slot) {
        return (wideSlots >>> slot & 1) == 0 ? decodeDistance(secondKeys[slot]) : wideDistances[2 * slot + 1];
    }

    private static float decodeDistance(int key) {
        return Float.intBitsToFloat(key & ~KernelSet.INDEX_MASK);
    }

    /** Duplicated rows coincide with their centre; their distance of zero is exact and needs no float64 pass. */
    private boolean equalsNearestCentre(float[] values, int offset, int slot) {
        int dimension = centres.getDimension();
        // Two rows compare with SIMD instructions, which the columns of the centres do not allow.
        if (centreRowOffset >= 0
                && Arrays.equals(
                        values, offset, offset + dimension, values, centreRowOffset, centreRowOffset + dimension)) {
            return true;
        }
        for (int axis = 0; axis < dimension; axis++) {
            if (values[offset + axis] != centres.getCoordinate(getNearestCentre(slot), axis)) {
                return false;
            }
        }
        centreRowOffset = offset;
        return true;
    }

    private void matchInFloat64(float[] values, int offset, int slot) {
        if (equalsNearestCentre(values, offset, slot)) {
            return;
        }
        double[] sums = new double[centres.getCentreCount()];
        for (int axis = 0; axis < centres.getDimension(); axis++) {
            double value = values[offset + axis];
            for (int centre = 0; centre < sums.length; centre++) {
                double difference = value - centres.getCoordinate(centre, axis);
                sums[centre] += difference * difference;
            }
        }
        double nearestDistance = Double.POSITIVE_INFINITY;
        double secondDistance = Double.POSITIVE_INFINITY;
        for (int centre = 0; centre < sums.length; centre++) {
            if (sums[centre] < nearestDistance) {
                secondKeys[slot] = nearestKeys[slot];
                secondDistance = nearestDistance;
                nearestKeys[slot] = centre;
                nearestDistance = sums[centre];
            } else if (sums[centre] < secondDistance) {
                secondKeys[slot] = centre;
                secondDistance = sums[centre];
            }
        }
        if (wideDistances.length == 0) {
            wideDistances = new double[2 * BATCH_SIZE];
        }
        wideSlots |= 1L << slot;
        wideDistances[2 * slot] = nearestDistance;
        wideDistances[2 * slot + 1] = secondDistance;
    }
}
