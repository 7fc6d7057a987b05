package org.gngtree.cluster.query;

import java.util.List;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.core.attributes.RowFilter;

/**
 * All shard queries of one request for one worker or relay.
 *
 * @param requestId identifies this call in {@link SearchMethods#CHECK_PROGRESS} and {@link SearchMethods#CANCEL_SEARCH}
 * @param timeoutNanos how long the sender still waits; the worker then cancels the shard queries
 * @param batchQueryCount the queries of the client's batch, of which {@code shardQueries} are a part
 */
public record SearchRequest(
        SnapshotKey snapshot,
        long requestId,
        long timeoutNanos,
        RowFilter filter,
        int batchQueryCount,
        List<ShardQuery> shardQueries) {
    /** The batches of a print have more queries, and a latent of 40 probes has fewer. */
    public static final int LARGE_BATCH_QUERY_COUNT = 64;

    public SearchRequest(SnapshotKey snapshot, long requestId, long timeoutNanos, List<ShardQuery> shardQueries) {
        this(snapshot, requestId, timeoutNanos, RowFilter.All.ROWS, shardQueries.size(), shardQueries);
    }

    public BuildKey getBuild() {
        return snapshot.build();
    }
}
