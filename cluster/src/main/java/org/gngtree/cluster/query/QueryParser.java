package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.search.Query;
import org.jspecify.annotations.Nullable;

/** Validates a {@link QueryRequest} and converts it to a {@link Query}. */
public final class QueryParser {
    private QueryParser() {}

    /** Returns the query. Without a limit, a range query asks for one hit more than an answer may hold. */
    public static Query parseQuery(QueryRequest request) {
        String type = Arguments.checkPresent("type", request.type());
        if (request.version() != null && request.minVersion() != null) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "give either 'version' or 'min_version', not both");
        }
        if (request.version() != null && Boolean.TRUE.equals(request.includeUnindexed())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "give either 'version' or 'include_unindexed', not both: the unindexed rows follow the latest version");
        }
        if (request.minRevision() != null) {
            Arguments.checkRange("min_revision", request.minRevision(), 0, Long.MAX_VALUE);
        }

        long afterId = Objects.requireNonNullElse(request.afterId(), -1L);
        int limit = Objects.requireNonNullElse(request.limit(), Query.MAX_HIT_COUNT + 1);
        if (request.limit() != null) {
            Arguments.checkRange("limit", limit, 1, Query.MAX_HIT_COUNT);
        }
        return Arguments.translateErrors(() -> switch (type) {
            case "knn" -> {
                rejectFields(
                        type,
                        "radius, squared_radius, lower, upper, after_id or limit",
                        request.radius(),
                        request.squaredRadius(),
                        request.lower(),
                        request.upper(),
                        request.afterId(),
                        request.limit());
                yield new Query.Knn(toFloats("vector", request.vector()), Arguments.checkPresent("k", request.k()));
            }
            case "radius" -> {
                rejectFields(type, "k, lower or upper", request.k(), request.lower(), request.upper());
                yield parseRadiusQuery(request, afterId, limit);
            }
            case "box" -> {
                rejectFields(
                        type,
                        "vector, k, radius or squared_radius",
                        request.vector(),
                        request.k(),
                        request.radius(),
                        request.squaredRadius());
                yield new Query.Box(
                        toFloats("lower", request.lower()), toFloats("upper", request.upper()), afterId, limit);
            }
            default -> throw new IllegalArgumentException("type must be knn, radius or box, got '" + type + "'");
        });
    }

    /** Parses each request. An error names the position of the query if there are several. */
    public static List<Query> parseQueries(List<QueryRequest> requests) {
        List<Query> queries = new ArrayList<>();
        long neighbourCount = 0;
        for (QueryRequest request : requests) {
            try {
                queries.add(parseQuery(request));
            } catch (ApiException error) {
                throw requests.size() == 1
                        ? error
                        : new ApiException(error.getCode(), "queries[" + queries.size() + "]: " + error.getMessage());
            }
            neighbourCount += queries.getLast() instanceof Query.Knn knn ? knn.k() : 0;
        }
        Arguments.checkRange("the sum of k in a batch", neighbourCount, 0, QueryBatchRequest.MAX_NEIGHBOUR_COUNT);
        return queries;
    }

    /** Refuses {@code hitCount} hits for the {@code queryCount} queries of one request if they are too many. */
    public static void checkHitCount(long hitCount, int queryCount, @Nullable Long version) {
        if (hitCount > Query.MAX_HIT_COUNT) {
            throw createHitCountError(queryCount, version);
        }
    }

    /** {@code version} is null if the pages must not name one. */
    public static ApiException createHitCountError(int queryCount, @Nullable Long version) {
        String advice = queryCount > 1
                ? "send fewer queries at once"
                : "to page through them, repeat it with " + (version == null ? "" : "\"version\": " + version + " and ")
                        + "a \"limit\", and set \"after_id\" to the largest id of the previous page";
        return new ApiException(
                ErrorCode.TOO_MANY_HITS,
                (queryCount > 1 ? "the batch" : "the query") + " has more than " + Query.MAX_HIT_COUNT + " hits; "
                        + advice);
    }

    /** Returns the queries of a batch, each with the fields that the batch has for all of them. */
    public static List<QueryRequest> checkBatch(QueryBatchRequest batch) {
        List<QueryRequest> queries = Arguments.checkPresent("queries", batch.queries());
        Arguments.checkRange("the length of 'queries'", queries.size(), 1, QueryBatchRequest.MAX_QUERY_COUNT);
        List<QueryRequest> checked = new ArrayList<>();
        for (QueryRequest query : queries) {
            String name = "queries[" + checked.size() + "]";
            Arguments.checkPresent(name, query);
            if (query.version() != null
                    || query.minVersion() != null
                    || query.knownGeneration() != null
                    || query.minRevision() != null
                    || query.knownClusterId() != null
                    || query.timeoutSeconds() != null) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        name + ": 'version', 'min_version', 'min_revision', 'known_cluster_id', 'known_generation'"
                                + " and 'timeout_seconds' belong to the batch");
            }
            if (query.attributes() != null) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, name + ": 'attributes' belongs to the batch");
            }
            if (query.includeUnindexed() != null) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, name + ": 'include_unindexed' belongs to the batch");
            }
            if (query.filter() != null || query.caseId() != null) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST, name + ": 'filter' and 'case_id' belong to the batch");
            }
            checked.add(query.withAttributes(batch.attributes())
                    .withFilter(batch.filter())
                    .withCaseId(batch.caseId())
                    .withIncludeUnindexed(batch.includeUnindexed())
                    .withVersion(batch.version())
                    .withMinVersion(batch.minVersion())
                    .withKnownGeneration(batch.knownGeneration())
                    .withMinRevision(batch.minRevision(), batch.knownClusterId())
                    .withTimeout(batch.timeoutSeconds()));
        }
        return checked;
    }

    private static Query parseRadiusQuery(QueryRequest request, long afterId, int limit) {
        float[] vector = toFloats("vector", request.vector());
        Double radius = request.radius();
        Double squaredRadius = request.squaredRadius();
        if (radius != null && squaredRadius == null) {
            return Query.Radius.fromRadius(vector, radius, afterId, limit);
        }
        if (radius == null && squaredRadius != null) {
            return new Query.Radius(vector, squaredRadius, afterId, limit);
        }
        throw new IllegalArgumentException("a radius query takes exactly one of 'radius' and 'squared_radius'");
    }

    private static void rejectFields(String type, String names, @Nullable Object... values) {
        if (Arrays.stream(values).anyMatch(Objects::nonNull)) {
            throw new IllegalArgumentException("a " + type + " query takes no " + names);
        }
    }

    private static float[] toFloats(String name, double @Nullable [] coordinates) {
        double[] values = Arguments.checkPresent(name, coordinates);
        float[] floats = new float[values.length];
        for (int index = 0; index < values.length; index++) {
            floats[index] = (float) values[index];
        }
        return floats;
    }
}
