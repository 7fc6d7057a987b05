package org.gngtree.cluster.query.input;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.membership.CancellableOperations;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.query.input.InputScan.Reply;
import org.gngtree.cluster.query.input.InputScan.Request;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/**
 * One scan on the receiving node, in memory that does not depend on the number of workers. The calls of a pass share a budget of range hits,
 * and a worker that exceeds its share sends none. Its chunks are scanned again in halves, in the order of their ids, which
 * gives each a larger share, and skips those that lie behind a full page. See journal/K76-replies-of-many-workers.md.
 */
final class ScanPasses {
    /** A last resort, like {@link RpcMethod#LONG_TIMEOUT}, that leaves time to try each replica. */
    private static final Duration MAX_DURATION = RpcMethod.LONG_TIMEOUT.multipliedBy(Placement.MAX_REPLICA_COUNT);

    /** The range hits of one pass, and likewise the kNN hits of the calls in flight. It exceeds the largest reply. */
    private static final long HIT_BUDGET = 2L * Query.MAX_HIT_COUNT;

    private final NodeContext node;
    private final Snapshot snapshot;
    private final byte[] encodedFilter;
    private final RequestMemory memory;
    private final CancellableOperations.Operation operation;
    private final int hitShare;
    private final List<Query> queries;
    private final List<HitAccumulator> accumulators;

    /** Each query gets an equal share of the hit limit, which bounds the memory of the workers. */
    ScanPasses(
            NodeContext node,
            Snapshot snapshot,
            List<Query> requested,
            RowFilter filter,
            RequestMemory memory,
            CancellableOperations.Operation operation) {
        this.node = node;
        this.snapshot = snapshot;
        this.encodedFilter = filter.toBytes();
        this.memory = memory;
        this.operation = operation;
        hitShare = Query.MAX_HIT_COUNT / requested.size();
        queries = requested.stream()
                .map(query -> query instanceof Query.Knn
                        ? query
                        : query.withPage(query.getAfterId(), Math.min(query.getMaxHitCount(), hitShare + 1)))
                .toList();
        accumulators =
                queries.stream().map(query -> new HitAccumulator(query, memory)).toList();
    }

    List<Hits> scanInput() {
        try (Deadline deadline = new Deadline(node.scheduler(), MAX_DURATION, ErrorCode.UNAVAILABLE);
                var _ = node.readerHolds()
                        .openReader(snapshot.catalog(), snapshot.dataset().name())) {
            scanChunks(snapshot.selectChunks().listChunks(), deadline);
        }
        return IntStream.range(0, queries.size()).mapToObj(this::mergeHits).toList();
    }

    private void scanChunks(List<Chunk> chunks, Deadline deadline) {
        if (chunks.isEmpty()) {
            return;
        }
        List<Integer> queryIndexes = IntStream.range(0, queries.size())
                .filter(index -> canGainHits(index, chunks.getFirst().firstId()))
                .boxed()
                .toList();
        if (!queryIndexes.isEmpty()) {
            List<Chunk> deferredChunks = runPass(chunks, queryIndexes, deadline);
            deferredChunks.sort(Comparator.comparingLong(Chunk::firstId));
            int middle = deferredChunks.size() / 2;
            scanChunks(deferredChunks.subList(0, middle), deadline);
            scanChunks(deferredChunks.subList(middle, deferredChunks.size()), deadline);
        }
    }

    /** Returns whether a row with an id from {@code firstId} on can enter the answer to the query at {@code index}. */
    private boolean canGainHits(int index, long firstId) {
        Query query = queries.get(index);
        return query instanceof Query.Knn
                || accumulators.get(index).getHitCount() < query.getMaxHitCount()
                || mergeHits(index).findMaxId() > firstId;
    }

    private Hits mergeHits(int index) {
        HitAccumulator accumulator = accumulators.get(index);
        memory.reserveAhead(accumulator.getHitCount() * Hits.SORT_BYTES_PER_HIT, RequestMemory.MAX_WAIT);
        return accumulator.getHits();
    }

    /** Returns the chunks whose worker had too many hits. */
    private List<Chunk> runPass(List<Chunk> chunks, List<Integer> queryIndexes, Deadline deadline) {
        List<Query> activeQueries = queryIndexes.stream().map(queries::get).toList();
        List<byte[]> encodedQueries = activeQueries.stream().map(Query::toBytes).toList();
        long requestBytes = encodedFilter.length + InputScan.sumSizes(encodedQueries);
        long knnHitCount = activeQueries.stream()
                .filter(Query.Knn.class::isInstance)
                .mapToLong(Query::getMaxHitCount)
                .sum();
        double hitsPerRow = (double) HIT_BUDGET / countRows(chunks);
        Scatter<Chunk, Reply> scatter = new Scatter<>(
                (worker, group) -> {
                    node.rpc().awaitSendQueues(InputScan.SCAN.purpose());
                    Request request = new Request(operation.getId(), group, encodedQueries, encodedFilter, (long)
                            (hitsPerRow * countRows(group)));
                    return operation
                            .startCall(
                                    worker,
                                    () -> memory.holdMessage(
                                            requestBytes,
                                            () -> node.peers().startCall(worker, InputScan.SCAN, request)))
                            .thenApply(reply -> {
                                memory.addReplyBytes(reply.hitCount() * HitAccumulator.BYTES_PER_HIT, deadline);
                                return reply;
                            });
                },
                node.scheduler(),
                HedgePolicy.BUILD,
                chunk -> node.peers()
                        .orderByHealth(
                                snapshot.catalog().requireBlob(chunk.blobName()).replicas()));
        List<Chunk> deferredChunks = new ArrayList<>();
        scatter.limitConcurrency(
                        (int) Math.min(HIT_BUDGET / Math.max(1, knnHitCount), memory.computeCallLimit(requestBytes)))
                .repeatRefusedCalls()
                .abortOn(CompletableFuture.anyOf(deadline.getExpiry(), operation.getCancellation()))
                .streamReplies(chunks, reply -> {
                    deferredChunks.addAll(reply.deferredChunks());
                    for (int index = 0; index < reply.hits().size(); index++) {
                        addHits(
                                queryIndexes.get(index),
                                Hits.fromBytes(reply.hits().get(index)));
                    }
                });
        return deferredChunks;
    }

    private void addHits(int index, Hits hits) {
        HitAccumulator accumulator = accumulators.get(index);
        accumulator.addHits(hits);
        if (!(queries.get(index) instanceof Query.Knn) && accumulator.getHitCount() > hitShare) {
            throw queries.size() == 1
                    ? QueryParser.createHitCountError(1, snapshot.findPagingVersion())
                    : new ApiException(
                            ErrorCode.TOO_MANY_HITS,
                            "queries[" + index + "] has more than its share of " + hitShare
                                    + " hits; scan for fewer queries at once");
        }
    }

    private static long countRows(List<Chunk> chunks) {
        return chunks.stream().mapToLong(Chunk::rowCount).sum();
    }
}
