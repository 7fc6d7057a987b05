package org.gngtree.cluster.query.receiver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.ShardRouter;
import org.jspecify.annotations.Nullable;

/**
 * Searches one version for the queries of one request. Each step is one call per worker for all queries.
 *
 * <ol>
 *   <li>A kNN query searches its nearest shard for a distance bound. While a filter leaves fewer than k hits, it searches ever more of the nearest shards.
 *   <li>The kNN queries of a large batch lower their bounds in the next nearest shards, if the version has many. During a build, a single one
 *       searches the workers of those shards first: a further round trip saves a fifth of its calls. See journal/query-calls.md.
 *   <li>Every query searches the shards that its bound does not exclude.
 *   <li>A range query with too many hits for an interactive reply reserves memory, and fetches them on the bulk connections.
 * </ol>
 */
final class DistributedSearch {
    /** The page of a large search is twice a worker's even share of the answer, plus this many hits for all queries together. */
    private static final int EXTRA_PAGE_HIT_COUNT = 4096;

    /** A worker runs this many seed searches of a batch before its other replicas take a share. */
    private static final int SEEDS_PER_REPLICA = 8;

    /** With fewer shards, a further round of seeds would save little of the search. See journal/prints-at-scale.md. */
    private static final int MIN_REFINING_SHARD_COUNT = 128;

    private final Scheduler scheduler;
    private final Deadline deadline;
    private final ShardQueryDispatcher dispatcher;
    private final @Nullable Long version;

    /** Runs the steps that use the interactive connections, once they are admitted. */
    private final Consumer<Runnable> admitter;

    private final RequestMemory memory;
    private final List<QueryProgress> queries = new ArrayList<>();

    /** The sum of {@link QueryProgress#getHitCount}. */
    private long hitCount;

    DistributedSearch(
            Scheduler scheduler,
            Deadline deadline,
            ShardQueryDispatcher dispatcher,
            @Nullable Long version,
            Consumer<Runnable> admitter,
            RequestMemory memory) {
        this.deadline = deadline;
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.version = version;
        this.admitter = admitter;
        this.memory = memory;
    }

    /** Returns the complete result of each query . No kNN hit exceeds {@code bound}. */
    List<QueryProgress> searchQueries(ShardRouter router, List<Query> requested, double bound, QueryPlan plan) {
        long rowCount = router.getRowCount();
        List<Query> knnQueries = new ArrayList<>(requested);
        knnQueries.removeIf(query -> !(query instanceof Query.Knn));
        reserveAnswers(knnQueries, rowCount);
        admitter.accept(() -> runInteractiveSteps(router, requested, bound, plan));
        for (List<QueryProgress> group : groupDeferredQueries()) {
            reserveAnswers(group.stream().map(QueryProgress::getQuery).toList(), rowCount);
            deadline.runWithDeadline(() -> {
                runLargeSteps(group);
                return scheduler.runWork(
                        Scheduler.WorkClass.MERGE,
                        () -> group.stream().map(QueryProgress::getHits).toList());
            });
        }
        return queries;
    }

    /** The limits of a group add up to the largest answer at most, so a query without a limit is alone in its group. */
    private List<List<QueryProgress>> groupDeferredQueries() {
        List<List<QueryProgress>> groups = new ArrayList<>();
        long totalLimit = 0;
        for (QueryProgress query : queries) {
            if (query.hasDeferredShards()) {
                totalLimit += query.getQuery().getMaxHitCount();
                if (groups.isEmpty() || totalLimit > Query.MAX_HIT_COUNT) {
                    groups.add(new ArrayList<>());
                    totalLimit = query.getQuery().getMaxHitCount();
                }
                groups.getLast().add(query);
            }
        }
        return groups;
    }

    private void reserveAnswers(List<Query> answered, long rowCount) {
        memory.reserveAhead(
                HitAccumulator.estimateBytes(answered, rowCount), deadline.limitWait(RequestMemory.MAX_WAIT));
    }

