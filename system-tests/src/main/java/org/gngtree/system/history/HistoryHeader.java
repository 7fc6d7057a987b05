package org.gngtree.system.history;

import org.jspecify.annotations.Nullable;

/**
 * The first line of a history file. A history covers one dataset, which no other client modifies.
 *
 * @param existingRows the rows of the dataset, if the history records one rebuild of a dataset that existed before
 */
public record HistoryHeader(
        String format,
        int formatVersion,
        String dataset,
        int dimension,
        @Nullable RowBatch existingRows) {
    static final String FORMAT = "gngtree-history";
    static final int FORMAT_VERSION = 1;

    public static HistoryHeader create(String dataset, int dimension) {
        return new HistoryHeader(FORMAT, FORMAT_VERSION, dataset, dimension, null);
    }

    public HistoryHeader withExistingRows(RowBatch rows) {
        return new HistoryHeader(format, formatVersion, dataset, dimension, rows);
    }
}
