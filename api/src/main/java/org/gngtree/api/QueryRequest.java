package org.gngtree.api;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query. {@code type} selects the fields: knn takes {@code vector} and {@code k}, radius takes {@code vector} and
 * either {@code radius} or {@code squaredRadius}, and box takes {@code lower} and {@code upper}. Coordinates are rounded
 * to float32.
 *
 * @param radius matches the rows whose squared distance is at most {@code radius * radius} in float64
 * @param squaredRadius matches the rows whose squared distance is at most this value
 * @param version the exact version to search; by default the latest one
 * @param minVersion the oldest version that may answer
 * @param knownGeneration see {@link DatasetStatus#generation}; the Java client sets it
 * @param minRevision the oldest {@link Answer#revision} that may answer; the Java client raises it to the highest that it has seen
 * @param knownClusterId if given, a cluster with another id ignores {@code minRevision}; the Java client sets it
 * @param afterId radius and box only: return just the hits with a greater id
 * @param limit radius and box only: return just this many hits, those with the smallest ids
 * @param timeoutSeconds the time after which the query fails and its work is cancelled; at most and by default 30
 * @param explain whether the answer includes an {@link Explanation}
 * @param plan how the query reaches the workers; a batch follows the plan of its first query
 * @param attributes the attribute columns whose values come with each hit
 * @param filter restricts the answer to the rows that pass it
 * @param caseId a reference that goes into the audit entry
 * @param includeUnindexed whether the answer also covers the rows that the latest version lacks; it excludes {@code version}
 */
public record QueryRequest(
        @Nullable String type,
        double @Nullable [] vector,
        @Nullable Integer k,
        @Nullable Double radius,
        @Nullable Double squaredRadius,
        double @Nullable [] lower,
        double @Nullable [] upper,
        @Nullable Long version,
        @Nullable Long minVersion,
        @Nullable Long knownGeneration,
        @Nullable Long minRevision,
        @Nullable String knownClusterId,
        @Nullable Long afterId,
        @Nullable Integer limit,
        @Nullable Double timeoutSeconds,
        @Nullable Boolean explain,
        @Nullable QueryPlan plan,
        @Nullable List<String> attributes,
        @Nullable Filter filter,
        @Nullable String caseId,
        @Nullable Boolean includeUnindexed)
        implements CaseRequest {

    public static QueryRequest createKnn(float[] vector, int k) {
        return create("knn", toDoubles(vector), k, null, null, null, null);
    }

    public static QueryRequest createRadius(float[] vector, double radius) {
        return create("radius", toDoubles(vector), null, radius, null, null, null);
    }

    /** With a squared distance from an answer, the query matches that row, which its rounded square root may not. */
    public static QueryRequest createSquaredRadius(float[] vector, double squaredRadius) {
        return create("radius", toDoubles(vector), null, null, squaredRadius, null, null);
    }

    public static QueryRequest createBox(float[] lower, float[] upper) {
        return create("box", null, null, null, null, toDoubles(lower), toDoubles(upper));
    }

    public QueryRequest withVector(double @Nullable [] newVector) {
        return new QueryRequest(
                type,
                newVector,
                k,
                radius,
                squaredRadius,
                lower,
                upper,
                version,
                minVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                afterId,
                limit,
                timeoutSeconds,
                explain,
                plan,
                attributes,
                filter,
                caseId,
                includeUnindexed);
    }

    public QueryRequest withVersion(@Nullable Long newVersion) {
        return withVersionFields(newVersion, minVersion, knownGeneration, minRevision, knownClusterId);
    }

    public QueryRequest withMinVersion(@Nullable Long newMinVersion) {
        return withVersionFields(version, newMinVersion, knownGeneration, minRevision, knownClusterId);
    }

    public QueryRequest withKnownGeneration(@Nullable Long newKnownGeneration) {
        return withVersionFields(version, minVersion, newKnownGeneration, minRevision, knownClusterId);
    }

    public QueryRequest withMinRevision(@Nullable Long newMinRevision) {
        return withMinRevision(newMinRevision, null);
    }

    public QueryRequest withMinRevision(@Nullable Long newMinRevision, @Nullable String newKnownClusterId) {
        return withVersionFields(version, minVersion, knownGeneration, newMinRevision, newKnownClusterId);
    }

    public QueryRequest withPage(@Nullable Long newAfterId, @Nullable Integer newLimit) {
        return withOptions(newAfterId, newLimit, timeoutSeconds, explain, plan, attributes, filter, caseId);
    }

    public QueryRequest withTimeout(@Nullable Double newTimeoutSeconds) {
        return withOptions(afterId, limit, newTimeoutSeconds, explain, plan, attributes, filter, caseId);
    }

    public QueryRequest withExplain() {
        return withOptions(afterId, limit, timeoutSeconds, true, plan, attributes, filter, caseId);
    }

    public QueryRequest withPlan(@Nullable QueryPlan newPlan) {
        return withOptions(afterId, limit, timeoutSeconds, explain, newPlan, attributes, filter, caseId);
    }

    public QueryRequest withAttributes(@Nullable List<String> newAttributes) {
        return withOptions(afterId, limit, timeoutSeconds, explain, plan, newAttributes, filter, caseId);
    }

    public QueryRequest withFilter(@Nullable Filter newFilter) {
        return withOptions(afterId, limit, timeoutSeconds, explain, plan, attributes, newFilter, caseId);
    }

    public QueryRequest withCaseId(@Nullable String newCaseId) {
        return withOptions(afterId, limit, timeoutSeconds, explain, plan, attributes, filter, newCaseId);
    }

    public QueryRequest withIncludeUnindexed(@Nullable Boolean newIncludeUnindexed) {
        return new QueryRequest(
                type,
                vector,
                k,
                radius,
                squaredRadius,
                lower,
                upper,
                version,
                minVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                afterId,
                limit,
                timeoutSeconds,
                explain,
                plan,
                attributes,
                filter,
                caseId,
                newIncludeUnindexed);
    }

    private static QueryRequest create(
            String type,
            double @Nullable [] vector,
            @Nullable Integer k,
            @Nullable Double radius,
            @Nullable Double squaredRadius,
            double @Nullable [] lower,
            double @Nullable [] upper) {
        return new QueryRequest(
                type,
                vector,
                k,
                radius,
                squaredRadius,
                lower,
                upper,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private QueryRequest withVersionFields(
            @Nullable Long newVersion,
            @Nullable Long newMinVersion,
            @Nullable Long newKnownGeneration,
            @Nullable Long newMinRevision,
            @Nullable String newKnownClusterId) {
        return new QueryRequest(
                type,
                vector,
                k,
                radius,
                squaredRadius,
                lower,
                upper,
                newVersion,
                newMinVersion,
                newKnownGeneration,
                newMinRevision,
                newKnownClusterId,
                afterId,
                limit,
                timeoutSeconds,
                explain,
                plan,
                attributes,
                filter,
                caseId,
                includeUnindexed);
    }

    private QueryRequest withOptions(
            @Nullable Long newAfterId,
            @Nullable Integer newLimit,
            @Nullable Double newTimeoutSeconds,
            @Nullable Boolean newExplain,
            @Nullable QueryPlan newPlan,
            @Nullable List<String> newAttributes,
            @Nullable Filter newFilter,
            @Nullable String newCaseId) {
        return new QueryRequest(
                type,
                vector,
                k,
                radius,
                squaredRadius,
                lower,
                upper,
                version,
                minVersion,
                knownGeneration,
                minRevision,
                knownClusterId,
                newAfterId,
                newLimit,
                newTimeoutSeconds,
                newExplain,
                newPlan,
                newAttributes,
                newFilter,
                newCaseId,
                includeUnindexed);
    }

    static double[] toDoubles(float[] values) {
        double[] doubles = new double[values.length];
        Arrays.setAll(doubles, index -> values[index]);
        return doubles;
    }
}
