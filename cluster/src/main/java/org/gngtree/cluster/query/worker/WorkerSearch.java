package org.gngtree.cluster.query.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.edit.DeletionMasks;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.rows.ShardRows;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/**
 * One admitted search request on a worker. It searches its resident shards together, and then the others in turn, so it holds no index
 * while it waits for another, and completes with a cache of any size.
 */
final class WorkerSearch {
    /** A load that takes longer is no longer reported as progress. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(1);

    private final Services services;
    private final SearchRequest request;
    private final Options options;
    private final SearchScheduler.Job job;
    private final BitSet remainingShards = new BitSet();

    /** For each shard query, its result on the shards searched so far. */
    private final @Nullable SearchResult[] results;

    WorkerSearch(Services services, SearchRequest request, Options options, SearchScheduler.Job job) {
        this.services = services;
        this.request = request;
        this.options = options;
        this.job = job;
        request.shardQueries().forEach(shardQuery -> remainingShards.or(shardQuery.shards()));
        results = new SearchResult[request.shardQueries().size()];
    }

    /** Returns one result per shard query. */
    CompletableFuture<List<SearchResult>> startSearch() {
        if (remainingShards.isEmpty()) {
            return CompletableFuture.completedFuture(
                    Arrays.stream(results).map(Objects::requireNonNull).toList());
        }
        if (job.isCancelled()) {
            throw RequestContext.createDisconnectError();
        }
        if (isExpired()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the search timed out on " + services.node.getName());
        }
        return acquireShards()
                .thenCompose(leases -> CompletableFuture.completedFuture(leases)
                        .thenCompose(this::loadDeletionMasks)
                        .thenCompose(masks -> services.filterMasks.applyFilter(
                                request, leases, masks, () -> job.expectProgressWithin(LOAD_TIMEOUT)))
                        .thenCompose(masks -> searchShards(leases, masks))
                        .whenComplete((_, _) -> leases.values().forEach(ShardCache.Lease::close)))
                .thenCompose(_ -> startSearch());
    }

    /** Acquires the remaining shards that are resident, or else loads the first one. */
    private CompletableFuture<SortedMap<Integer, ShardCache.Lease>> acquireShards() {
        SortedMap<Integer, ShardCache.Lease> leases = new TreeMap<>();
        remainingShards.stream()
                .forEach(shard -> services.shards
                        .tryAcquireShard(request.getBuild().getIndexName(shard))
                        .ifPresent(lease -> leases.put(shard, lease)));
        if (!leases.isEmpty()) {
            return CompletableFuture.completedFuture(leases);
        }
        int shard = remainingShards.nextSetBit(0);
        job.expectProgressWithin(LOAD_TIMEOUT);
        CompletableFuture<ShardCache.Lease> load =
                services.shards.acquireShard(request.getBuild().getIndexName(shard));
        // Unlike an action on the cancellation alone, this keeps no finished lease, and so no evicted index, in memory.
        CompletableFuture.anyOf(load, job.getCancellation())
                .thenRun(() -> load.completeExceptionally(RequestContext.createDisconnectError()));
        return load.thenApply(lease -> new TreeMap<>(Map.of(shard, lease)));
    }

    /** Returns the masks of those of {@code leases} that have deleted rows. Cached masks need no other thread. */
    private CompletableFuture<Map<ShardIndex, RowMask>> loadDeletionMasks(SortedMap<Integer, ShardCache.Lease> leases) {
        Map<ShardIndex, RowMask> masks = new HashMap<>();
        SortedMap<Integer, ShardIndex> uncachedShards = new TreeMap<>();
        leases.forEach((shard, lease) -> services.deletionMasks
                .findMask(request.snapshot(), shard)
                .ifPresentOrElse(
                        mask -> masks.compute(lease.getShard(), (_, _) -> mask.liveRows()),
                        () -> uncachedShards.put(shard, lease.getShard())));
        if (uncachedShards.isEmpty()) {
            return CompletableFuture.completedFuture(masks);
        }
        job.expectProgressWithin(LOAD_TIMEOUT);
        return services.node.tasks().forkTask(() -> {
            uncachedShards.forEach((shard, index) -> {
                RowMask liveRows = services.deletionMasks
                        .loadMask(request.snapshot(), shard, index)
                        .liveRows();
                masks.compute(index, (_, _) -> liveRows);
            });
            return masks;
        });
    }

