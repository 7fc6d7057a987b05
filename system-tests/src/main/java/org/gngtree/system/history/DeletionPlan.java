package org.gngtree.system.history;

import java.util.List;

/** The labelled rows of the dataset from which a workload deletes, and the rows of each of its deletions. */
public final class DeletionPlan {
    public static final String DATASET_SUFFIX = "-deleted";
    public static final int ROW_COUNT = 900;
    public static final int DELETION_COUNT = ROW_COUNT / 3;
    public static final RowBatch ROWS = new RowBatch(7, 0, ROW_COUNT).withLabels();

    private DeletionPlan() {}

    /** Returns the ids of the deletion with {@code index}. The first one has the lowest and the highest id, and all leave gaps. */
    public static List<Long> listIds(long index) {
        return List.of(3 * index, ROW_COUNT - 1 - 3 * index);
    }

    /** Returns the id of the row whose label is corrected after the deletion with {@code index}. No deletion has it. */
    public static long getCorrectedId(long index) {
        return 3 * index + 1;
    }

    public static String getCorrectedLabel(long id) {
        return "corrected-" + id;
    }
}
