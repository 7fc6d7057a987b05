package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Set;
import org.gngtree.api.DatasetSchema;

/** What catalog formats 3 to 5 record about the columns of an import. */
public record RowSchema(List<String> columnNames, boolean normalized) {
    public static final RowSchema NONE = new RowSchema(List.of(), false);

    /** Returns the first of a dataset's {@code schemas} that has names. All have the same normalization. */
    static RowSchema selectSchema(List<RowSchema> schemas) {
        return schemas.stream()
                .filter(schema -> !schema.columnNames.isEmpty())
                .findFirst()
                .orElse(schemas.isEmpty() ? NONE : schemas.getFirst());
    }

    /** Omits the names if one is repeated or blank, as in the first line of a two-line header, because no file could match them. */
    DatasetSchema toDatasetSchema(int dimension) {
        boolean areNamesUsable = Set.copyOf(columnNames).size() == columnNames.size()
                && columnNames.stream().noneMatch(String::isBlank);
        return new DatasetSchema(dimension, areNamesUsable ? columnNames : List.of(), null, List.of(), normalized);
    }
}
