package org.gngtree.cluster.query.input;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.PinnedVersion;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/** The reference answers: one pass of the workers over the input of a version, for any number of queries. */
public final class InputScan {
    private static final RpcMethod<Request, Reply> SCAN = RpcMethod.define(
            "query.scan", RpcMethod.Purpose.LARGE_QUERY, RpcMethod.LONG_TIMEOUT, Request.class, Reply.class);

    /** A last resort, like {@link RpcMethod#LONG_TIMEOUT}, that leaves time to try each replica. */
    private static final Duration MAX_DURATION = RpcMethod.LONG_TIMEOUT.multipliedBy(Placement.MAX_REPLICA_COUNT);

    private InputScan() {}

    public static void registerHandler(NodeContext node, BlobStore store) {
        node.rpc().registerHandler(SCAN, request -> {
            try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.MERGES)) {
                Reply reply = scanChunks(node, store, request, memory);
                node.rpc().awaitSendQueues(SCAN.purpose());
                return reply;
            }
        });
    }

    /** Each query gets an equal share of the hit limit, which bounds the memory of the workers. */
    public static List<Hits> scanInput(
            NodeContext node, PinnedVersion pinned, List<Query> requested, RequestMemory memory) {
        int hitShare = Query.MAX_HIT_COUNT / requested.size();
        List<Query> queries = requested.stream()
                .map(query -> query instanceof Query.Knn
                        ? query
                        : query.withPage(query.getAfterId(), Math.min(query.getMaxHitCount(), hitShare + 1)))
                .toList();
        List<byte[]> encodedQueries = queries.stream().map(Query::toBytes).toList();
        List<HitAccumulator> accumulators =
                queries.stream().map(query -> new HitAccumulator(query, memory)).toList();
        try (Deadline deadline = new Deadline(node.scheduler(), MAX_DURATION, ErrorCode.UNAVAILABLE)) {
            Scatter<Chunk, Reply> scatter = new Scatter<>(
                    (worker, chunks) -> {
                        node.rpc().awaitSendQueues(SCAN.purpose());
                        return node.peers()
                                .startCall(worker, SCAN, new Request(chunks, encodedQueries))
                                .thenApply(reply -> {
                                    deadline.abortOnFailure(() -> memory.addBytes(sumSizes(reply.hits())));
                                    return reply;
                                });
                    },
                    node.scheduler(),
                    HedgePolicy.BUILD,
                    chunk -> node.peers()
                            .orderByHealth(pinned.catalog()
                                    .requireBlob(chunk.blobName())
                                    .replicas()));
            scatter.abortOn(deadline.getExpiry())
                    .streamReplies(pinned.catalog().getInput(pinned.version().buildId()), reply -> {
                        addHits(
                                accumulators,
                                reply.hits().stream().map(Hits::fromBytes).toList());
                        checkHitShares(queries, accumulators, hitShare, pinned);
                    });
        }
        int maxHitCount = accumulators.stream()
                .mapToInt(HitAccumulator::getHitCount)
                .max()
                .orElseThrow();
        memory.reserveAhead(maxHitCount * Hits.SORT_BYTES_PER_HIT, RequestMemory.MAX_WAIT);
        return accumulators.stream().map(HitAccumulator::getHits).toList();
    }

    private static void checkHitShares(
            List<Query> queries, List<HitAccumulator> accumulators, int hitShare, PinnedVersion pinned) {
        for (int index = 0; index < queries.size(); index++) {
            if (!(queries.get(index) instanceof Query.Knn)
                    && accumulators.get(index).getHitCount() > hitShare) {
                throw queries.size() == 1
                        ? QueryParser.createHitCountError(1, pinned.version().number())
                        : new ApiException(
                                ErrorCode.TOO_MANY_HITS,
                                "queries[" + index + "] has more than its share of " + hitShare
                                        + " hits; scan for fewer queries at once");
            }
        }
    }

    private static Reply scanChunks(NodeContext node, BlobStore store, Request request, RequestMemory memory) {
        memory.addBytes(2 * sumSizes(request.queries()));
        List<Query> queries = request.queries().stream().map(Query::fromBytes).toList();
        List<HitAccumulator> accumulators =
                queries.stream().map(query -> new HitAccumulator(query, memory)).toList();
        node.tasks().mapParallel(request.chunks(), node.scheduler().getCoreCount(), chunk -> {
            List<Hits> hits = scanChunk(node, store, chunk, queries, memory);
            addHits(accumulators, hits);
            return true;
        });
        return new Reply(accumulators.stream()
                .map(accumulator -> accumulator.getHits().toBytes())
                .toList());
    }

    private static List<Hits> scanChunk(
            NodeContext node, BlobStore store, Chunk chunk, List<Query> queries, RequestMemory memory) {
        int dimension = queries.getFirst().getDimension();
        long scanBytes = queries.stream()
                .mapToLong(query -> Math.min(query.getMaxHitCount(), chunk.rowCount()) * Hits.SORT_BYTES_PER_HIT
                        + 2L * Double.BYTES * dimension)
                .sum();
        try (var _ = node.memory().reserveBytes(MemoryPool.BACKGROUND_SEARCHES, scanBytes)) {
            List<Hits> hits = ChunkReader.readChunk(store, chunk, dimension, reader -> {
                List<FullScan> scans = queries.stream().map(FullScan::new).toList();
                reader.forEachBlock(0, chunk.rowCount(), rows -> scans.forEach(scan -> scan.addRows(rows)));
                return scans.stream().map(FullScan::getHits).toList();
            });
            memory.addBytes(hits.stream().mapToLong(part -> part.ids().length).sum() * HitAccumulator.BYTES_PER_HIT);
            return hits;
        }
    }

    private static long sumSizes(List<byte[]> arrays) {
        return arrays.stream().mapToLong(bytes -> bytes.length).sum();
    }

    private static void addHits(List<HitAccumulator> accumulators, List<Hits> hits) {
        for (int index = 0; index < hits.size(); index++) {
            accumulators.get(index).addHits(hits.get(index));
        }
    }

    private record Request(List<Chunk> chunks, List<byte[]> queries) {}

    private record Reply(List<byte[]> hits) {}
}
