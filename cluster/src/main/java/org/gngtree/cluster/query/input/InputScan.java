package org.gngtree.cluster.query.input;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.CancellableOperations;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/** The reference answers: one pass of the workers over the input of a version, for any number of queries. */
public final class InputScan {
    static final RpcMethod<Request, Reply> SCAN = RpcMethod.define(
            "query.scan", RpcMethod.Purpose.LARGE_QUERY, RpcMethod.LONG_TIMEOUT, Request.class, Reply.class);

    private static final RpcMethod<Long, Boolean> CANCEL =
            CancellableOperations.defineCancelMethod("query.cancel-scan");

    /** The filter exists in the message and as bytes. Only the selection of a chunk's rows decodes it. */
    private static final int REQUEST_COPY_COUNT = 2;

    private InputScan() {}

    public static void registerHandler(NodeContext node, BlobStore store, EditCache edits) {
        CancellableOperations operations = new CancellableOperations(node, CANCEL);
        node.rpc().registerHandler(SCAN, request -> {
            try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.MERGES)) {
                Reply reply = scanChunks(
                        node, store, edits, request, memory, () -> operations.checkNotCancelled(request.operationId()));
                node.rpc().awaitSendQueues(SCAN.purpose());
                return reply;
            }
        });
        new ReplyAdmission(node.memory(), node.rpc()).holdRequests(SCAN, REQUEST_COPY_COUNT);
    }

    /** Returns the hits of each query. Ends early if the client of the calling thread's request disconnects. */
    public static List<Hits> scanInput(
            NodeContext node, Snapshot snapshot, List<Query> requested, RowFilter filter, RequestMemory memory) {
        return CancellableOperations.runOperation(
                node,
                CANCEL,
                operation -> new ScanPasses(node, snapshot, requested, filter, memory, operation).scanInput());
    }

    private static Reply scanChunks(
            NodeContext node,
            BlobStore store,
            EditCache edits,
            Request request,
            RequestMemory memory,
            Runnable checkActive) {

        List<Query> queries = request.queries().stream().map(Query::fromBytes).toList();
        List<HitAccumulator> accumulators =
                queries.stream().map(query -> new HitAccumulator(query, memory)).toList();
        node.tasks().mapParallel(request.chunks(), node.scheduler().getCoreCount(), chunk -> {
            List<Hits> hits = scanChunk(node, store, edits, chunk, queries, request.filter(), memory, checkActive);
            addHits(accumulators, hits);
            return true;
        });
        long rangeHitCount = IntStream.range(0, queries.size())
                .filter(index -> !(queries.get(index) instanceof Query.Knn))
                .mapToLong(index -> accumulators.get(index).getHitCount())
                .sum();
        if (rangeHitCount > request.maxRangeHitCount()) {
            return new Reply(List.of(), 0, request.chunks());
        }
        return new Reply(
                accumulators.stream()
                        .map(accumulator -> accumulator.getHits().toBytes())
                        .toList(),
                accumulators.stream().mapToLong(HitAccumulator::getHitCount).sum(),
                List.of());
    }

    private static List<Hits> scanChunk(
            NodeContext node,
            BlobStore store,
            EditCache edits,
            Chunk chunk,
            List<Query> queries,
            byte[] encodedFilter,
            RequestMemory memory,
            Runnable checkActive) {
        checkActive.run();
        LongPredicate passesFilter = new ChunkColumnService(node).selectIds(chunk, encodedFilter);
        long[] deletedIds = edits.listDeletedIds(chunk);
        int dimension = queries.getFirst().getDimension();
        long scanBytes = queries.stream()
                .mapToLong(query -> Math.min(query.getMaxHitCount(), chunk.rowCount()) * Hits.SORT_BYTES_PER_HIT
                        + 2L * Double.BYTES * dimension)
                .sum();
        try (var _ = node.memory().reserveBytes(MemoryPool.BACKGROUND_SEARCHES, scanBytes)) {
            List<Hits> hits = store.runAbandonableRead(checkNotAbandoned ->
                    ChunkReader.readChunk(store, chunk, deletedIds, dimension, reader -> {
                        List<FullScan> scans =
                                queries.stream().map(FullScan::new).toList();
                        reader.forEachBlock(0, chunk.countLiveRows(), rows -> {
                            checkActive.run();
                            checkNotAbandoned.run();
                            scans.forEach(scan -> scan.addRows(rows, row -> passesFilter.test(rows.getId(row))));
                        });
                        return scans.stream().map(FullScan::getHits).toList();
                    }));
            memory.addBytes(hits.stream().mapToLong(part -> part.ids().length).sum() * HitAccumulator.BYTES_PER_HIT);
            return hits;
        }
    }

    static long sumSizes(List<byte[]> arrays) {
        return arrays.stream().mapToLong(bytes -> bytes.length).sum();
    }

    private static void addHits(List<HitAccumulator> accumulators, List<Hits> hits) {
        for (int index = 0; index < hits.size(); index++) {
            accumulators.get(index).addHits(hits.get(index));
        }
    }

    record Request(long operationId, List<Chunk> chunks, List<byte[]> queries, byte[] filter, long maxRangeHitCount) {}

    /** Holds either the hits of each query, or the chunks of a request whose {@code maxRangeHitCount} was exceeded. */
    record Reply(List<byte[]> hits, long hitCount, List<Chunk> deferredChunks) {}
}
