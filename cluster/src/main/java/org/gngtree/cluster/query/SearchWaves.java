package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.core.search.IndexTask;
import org.gngtree.core.search.Query;
import org.gngtree.core.shard.ShardIndex;

/**
 * The tasks of one search request in groups that run one after another, and their estimated memory. All tasks of a wave
 * hold their working memory at the same time, so waves keep it bounded however many probes a request has.
 */
record SearchWaves(List<List<IndexTask>> waves, ReplyAdmission.Cost cost) {
    /** The filter tables and row buffers of a task. */
    private static final int BYTES_PER_DIMENSION = 64;

    /** The subtrees that a task has yet to visit. */
    private static final int FIXED_TASK_BYTES = 16 << 10;

    /** A kNN search reads its candidates once it has this many, plus {@link #CANDIDATES_PER_HIT} for each hit. */
    private static final int BASE_CANDIDATE_COUNT = 8192;

    private static final int CANDIDATES_PER_HIT = 32;

    /** A row number and a lower bound, in arrays that double. */
    private static final int BYTES_PER_CANDIDATE = 24;

    /** The hits, their encoded form and the message. */
    private static final int REPLY_COPY_COUNT = 3;

    /** @param comparedRowLimit the rows after which a range query is cancelled, at the end of a leaf */
    static SearchWaves planWaves(List<IndexTask> tasks, int leafSize, int comparedRowLimit, long maxWaveBytes) {
        List<List<IndexTask>> waves = new ArrayList<>();
        long waveBytes = 0;
        long peakBytes = 0;
        long replyBytes = 0;
        for (IndexTask task : tasks) {
            long rowCount = 0;
            for (ShardIndex shard : task.shards()) {
                rowCount += shard.getRowCount();
            }
            Query query = task.query();
            boolean isKnn = query instanceof Query.Knn;
            long leafRowCount = Math.min(leafSize, rowCount);
            long hitCount = Math.min(
                    query.getMaxHitCount(), isKnn ? rowCount : Math.min(rowCount, comparedRowLimit + leafRowCount));
            long candidateCount = Math.min(
                    rowCount, leafRowCount + (isKnn ? BASE_CANDIDATE_COUNT + CANDIDATES_PER_HIT * hitCount : 0));
            long taskBytes = FIXED_TASK_BYTES
                    + (long) BYTES_PER_DIMENSION * query.getDimension()
                    + leafRowCount * Math.ceilDiv(query.getDimension(), 2)
                    + candidateCount * BYTES_PER_CANDIDATE
                    + hitCount * HitAccumulator.SORT_BYTES_PER_HIT;
            if (waves.isEmpty() || waveBytes + taskBytes > maxWaveBytes) {
                waves.add(new ArrayList<>());
                waveBytes = 0;
            }
            waves.getLast().add(task);
            waveBytes += taskBytes;
            peakBytes = Math.max(peakBytes, replyBytes + waveBytes);
            replyBytes += hitCount * HitAccumulator.BYTES_PER_HIT;
        }
        return new SearchWaves(
                waves, new ReplyAdmission.Cost(Math.max(peakBytes, REPLY_COPY_COUNT * replyBytes), replyBytes));
    }
}
