package org.gngtree.cluster.query;

import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/** The reference answers: one pass of the workers over the input of a version, for any number of queries. */
final class InputScan {
    private static final RpcMethod<Request, Reply> SCAN =
            RpcMethod.define("query.scan", RpcMethod.Purpose.QUERY, RpcMethod.LONG_TIMEOUT, Request.class, Reply.class);

    private InputScan() {}

    static void registerHandler(NodeContext node, BlobStore store) {
        node.rpc().registerHandler(SCAN, request -> scanChunks(node, store, request));
    }

    /** Each query gets an equal share of the hit limit, which bounds the memory of the workers. */
    static List<Hits> scanInput(NodeContext node, PinnedVersion pinned, List<Query> requested) {
        int hitShare = Query.MAX_HIT_COUNT / requested.size();
        List<Query> queries = requested.stream()
                .map(query -> query instanceof Query.Knn
                        ? query
                        : query.withPage(query.getAfterId(), Math.min(query.getMaxHitCount(), hitShare + 1)))
                .toList();
        List<byte[]> encodedQueries = queries.stream().map(Query::toBytes).toList();
        List<HitAccumulator> accumulators =
                queries.stream().map(HitAccumulator::new).toList();
        Scatter<Chunk, Reply> scatter = new Scatter<>(
                node.scheduler(),
                HedgePolicy.BUILD,
                chunk -> node.peers()
                        .orderByHealth(
                                pinned.catalog().requireBlob(chunk.blobName()).replicas()),
                (worker, chunks) -> node.peers().callNode(worker, SCAN, new Request(chunks, encodedQueries)));
        scatter.streamReplies(
                pinned.catalog().getInput(pinned.version().buildId()),
                reply -> addHits(
                        accumulators, reply.hits().stream().map(Hits::fromBytes).toList()));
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
        return accumulators.stream().map(HitAccumulator::getHits).toList();
    }

    private static Reply scanChunks(NodeContext node, BlobStore store, Request request) {
        List<Query> queries = request.queries().stream().map(Query::fromBytes).toList();
        List<HitAccumulator> accumulators =
                queries.stream().map(HitAccumulator::new).toList();
        node.tasks().mapParallel(request.chunks(), node.scheduler().getCoreCount(), chunk -> {
            addHits(
                    accumulators,
                    ChunkReader.readChunk(store, chunk, queries.getFirst().getDimension(), reader -> {
                        List<FullScan> scans =
                                queries.stream().map(FullScan::new).toList();
                        reader.forEachBlock(0, chunk.rowCount(), rows -> scans.forEach(scan -> scan.addRows(rows)));
                        return scans.stream().map(FullScan::getHits).toList();
                    }));
            return true;
        });
        return new Reply(accumulators.stream()
                .map(accumulator -> accumulator.getHits().toBytes())
                .toList());
    }

    private static void addHits(List<HitAccumulator> accumulators, List<Hits> hits) {
        for (int index = 0; index < hits.size(); index++) {
            accumulators.get(index).addHits(hits.get(index));
        }
    }

    private record Request(List<Chunk> chunks, List<byte[]> queries) {}

    private record Reply(List<byte[]> hits) {}
}