    private CompletableFuture<Boolean> searchShards(
            SortedMap<Integer, ShardCache.Lease> leases, Map<ShardIndex, RowMask> masks) {
        SortedMap<Integer, ShardIndex> shards = new TreeMap<>();
        leases.forEach((shard, lease) -> shards.put(shard, lease.getShard()));
        BitSet acquiredShards = new BitSet();
        shards.keySet().forEach(acquiredShards::set);
        remainingShards.andNot(acquiredShards);
        List<Integer> queryIndexes = new ArrayList<>();
        List<ScopedQuery> queries = new ArrayList<>();
        for (int index = 0; index < results.length; index++) {
            BitSet selected = (BitSet) acquiredShards.clone();
            selected.and(request.shardQueries().get(index).shards());
            if (!selected.isEmpty() && !isCancelled(index)) {
                queryIndexes.add(index);
                queries.add(createQuery(index, selected, shards).withRowMasks(masks));
            }
        }
        ShardRows rows = services.rows.createShardRows(
                new ShardRows.Scope(request.getBuild(), shards, options.purpose, options.endNanoTime));
        boolean needsMerging = Arrays.stream(results).anyMatch(Objects::nonNull);
        return options.waves
                .startWaves(
                        queries,
                        part -> new ScanDriver(
                                services.node.tasks(), job, rows, options.deferredRows, options.scanners, part))
                .thenCompose(parts -> {
                    BooleanSupplier step = () -> {
                        addResults(queryIndexes, parts);
                        return false;
                    };
                    return needsMerging ? job.startSteps(step) : CompletableFuture.completedFuture(step.getAsBoolean());
                });
    }

    /** Continues shard query {@code index} on the shards {@code selected}, with the bound and the hit count of its earlier shards. */
    private ScopedQuery createQuery(int index, BitSet selected, Map<Integer, ShardIndex> shards) {
        ShardQuery shardQuery = request.shardQueries().get(index);
        Query query = shardQuery.query();
        SearchResult earlier = results[index];
        Hits earlierHits = earlier == null ? null : earlier.hits();
        long hitLimit = query instanceof Query.Knn
                ? Long.MAX_VALUE
                : options.hitLimit.applyAsLong(query) - (earlierHits == null ? 0 : earlierHits.ids().length);
        ScopedQuery scoped = new ScopedQuery(
                selected.stream()
                        .mapToObj(shard -> Objects.requireNonNull(shards.get(shard)))
                        .toList(),
                query,
                earlierHits == null ? shardQuery.bound() : Math.min(shardQuery.bound(), earlierHits.getBound(query)),
                counts -> counts.getHitCount() > hitLimit || job.isCancelled() || isExpired());
        return options.router == null ? scoped : scoped.withRouter(options.router, selected);
    }

    private void addResults(List<Integer> queryIndexes, List<SearchResult> parts) {
        for (int part = 0; part < parts.size(); part++) {
            int index = queryIndexes.get(part);
            SearchResult earlier = results[index];
            results[index] = earlier == null
                    ? parts.get(part)
                    : earlier.mergeWith(request.shardQueries().get(index).query(), parts.get(part));
        }
        BitSet neededShards = new BitSet();
        for (int index = 0; index < results.length && !remainingShards.isEmpty(); index++) {
            if (!isCancelled(index)) {
                neededShards.or(request.shardQueries().get(index).shards());
            }
        }
        remainingShards.and(neededShards);
    }

    private boolean isCancelled(int index) {
        SearchResult result = results[index];
        return result != null && result.hits() == null;
    }

    private boolean isExpired() {
        return services.node.scheduler().getNanoTime() - options.endNanoTime >= 0;
    }

    /** What all searches of a worker share. */
    record Services(
            NodeContext node,
            ShardCache shards,
            RowServices rows,
            DeletionMasks deletionMasks,
            FilterMasks filterMasks) {}

    /**
     * How a request is run.
     *
     * @param endNanoTime when the sender stops waiting
     * @param hitLimit returns the number of hits above which a range query is cancelled
     * @param scanners null unless the request shares its passes with other batches
     * @param router null if the manifest is not loaded
     */
    record Options(
            RpcMethod.Purpose purpose,
            long endNanoTime,
            ToLongFunction<Query> hitLimit,
            SearchWaves waves,
            DeferredRowCollector deferredRows,
            @Nullable BatchScanners scanners,
            @Nullable ShardRouter router) {}
}
