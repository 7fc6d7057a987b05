package org.gngtree.cluster.catalog;

import java.util.Arrays;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.formats.ColumnOrder;

/** The meaning of imported values: the names of the axes, if known, and whether the rows were scaled to length 1. */
public record RowSchema(List<String> columnNames, boolean normalized) {
    public static final RowSchema NONE = new RowSchema(List.of(), false);

    /** Throws unless rows with {@code appended} are comparable to the rows of {@code dataset} that have this schema. */
    void checkAppend(String dataset, RowSchema appended) {
        if (normalized != appended.normalized) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the rows of dataset '%s' are %s; import %s --normalize (normalized: %s), or into a new dataset"
                            .formatted(
                                    dataset,
                                    normalized ? "normalized" : "not normalized",
                                    normalized ? "with" : "without",
                                    normalized));
        }
        if (ColumnOrder.compareNames(appended.columnNames, columnNames) == ColumnOrder.PERMUTED) {
            int axis = Arrays.mismatch(columnNames.toArray(), appended.columnNames.toArray());
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "axis " + axis + " is '" + appended.columnNames.get(axis) + "' in the import, but '"
                            + columnNames.get(axis) + "' in dataset '" + dataset
                            + "'; reorder the columns, for example with --vector-column");
        }
    }
}
