package org.gngtree.core.attributes;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.core.kernel.Hashes;

/** The labels and attributes of the same rows, by name. The labels are the string column {@link #LABEL_NAME}. */
public record ColumnSet(SortedMap<String, AttributeColumn> columns) implements FilterTable {
    public static final String LABEL_NAME = "label";

    /** Returns the set of at least one of {@code columns}, which must have equal row counts. */
    public static ColumnSet fromColumns(Map<String, AttributeColumn> columns) {
        List<Integer> rowCounts = columns.values().stream()
                .map(AttributeColumn::countRows)
                .distinct()
                .toList();
        if (rowCounts.size() != 1) {
            throw new IllegalArgumentException("columns must have one row count, got " + rowCounts);
        }
        return new ColumnSet(new TreeMap<>(columns));
    }

    @Override
    public BitSet selectRows(Condition condition) {
        return condition.selectValues(columns.get(condition.getColumn().key()), countRows());
    }

    @Override
    public int countRows() {
        return columns.sequencedValues().getFirst().countRows();
    }

    /** Returns the rows with the indexes {@code rows}, in that order. */
    public ColumnSet copyRows(int[] rows) {
        SortedMap<String, AttributeColumn> copies = new TreeMap<>();
        columns.forEach((name, column) -> {
            ColumnBuilder copy = new ColumnBuilder(column.type());
            Arrays.stream(rows).forEach(row -> copy.addRow(column, row));
            copies.put(name, copy.buildColumn());
        });
        return new ColumnSet(copies);
    }

    public long countBytes() {
        return columns.values().stream().mapToLong(AttributeColumn::countBytes).sum();
    }

    /** Returns a checksum of the names, types and values. For labels alone, it is that of their column. */
    public long computeHash() {
        if (hasOnlyLabels()) {
            return columns.sequencedValues().getFirst().computeHash();
        }
        long hash = columns.size();
        for (Map.Entry<String, AttributeColumn> entry : columns.entrySet()) {
            hash = (entry.getValue().type() + " " + entry.getKey())
                    .chars()
                    .asLongStream()
                    .reduce(hash, Hashes::combine);
            hash = Hashes.combine(hash, entry.getValue().computeHash());
        }
        return hash;
    }

    boolean hasOnlyLabels() {
        AttributeColumn labels = columns.get(LABEL_NAME);
        return columns.size() == 1
                && labels != null
                && labels.type() == AttributeType.STRING
                && labels.nullBits().length == 0;
    }
}
