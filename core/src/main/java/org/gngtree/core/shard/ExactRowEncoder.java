package org.gngtree.core.shard;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;
import org.jspecify.annotations.Nullable;

/** Finds the leaves that fit {@link ExactRows}. An ordinary leaf is rejected after a few dozen comparisons of single values. */
final class ExactRowEncoder {
    private static final int SAMPLE_ROW_COUNT = 7;

    /** An inlier is at most this many float32 values from the reference row on every axis. */
    private static final int MAX_STEP_COUNT = 127;

    /** Equal rows are tried first: their box is a point, so a search decides ties by id without comparing them. */
    private static final int[] STEP_LIMITS = {0, MAX_STEP_COUNT};

    /** With this many rows per outlier, the outliers take about the space of the codes of all rows. */
    private static final int MIN_ROWS_PER_OUTLIER = 5;

    private ExactRowEncoder() {}

    /** Returns the result of {@link ExactRows#toBytes} for the leaf with {@code rowIndexes}, or null if too many are outliers. */
    static byte @Nullable [] encodeRows(RowBlock rows, int[] rowIndexes) {
        for (int stepLimit : STEP_LIMITS) {
            int referenceRow = findReferenceRow(rows, rowIndexes, stepLimit);
            ExactRows encoded = referenceRow < 0 ? null : encodeAroundRow(rows, rowIndexes, referenceRow, stepLimit);
            if (encoded != null) {
                return encoded.toBytes();
            }
        }
        return null;
    }

    /** Returns a row that is near at least half of the other rows of a sample, or -1. */
    private static int findReferenceRow(RowBlock rows, int[] rowIndexes, int stepLimit) {
        int sampleRowCount = Math.min(rowIndexes.length, SAMPLE_ROW_COUNT);
        int stride = rowIndexes.length / sampleRowCount;
        for (int index = 0; index < sampleRowCount / 2; index++) {
            int nearCount = 0;
            for (int other = index + 1; other < sampleRowCount; other++) {
                nearCount +=
                        areRowsNear(rows, rowIndexes[index * stride], rowIndexes[other * stride], stepLimit) ? 1 : 0;
            }
            if (nearCount >= sampleRowCount / 2) {
                return rowIndexes[index * stride];
            }
        }
        return -1;
    }

    private static @Nullable ExactRows encodeAroundRow(
            RowBlock rows, int[] rowIndexes, int referenceRow, int stepLimit) {
        int dimension = rows.getDimension();
        RowBlock inliers = new RowBlock(dimension, rowIndexes.length);
        RowBlock outliers = new RowBlock(dimension, 0);
        IntStream.Builder outlierOffsets = IntStream.builder();
        for (int offset = 0; offset < rowIndexes.length; offset++) {
            if (areRowsNear(rows, referenceRow, rowIndexes[offset], stepLimit)) {
                inliers.addRow(rows, rowIndexes[offset]);
            } else {
                outliers.addRow(rows, rowIndexes[offset]);
                outlierOffsets.add(offset);
            }
        }
        return outliers.getRowCount() * MIN_ROWS_PER_OUTLIER > rowIndexes.length
                ? null
                : new ExactRows(
                        OffsetRows.encodeRows(inliers, Hyperbox.ofRows(inliers, 0, inliers.getRowCount())),
                        outlierOffsets.build().toArray(),
                        Arrays.copyOf(outliers.getValues(), outliers.getRowCount() * dimension));
    }

    private static boolean areRowsNear(RowBlock rows, int row, int otherRow, int stepLimit) {
        int dimension = rows.getDimension();
        float[] values = rows.getValues();
        for (int axis = 0; axis < dimension; axis++) {
            if (Math.abs(OffsetRows.countSteps(values[row * dimension + axis], values[otherRow * dimension + axis]))
                    > stepLimit) {
                return false;
            }
        }
        return true;
    }
}
