package org.gngtree.cluster.query.worker;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.gngtree.cluster.edit.DeletionMasks;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.RevisionAnnouncer;
import org.gngtree.cluster.query.RunningRequests;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.query.cache.ShardRoles;
import org.gngtree.cluster.query.input.InputScan;
import org.gngtree.cluster.query.input.RowFetcher;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.ShardRouter;

/**
 * The worker's side of a query: admits each call, and starts a {@link WorkerSearch}. A search with resident indexes and row files
 * passes from the transport's thread to a search thread and back, without the virtual thread scheduler, which build transfers keep busy.
 */
public final class SearchService {
    /** The concurrent scans of one small batch beyond the core count. */
    private static final int EXTRA_SCAN_COUNT = 1;

    /** So many of the largest batches can run at the same time. */
    private static final int MIN_CONCURRENT_WAVE_COUNT = 4;

    /** A decoded filter has its operands and their encoding. */
    private static final int REQUEST_COPY_COUNT = 2;

    /** A smaller part of a large batch ends sooner by itself than with a circular scan. */
    private static final int MIN_SHARING_QUERY_COUNT = 8;

    private final NodeContext node;
    private final ReplyAdmission admission;
    private final BlobStore store;
    private final EditCache edits;
    private final ManifestCache manifests;
    private final ShardRoles roles;
    private final WorkerSearch.Services services;

    private final BatchScanners scanners;
    private final BatchQueue batchQueue;
    private final RunningRequests runningRequests = new RunningRequests();

    public SearchService(
            NodeContext node,
            BlobStore store,
            EditCache edits,
            DeletionMasks deletionMasks,
            ShardCache shards,
            ManifestCache manifests,
            RowServices rowServices) {
        this.manifests = manifests;
        this.node = node;
        this.store = store;
        this.edits = edits;
        roles = new ShardRoles(node);
        services = new WorkerSearch.Services(
                node, shards, rowServices, deletionMasks, new FilterMasks(node, deletionMasks));
        scanners = new BatchScanners(node.searchScheduler(), node.scheduler().getCoreCount());
        admission = new ReplyAdmission(node.memory(), node.rpc());
        // The rest of the pool lets a small batch start without waiting for the end of a large one.
        batchQueue = new BatchQueue(
                node.scheduler(),
                ReplyAdmission.getMaxBacklog(RpcMethod.Purpose.QUERY),
                (MIN_CONCURRENT_WAVE_COUNT - 1) * getMaxWaveBytes());
    }

    public void registerHandlers() {
        registerSearch(SearchMethods.SEARCH, (request, _) -> SearchMethods.getHitLimit(request));
        registerSearch(SearchMethods.SEARCH_WITHOUT_DEFERRAL, (request, _) -> SearchMethods.getHitLimit(request));
        registerSearch(SearchMethods.SEARCH_LARGE, (_, _) -> Long.MAX_VALUE);
        registerSearch(SearchMethods.SEARCH_TO_LIMIT, (_, query) -> query.getMaxHitCount() - 1L);
        node.rpc().registerAsyncHandler(SearchMethods.CHECK_PROGRESS, runningRequests::checkProgress);
        node.rpc().registerAsyncHandler(SearchMethods.CANCEL_SEARCH, runningRequests::cancelRequest);
        InputScan.registerHandler(node, store, edits);
        RowFetcher.registerHandler(node, store, edits);
        RevisionAnnouncer.registerHandler(node);
    }

    private void registerSearch(
            RpcMethod<SearchRequest, SearchReply> method, ToLongBiFunction<SearchRequest, Query> hitLimit) {
        node.rpc()
                .registerAsyncHandler(
                        method, request -> startSearch(request, method, query -> hitLimit.applyAsLong(request, query)));
        admission.holdRequests(method, REQUEST_COPY_COUNT);
    }

