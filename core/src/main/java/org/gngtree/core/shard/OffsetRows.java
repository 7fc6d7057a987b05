package org.gngtree.core.shard;

import static org.gngtree.core.filter.NibbleKernels.ARRAY_PADDING;
import static org.gngtree.core.filter.NibbleKernels.NIBBLE_SIZE;
import static org.gngtree.core.filter.NibbleKernels.TABLE_SIZE;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.NibbleKernels;
import org.gngtree.core.tree.Hyperbox;

/**
 * Rows in a box that is at most 256 float32 values wide on every axis. A value is stored as its offset: the number of
 * float32 values that separate it from the box's lower bound. An axis has no column if all offsets are 0, a column of the
 * four leading bits otherwise, and a second column if there are more bits. Immutable.
 */
final class OffsetRows {
    /** Covers the rounding of two float64 sums of 2,048 terms. */
    private static final double ROUND_UP = 1 + 0x1p-36;

    /** Below every positive squared difference of float32 values, and its inverse is finite. */
    private static final double MIN_TABLE_RANGE = 0x1p-400;

    private static final int MAX_TABLE_ENTRY = 255;

    private final Hyperbox box;
    private final int rowCount;

    /** Where each axis' columns start. */
    private final int[] columnOffsets;

    private final byte[] columns;

    private OffsetRows(Hyperbox box, int rowCount) {
        this.box = box;
        this.rowCount = rowCount;
        columnOffsets = new int[box.lower().length];
        int size = 0;
        for (int axis = 0; axis < columnOffsets.length; axis++) {
            columnOffsets[axis] = size;
            size += countColumns(box, axis) * getColumnSize();
        }
        // A scan also reads a column for an axis that has none; its table is all zeros.
        columns = new byte[size + getColumnSize() + ARRAY_PADDING];
    }

    /** Returns how many float32 values {@code second} is above {@code first}. Negative zero precedes zero. */
    static long countSteps(float first, float second) {
        return (long) flipNegative(Float.floatToRawIntBits(second)) - flipNegative(Float.floatToRawIntBits(first));
    }

    /** Converts between the bits of a float32 and an integer with the same order. It is its own inverse. */
    private static int flipNegative(int bits) {
        return bits ^ ((bits >> (Integer.SIZE - 1)) >>> 1);
    }

    private static int getMaxOffset(Hyperbox box, int axis) {
        return (int) countSteps(box.lower()[axis], box.upper()[axis]);
    }

