package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.ColumnSet;

/**
 * The sorted {@code keys} of the label and attribute columns that each column digest from file {@code firstFileId} on covers. Digests of
 * different columns say nothing about the values. See journal/K1023-corrected-copy-with-more-columns.md.
 */
public record FileColumnKeys(long firstFileId, List<String> keys) {
    static List<String> listKeys(Import source) {
        return Stream.concat(
                        source.getSchema().attributeColumns().stream()
                                .map(column -> DatasetSchema.normalizeName(column.name())),
                        source.hasLabels() ? Stream.of(ColumnSet.LABEL_NAME) : Stream.empty())
                .sorted()
                .toList();
    }
}
