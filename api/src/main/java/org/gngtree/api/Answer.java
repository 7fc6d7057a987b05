package org.gngtree.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The complete result of a query, ordered by (distance, id). A box answer has no distances and is ordered by id.
 *
 * @param version 0 if the query included the unindexed rows of a dataset without a version
 * @param labels one label per id if the version has labels; empty for a row that was imported without one
 * @param attributes for each attribute that the query names, one value per id: null, a {@link Long}, or a {@link String},
 *     which for a date has the form YYYY-MM-DD
 * @param explain present if the query asked for it
 * @param generation see {@link DatasetStatus#generation}; absent for a local index, like the two next fields
 * @param revision the {@link DatasetStatus#revision} that the answer applied
 * @param clusterId the cluster in which that revision counts
 */
public record Answer(
        long version,
        long[] ids,
        double @Nullable [] squaredDistances,
        @Nullable List<String> labels,
        @Nullable Map<String, List<@Nullable Object>> attributes,
        double elapsedSeconds,
        @Nullable Explanation explain,
        @Nullable Long generation,
        @Nullable Long revision,
        @Nullable String clusterId)
        implements DatasetAnswer {

    /** Creates an answer without labels. */
    public Answer(long version, long[] ids, double @Nullable [] squaredDistances, double elapsedSeconds) {
        this(version, ids, squaredDistances, null, null, elapsedSeconds, null, null, null, null);
    }
}
