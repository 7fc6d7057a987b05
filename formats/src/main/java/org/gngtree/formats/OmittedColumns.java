package org.gngtree.formats;

import java.util.Collection;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;

/** Describes the columns beside a default list or matrix, since no check recognizes every encoding of a vector. */
final class OmittedColumns {
    private OmittedColumns() {}

    /** Returns an empty string if {@code options} select the vector or name all of {@code otherNames}. */
    static String formatMessage(String vectorName, Collection<String> otherNames, ReadOptions options) {
        List<String> names = otherNames.stream()
                .filter(name ->
                        !name.equals(vectorName) && ColumnSelection.indexOfName(options.listNamedColumns(), name) < 0)
                .toList();
        return names.isEmpty() || !options.vectorColumns().isEmpty()
                ? ""
                : "the vector is '" + vectorName + "' by default (see --vector-column); not imported (" + names.size()
                        + "): " + ColumnSelection.formatNames(names);
    }
}
