package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.tree.Hyperbox;

/**
 * The values of a leaf of duplicates or near-duplicates, which codes cannot separate. The inliers, which are within a few
 * units in the last place of each other, are {@link OffsetRows}; a few outliers are stored as float32. Immutable.
 */
public final class ExactRows {
    private final OffsetRows inliers;
    private final int[] outlierOffsets;
    private final float[] outlierValues;

    /** @param outlierOffsets the ascending row indexes of the outliers within the leaf */
    ExactRows(OffsetRows inliers, int[] outlierOffsets, float[] outlierValues) {
        this.inliers = inliers;
        this.outlierOffsets = outlierOffsets;
        this.outlierValues = outlierValues;
    }

    /** Returns the smallest box that contains the inliers. */
    public Hyperbox getInlierBox() {
        return inliers.getBox();
    }

    /**
     * Passes the inliers with the sum of the terms of their values, added in axis order. It may omit those with a sum above
     * {@code limit}. Returns the number of inliers.
     */
    public int measureInliers(AxisTerm term, double limit, RowConsumer consumer) {
        inliers.measureRows(term, limit, (inlier, sum) -> consumer.acceptRow(findInlierOffset(inlier), sum));
        return inliers.getRowCount();
    }

    /** Counts the preceding outliers by binary search; {@code outlierOffsets[i] - i} inliers precede outlier i. */
    private int findInlierOffset(int inlier) {
        int low = 0;
        for (int high = outlierOffsets.length; low < high; ) {
            int middle = (low + high) / 2;
            if (outlierOffsets[middle] - middle <= inlier) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return inlier + low;
    }

    /** Like {@link #measureInliers}, for all other rows. */
    public int measureOutliers(AxisTerm term, RowConsumer consumer) {
        int dimension = inliers.getBox().lower().length;
        for (int outlier = 0; outlier < outlierOffsets.length; outlier++) {
            double sum = 0;
            for (int axis = 0; axis < dimension; axis++) {
                sum += term.computeTerm(axis, outlierValues[outlier * dimension + axis]);
            }
            consumer.acceptRow(outlierOffsets[outlier], sum);
        }
        return outlierOffsets.length;
    }

    /** Layout: int32 outlier count, the outliers' uint16 row offsets and float32 values, and the {@link OffsetRows}. */
    byte[] toBytes() {
        int size = Integer.BYTES
                + outlierOffsets.length * Character.BYTES
                + outlierValues.length * Float.BYTES
                + inliers.getSerializedSize();
        return Buffers.encode(size, buffer -> {
            buffer.putInt(outlierOffsets.length);
            Arrays.stream(outlierOffsets).forEach(offset -> buffer.putChar((char) offset));
            Buffers.putFloats(buffer, outlierValues);
            inliers.writeTo(buffer);
        });
    }

    static ExactRows readFrom(ByteBuffer buffer, int dimension, int rowCount) {
        int[] outlierOffsets = new int[buffer.getInt()];
        Arrays.setAll(outlierOffsets, _ -> buffer.getChar());
        float[] outlierValues = Buffers.getFloats(buffer, outlierOffsets.length * dimension);
        return new ExactRows(
                OffsetRows.readFrom(buffer, dimension, rowCount - outlierOffsets.length),
                outlierOffsets,
                outlierValues);
    }

    /** The contribution of one value to a row's distance. */
    @FunctionalInterface
    public interface AxisTerm {
        double computeTerm(int axis, float value);
    }

    /** Receives the distance of the row at an offset within the leaf. */
    @FunctionalInterface
    public interface RowConsumer {
        void acceptRow(int offset, double distance);
    }
}
