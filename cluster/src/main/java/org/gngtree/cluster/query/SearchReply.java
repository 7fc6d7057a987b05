package org.gngtree.cluster.query;

import java.util.List;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.SearchResult;

/**
 * The reply to a {@link SearchRequest}.
 *
 * @param results one per shard query
 * @param deferredRows only in a reply to {@link SearchMethods#SEARCH}
 * @param workerNanos the time from the arrival of the request to the end of the search; from a relay, its workers' longest
 */
public record SearchReply(List<SearchResult> results, List<DeferredRows> deferredRows, long workerNanos) {
    public SearchReply(List<SearchResult> results, long workerNanos) {
        this(results, List.of(), workerNanos);
    }

    /** Counts the deferred rows too, which have the same size. */
    public long countHits() {
        long hitCount = 0;
        for (SearchResult result : results) {
            Hits hits = result.hits();
            hitCount += hits == null ? 0 : hits.ids().length;
        }
        for (DeferredRows rows : deferredRows) {
            hitCount += rows.ids().length;
        }
        return hitCount;
    }
}
