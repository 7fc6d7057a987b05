package org.gngtree.cluster.query.worker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.query.input.InputScan;
import org.gngtree.cluster.query.input.RowFetcher;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.rows.ShardRows;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.SearchQueue;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.shard.ShardIndex;

/**
 * The worker's side of a query. A search with row files passes from the transport's thread to a search thread and back,
 * without the virtual thread scheduler, which build transfers keep busy.
 */
public final class SearchService {
    /** A query with a small page compares few rows, but it can still decode many from the index. */
    private static final int MAX_READ_ROW_COUNT = 131_072;

    /** The slices of one batch beyond the core count. */
    private static final int EXTRA_SLICE_COUNT = 2;

    /** The same for all batches. The thread pool has more, so that a single query never waits for a batch. */
    private static final int EXTRA_BATCH_THREAD_COUNT = 5;

    /** So many of the largest batches can run at the same time. */
    private static final int MIN_CONCURRENT_WAVE_COUNT = 4;

    private final NodeContext node;
    private final ReplyAdmission admission;
    private final BlobStore store;
    private final ShardCache shards;
    private final ManifestCache manifests;
    private final RowServices rowServices;
    private final SearchQueue interactiveQueue;
    private final SearchQueue batchQueue;
    private final SearchQueue largeQueue;

    public SearchService(
            NodeContext node, BlobStore store, ShardCache shards, ManifestCache manifests, RowServices rowServices) {
        this.rowServices = rowServices;
        this.manifests = manifests;
        this.node = node;
        this.store = store;
        this.shards = shards;
        admission = new ReplyAdmission(node.memory(), node.rpc());
        interactiveQueue = new SearchQueue(
                node.scheduler(),
                Scheduler.WorkClass.QUERY,
                ReplyAdmission.getMaxWait(SearchMethods.SEARCH.purpose()),
                Integer.MAX_VALUE);
        batchQueue = new SearchQueue(
                node.scheduler(),
                Scheduler.WorkClass.QUERY,
                ReplyAdmission.getMaxWait(SearchMethods.SEARCH.purpose()),
                node.scheduler().getCoreCount() + EXTRA_BATCH_THREAD_COUNT);
        largeQueue = new SearchQueue(
                node.scheduler(),
                Scheduler.WorkClass.BACKGROUND,
                ReplyAdmission.getMaxWait(SearchMethods.SEARCH_LARGE.purpose()),
                Integer.MAX_VALUE);
    }

    public void registerHandlers() {
        registerSearch(SearchMethods.SEARCH, SearchService::createSizeLimit);
        registerSearch(SearchMethods.SEARCH_LARGE, _ -> (_, _) -> false);
        registerSearch(
                SearchMethods.SEARCH_TO_LIMIT, _ -> (query, counts) -> counts.getHitCount() >= query.getMaxHitCount());
        InputScan.registerHandler(node, store);
        RowFetcher.registerHandler(node, store);
    }

    private static BiPredicate<Query, SearchCounts> createSizeLimit(SearchRequest request) {
        int comparedRowLimit = SearchMethods.getRowLimit(request);
        return (_, counts) ->
                counts.getComparedRowCount() > comparedRowLimit || counts.getReadRowCount() > MAX_READ_ROW_COUNT;
    }

    private void registerSearch(
            RpcMethod<SearchRequest, SearchReply> method,
            Function<SearchRequest, BiPredicate<Query, SearchCounts>> sizeLimit) {
        node.rpc()
                .registerAsyncHandler(
                        method,
                        request -> admission.holdMessage(
                                ShardQuery.estimateBytes(request.shardQueries()),
                                () -> startSearch(request, method.purpose(), sizeLimit.apply(request))));
    }

