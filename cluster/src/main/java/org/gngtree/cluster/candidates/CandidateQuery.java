package org.gngtree.cluster.candidates;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GroupBy;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.search.Query;

/**
 * A valid {@link CandidatesRequest}, with its defaults.
 *
 * @param queries one kNN query per vector, all with the same k and dimension
 * @param bound the largest squared distance of a row that votes
 * @param scope the first query, with the fields that select the version and its rows
 */
record CandidateQuery(
        List<Query> queries, double bound, GroupBy groupBy, int limit, boolean includesMatches, QueryRequest scope) {
    static CandidateQuery parseRequest(CandidatesRequest request) {
        float[][] vectors = Arguments.checkPresent("vectors", request.vectors());
        Arguments.checkRange("the length of 'vectors'", vectors.length, 1, CandidatesRequest.MAX_VECTOR_COUNT);
        int k = Objects.requireNonNullElse(request.k(), 1);
        Arguments.checkRange("k", k, 1, Query.MAX_K);
        Arguments.checkRange(
                "k times the number of vectors", (long) k * vectors.length, 1, CandidatesRequest.MAX_NEIGHBOUR_COUNT);
        GroupBy groupBy = Arguments.checkPresent("group_by", request.groupBy());
        Arguments.checkRange(
                "the length of 'group_by'", groupBy.columns().size(), 1, DatasetSchema.MAX_ATTRIBUTE_COUNT + 1);
        int limit = Objects.requireNonNullElse(request.limit(), CandidatesRequest.DEFAULT_LIMIT);
        Arguments.checkRange("limit", limit, 1, CandidatesRequest.MAX_LIMIT);
        double maxDistance = Objects.requireNonNullElse(request.maxDistance(), Double.POSITIVE_INFINITY);
        if (!(maxDistance >= 0)) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "max_distance must be at least 0, got " + maxDistance);
        }
        List<Query> queries = createQueries(vectors, k);
        QueryRequest scope = QueryRequest.createKnn(vectors[0], k)
                .withFilter(request.filter())
                .withIncludeUnindexed(request.includeUnindexed())
                .withVersion(request.version())
                .withMinVersion(request.minVersion())
                .withKnownGeneration(request.knownGeneration())
                .withMinRevision(request.minRevision(), request.knownClusterId());
        QueryParser.parseQuery(scope);
        return new CandidateQuery(
                queries,
                maxDistance * maxDistance,
                groupBy,
                limit,
                Objects.requireNonNullElse(request.includeMatches(), false),
                scope);
    }

    private static List<Query> createQueries(float[][] vectors, int k) {
        List<Query> queries = new ArrayList<>();
        for (float[] vector : vectors) {
            try {
                queries.add(new Query.Knn(vector, k));
            } catch (IllegalArgumentException error) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST, "vectors[" + queries.size() + "]: " + error.getMessage());
            }
        }
        return queries;
    }
}
