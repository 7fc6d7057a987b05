package org.gngtree.formats;

import java.math.BigDecimal;
import java.util.Arrays;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.RowBatch;

/**
 * Refuses a value that float32 changes by 1 or more, and an axis whose distinct values collapse in float32.
 *
 * <p>Any large set of float64 values has some that round to the same float32, so one collision is no evidence. A batch
 * of rows is refused if, on one axis, four values collide across a difference of at least 1, or an eighth of the values
 * collide across a significant difference. Most axes are cleared by their minimum and maximum; the others take one hash
 * table lookup per value.
 */
final class RoundingCheck {
    private static final int MAX_BATCH_ROW_COUNT = 1024;
    private static final int MAX_BATCH_VALUE_COUNT = 1 << 18;

    private static final int ROWS_PER_COLLISION_LIMIT = 8;
    private static final int UNIT_COLLISION_LIMIT = 4;

    /** Differences below both bounds are insignificant, like those of an activation that saturates at 1. */
    private static final double SIGNIFICANT_RANGE_FRACTION = 0x1p-20;

    private static final double SIGNIFICANT_DIFFERENCE = 0x1p-10;

    /** A smaller relative difference, as of 0.1 + 0.2 and 0.3, is an error of float64 arithmetic. */
    private static final double FLOAT64_NOISE = 0x1p-46;

    /** float32 represents all smaller integers. */
    private static final double MIN_INEXACT_INTEGER = 0x1p24;

    private final String location;

    private final float[] rowValues;
    private final float[] minimums;
    private final float[] maximums;
    private final RoundedValues batchValues = new RoundedValues(4 * MAX_BATCH_ROW_COUNT);

    RoundingCheck(String location, int dimension) {
        this.location = location;

        rowValues = new float[dimension];
        minimums = new float[dimension];
        maximums = new float[dimension];
    }

    /** Returns the number of consecutive rows that are compared with each other: 1,024, or fewer above dimension 256. */
    static int getBatchRowCount(int dimension) {
        return Math.min(MAX_BATCH_ROW_COUNT, MAX_BATCH_VALUE_COUNT / dimension);
    }

    /** Checks up to {@link #getBatchRowCount} finite rows, which start at row {@code firstRow} of the file. */
    void checkRows(RowBatch batch, long firstRow, int rowCount) throws InvalidVectorFileException {
        Arrays.fill(minimums, Float.POSITIVE_INFINITY);
        Arrays.fill(maximums, Float.NEGATIVE_INFINITY);
        for (int row = 0; row < rowCount; row++) {
            extendBounds(batch.values(), batch.offset() + row * minimums.length);
        }
        for (int axis = 0; axis < minimums.length; axis++) {
            if (Math.max(-minimums[axis], maximums[axis]) >= MIN_INEXACT_INTEGER) {
                checkLargeValues(batch, firstRow, rowCount, axis);
            }
            double range = (double) maximums[axis] - minimums[axis];
            double minDifference = Math.min(range * SIGNIFICANT_RANGE_FRACTION, SIGNIFICANT_DIFFERENCE);
            if (Math.ulp(Math.max(-minimums[axis], maximums[axis])) > minDifference) {
                checkAxis(batch, firstRow, rowCount, axis, minDifference);
            }
        }
    }

    private void extendBounds(float[] values, int offset) {
        // The compiler vectorizes the loop only if all its arrays have the same index.
        System.arraycopy(values, offset, rowValues, 0, rowValues.length);
        for (int axis = 0; axis < minimums.length; axis++) {
            minimums[axis] = Math.min(minimums[axis], rowValues[axis]);
            maximums[axis] = Math.max(maximums[axis], rowValues[axis]);
        }
    }

    private void checkAxis(RowBatch batch, long firstRow, int rowCount, int axis, double minDifference)
            throws InvalidVectorFileException {
        batchValues.clearValues();
        int collisionCount = 0;
        int unitCollisionCount = 0;
        for (int row = 0; row < rowCount; row++) {
            double value = batch.getExactValue(row, axis);
            double earlier = batchValues.internValue(value);
            double difference = Math.abs(value - earlier);
            if (difference >= 1 || difference > Math.max(minDifference, Math.abs(value) * FLOAT64_NOISE)) {
                collisionCount++;
                unitCollisionCount += difference >= 1 ? 1 : 0;
                if (unitCollisionCount == UNIT_COLLISION_LIMIT
                        || collisionCount * ROWS_PER_COLLISION_LIMIT >= rowCount) {
                    throw new InvalidVectorFileException(
                            location,
                            firstRow + row,
                            "has " + formatValue(value) + " on axis " + axis
                                    + " (both count from 0), which float32 cannot distinguish from "
                                    + formatValue(earlier)
                                    + " in an earlier row; subtract an offset from the axis, or pass"
                                    + " --allow-rounding to store such values as equal");
                }
            }
        }
    }

    /** From 2^53 on, the conversion of an integer to float64 may already have changed it. */
    private void checkLargeValues(RowBatch batch, long firstRow, int rowCount, int axis)
            throws InvalidVectorFileException {
        for (int row = 0; row < rowCount; row++) {
            double value = batch.getExactValue(row, axis);
            if (Math.abs(value - (float) value) >= 1 || Math.abs(value) >= 0x1p53) {
                throw new InvalidVectorFileException(
                        location,
                        firstRow + row,
                        "has " + formatValue(value) + " on axis " + axis
                                + " (both count from 0), which float32 changes by 1 or more; subtract an offset from the axis, or pass --allow-rounding");
            }
        }
    }

    private static String formatValue(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }
}
