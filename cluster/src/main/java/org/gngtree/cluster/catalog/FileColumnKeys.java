package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.ColumnSet;

/**
 * The sorted {@code keys} of the label and attribute columns that each column digest from file {@code firstFileId} on covers, followed by
 * the {@link #appendExtension extension} of those files. Digests of different columns or formats say nothing about the values.
 * See journal/K1023-corrected-copy-with-more-columns.md.
 */
public record FileColumnKeys(long firstFileId, List<String> keys) {
    private static final Pattern EXTENSION = Pattern.compile("\\.[^./]*(\\.gz)?$");

    /** Appends the extension of {@code fileName}, or the empty string. A text format spells timestamps and empty strings differently. */
    static List<String> appendExtension(List<String> keys, String fileName) {
        Matcher extension = EXTENSION.matcher(fileName.toLowerCase(Locale.ROOT));
        return Stream.concat(keys.stream(), Stream.of(extension.find() ? extension.group() : ""))
                .toList();
    }

    static List<String> listKeys(Import source) {
        return Stream.concat(
                        source.getSchema().attributeColumns().stream()
                                .map(column -> DatasetSchema.normalizeName(column.name())),
                        source.hasLabels() ? Stream.of(ColumnSet.LABEL_NAME) : Stream.empty())
                .sorted()
                .toList();
    }
}
