package org.gngtree.system.history;

import org.jspecify.annotations.Nullable;

/**
 * The first line of a history file. A history covers one dataset, which no other client modifies.
 *
 * @param existingRows the rows of the dataset, if the history records one rebuild of a dataset that existed before
 * @param extended whether the workload also used labels, file removal, batches, pages, row reads and a schedule
 */
public record HistoryHeader(
        String format,
        int formatVersion,
        String dataset,
        int dimension,
        @Nullable RowBatch existingRows,
        boolean extended) {
    /** The schedule has a dataset of its own, so that one client still decides the versions of the main one. */
    public static final String SCHEDULED_DATASET_SUFFIX = "-scheduled";

    static final String FORMAT = "gngtree-history";
    static final int FORMAT_VERSION = 1;

    public static HistoryHeader create(String dataset, int dimension, boolean extended) {
        return new HistoryHeader(FORMAT, FORMAT_VERSION, dataset, dimension, null, extended);
    }

    public static HistoryHeader createForRebuild(String dataset, int dimension, RowBatch existingRows) {
        return new HistoryHeader(FORMAT, FORMAT_VERSION, dataset, dimension, existingRows, false);
    }
}
