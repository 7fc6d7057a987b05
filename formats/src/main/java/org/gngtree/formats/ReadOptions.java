package org.gngtree.formats;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects what to read from files with named columns: CSV and Parquet columns, JSON fields and HDF5 datasets.
 *
 * @param vectorColumns the columns whose values, concatenated, form the vector; if empty, the format's default
 * @param ignoredColumns columns to exclude from that default
 * @param hasHeader whether a CSV file has a header; detected if null
 * @param hasDecimalComma whether the decimal mark of a CSV file is a comma; detected if null
 */
public record ReadOptions(
        List<String> vectorColumns,
        List<String> ignoredColumns,
        @Nullable String labelColumn,
        @Nullable Boolean hasHeader,
        @Nullable Boolean hasDecimalComma) {
    public static final ReadOptions DEFAULT = new ReadOptions(List.of(), List.of(), null, null, null);

    List<String> listNamedColumns() {
        return Stream.of(vectorColumns.stream(), ignoredColumns.stream(), Stream.ofNullable(labelColumn))
                .flatMap(Function.identity())
                .toList();
    }
}
