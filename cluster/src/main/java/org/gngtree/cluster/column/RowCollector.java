package org.gngtree.cluster.column;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.data.RowBlock;

/** Concatenates rows and their columns. A row has null in the columns that its source lacks. Not thread-safe. */
public final class RowCollector {
    private final RowBlock rows;
    private final SortedMap<String, ColumnBuilder> builders = new TreeMap<>();
    private final Map<String, AttributeType> typesByKey = new TreeMap<>();
    private final SortedSet<String> omittedKeys = new TreeSet<>();

    public RowCollector(int dimension, int capacity) {
        rows = new RowBlock(dimension, capacity);
    }

    /** Makes {@link #addRows} ignore a column that has the key of one of {@code columns}, but another type. */
    public void omitOtherTypes(List<ColumnSelector> columns) {
        columns.forEach(column -> typesByKey.put(column.key(), column.type()));
    }

    /** Appends the rows of {@code source} at the indexes {@code selected}, whose values are at {@code valueIndexes} of {@code columns}. */
    public void addRows(RowBlock source, int[] selected, Map<String, AttributeColumn> columns, int[] valueIndexes) {
        columns.forEach((name, column) -> {
            if (typesByKey.getOrDefault(name, column.type()) != column.type()) {
                if (!Arrays.stream(valueIndexes).allMatch(column::isNull)) {
                    omittedKeys.add(name);
                }
                return;
            }
            ColumnBuilder builder = builders.computeIfAbsent(name, _ -> new ColumnBuilder(column.type()));
            addNulls(builder);
            Arrays.stream(valueIndexes).forEach(row -> builder.addRow(column, row));
        });
        rows.addRows(source, selected, 0, selected.length);
    }

    /** Returns a copy whose rows are in id order. */
    public RowCollector sortRows() {
        int[] order = IntStream.range(0, rows.getRowCount())
                .boxed()
                .sorted(Comparator.comparingLong(rows::getId))
                .mapToInt(Integer::intValue)
                .toArray();
        RowCollector sorted = new RowCollector(rows.getDimension(), order.length);
        sorted.addRows(rows, order, buildColumns(), order);
        sorted.omittedKeys.addAll(omittedKeys);
        return sorted;
    }

    /** Returns the keys of the columns of which {@link #omitOtherTypes} has omitted a value. */
    public SortedSet<String> getOmittedKeys() {
        return omittedKeys;
    }

    public RowBlock getRows() {
        return rows;
    }

    public SortedMap<String, AttributeColumn> buildColumns() {
        SortedMap<String, AttributeColumn> columns = new TreeMap<>();
        builders.forEach((name, builder) -> {
            addNulls(builder);
            columns.put(name, builder.buildColumn());
        });
        return columns;
    }

    private void addNulls(ColumnBuilder builder) {
        while (builder.getRowCount() < rows.getRowCount()) {
            builder.addNull();
        }
    }
}
