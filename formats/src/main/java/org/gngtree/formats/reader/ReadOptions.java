package org.gngtree.formats.reader;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects what to read from a file, and resolves its ambiguities. Columns are CSV and Parquet columns, JSON fields, HDF5
 * datasets and the arrays of an {@code .npz} file.
 *
 * @param vectorColumns the columns whose values, concatenated, form the vector; if empty, the format's default
 * @param ignoredColumns columns to exclude from that default
 * @param hasHeader whether a CSV file has a header; detected if null
 * @param hasDecimalComma whether the decimal mark of a CSV file is a comma; detected if null
 * @param hasQuotes whether {@code "} encloses CSV fields; if null it does, but a field that encloses rows is refused
 * @param normalizes whether to scale each row to length 1; if null, a file marked as not Euclidean is refused
 * @param allowsRounding whether to accept an axis whose distinct values collapse in float32
 * @param allowsIntegerColumns whether the default vector may include columns whose values resemble identifiers
 * @param columnOrder the names of the dataset's axes, if known; a file with these columns is read in this order
 * @param keepsFileOrder whether {@code columnOrder} only identifies the header, and the columns are read as they are written
 */
public record ReadOptions(
        List<String> vectorColumns,
        List<String> ignoredColumns,
        @Nullable String labelColumn,
        @Nullable Boolean hasHeader,
        @Nullable Boolean hasDecimalComma,
        @Nullable Boolean hasQuotes,
        @Nullable Boolean normalizes,
        boolean allowsRounding,
        boolean allowsIntegerColumns,
        List<String> columnOrder,
        boolean keepsFileOrder) {
    public static final ReadOptions DEFAULT = new ReadOptions(List.of(), List.of(), null, null, null);

    /** Reads named columns in the order {@code columnOrder}. */
    public ReadOptions(
            List<String> vectorColumns,
            List<String> ignoredColumns,
            @Nullable String labelColumn,
            @Nullable Boolean hasHeader,
            @Nullable Boolean hasDecimalComma,
            @Nullable Boolean hasQuotes,
            @Nullable Boolean normalizes,
            boolean allowsRounding,
            boolean allowsIntegerColumns,
            List<String> columnOrder) {
        this(
                vectorColumns,
                ignoredColumns,
                labelColumn,
                hasHeader,
                hasDecimalComma,
                hasQuotes,
                normalizes,
                allowsRounding,
                allowsIntegerColumns,
                columnOrder,
                false);
    }

    /** Selects columns and a CSV layout, with the defaults of all other options. */
    public ReadOptions(
            List<String> vectorColumns,
            List<String> ignoredColumns,
            @Nullable String labelColumn,
            @Nullable Boolean hasHeader,
            @Nullable Boolean hasDecimalComma) {
        this(
                vectorColumns,
                ignoredColumns,
                labelColumn,
                hasHeader,
                hasDecimalComma,
                null,
                null,
                false,
                false,
                List.of());
    }

    public ReadOptions withColumnOrder(List<String> names) {
        return withOrder(names, keepsFileOrder);
    }

    public ReadOptions withFileOrder() {
        return withOrder(columnOrder, /* isFileOrderKept= */ true);
    }

    public ReadOptions withDefaultColumns() {
        return withOnlyIgnoredColumns(List.of());
    }

    public ReadOptions withOnlyIgnoredColumns(List<String> names) {
        return new ReadOptions(
                List.of(),
                names,
                null,
                hasHeader,
                hasDecimalComma,
                hasQuotes,
                normalizes,
                allowsRounding,
                allowsIntegerColumns,
                columnOrder,
                keepsFileOrder);
    }

    private ReadOptions withOrder(List<String> names, boolean isFileOrderKept) {
        return new ReadOptions(
                vectorColumns,
                ignoredColumns,
                labelColumn,
                hasHeader,
                hasDecimalComma,
                hasQuotes,
                normalizes,
                allowsRounding,
                allowsIntegerColumns,
                names,
                isFileOrderKept);
    }

    public List<String> listNamedColumns() {
        return Stream.of(vectorColumns.stream(), ignoredColumns.stream(), Stream.ofNullable(labelColumn))
                .flatMap(Function.identity())
                .toList();
    }
}