    private void runInteractiveSteps(ShardRouter router, List<Query> requested, double bound, QueryPlan plan) {
        List<ShardQuery> shardQueries = new ArrayList<>();
        for (Query query : requested) {
            queries.add(new QueryProgress(query, bound, dispatcher, memory));
            shardQueries.add(new ShardQuery(query, bound, router.selectSeedShards(query)));
        }
        runStep("seed", plan.seeds() == QueryPlan.Seeds.ALL_REPLICAS ? spreadSeeds(shardQueries) : shardQueries, plan);
        while (true) {
            List<ShardQuery> widerSeeds = queries.stream()
                    .map(query -> query.createWiderSeedQuery(router))
                    .toList();
            if (widerSeeds.stream().allMatch(seed -> seed.shards().isEmpty())) {
                break;
            }
            runStep("seed", widerSeeds, plan);
        }
        if (queries.size() >= SearchRequest.LARGE_BATCH_QUERY_COUNT
                && router.getShardCount() >= MIN_REFINING_SHARD_COUNT) {
            runStep(
                    "seed",
                    queries.stream()
                            .map(query -> query.createRefiningSeedQuery(router))
                            .toList(),
                    plan);
        } else if (queries.size() == 1 && requested.getFirst() instanceof Query.Knn && dispatcher.isBuildRunning()) {
            runStep(
                    "seed",
                    List.of(queries.getFirst().createNearestWorkerQuery(router, MIN_REFINING_SHARD_COUNT)),
                    plan);
        }
        runStep(
                "search",
                queries.stream()
                        .map(query -> query.createRemainingShardQuery(router))
                        .toList(),
                plan);
    }

    private void runStep(String name, List<ShardQuery> shardQueries, QueryPlan plan) {
        dispatcher.runQueries(
                name,
                shardQueries,
                plan,
                index -> queries.get(index).getHits(),
                part -> addPart(queries.get(part.queryIndex()), part));
    }

    private List<ShardQuery> spreadSeeds(List<ShardQuery> shardQueries) {
        Map<String, List<Integer>> indexesByWorker = new TreeMap<>();
        for (int index = 0; index < shardQueries.size(); index++) {
            int shard = shardQueries.get(index).shards().nextSetBit(0);
            if (shard >= 0) {
                indexesByWorker
                        .computeIfAbsent(dispatcher.getPreferredWorker(shard), _ -> new ArrayList<>())
                        .add(index);
            }
        }
        List<ShardQuery> spread = new ArrayList<>(shardQueries);
        for (List<Integer> indexes : indexesByWorker.values()) {
            int replicaCount = Math.min(Math.ceilDiv(indexes.size(), SEEDS_PER_REPLICA), Placement.MAX_REPLICA_COUNT);
            for (int rank = 0; rank < indexes.size(); rank++) {
                spread.set(
                        indexes.get(rank), shardQueries.get(indexes.get(rank)).withReplicaIndex(rank % replicaCount));
            }
        }
        return spread;
    }

    /** Refuses the request as soon as its answers are known to be too large, without waiting for other workers. */
    private void addPart(QueryProgress query, ShardQueryDispatcher.Part part) {
        hitCount -= query.getHitCount();
        query.addPart(part);
        hitCount += query.getHitCount();
        QueryParser.checkHitCount(hitCount, queries.size(), version);
    }

    private BitSet takeDeferredShards(QueryProgress query) {
        hitCount -= query.getHitCount();
        BitSet shards = query.takeDeferredShards();
        hitCount += query.getHitCount();
        return shards;
    }

    private void runLargeSteps(List<QueryProgress> group) {
        if (group.getFirst().getQuery().getMaxHitCount() > Query.MAX_HIT_COUNT) {
            searchWithQuotas(group.getFirst());
        } else {
            searchInPages(group);
        }
    }

