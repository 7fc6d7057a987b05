package org.gngtree.benchmarks.load;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.search.Query;
import tools.jackson.databind.node.ObjectNode;

/**
 * A scan of the rows whose ids are below {@code rowCount}. It is derived from a scan of the latest version, because a
 * retention of 1 retires the version that answered at the next commit.
 */
public record PrefixScan(QueryRequest query, long rowCount) {
    /** A kNN scan requests this multiple of k if it covers appended rows. */
    public static final int NEIGHBOUR_FACTOR = 2;

    public QueryRequest createRequest(long latestRowCount) {
        Integer k = query.k();
        if (k == null || latestRowCount == rowCount) {
            return query;
        }
        ObjectNode fields = ApiJson.MAPPER.valueToTree(query);
        return ApiJson.MAPPER.treeToValue(fields.put("k", computeScannedK(k)), QueryRequest.class);
    }

    /** Removes the appended rows from {@code answer}. Returns nothing if they have displaced one of the k neighbours. */
    public Optional<Answer> restrictAnswer(Answer answer) {
        long[] ids = answer.ids();
        double[] distances = answer.squaredDistances();
        Integer k = query.k();
        int[] indexes = IntStream.range(0, ids.length)
                .filter(index -> ids[index] < rowCount)
                .limit(k == null ? ids.length : k)
                .toArray();
        if (k != null && indexes.length < k && ids.length == computeScannedK(k)) {
            return Optional.empty();
        }
        return Optional.of(new Answer(
                answer.version(),
                Arrays.stream(indexes).mapToLong(index -> ids[index]).toArray(),
                distances == null
                        ? null
                        : Arrays.stream(indexes)
                                .mapToDouble(index -> distances[index])
                                .toArray(),
                answer.elapsedSeconds()));
    }

    private static int computeScannedK(int k) {
        return Math.min(NEIGHBOUR_FACTOR * k, Query.MAX_K);
    }
}