    /** Cancels every shard query at the request's timeout, and a range query once {@code isTooLarge} holds. */
    private CompletableFuture<SearchReply> startSearch(
            SearchRequest request, RpcMethod.Purpose purpose, BiPredicate<Query, SearchCounts> isTooLarge) {
        long startNanoTime = node.scheduler().getNanoTime();
        Predicate<SearchCounts> isExpired =
                _ -> node.scheduler().getNanoTime() - startNanoTime >= request.timeoutNanos();
        BitSet allShards = new BitSet();
        for (ShardQuery shardQuery : request.shardQueries()) {
            allShards.or(shardQuery.shards());
        }
        List<String> names = new ArrayList<>();
        for (int index = allShards.nextSetBit(0); index >= 0; index = allShards.nextSetBit(index + 1)) {
            names.add(request.build().getIndexName(index));
        }
        return shards.startWithShards(names, open -> {
                    Map<Integer, ShardIndex> shardsByIndex = mapShards(allShards, open);
                    Optional<ManifestCache.LoadedManifest> manifest = manifests.findManifest(request.build());
                    List<ScopedQuery> tasks = new ArrayList<>();
                    for (ShardQuery shardQuery : request.shardQueries()) {
                        Predicate<SearchCounts> shouldCancel = shardQuery.query() instanceof Query.Knn
                                ? isExpired
                                : isExpired.or(counts -> isTooLarge.test(shardQuery.query(), counts));
                        ScopedQuery task = new ScopedQuery(
                                selectShards(shardQuery, shardsByIndex),
                                shardQuery.query(),
                                shardQuery.bound(),
                                shouldCancel);
                        tasks.add(
                                manifest.isPresent()
                                        ? task.withRouter(manifest.get().router(), shardQuery.shards())
                                        : task);
                    }
                    ShardRows rows = rowServices.createShardRows(new ShardRows.Scope(
                            request.build(), shardsByIndex, purpose, startNanoTime + request.timeoutNanos()));
                    return startWaves(request, purpose, rows, tasks);
                })
                .thenApply(results -> new SearchReply(results, node.scheduler().getNanoTime() - startNanoTime));
    }

    /** {@code open} has one shard for each bit of {@code allShards}. */
    private static Map<Integer, ShardIndex> mapShards(BitSet allShards, List<ShardIndex> open) {
        Map<Integer, ShardIndex> shardsByIndex = new TreeMap<>();
        int index = -1;
        for (ShardIndex shard : open) {
            index = allShards.nextSetBit(index + 1);
            shardsByIndex.put(index, shard);
        }
        return shardsByIndex;
    }

    private static List<ShardIndex> selectShards(ShardQuery shardQuery, Map<Integer, ShardIndex> shardsByIndex) {
        List<ShardIndex> selected = new ArrayList<>();
        shardsByIndex.forEach((index, shard) -> {
            if (shardQuery.shards().get(index)) {
                selected.add(shard);
            }
        });
        return selected;
    }

    private CompletableFuture<List<SearchResult>> startWaves(
            SearchRequest request, RpcMethod.Purpose purpose, ShardRows rows, List<ScopedQuery> tasks) {
        boolean isInteractive = purpose == RpcMethod.Purpose.QUERY;
        SearchQueue queue = !isInteractive ? largeQueue : tasks.size() > 1 ? batchQueue : interactiveQueue;
        queue.checkAdmission();
        SearchWaves plan = SearchWaves.planWaves(
                tasks,
                new SearchWaves.Limits(
                        isInteractive ? SearchMethods.getRowLimit(request) : Integer.MAX_VALUE,
                        getMaxSliceCount(),
                        node.memory().getLimitBytes(MemoryPool.BATCH_SEARCHES) / MIN_CONCURRENT_WAVE_COUNT));
        return admission.startReply(purpose, plan.cost(), () -> {
            CompletableFuture<List<SearchResult>> results =
                    startSlices(plan.waves().getFirst(), queue, rows);
            for (List<ScopedQuery> wave : plan.waves().subList(1, plan.waves().size())) {
                results = results.thenCompose(earlier ->
                        startSlices(wave, queue, rows).thenApply(later -> concatenateResults(earlier, later)));
            }
            return results;
        });
    }

    private int getMaxSliceCount() {
        return node.scheduler().getCoreCount() + EXTRA_SLICE_COUNT;
    }

    private static List<SearchResult> concatenateResults(List<SearchResult> first, List<SearchResult> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** The future completes only after all slices that have started, because they use the open shards. */
    private CompletableFuture<List<SearchResult>> startSlices(
            List<ScopedQuery> tasks, SearchQueue queue, ShardRows rows) {
        CompletableFuture<List<SearchResult>> results = CompletableFuture.completedFuture(List.of());
        for (List<ScopedQuery> slice : SearchWaves.splitWave(tasks, getMaxSliceCount())) {
            results = results.thenCombine(
                    new SearchSlice(node, queue, rows, slice).startSearch(), SearchService::concatenateResults);
        }
        return results;
    }
}
