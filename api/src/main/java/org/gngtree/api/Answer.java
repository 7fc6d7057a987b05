package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete result of a query, ordered by (distance, id). A box answer has no distances and is ordered by id.
 *
 * @param labels one label per id if the version has labels; empty for a row that was imported without one
 * @param explain present if the query asked for it
 * @param generation see {@link DatasetStatus#generation}; absent for a local index
 */
public record Answer(
        long version,
        long[] ids,
        double @Nullable [] squaredDistances,
        @Nullable List<String> labels,
        double elapsedSeconds,
        @Nullable Explanation explain,
        @Nullable Long generation) {

    /** Creates an answer without labels. */
    public Answer(long version, long[] ids, double @Nullable [] squaredDistances, double elapsedSeconds) {
        this(version, ids, squaredDistances, null, elapsedSeconds, null, null);
    }
}