    /** Returns the number of an offset's bits that are in the second column. */
    private static int getLowBitCount(int maxOffset) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxOffset >> NIBBLE_SIZE);
    }

    private static int countColumns(Hyperbox box, int axis) {
        int maxOffset = getMaxOffset(box, axis);
        return maxOffset >= TABLE_SIZE ? 2 : Math.min(1, maxOffset);
    }

    /** Encodes {@code rows}, which lie in {@code box} in the order of {@link #countSteps}. */
    static OffsetRows encodeRows(RowBlock rows, Hyperbox box) {
        OffsetRows encoded = new OffsetRows(box, rows.getRowCount());
        for (int axis = 0; axis < rows.getDimension(); axis++) {
            if (countColumns(box, axis) > 0) {
                encoded.encodeAxis(rows.getValues(), axis);
            }
        }
        return encoded;
    }

    private void encodeAxis(float[] values, int axis) {
        int lowBitCount = getLowBitCount(getMaxOffset(box, axis));
        for (int row = 0; row < rowCount; row++) {
            int offset = (int) countSteps(box.lower()[axis], values[row * columnOffsets.length + axis]);
            int index = columnOffsets[axis] + row / 2;
            int shift = row % 2 * NIBBLE_SIZE;
            columns[index] |= (byte) ((offset >> lowBitCount) << shift);
            columns[index + getColumnSize()] |= (byte) ((offset & ((1 << lowBitCount) - 1)) << shift);
        }
    }

    Hyperbox getBox() {
        return box;
    }

    int getRowCount() {
        return rowCount;
    }

    /**
     * Passes in ascending order at least the rows whose terms sum to at most {@code limit}, with those sums. Byte tables of
     * each term's excess over its axis' smallest, rounded down, exclude most others. Their scale follows the differences
     * between the rows, however distant the query is.
     */
    void measureRows(ExactRows.AxisTerm term, double limit, ExactRows.RowConsumer consumer) {
        if (getDataSize() == 0) {
            double sum = sumTerms(term, 0);
            IntStream.range(0, rowCount).forEach(row -> consumer.acceptRow(row, sum));
            return;
        }
        double[] excesses = new double[columnOffsets.length * TABLE_SIZE];
        double minSum = 0;
        double maxExcess = 0;
        for (int axis = 0; axis < columnOffsets.length; axis++) {
            minSum += computeExcesses(term, axis, excesses);
            maxExcess = Math.max(maxExcess, Math.max(excesses[axis * TABLE_SIZE], excesses[getLastEntry(axis)]));
        }
        double slack = limit * ROUND_UP - minSum;
        if (slack < 0) {
            return;
        }
        int maxEntry = Math.min(MAX_TABLE_ENTRY, Character.MAX_VALUE / columnOffsets.length);
        double scale = maxEntry / Math.max(MIN_TABLE_RANGE, Math.min(maxExcess, 2 * slack));
        char[] sums = NibbleKernels.SELECTED.sumEntries(
                columns, columnOffsets, rowCount, createTables(excesses, scale, maxEntry));
        int maxSum = (int) (slack * scale * ROUND_UP);
        for (int row = 0; row < rowCount; row++) {
            if (sums[row] <= maxSum) {
                consumer.acceptRow(row, sumTerms(term, row));
            }
        }
    }

    /** Returns the axis' smallest term, and stores how much the smallest term of each value of its first column exceeds it. */
    private double computeExcesses(ExactRows.AxisTerm term, int axis, double[] excesses) {
        int maxOffset = getMaxOffset(box, axis);
        int lowBitCount = getLowBitCount(maxOffset);
        double minTerm = Double.POSITIVE_INFINITY;
        for (int offset = 0; offset <= maxOffset; offset++) {
            double value = term.computeTerm(axis, decodeValue(axis, offset));
            int index = axis * TABLE_SIZE + (offset >> lowBitCount);
            excesses[index] =
                    Integer.numberOfTrailingZeros(offset) >= lowBitCount ? value : Math.min(excesses[index], value);
            minTerm = value < minTerm ? value : minTerm;
        }
        for (int entry = 0; entry <= maxOffset >> lowBitCount; entry++) {
            excesses[axis * TABLE_SIZE + entry] -= minTerm;
        }
        return minTerm;
    }

    private int getLastEntry(int axis) {
        int maxOffset = getMaxOffset(box, axis);
        return axis * TABLE_SIZE + (maxOffset >> getLowBitCount(maxOffset));
    }

    private byte[] createTables(double[] excesses, double scale, int maxEntry) {
        byte[] tables = new byte[excesses.length + ARRAY_PADDING];
        for (int axis = 0; axis < columnOffsets.length; axis++) {
            for (int index = getLastEntry(axis); index >= axis * TABLE_SIZE; index--) {
                tables[index] = (byte) Math.min(maxEntry, (int) (excesses[index] * scale));
            }
        }
        return tables;
    }

    private double sumTerms(ExactRows.AxisTerm term, int row) {
        double sum = 0;
        for (int axis = 0; axis < columnOffsets.length; axis++) {
            int maxOffset = getMaxOffset(box, axis);
            int offset = maxOffset == 0 ? 0 : NibbleKernels.getNibble(columns, columnOffsets[axis], row);
            if (maxOffset >= TABLE_SIZE) {
                offset = (offset << getLowBitCount(maxOffset))
                        | NibbleKernels.getNibble(columns, columnOffsets[axis] + getColumnSize(), row);
            }
            sum += term.computeTerm(axis, decodeValue(axis, offset));
        }
        return sum;
    }

    private float decodeValue(int axis, int offset) {
        return Float.intBitsToFloat(flipNegative(flipNegative(Float.floatToRawIntBits(box.lower()[axis])) + offset));
    }

    private int getColumnSize() {
        return (rowCount + 1) / 2;
    }

    private int getDataSize() {
        return columns.length - getColumnSize() - ARRAY_PADDING;
    }

    int getSerializedSize() {
        return 2 * columnOffsets.length * Float.BYTES + getDataSize();
    }

    /** Writes the float32 lower and upper bounds and the columns. */
    void writeTo(ByteBuffer buffer) {
        Buffers.putFloats(buffer, box.lower());
        Buffers.putFloats(buffer, box.upper());
        buffer.put(columns, 0, getDataSize());
    }

    static OffsetRows readFrom(ByteBuffer buffer, int dimension, int rowCount) {
        OffsetRows rows = new OffsetRows(
                new Hyperbox(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension)), rowCount);
        buffer.get(rows.columns, 0, rows.getDataSize());
        return rows;
    }
}