    /**
     * Completes a query without a limit. A worker stops at its quota and sends only a count, so a refusal costs little
     * more than finding the largest allowed answer, however many rows match. Workers that fill their quota get a larger one.
     */
    private void searchWithQuotas(QueryProgress query) {
        int limit = query.getQuery().getMaxHitCount();
        for (long quota = 0; query.hasDeferredShards(); ) {
            BitSet shards = takeDeferredShards(query);
            long share = ((long) limit - query.getHitCount()) / dispatcher.countWorkers(shards);
            quota = Math.min(limit, Math.max(2 * quota, share + share / 4 + 1));
            Query limited = query.getQuery().withPage(query.getQuery().getAfterId(), (int) quota);
            dispatcher.runLargeQueries(
                    SearchMethods.SEARCH_TO_LIMIT,
                    List.of(new ShardQuery(limited, Double.POSITIVE_INFINITY, shards)),
                    part -> addPart(query, cancelIfFull(part)));
        }
    }

    /** A reply that is full may lack hits, even if the worker has not cancelled it. */
    private static ShardQueryDispatcher.Part cancelIfFull(ShardQueryDispatcher.Part part) {
        Hits hits = part.result().hits();
        int quota = part.shardQuery().query().getMaxHitCount();
        return hits != null && hits.ids().length == quota && quota <= Query.MAX_HIT_COUNT
                ? new ShardQueryDispatcher.Part(
                        part.queryIndex(),
                        part.shardQuery(),
                        part.worker(),
                        new SearchResult(null, part.result().counts()))
                : part;
    }

    private void searchInPages(List<QueryProgress> group) {
        List<Page> pages = new ArrayList<>();
        for (QueryProgress query : group) {
            BitSet shards = takeDeferredShards(query);
            int pageSize = 2 * query.getQuery().getMaxHitCount() / dispatcher.countWorkers(shards)
                    + EXTRA_PAGE_HIT_COUNT / group.size();
            pages.add(Page.create(query, query.getQuery().getAfterId(), pageSize, shards));
        }
        while (!pages.isEmpty()) {
            pages = fetchPages(group, pages);
        }
    }

    /** Adds each page from each of its workers, and returns the further pages that can enter an answer. */
    private List<Page> fetchPages(List<QueryProgress> group, List<Page> pages) {
        List<Page> nextPages = new ArrayList<>();
        dispatcher.runLargeQueries(
                SearchMethods.SEARCH_LARGE, pages.stream().map(Page::shardQuery).toList(), part -> {
                    QueryProgress query = pages.get(part.queryIndex()).query();
                    Hits hits = part.result().hits();
                    if (hits == null) {
                        throw new ApiException(ErrorCode.UNAVAILABLE, "the search timed out on " + part.worker());
                    }
                    int pageSize = part.shardQuery().query().getMaxHitCount();
                    if (hits.ids().length == pageSize) {
                        nextPages.add(Page.create(
                                query,
                                hits.findMaxId(),
                                2 * pageSize,
                                part.shardQuery().shards()));
                    }
                    scheduler.runWork(Scheduler.WorkClass.MERGE, () -> {
                        addPart(query, part);
                        return true;
                    });
                });
        for (QueryProgress query : group) {
            Hits hits = scheduler.runWork(Scheduler.WorkClass.MERGE, query::getHits);
            long endId = hits.ids().length == query.getQuery().getMaxHitCount() ? hits.findMaxId() : Long.MAX_VALUE;
            nextPages.removeIf(page ->
                    page.query().equals(query) && page.shardQuery().query().getAfterId() >= endId);
        }
        return nextPages;
    }

    private record Page(QueryProgress query, ShardQuery shardQuery) {
        static Page create(QueryProgress query, long afterId, int pageSize, BitSet shards) {
            Query limited =
                    query.getQuery().withPage(afterId, Math.min(query.getQuery().getMaxHitCount(), pageSize));
            return new Page(query, new ShardQuery(limited, Double.POSITIVE_INFINITY, shards));
        }
    }
}