    private CompletableFuture<SearchReply> startSearch(
            SearchRequest request, RpcMethod<SearchRequest, SearchReply> method, ToLongFunction<Query> hitLimit) {

        RpcMethod.Purpose purpose = method.purpose();
        long startNanoTime = node.scheduler().getNanoTime();
        boolean isInteractive = purpose == RpcMethod.Purpose.QUERY;
        boolean isPartOfLargeBatch =
                isInteractive && request.batchQueryCount() >= SearchRequest.LARGE_BATCH_QUERY_COUNT;
        if (isPartOfLargeBatch) {
            // This refuses the few seeds too, so a refused batch has cost little.
            batchQueue.checkBacklog();
        }
        boolean isLargeBatch = isPartOfLargeBatch && request.shardQueries().size() >= MIN_SHARING_QUERY_COUNT;
        SearchScheduler.Job job = admitJob(request, purpose, isLargeBatch);
        int coreCount = node.scheduler().getCoreCount();
        // The large batches divide the threads, because a scan decodes its codes once for all its queries.
        int maxScanCount =
                isLargeBatch ? Math.ceilDiv(coreCount, batchQueue.getCallCount() + 1) : coreCount + EXTRA_SCAN_COUNT;
        Optional<ShardRouter> router = manifests.findRouter(request.getBuild());
        SearchWaves waves = SearchWaves.planWaves(
                request.shardQueries(),
                new SearchWaves.Limits(
                        isInteractive ? SearchMethods.getHitLimit(request) : Integer.MAX_VALUE,
                        maxScanCount,
                        getMaxWaveBytes(),
                        shards -> router.isPresent() ? router.get().countRows(shards) : Long.MAX_VALUE));
        // The pages and quotas of a large search need its exact hits.
        DeferredRowCollector deferredRows = new DeferredRowCollector(
                request.shardQueries(), method.equals(SearchMethods.SEARCH) ? DeferredRowCollector.MAX_ROW_COUNT : 0);
        WorkerSearch.Options options = new WorkerSearch.Options(
                purpose,
                startNanoTime + request.timeoutNanos(),
                hitLimit,
                waves,
                deferredRows,
                isLargeBatch ? scanners : null,
                router.orElse(null));
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        Runnable removeCall = runningRequests.addCall(
                request.requestId(), node.processorLoad().tolerateBusyDelay(job::isProgressing), () -> {
                    job.cancelSteps();
                    turn.completeExceptionally(RequestContext.createDisconnectError());
                });
        WorkerSearch search = new WorkerSearch(services, request, options, job);
        return (isLargeBatch
                        ? startLargeBatch(request, waves.cost(), search, job, turn)
                        : admission.startReply(purpose, waves.cost(), search::startSearch))
                .whenComplete((_, _) -> removeCall.run())
                .thenApply(results -> new SearchReply(
                        results,
                        deferredRows.listRows(results),
                        node.scheduler().getNanoTime() - startNanoTime));
    }

    private SearchScheduler.Job admitJob(SearchRequest request, RpcMethod.Purpose purpose, boolean isLargeBatch) {
        Duration maxBacklog = ReplyAdmission.getMaxBacklog(purpose);
        if (isLargeBatch) {
            return node.searchScheduler().admitBatchJob(maxBacklog);
        }
        BitSet shards = new BitSet();
        request.shardQueries().forEach(shardQuery -> shards.or(shardQuery.shards()));
        if (shards.stream().mapToObj(request.getBuild()::getIndexName).allMatch(roles::isStandby)) {
            return node.searchScheduler().admitStandbyJob(maxBacklog);
        }
        return node.searchScheduler()
                .admitJob(
                        maxBacklog,
                        purpose != RpcMethod.Purpose.QUERY
                                || request.shardQueries().size() > 1);
    }

    private CompletableFuture<List<SearchResult>> startLargeBatch(
            SearchRequest request,
            ReplyAdmission.Cost cost,
            WorkerSearch search,
            SearchScheduler.Job job,
            CompletableFuture<Boolean> turn) {
        job.expectProgressWhile(scanners::isProgressing, turn);
        return batchQueue.startCall(
                request.shardQueries().size(),
                cost.peakBytes(),
                turn,
                () -> admission.startBatchReply(cost, search::startSearch));
    }

    private long getMaxWaveBytes() {
        return node.memory().getLimitBytes(MemoryPool.BATCH_SEARCHES) / MIN_CONCURRENT_WAVE_COUNT;
    }
}
