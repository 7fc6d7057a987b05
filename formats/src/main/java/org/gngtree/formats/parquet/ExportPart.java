package org.gngtree.formats.parquet;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one Parquet file of an export.
 *
 * @param columns by key, those that the chunk stores; null if it has none
 */
public record ExportPart(RowBlock rows, @Nullable ColumnSet columns) {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    /** The key in the footer whose value has a 1 for each nullable field that {@code columns} has, and a 0 for the others. */
    static final String STORED_COLUMNS_KEY = "gngtree.stored_columns";

    /** The id and the vector precede the nullable fields. */
    static final int FIXED_FIELD_COUNT = 2;

    /** Arrow's dataset scanner, through which pandas reads, adds fields with these names, and fails if a file has one. */
    private static final Set<String> ARROW_FIELD_NAMES =
            Set.of("__filename", "__fragment_index", "__batch_index", "__last_in_fragment");

    /**
     * The field names that all parts of an export share, so that readers can concatenate them.
     *
     * @param hasPandasMetadata false at feature level 1, where a worker of release 0.5.0 may write the same part
     */
    public record Layout(
            String idName, String vectorName, List<AttributeDefinition> valueColumns, boolean hasPandasMetadata) {
        /** An attribute keeps its name, so the id or the vector gets leading underscores if an attribute has theirs. */
        public static Layout fromSchema(DatasetSchema schema, boolean hasLabels) {
            List<AttributeDefinition> columns = new ArrayList<>(schema.attributeColumns());
            if (hasLabels) {
                columns.addFirst(new AttributeDefinition(ColumnSet.LABEL_NAME, AttributeDefinition.Type.STRING));
            }
            return new Layout(
                    findUnusedName("id", columns), findUnusedName("vector", columns), List.copyOf(columns), false);
        }

        public Layout withPandasMetadata(boolean isWritten) {
            return new Layout(idName, vectorName, valueColumns, isWritten);
        }

        /** Returns the name of the field for {@code column}. One that Arrow reserves gets leading underscores, together with the pandas metadata. */
        String getFieldName(AttributeDefinition column) {
            if (!hasPandasMetadata || !ARROW_FIELD_NAMES.contains(column.name())) {
                return column.name();
            }
            return findUnusedName(column.name(), valueColumns);
        }

        private static String findUnusedName(String name, List<AttributeDefinition> columns) {
            return columns.stream()
                            .anyMatch(column ->
                                    DatasetSchema.normalizeName(column.name()).equals(name))
                    ? findUnusedName("_" + name, columns)
                    : name;
        }
    }
}
