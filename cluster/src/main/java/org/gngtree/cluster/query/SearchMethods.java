package org.gngtree.cluster.query;

import java.util.List;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.search.Query;

/** The calls with which a receiving node has shards searched. */
public final class SearchMethods {
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH =
            defineSearch("query.search", RpcMethod.Purpose.QUERY);

    /** Like {@link #SEARCH}, but the worker measures all candidates, so an unavailable row moves the call to the next replica. */
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH_WITHOUT_DEFERRAL =
            defineSearch("query.search-without-deferral", RpcMethod.Purpose.QUERY);

    public static final RpcMethod<SearchRequest, SearchReply> RELAY =
            defineSearch("query.relay", RpcMethod.Purpose.QUERY);
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH_LARGE =
            defineSearch("query.search-large", RpcMethod.Purpose.LARGE_QUERY);

    /** Like {@link #SEARCH_LARGE}, but cancels a shard query once it has as many hits as its limit, instead of seeking the smallest ids. */
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH_TO_LIMIT =
            defineSearch("query.search-to-limit", RpcMethod.Purpose.LARGE_QUERY);

    /** Asks whether the searches of the request with the given id are progressing on a worker. */
    public static final RpcMethod<Long, Boolean> CHECK_PROGRESS = defineControl("query.check-progress");

    /** Asks whether a relay is making progress on the request with the given id. */
    public static final RpcMethod<Long, Boolean> CHECK_RELAY = defineControl("query.check-relay");

    /** Ends the searches of the request with the given id on a worker. They fail, and return no partial result. */
    public static final RpcMethod<Long, Boolean> CANCEL_SEARCH = defineControl("query.cancel-search");

    /** Like {@link #CANCEL_SEARCH}, for a relay, which forwards it to its workers. */
    public static final RpcMethod<Long, Boolean> CANCEL_RELAY = defineControl("query.cancel-relay");

    /** A range query with more hits on one worker is large: its answer needs reserved memory and the bulk connection. */
    private static final int MAX_HIT_LIMIT = 16_384;

    /** The queries of a batch share four times that limit, down to this many hits each. */
    private static final int MIN_HIT_LIMIT = 2048;

    private SearchMethods() {}

    /** Returns the most hits that {@link #SEARCH} and {@link #RELAY} return for each range query of {@code request}. */
    public static int getHitLimit(SearchRequest request) {
        return getHitLimit(request.shardQueries().size());
    }

    /** Returns the most hits of a reply of {@link #SEARCH} or {@link #RELAY} to all of {@code shardQueries}. */
    public static long computeMaxHitCount(List<ShardQuery> shardQueries) {
        long hitCount = 0;
        for (ShardQuery shardQuery : shardQueries) {
            Query query = shardQuery.query();
            hitCount += query instanceof Query.Knn knn
                    ? knn.k()
                    : Math.min(query.getMaxHitCount(), getHitLimit(shardQueries.size()));
        }
        return hitCount;
    }

    private static int getHitLimit(int queryCount) {
        return Math.clamp(4L * MAX_HIT_LIMIT / queryCount, MIN_HIT_LIMIT, MAX_HIT_LIMIT);
    }

    /** Defines a call about the request with the given id. */
    public static RpcMethod<Long, Boolean> defineControl(String name) {
        return RpcMethod.define(name, RpcMethod.Purpose.QUERY, Deadline.MAX_TIMEOUT, Long.class, Boolean.class);
    }

    private static RpcMethod<SearchRequest, SearchReply> defineSearch(String name, RpcMethod.Purpose purpose) {
        return new RpcMethod<>(name, purpose, Deadline.MAX_TIMEOUT, SearchCodecs.REQUEST, SearchCodecs.REPLY);
    }
}
