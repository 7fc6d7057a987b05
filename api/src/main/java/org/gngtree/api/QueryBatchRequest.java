package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queries of any types that one version answers together. The queries themselves name no version, timeout, attributes, filter or case id.
 *
 * @param version the exact version to search; by default the latest one
 * @param minVersion the oldest version that may answer
 * @param knownGeneration see {@link DatasetStatus#generation}; the Java client sets it
 * @param minRevision the oldest {@link Answer#revision} that may answer; the Java client raises it to the highest that it has seen
 * @param knownClusterId if given, a cluster with another id ignores {@code minRevision}; the Java client sets it
 * @param timeoutSeconds the timeout of the whole batch
 * @param attributes the attribute columns whose values come with each hit
 * @param filter restricts every answer to the rows that pass it
 * @param caseId a reference that goes into the audit entry
 * @param includeUnindexed whether the answer also covers the rows that the latest version lacks; it excludes {@code version}
 */
public record QueryBatchRequest(
        @Nullable List<QueryRequest> queries,
        @Nullable Long version,
        @Nullable Long minVersion,
        @Nullable Long knownGeneration,
        @Nullable Long minRevision,
        @Nullable String knownClusterId,
        @Nullable Double timeoutSeconds,
        @Nullable List<String> attributes,
        @Nullable Filter filter,
        @Nullable String caseId,
        @Nullable Boolean includeUnindexed)
        implements CaseRequest {
    public static final int MAX_QUERY_COUNT = 256;

    /** The largest sum of k. It bounds the work of a batch. */
    public static final int MAX_NEIGHBOUR_COUNT = 100_000;

    @JsonCreator
    public QueryBatchRequest {}

    public QueryBatchRequest(
            @Nullable List<QueryRequest> queries,
            @Nullable Long version,
            @Nullable Long minVersion,
            @Nullable Double timeoutSeconds) {
        this(queries, version, minVersion, null, null, null, timeoutSeconds, null, null, null, null);
    }

    /** Returns a batch for the latest version. */
    public static QueryBatchRequest create(List<QueryRequest> queries) {
        return new QueryBatchRequest(queries, null, null, null);
    }

    public QueryBatchRequest withMinVersion(@Nullable Long newMinVersion) {
        return new QueryBatchRequest(
                queries,
                version,
                newMinVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                timeoutSeconds,
                attributes,
                filter,
                caseId,
                includeUnindexed);
    }

    public QueryBatchRequest withKnownGeneration(@Nullable Long newKnownGeneration) {
        return new QueryBatchRequest(
                queries,
                version,
                minVersion,
                newKnownGeneration,
                minRevision,
                knownClusterId,
                timeoutSeconds,
                attributes,
                filter,
                caseId,
                includeUnindexed);
    }

    public QueryBatchRequest withMinRevision(@Nullable Long newMinRevision) {
        return withMinRevision(newMinRevision, null);
    }

    public QueryBatchRequest withMinRevision(@Nullable Long newMinRevision, @Nullable String newKnownClusterId) {
        return new QueryBatchRequest(
                queries,
                version,
                minVersion,
                knownGeneration,
                newMinRevision,
                newKnownClusterId,
                timeoutSeconds,
                attributes,
                filter,
                caseId,
                includeUnindexed);
    }

    public QueryBatchRequest withAttributes(@Nullable List<String> newAttributes) {
        return withOptions(newAttributes, filter, caseId);
    }

    public QueryBatchRequest withFilter(@Nullable Filter newFilter) {
        return withOptions(attributes, newFilter, caseId);
    }

    public QueryBatchRequest withCaseId(@Nullable String newCaseId) {
        return withOptions(attributes, filter, newCaseId);
    }

    public QueryBatchRequest withIncludeUnindexed(@Nullable Boolean newIncludeUnindexed) {
        return new QueryBatchRequest(
                queries,
                version,
                minVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                timeoutSeconds,
                attributes,
                filter,
                caseId,
                newIncludeUnindexed);
    }

    private QueryBatchRequest withOptions(
            @Nullable List<String> newAttributes, @Nullable Filter newFilter, @Nullable String newCaseId) {
        return new QueryBatchRequest(
                queries,
                version,
                minVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                timeoutSeconds,
                newAttributes,
                newFilter,
                newCaseId,
                includeUnindexed);
    }
}
