package org.gngtree.cluster.query;

import java.util.List;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardSearcher;

/** The worker's side of a query: searches local shards, or scans local chunks. */
public final class SearchService {
    static final RpcMethod<SearchRequest, byte[]> SEARCH = RpcMethod.define(
            "query.search", RpcMethod.Purpose.QUERY, QueryService.QUERY_TIMEOUT, SearchRequest.class, byte[].class);
    static final RpcMethod<ScanRequest, byte[]> SCAN = RpcMethod.define(
            "query.scan", RpcMethod.Purpose.QUERY, RpcMethod.LONG_TIMEOUT, ScanRequest.class, byte[].class);

    private final NodeContext node;
    private final BlobStore store;
    private final ShardCache shards;

    public SearchService(NodeContext node, BlobStore store, ShardCache shards) {
        this.node = node;
        this.store = store;
        this.shards = shards;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(SEARCH, this::searchShards);
        node.rpc().registerHandler(SCAN, this::scanChunks);
        RowFetcher.registerHandler(node, store);
    }

    private byte[] searchShards(SearchRequest request) {
        Query query = Query.fromBytes(request.query());
        return shards.searchShards(
                request.shardNames(),
                open -> ShardSearcher.search(open, query, request.bound()).toBytes());
    }

    private byte[] scanChunks(ScanRequest request) {
        Query query = Query.fromBytes(request.query());
        HitAccumulator accumulator = new HitAccumulator(query);
        node.tasks().mapParallel(request.chunks(), node.scheduler().getCoreCount(), chunk -> {
            accumulator.addHits(ChunkReader.readChunk(store, chunk, query.getDimension(), reader -> {
                FullScan scan = new FullScan(query);
                reader.forEachBlock(0, chunk.rowCount(), scan::addRows);
                return scan.getHits();
            }));
            return true;
        });
        return accumulator.getHits().toBytes();
    }

    record SearchRequest(List<String> shardNames, byte[] query, double bound) {}

    record ScanRequest(List<Chunk> chunks, byte[] query) {}
}
