package org.gngtree.system.history;

import java.util.Arrays;
import org.gngtree.api.StoredRow;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;

/** A range of generated rows. A history stores this description instead of the values. */
public record RowBatch(String distribution, long seed, long firstRow, long rowCount, boolean labelled) {
    public static final String DEFAULT_DISTRIBUTION = "skewed";

    public RowBatch(long seed, long firstRow, long rowCount) {
        this(DEFAULT_DISTRIBUTION, seed, firstRow, rowCount, false);
    }

    public RowGenerator createGenerator(int dimension) {
        return RowGenerator.create(Distribution.parse(distribution), seed, firstRow + rowCount, dimension, false);
    }

    public float[] generateValues(int dimension) {
        float[] values = new float[Math.toIntExact(rowCount * dimension)];
        createGenerator(dimension).generateRows(firstRow, (int) rowCount, values);
        return values;
    }

    /** Returns whether this batch consists of exactly the values of {@code row}. */
    public boolean matchesRow(StoredRow row, int dimension) {
        return Arrays.equals(row.vector(), generateValues(dimension));
    }

    /** Returns {@code sliceRowCount} rows that start {@code offset} rows into this batch. */
    public RowBatch getSlice(long offset, long sliceRowCount) {
        return new RowBatch(distribution, seed, firstRow + offset, sliceRowCount, labelled);
    }

    public RowBatch withLabels() {
        return new RowBatch(distribution, seed, firstRow, rowCount, true);
    }

    /** Returns the label of a row, which is empty if the batch has none. Labels need escapes in JSON and vary in size. */
    public String getLabel(long offset) {
        long rowNumber = firstRow + offset;
        return labelled ? "\"Präparat\"\t" + rowNumber + "\\".repeat((int) (rowNumber % 7)) : "";
    }
}
