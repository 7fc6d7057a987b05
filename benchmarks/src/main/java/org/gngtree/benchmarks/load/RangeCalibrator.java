package org.gngtree.benchmarks.load;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.formats.generator.RowGenerator;

/**
 * Sizes the range queries that the cache lacks, with about one query to the cluster each. A hit count grows with a high
 * power of the size, so one size for all probes would give either no hits or millions.
 */
public final class RangeCalibrator {
    /** Reduces a size just enough to exclude the row that lies on its boundary. */
    static final double EXCLUSION_FACTOR = 1 - 1e-9;

    private static final int SAMPLE_ROW_COUNT = 1 << 16;

    /** A partial box occupies every worker, so fewer of them run at once. */
    private static final int THREADS_PER_PARTIAL_BOX = 4;

    private final LoadContext context;
    private final ResultCache cache;
    private final int threadCount;
    private final BoxCalibrator boxCalibrator;
    private final AtomicInteger queryCount = new AtomicInteger();

    public RangeCalibrator(LoadContext context, RowGenerator generator, ResultCache cache, int threadCount) {
        this.context = context;
        this.cache = cache;
        this.threadCount = threadCount;
        boxCalibrator = new BoxCalibrator(generator, SAMPLE_ROW_COUNT);
    }

    /** Returns one query for each of {@code targets}. */
    public List<QueryRequest> calibrateQueries(List<RangeTarget> targets) {
        boolean hasPartialBox = targets.stream().anyMatch(target -> target.type() == QueryType.PARTIAL_BOX);
        ExecutorService executor =
                Executors.newFixedThreadPool(Math.ceilDiv(threadCount, hasPartialBox ? THREADS_PER_PARTIAL_BOX : 1));
        try {
            List<CompletableFuture<QueryRequest>> queries = targets.stream()
                    .map(target -> CompletableFuture.supplyAsync(
                            () -> cache.computeQueryIfAbsent(target, this::calibrateQuery), executor))
                    .toList();
            return queries.stream().map(CompletableFuture::join).toList();
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns how many queries the calibration has sent to the cluster. */
    public int getQueryCount() {
        return queryCount.get();
    }

    private QueryRequest calibrateQuery(RangeTarget target) {
        if (target.type() != QueryType.RADIUS) {
            return boxCalibrator.calibrateBox(target, this::runQuery);
        }
        Answer answer = runQuery(QueryRequest.createKnn(target.centre(), target.hitCount() + 1));
        double[] distances = Objects.requireNonNull(answer.squaredDistances());
        return QueryRequest.createRadius(
                target.centre(), Math.sqrt(distances[distances.length - 1]) * EXCLUSION_FACTOR);
    }

    private Answer runQuery(QueryRequest request) {
        int clientIndex = queryCount.getAndIncrement() % context.clients().size();
        return context.clients().get(clientIndex).runQuery(context.dataset(), request);
    }
}
