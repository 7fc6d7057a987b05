package org.gngtree.cluster.tail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.RunningRequests;
import org.gngtree.cluster.query.SearchCodecs;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.query.worker.SearchWaves;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.tail.TailMethods.Reply;
import org.gngtree.cluster.tail.TailMethods.Request;
import org.gngtree.cluster.tail.TailMethods.Segment;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchResult;

/** The worker's side of a search of unindexed rows. It shares the admission and the threads of the searches of shards. Thread-safe. */
public final class TailWorker {
    /** A load that takes longer is no longer reported as progress, so the next worker starts one too. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

    /** So many of the largest batches can run at the same time. */
    private static final int MIN_CONCURRENT_WAVE_COUNT = 8;

    /** The filter and the queries as bytes, and twice that once they are decoded. */
    private static final int REQUEST_COPY_COUNT = 3;

    private final NodeContext node;
    private final TailCache cache;
    private final ReplyAdmission admission;
    private final RunningRequests runningRequests = new RunningRequests();

    public TailWorker(NodeContext node, BlobTransfer transfer, EditCache edits) {
        this.node = node;
        cache = new TailCache(node, transfer, edits);
        admission = new ReplyAdmission(node.memory(), node.rpc());
    }

    public void registerHandlers() {
        for (RpcMethod<Request, Reply> method : List.of(TailMethods.SEARCH, TailMethods.SEARCH_LARGE)) {
            node.rpc()
                    .registerAsyncHandler(
                            method, request -> node.tasks().forkTask(() -> answerRequest(request, method.purpose())));
            admission.holdRequests(method, REQUEST_COPY_COUNT);
        }
        node.rpc().registerAsyncHandler(TailMethods.CHECK_PROGRESS, runningRequests::checkProgress);
        node.rpc().registerAsyncHandler(TailMethods.CANCEL, runningRequests::cancelRequest);
    }

    /** The node calls this every second. */
    public void discardUnusedRuns() {
        cache.discardUnusedRuns();
    }

    private Reply answerRequest(Request request, RpcMethod.Purpose purpose) {
        long startNanoTime = node.scheduler().getNanoTime();
        SearchScheduler.Job job = node.searchScheduler()
                .admitJob(
                        ReplyAdmission.getMaxBacklog(purpose), request.queries().size() > 1);
        Runnable removeCall = runningRequests.addCall(request.requestId(), job::isProgressing, job::cancelSteps);
        try {
            List<SelectedRows> parts = new ArrayList<>();
            Map<Long, Long> firstMissingIds = new TreeMap<>();
            for (Segment segment : request.segments()) {
                job.expectProgressWithin(LOAD_TIMEOUT);
                TailCache.Selection selection = cache.selectRows(request.dataset(), request.editRevision(), segment);
                parts.addAll(selection.parts());
                if (selection.firstMissingId() != null) {
                    firstMissingIds.put(segment.index(), selection.firstMissingId());
                }
            }
            if (!firstMissingIds.isEmpty()) {
                return new Reply(new byte[0], firstMissingIds);
            }
            List<SearchResult> results = searchRows(request, purpose, job, parts, startNanoTime);
            return new Reply(
                    SearchCodecs.REPLY
                            .encoder()
                            .apply(new SearchReply(results, node.scheduler().getNanoTime() - startNanoTime)),
                    Map.of());
        } finally {
            removeCall.run();
        }
    }

    private List<SearchResult> searchRows(
            Request request,
            RpcMethod.Purpose purpose,
            SearchScheduler.Job job,
            List<SelectedRows> parts,
            long startNanoTime) {
        List<ShardQuery> queries = IntStream.range(0, request.queries().size())
                .mapToObj(index -> new ShardQuery(
                        Query.fromBytes(request.queries().get(index)), request.bounds()[index], new BitSet()))
                .toList();
        int rowCount = SelectedRows.countRows(parts);
        SearchWaves waves = SearchWaves.planWaves(
                queries,
                new SearchWaves.Limits(
                        Integer.MAX_VALUE,
                        1,
                        node.memory().getLimitBytes(MemoryPool.BATCH_SEARCHES) / MIN_CONCURRENT_WAVE_COUNT,
                        _ -> rowCount));
        RunScan scan = new RunScan(
                parts,
                RowFilter.fromBytes(request.filter()),
                queries,
                Math.ceilDiv(queries.size(), waves.waveCount()),
                () -> node.scheduler().getNanoTime() - startNanoTime >= request.timeoutNanos());
        Tasks.joinUnwrapped(admission.startReply(purpose, waves.cost(), () -> job.startSteps(scan::runStep)));
        return scan.getResults();
    }
}
