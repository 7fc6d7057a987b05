package org.gngtree.benchmarks.load;

import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.filter.ReferenceDistance;

/** Sends one large range query after another. With a limit, it pages through the hits and then starts again. */
public final class LargeQueryClient {
    private static final int SAMPLE_ROW_COUNT = 4000;
    private static final int CANDIDATE_CENTRE_COUNT = 32;

    private final CompletableFuture<Summary> summary;
    private volatile boolean isStopped;

    /** Starts the queries on a new thread. */
    public LargeQueryClient(LoadContext context, QueryRequest request) {
        summary = CompletableFuture.supplyAsync(
                () -> sendQueries(context, request), Thread.ofPlatform().daemon()::start);
    }

    /** Returns the smallest of several balls that each hold {@code matchShare} of a sample from the rows' distribution. */
    public static QueryRequest createRequest(ProbeSource source, double matchShare) {
        List<float[]> sample = IntStream.range(0, SAMPLE_ROW_COUNT)
                .mapToObj(index -> source.generateProbe(index, 1))
                .toList();
        return sample.stream()
                .limit(CANDIDATE_CENTRE_COUNT)
                .map(centre -> {
                    double[] distances = sample.stream()
                            .mapToDouble(row -> ReferenceDistance.computeSquaredDistance(centre, row, 0))
                            .sorted()
                            .toArray();
                    return QueryRequest.createRadius(
                            centre, Math.sqrt(distances[(int) (matchShare * SAMPLE_ROW_COUNT)]));
                })
                .min(Comparator.comparingDouble(request -> Objects.requireNonNull(request.radius())))
                .orElseThrow();
    }

    /** Waits for the running query. */
    public Summary finishQueries() {
        isStopped = true;
        return summary.join();
    }

    private Summary sendQueries(LoadContext context, QueryRequest firstRequest) {
        Map<String, Integer> outcomeCounts = new TreeMap<>();
        DoubleSummaryStatistics seconds = new DoubleSummaryStatistics();
        long hitCount = 0;
        for (QueryRequest request = firstRequest; !isStopped; ) {
            long startNanos = System.nanoTime();
            String outcome = "answered";
            try {
                Answer answer = context.clients().getFirst().runQuery(context.dataset(), request);
                hitCount += answer.ids().length;
                request = Objects.equals(request.limit(), answer.ids().length)
                        ? request.withVersion(answer.version())
                                .withPage(Arrays.stream(answer.ids()).max().orElseThrow(), request.limit())
                        : firstRequest;
            } catch (ApiException error) {
                outcome = error.getCode().name().toLowerCase(Locale.ROOT);
            }
            outcomeCounts.merge(outcome, 1, Integer::sum);
            seconds.accept((System.nanoTime() - startNanos) / 1e9);
        }
        return new Summary(outcomeCounts, hitCount, seconds.getAverage(), Math.max(0, seconds.getMax()));
    }

    /** The large queries of a window. {@code outcomeCounts} has the key {@code answered} and error codes. */
    public record Summary(Map<String, Integer> outcomeCounts, long hitCount, double meanSeconds, double maxSeconds) {}
}
