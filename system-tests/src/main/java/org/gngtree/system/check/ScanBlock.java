package org.gngtree.system.check;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;

/**
 * A block of rows with a column-major copy of their first axes. The JIT compiler vectorizes loops over these columns,
 * which lets a scan abandon most rows without a branch per axis. Not thread-safe.
 */
public final class ScanBlock {
    static final int ROW_COUNT = 1024;

    private static final int AXES_PER_PASS = 4;
    private static final int MAX_PREFIX_LENGTH = 16;

    private final RowBlock rows;
    private final double[][] columns;
    private final double[] sums;

    public ScanBlock(RowBlock rows) {
        this.rows = rows;
        sums = new double[rows.getRowCount()];
        columns = new double[getPrefixLength(rows.getDimension())][rows.getRowCount()];
        for (int rowIndex = 0; rowIndex < sums.length; rowIndex++) {
            for (int axis = 0; axis < columns.length; axis++) {
                columns[axis][rowIndex] = rows.getValues()[rowIndex * rows.getDimension() + axis];
            }
        }
    }

    /** Returns the number of axes that {@link #computePrefixSums} covers. */
    static int getPrefixLength(int dimension) {
        return Math.min(MAX_PREFIX_LENGTH, dimension - dimension % AXES_PER_PASS);
    }

    RowBlock getRows() {
        return rows;
    }

    /** Returns, per row, the first terms of its reference distance to {@code vector}. The next call reuses the array. */
    double[] computePrefixSums(float[] vector) {
        Arrays.fill(sums, 0);
        for (int axis = 0; axis < columns.length; axis += AXES_PER_PASS) {
            addFourAxes(vector, axis);
        }
        return sums;
    }

    private void addFourAxes(float[] vector, int firstAxis) {
        double[] column0 = columns[firstAxis];
        double[] column1 = columns[firstAxis + 1];
        double[] column2 = columns[firstAxis + 2];
        double[] column3 = columns[firstAxis + 3];
        double coordinate0 = vector[firstAxis];
        double coordinate1 = vector[firstAxis + 1];
        double coordinate2 = vector[firstAxis + 2];
        double coordinate3 = vector[firstAxis + 3];
        for (int rowIndex = 0; rowIndex < sums.length; rowIndex++) {
            sums[rowIndex] = sums[rowIndex]
                    + computeSquare(column0[rowIndex] - coordinate0)
                    + computeSquare(column1[rowIndex] - coordinate1)
                    + computeSquare(column2[rowIndex] - coordinate2)
                    + computeSquare(column3[rowIndex] - coordinate3);
        }
    }

    private static double computeSquare(double value) {
        return value * value;
    }
}
