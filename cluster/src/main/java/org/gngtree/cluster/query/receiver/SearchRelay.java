package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.RecentCatalogs;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.RunningRequests;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.jspecify.annotations.Nullable;

/** The inner level of the fan-out tree: runs another node's shard queries on the workers, and merges their results. */
final class SearchRelay {
    private static final QueryPlan DIRECT_PLAN = new QueryPlan(QueryPlan.FanOut.DIRECT, null);

    /** Release 0.5.0 recognizes this text, so it must stay below feature level 2. */
    private static final String WORKER_REFUSAL_PREFIX = "the replicas behind a relay refused the search: ";

    private final NodeContext node;
    private final SearchRoutes routes;
    private final ConnectionWarmer connectionWarmer;
    private final RunningRequests runningRequests = new RunningRequests();

    SearchRelay(NodeContext node, SearchRoutes routes) {
        this.node = node;
        this.routes = routes;
        connectionWarmer = new ConnectionWarmer(
                node, () -> routes.getRelayGroups(node.getCatalog()).getLocalGroup());
    }

    void registerHandler() {
        // A query waits for the slowest of its relays, so they must not share a carrier thread with builds.
        node.rpc()
                .registerAsyncHandler(
                        SearchMethods.RELAY, request -> node.tasks().forkUrgentTask(() -> relayRequest(request)));
        node.rpc().registerAsyncHandler(SearchMethods.CHECK_RELAY, runningRequests::checkProgress);
        node.rpc().registerAsyncHandler(SearchMethods.CANCEL_RELAY, runningRequests::cancelRequest);
    }

    /** Replies {@link ErrorCode#OVERLOADED} only for a refusal by workers. Its own lack of memory makes the sender try another relay. */
    private SearchReply relayRequest(SearchRequest request) {
        ShardQueryDispatcher dispatcher = null;
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.MERGES);
                Deadline deadline = new Deadline(
                        node.scheduler(), Duration.ofNanos(request.timeoutNanos()), ErrorCode.UNAVAILABLE)) {
            memory.addBytes(ShardQuery.estimateBytes(request.shardQueries())
                    + 2 * request.filter().countEncodedBytes());
            connectionWarmer.recordUse();
            dispatcher = new ShardQueryDispatcher(
                    node,
                    routes,
                    findCatalog(request.getBuild()),
                    request.snapshot(),
                    request.filter(),
                    deadline,
                    memory);
            SearchReply reply = runQueries(request, dispatcher, deadline, memory);
            node.rpc().awaitSendQueues(SearchMethods.RELAY.purpose());
            return reply;
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.OVERLOADED) {
                throw error;
            }
            throw dispatcher != null && dispatcher.hasRefusalOfWorker()
                    ? new ApiException(ErrorCode.OVERLOADED, WORKER_REFUSAL_PREFIX + error.getMessage())
                    : new ApiException(ErrorCode.UNAVAILABLE, "relay " + node.getName() + ": " + error.getMessage());
        }
    }

    private SearchReply runQueries(
            SearchRequest request, ShardQueryDispatcher dispatcher, Deadline deadline, RequestMemory memory) {
        List<MergedResult> merged = new ArrayList<>();
        for (ShardQuery shardQuery : request.shardQueries()) {
            merged.add(new MergedResult(shardQuery.query(), SearchMethods.getHitLimit(request), memory));
        }
        dispatcher.setBatchQueryCount(request.batchQueryCount());
        Runnable removeCall =
                runningRequests.addCall(request.requestId(), dispatcher::isProgressing, deadline::cancelRequest);
        try {
            dispatcher.runQueries(
                    "relay",
                    request.shardQueries(),
                    DIRECT_PLAN,
                    index -> merged.get(index).getHits(),
                    part -> merged.get(part.queryIndex()).addResult(part.result()));
        } finally {
            removeCall.run();
        }
        List<SearchResult> results = new ArrayList<>();
        merged.forEach(result -> results.add(result.getResult()));
        return new SearchReply(results, dispatcher.getMaxWorkerNanos());
    }

    /** The sender can learn of a new version a moment before this node does, or of its removal a moment later. */
    private Catalog findCatalog(BuildKey build) {
        RecentCatalogs recentCatalogs = routes.getRecentCatalogs();
        Catalog catalog = Optional.of(node.getCatalog())
                .filter(current -> retainsVersion(current, build))
                .or(() -> recentCatalogs.findCatalog(build))
                .orElseGet(() -> node.catalogClient().awaitCatalog(later -> retainsVersion(later, build)));
        if (!retainsVersion(catalog, build)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the version of build " + build.id() + " is not retained on " + node.getName());
        }
        recentCatalogs.recordCatalog(build, catalog);
        return catalog;
    }

    private static boolean retainsVersion(Catalog catalog, BuildKey build) {
        return catalog.blobs().containsKey(build.getManifestName());
    }

    /** A shard query counts as cancelled if any worker cancelled it, or if a range query has too many hits for one reply. */
    private static final class MergedResult {
        private final SearchCounts counts = new SearchCounts();
        private final int hitLimit;
        private final RequestMemory memory;
        private @Nullable HitAccumulator accumulator;

        MergedResult(Query query, int rangeHitLimit, RequestMemory memory) {
            hitLimit = query instanceof Query.Knn ? Query.MAX_K : rangeHitLimit;
            this.memory = memory;
            accumulator = new HitAccumulator(query, memory);
        }

        void addResult(SearchResult result) {
            counts.addCounts(result.counts());
            Hits hits = result.hits();
            if (hits != null && accumulator != null) {
                accumulator.addHits(hits);
            } else if (hits != null) {
                memory.removeBytes(hits.ids().length * HitAccumulator.BYTES_PER_HIT);
            }
            if (accumulator != null && (hits == null || accumulator.getHitCount() > hitLimit)) {
                memory.removeBytes(accumulator.getHitCount() * HitAccumulator.BYTES_PER_HIT);
                accumulator = null;
            }
        }

        Hits getHits() {
            return accumulator == null ? new Hits(new long[0], null) : accumulator.getHits();
        }

        SearchResult getResult() {
            return new SearchResult(accumulator == null ? null : accumulator.getHits(), counts);
        }
    }
}
