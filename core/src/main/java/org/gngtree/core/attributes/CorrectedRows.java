package org.gngtree.core.attributes;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The new values of some rows of a table, by column. A value may be null. Immutable. */
public final class CorrectedRows {
    public static final CorrectedRows NONE = new CorrectedRows(Map.of());

    private final Map<String, Patch> patchesByKey;

    private CorrectedRows(Map<String, Patch> patchesByKey) {
        this.patchesByKey = patchesByKey;
    }

    public boolean isEmpty() {
        return patchesByKey.isEmpty();
    }

    /** Returns the rows that have a new value in any column, ascending. */
    public int[] listRows() {
        BitSet rows = new BitSet();
        patchesByKey.values().forEach(patch -> Arrays.stream(patch.rows).forEach(rows::set));
        return rows.stream().toArray();
    }

    /** Returns {@code table} with the new values. Each condition is decided anew for the corrected rows, whatever {@code table} has pruned. */
    public FilterTable applyTo(FilterTable table) {
        return isEmpty()
                ? table
                : new FilterTable() {
                    @Override
                    public int countRows() {
                        return table.countRows();
                    }

                    @Override
                    public BitSet selectRows(Condition condition) throws IOException {
                        BitSet selected = table.selectRows(condition);
                        Patch patch = patchesByKey.get(condition.getColumn().key());
                        if (patch != null) {
                            BitSet passing = condition.selectValues(patch.values, patch.rows.length);
                            for (int index = 0; index < patch.rows.length; index++) {
                                selected.set(patch.rows[index], passing.get(index));
                            }
                        }
                        return selected;
                    }
                };
    }

    /** Returns the {@code columns} of {@code rowCount} rows with the new values. A column that they lack is null. */
    public Map<String, AttributeColumn> applyTo(Map<String, AttributeColumn> columns, int rowCount) {
        Map<String, AttributeColumn> corrected = new TreeMap<>(columns);
        patchesByKey.forEach((key, patch) -> corrected.put(key, patch.applyTo(columns.get(key), rowCount)));
        return corrected;
    }

    /** Collects the values. Not thread-safe. */
    public static final class Builder {
        private final Map<String, IntStream.Builder> rowsByKey = new HashMap<>();
        private final Map<String, ColumnBuilder> valuesByKey = new HashMap<>();

        /** Gives {@code row} the only value of {@code value}. The rows of one column must ascend. */
        public void setValue(int row, String key, AttributeColumn value) {
            rowsByKey.computeIfAbsent(key, _ -> IntStream.builder()).add(row);
            valuesByKey
                    .computeIfAbsent(key, _ -> new ColumnBuilder(value.type()))
                    .addRow(value, 0);
        }

        public CorrectedRows buildRows() {
            Map<String, Patch> patches = new HashMap<>();
            valuesByKey.forEach((key, values) -> patches.put(
                    key,
                    new Patch(Objects.requireNonNull(rowsByKey.get(key)).build().toArray(), values.buildColumn())));
            return new CorrectedRows(patches);
        }
    }

    /** Ascending row indexes, and the value of each. */
    private record Patch(int[] rows, AttributeColumn values) {
        AttributeColumn applyTo(@Nullable AttributeColumn column, int rowCount) {
            ColumnBuilder builder = new ColumnBuilder(values.type());
            for (int row = 0, index = 0; row < rowCount; row++) {
                if (index < rows.length && rows[index] == row) {
                    builder.addRow(values, index++);
                } else if (column == null) {
                    builder.addNull();
                } else {
                    builder.addRow(column, row);
                }
            }
            return builder.buildColumn();
        }
    }
}
