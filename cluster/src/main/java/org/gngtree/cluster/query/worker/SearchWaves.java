package org.gngtree.cluster.query.worker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SharedScan;

/**
 * The tasks of one search request in groups that run one after another, and their estimated memory. All tasks of a wave
 * hold their working memory at the same time, so waves keep it bounded however many shard queries a request has.
 */
public record SearchWaves(int waveCount, int maxScanCount, ReplyAdmission.Cost cost) {
    /** The lookup tables of a task. */
    private static final int BYTES_PER_DIMENSION = 64;

    /** The subtrees that a task has yet to visit. */
    private static final int FIXED_TASK_BYTES = 16 << 10;

    /** A candidate's bounds, its row index and id in a request, and its measurement. */
    private static final int BYTES_PER_CANDIDATE = 64;

    /** A batch is divided among threads, which overlaps its reads. The shard queries of a part share passes over the codes. */
    private static final int MIN_SCAN_QUERY_COUNT = 6;

    /** The hits, their encoded form and the message. */
    private static final int REPLY_COPY_COUNT = 3;

    /** Halves the waves until they fit {@code limits}, or have one task each. */
    public static SearchWaves planWaves(List<ShardQuery> tasks, Limits limits) {
        for (int waveCount = 1; ; waveCount = Math.min(tasks.size(), 2 * waveCount)) {
            List<List<ShardQuery>> waves = splitEvenly(tasks, waveCount);
            long waveBytes = 0;
            for (List<ShardQuery> wave : waves) {
                waveBytes = Math.max(waveBytes, estimateWaveBytes(wave, limits));
            }
            if (waveBytes <= limits.maxWaveBytes || waveCount == tasks.size()) {
                long replyBytes = 0;
                for (ShardQuery task : tasks) {
                    replyBytes += countMaxHits(task, limits) * HitAccumulator.BYTES_PER_HIT;
                }
                long peakBytes = Math.max(replyBytes + waveBytes, REPLY_COPY_COUNT * replyBytes);
                return new SearchWaves(waveCount, limits.maxScanCount, new ReplyAdmission.Cost(peakBytes, replyBytes));
            }
        }
    }

    /** Runs {@code queries} wave by wave, each as scans that run at the same time. The future completes after all that have started. */
    CompletableFuture<List<SearchResult>> startWaves(
            List<ScopedQuery> queries, Function<List<ScopedQuery>, ScanDriver> driverFactory) {
        CompletableFuture<List<SearchResult>> results = CompletableFuture.completedFuture(List.of());
        for (List<ScopedQuery> wave : splitEvenly(queries, Math.min(waveCount, queries.size()))) {
            results = results.thenCompose(earlier -> {
                CompletableFuture<List<SearchResult>> combined = CompletableFuture.completedFuture(earlier);
                for (List<ScopedQuery> part : splitWave(wave, maxScanCount)) {
                    combined = combined.thenCombine(
                            driverFactory.apply(part).startScan(), SearchWaves::concatenateResults);
                }
                return combined;
            });
        }
        return results;
    }

    private static List<SearchResult> concatenateResults(List<SearchResult> first, List<SearchResult> second) {
        return first.isEmpty()
                ? second
                : Stream.concat(first.stream(), second.stream()).toList();
    }

    private static <T> List<List<T>> splitWave(List<T> wave, int maxScanCount) {
        return splitEvenly(wave, Math.clamp(wave.size() / MIN_SCAN_QUERY_COUNT, 1, maxScanCount));
    }

    private static <T> List<List<T>> splitEvenly(List<T> tasks, int partCount) {
        List<List<T>> parts = new ArrayList<>();
        for (int index = 0; index < partCount; index++) {
            parts.add(tasks.subList(index * tasks.size() / partCount, (index + 1) * tasks.size() / partCount));
        }
        return parts;
    }

    private static long estimateWaveBytes(List<ShardQuery> wave, Limits limits) {
        long byteCount = 0;
        for (List<ShardQuery> part : splitWave(wave, limits.maxScanCount)) {
            for (ShardQuery task : part) {
                long candidateCount = Math.min(
                        limits.rowCounter.applyAsLong(task.shards()),
                        SharedScan.getMaxCandidateCount(task.query(), part.size()));
                byteCount += FIXED_TASK_BYTES
                        + (long) BYTES_PER_DIMENSION * task.query().getDimension()
                        + candidateCount * BYTES_PER_CANDIDATE
                        + countMaxHits(task, limits) * Hits.SORT_BYTES_PER_HIT;
            }
        }
        return byteCount;
    }

    private static long countMaxHits(ShardQuery task, Limits limits) {
        long hitCount = Math.min(task.query().getMaxHitCount(), limits.rowCounter.applyAsLong(task.shards()));
        return task.query() instanceof Query.Knn ? hitCount : Math.min(hitCount, limits.hitLimit + 1L);
    }

    /** The limits of one request. A range query is cancelled once it has more than {@code hitLimit} hits, and {@code rowCounter} bounds the rows of a set of shards. */
    public record Limits(int hitLimit, int maxScanCount, long maxWaveBytes, ToLongFunction<BitSet> rowCounter) {}
}
