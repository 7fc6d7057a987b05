package org.gngtree.system.history;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.StoredRow;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.jspecify.annotations.Nullable;

/** A range of generated rows. A history stores this description instead of the values. */
public record RowBatch(String distribution, long seed, long firstRow, long rowCount, boolean labelled) {
    public static final String DEFAULT_DISTRIBUTION = "skewed";

    /** The attributes of labelled rows. */
    public static final List<AttributeDefinition> ATTRIBUTE_COLUMNS = List.of(
            new AttributeDefinition("key", AttributeDefinition.Type.INTEGER),
            new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE));

    /** The keys are the five integers from this one on, which float64 cannot tell apart. */
    public static final long MIN_KEY = 1L << 60;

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

    /** Returns a row's label or attribute, or null. A date is a string. */
    public @Nullable Object findValue(String column, long offset) {
        long rowNumber = firstRow + offset;
        if (!labelled) {
            return null;
        }
        return switch (column) {
            case "label" -> getLabel(offset);
            case "key" -> rowNumber % 7 == 0 ? null : MIN_KEY + rowNumber % 5;
            default -> LocalDate.ofEpochDay(rowNumber % 1000).toString();
        };
    }

    /** Returns the label of a row, which is empty if the batch has none. Labels need escapes in JSON and vary in size. */
    public String getLabel(long offset) {
        long rowNumber = firstRow + offset;
        return labelled ? "\"Präparat\"\t" + rowNumber + "\\".repeat((int) (rowNumber % 7)) : "";
    }
}
