package org.gngtree.cluster.query;

import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Deadline;

/** The calls with which a receiving node has shards searched. */
public final class SearchMethods {
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH =
            defineSearch("query.search", RpcMethod.Purpose.QUERY);
    public static final RpcMethod<SearchRequest, SearchReply> RELAY =
            defineSearch("query.relay", RpcMethod.Purpose.QUERY);
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH_LARGE =
            defineSearch("query.search-large", RpcMethod.Purpose.LARGE_QUERY);

    /** Like {@link #SEARCH_LARGE}, but cancels a shard query once it has as many hits as its limit, instead of seeking the smallest ids. */
    public static final RpcMethod<SearchRequest, SearchReply> SEARCH_TO_LIMIT =
            defineSearch("query.search-to-limit", RpcMethod.Purpose.LARGE_QUERY);

    /** A range query that compares more rows than this on one worker is large, which also bounds the reply. */
    private static final int MAX_COMPARED_ROW_COUNT = 16_384;

    /** The queries of a batch share four times that limit, down to this many rows each. */
    private static final int MIN_COMPARED_ROW_LIMIT = 2048;

    private SearchMethods() {}

    /** Returns how many rows each range query of {@code request} may compare at the interactive priority. */
    public static int getRowLimit(SearchRequest request) {
        return Math.clamp(
                4L * MAX_COMPARED_ROW_COUNT / request.shardQueries().size(),
                MIN_COMPARED_ROW_LIMIT,
                MAX_COMPARED_ROW_COUNT);
    }

    private static RpcMethod<SearchRequest, SearchReply> defineSearch(String name, RpcMethod.Purpose purpose) {
        return new RpcMethod<>(name, purpose, Deadline.MAX_TIMEOUT, SearchCodecs.REQUEST, SearchCodecs.REPLY);
    }
}
