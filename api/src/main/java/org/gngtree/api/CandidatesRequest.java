package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * Ranks the groups of rows that are near {@code vectors}. Each vector gives one vote to each group that has a row among its
 * {@code k} nearest. A row whose {@code groupBy} values are all null belongs to no group. The other fields are those of a
 * {@link QueryRequest}.
 *
 * @param k 1 by default
 * @param maxDistance only rows whose squared distance is at most {@code maxDistance * maxDistance} in float64 vote
 * @param limit the largest number of candidates; {@link #DEFAULT_LIMIT} by default
 * @param includeMatches whether each candidate lists its {@link Candidate#matches}
 * @param timeoutSeconds at most and by default {@link #MAX_TIMEOUT_SECONDS}
 */
public record CandidatesRequest(
        float @Nullable [][] vectors,
        @Nullable GroupBy groupBy,
        @Nullable Integer k,
        @Nullable Double maxDistance,
        @Nullable Integer limit,
        @Nullable Boolean includeMatches,
        @Nullable Filter filter,
        @Nullable String caseId,
        @Nullable Long version,
        @Nullable Long minVersion,
        @Nullable Long knownGeneration,
        @Nullable Long minRevision,
        @Nullable String knownClusterId,
        @Nullable Double timeoutSeconds,
        @Nullable Boolean includeUnindexed)
        implements CaseRequest {
    public static final int MAX_VECTOR_COUNT = 10_000;
    public static final int MAX_BODY_BYTES = 32 << 20;

    /** The largest product of k and the number of vectors. */
    public static final int MAX_NEIGHBOUR_COUNT = 1_000_000;

    public static final int DEFAULT_LIMIT = 20;
    public static final int MAX_LIMIT = 10_000;

    /** Below the clients' default request timeout. */
    public static final int MAX_TIMEOUT_SECONDS = 100;

    public static Builder createBuilder(float[][] vectors, GroupBy groupBy) {
        return new Builder().setVectors(vectors).setGroupBy(groupBy);
    }

    public Builder toBuilder() {
        return new Builder()
                .setVectors(vectors)
                .setGroupBy(groupBy)
                .setK(k)
                .setMaxDistance(maxDistance)
                .setLimit(limit)
                .setIncludeMatches(includeMatches)
                .setFilter(filter)
                .setCaseId(caseId)
                .setVersion(version)
                .setMinVersion(minVersion)
                .setKnownGeneration(knownGeneration)
                .setMinRevision(minRevision)
                .setKnownClusterId(knownClusterId)
                .setTimeoutSeconds(timeoutSeconds)
                .setIncludeUnindexed(includeUnindexed);
    }

    /** Sets the components by name. */
    public static final class Builder {
        private float @Nullable [][] vectors;
        private @Nullable GroupBy groupBy;
        private @Nullable Integer k;
        private @Nullable Double maxDistance;
        private @Nullable Integer limit;
        private @Nullable Boolean includeMatches;
        private @Nullable Filter filter;
        private @Nullable String caseId;
        private @Nullable Long version;
        private @Nullable Long minVersion;
        private @Nullable Long knownGeneration;
        private @Nullable Long minRevision;
        private @Nullable String knownClusterId;
        private @Nullable Double timeoutSeconds;
        private @Nullable Boolean includeUnindexed;

        private Builder() {}

        public Builder setVectors(float @Nullable [][] value) {
            vectors = value;
            return this;
        }

        public Builder setGroupBy(@Nullable GroupBy value) {
            groupBy = value;
            return this;
        }

        public Builder setK(@Nullable Integer value) {
            k = value;
            return this;
        }

        public Builder setMaxDistance(@Nullable Double value) {
            maxDistance = value;
            return this;
        }

        public Builder setLimit(@Nullable Integer value) {
            limit = value;
            return this;
        }

        public Builder setIncludeMatches(@Nullable Boolean value) {
            includeMatches = value;
            return this;
        }

        public Builder setFilter(@Nullable Filter value) {
            filter = value;
            return this;
        }

        public Builder setCaseId(@Nullable String value) {
            caseId = value;
            return this;
        }

        public Builder setVersion(@Nullable Long value) {
            version = value;
            return this;
        }

        public Builder setMinVersion(@Nullable Long value) {
            minVersion = value;
            return this;
        }

        public Builder setKnownGeneration(@Nullable Long value) {
            knownGeneration = value;
            return this;
        }

        public Builder setMinRevision(@Nullable Long value) {
            minRevision = value;
            return this;
        }

        public Builder setKnownClusterId(@Nullable String value) {
            knownClusterId = value;
            return this;
        }

        public Builder setTimeoutSeconds(@Nullable Double value) {
            timeoutSeconds = value;
            return this;
        }

        public Builder setIncludeUnindexed(@Nullable Boolean value) {
            includeUnindexed = value;
            return this;
        }

        public CandidatesRequest build() {
            return new CandidatesRequest(
                    vectors,
                    groupBy,
                    k,
                    maxDistance,
                    limit,
                    includeMatches,
                    filter,
                    caseId,
                    version,
                    minVersion,
                    knownGeneration,
                    minRevision,
                    knownClusterId,
                    timeoutSeconds,
                    includeUnindexed);
        }
    }
}
