package org.gngtree.cluster.query.worker;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SharedScan;
import org.gngtree.core.shard.ShardIndex;

/**
 * The tasks of one search request in groups that run one after another, and their estimated memory. All tasks of a wave
 * hold their working memory at the same time, so waves keep it bounded however many shard queries a request has.
 */
record SearchWaves(List<List<ScopedQuery>> waves, ReplyAdmission.Cost cost) {
    /** The lookup tables of a task. */
    private static final int BYTES_PER_DIMENSION = 64;

    /** The subtrees that a task has yet to visit. */
    private static final int FIXED_TASK_BYTES = 16 << 10;

    /** A candidate's bounds, its row index and id in a request, and its measurement. */
    private static final int BYTES_PER_CANDIDATE = 64;

    /** A batch is divided among threads, which overlaps its reads. The shard queries of a slice share passes over the codes. */
    private static final int MIN_SLICE_QUERY_COUNT = 6;

    /** The hits, their encoded form and the message. */
    private static final int REPLY_COPY_COUNT = 3;

    /** Halves the waves until they fit {@code limits}, or have one task each. */
    static SearchWaves planWaves(List<ScopedQuery> tasks, Limits limits) {
        for (int waveCount = 1; ; waveCount = Math.min(tasks.size(), 2 * waveCount)) {
            List<List<ScopedQuery>> waves = splitEvenly(tasks, waveCount);
            long waveBytes = 0;
            for (List<ScopedQuery> wave : waves) {
                waveBytes = Math.max(waveBytes, estimateWaveBytes(wave, limits));
            }
            if (waveBytes <= limits.maxWaveBytes || waveCount == tasks.size()) {
                long replyBytes = 0;
                for (ScopedQuery task : tasks) {
                    replyBytes += countMaxHits(task, limits) * HitAccumulator.BYTES_PER_HIT;
                }
                long peakBytes = Math.max(replyBytes + waveBytes, REPLY_COPY_COUNT * replyBytes);
                return new SearchWaves(waves, new ReplyAdmission.Cost(peakBytes, replyBytes));
            }
        }
    }

    /** Divides {@code wave} into the slices that run at the same time. */
    static List<List<ScopedQuery>> splitWave(List<ScopedQuery> wave, int maxSliceCount) {
        return splitEvenly(wave, Math.clamp(wave.size() / MIN_SLICE_QUERY_COUNT, 1, maxSliceCount));
    }

    private static List<List<ScopedQuery>> splitEvenly(List<ScopedQuery> tasks, int partCount) {
        List<List<ScopedQuery>> parts = new ArrayList<>();
        for (int index = 0; index < partCount; index++) {
            parts.add(tasks.subList(index * tasks.size() / partCount, (index + 1) * tasks.size() / partCount));
        }
        return parts;
    }

    private static long estimateWaveBytes(List<ScopedQuery> wave, Limits limits) {
        long byteCount = 0;
        for (List<ScopedQuery> slice : splitWave(wave, limits.maxSliceCount)) {
            for (ScopedQuery task : slice) {
                long candidateCount =
                        Math.min(countRows(task), SharedScan.getMaxCandidateCount(task.query(), slice.size()));
                byteCount += FIXED_TASK_BYTES
                        + (long) BYTES_PER_DIMENSION * task.query().getDimension()
                        + candidateCount * BYTES_PER_CANDIDATE
                        + countMaxHits(task, limits) * HitAccumulator.SORT_BYTES_PER_HIT;
            }
        }
        return byteCount;
    }

    private static long countMaxHits(ScopedQuery task, Limits limits) {
        long hitCount = Math.min(task.query().getMaxHitCount(), countRows(task));
        return task.query() instanceof Query.Knn ? hitCount : Math.min(hitCount, limits.comparedRowLimit + 1L);
    }

    private static long countRows(ScopedQuery task) {
        long rowCount = 0;
        for (ShardIndex shard : task.shards()) {
            rowCount += shard.getRowCount();
        }
        return rowCount;
    }

    /** The limits of one request. A range query is cancelled once it has compared more than {@code comparedRowLimit} rows. */
    record Limits(int comparedRowLimit, int maxSliceCount, long maxWaveBytes) {}
}
