package org.gngtree.cluster.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SearchTask;
import org.gngtree.core.search.ShardSearcher;
import org.gngtree.core.shard.Shard;

/** The worker's side of a query: searches local shards, or scans local chunks. */
public final class SearchService {
    static final RpcMethod<SearchRequest, List<SearchResult>> SEARCH =
            defineSearch("query.search", RpcMethod.Purpose.QUERY);
    static final RpcMethod<SearchRequest, List<SearchResult>> SEARCH_LARGE =
            defineSearch("query.search-large", RpcMethod.Purpose.LARGE_QUERY);
    static final RpcMethod<ScanRequest, byte[]> SCAN = RpcMethod.define(
            "query.scan", RpcMethod.Purpose.QUERY, RpcMethod.LONG_TIMEOUT, ScanRequest.class, byte[].class);

    /** A range query that compares more rows than this on one worker is large, which also bounds the reply. */
    private static final int MAX_COMPARED_ROW_COUNT = 16_384;

    /** The queries of a batch share four times that limit, down to this many rows each. */
    private static final int MIN_COMPARED_ROW_LIMIT = 2048;

    /** A query with a small page compares few rows, but it can still read many. */
    private static final int MAX_READ_ROW_COUNT = 131_072;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardCache shards;
    private final SearchQueue interactiveQueue;
    private final SearchQueue largeQueue;

    public SearchService(NodeContext node, BlobStore store, ShardCache shards) {
        this.node = node;
        this.store = store;
        this.shards = shards;
        interactiveQueue = new SearchQueue(node.scheduler(), Scheduler.WorkClass.QUERY, Duration.ofSeconds(2));
        largeQueue = new SearchQueue(node.scheduler(), Scheduler.WorkClass.BACKGROUND, Duration.ofSeconds(10));
    }

    public void registerHandlers() {
        node.rpc()
                .registerHandler(SEARCH, request -> searchShards(request, interactiveQueue, createSizeLimit(request)));
        node.rpc().registerHandler(SEARCH_LARGE, request -> searchShards(request, largeQueue, _ -> false));
        node.rpc().registerHandler(SCAN, this::scanChunks);
        RowFetcher.registerHandler(node, store);
    }

    private static RpcMethod<SearchRequest, List<SearchResult>> defineSearch(String name, RpcMethod.Purpose purpose) {
        return new RpcMethod<>(name, purpose, Deadline.MAX_TIMEOUT, SearchCodecs.REQUEST, SearchCodecs.REPLY);
    }

    private static Predicate<SearchCounts> createSizeLimit(SearchRequest request) {
        int comparedRowLimit = Math.clamp(
                4L * MAX_COMPARED_ROW_COUNT / request.probes().size(), MIN_COMPARED_ROW_LIMIT, MAX_COMPARED_ROW_COUNT);
        return counts ->
                counts.getComparedRowCount() > comparedRowLimit || counts.getReadRowCount() > MAX_READ_ROW_COUNT;
    }

    /** Cancels every probe at the request's timeout, and a range query once {@code isTooLarge} holds. */
    private List<SearchResult> searchShards(
            SearchRequest request, SearchQueue queue, Predicate<SearchCounts> isTooLarge) {
        long endNanoTime = node.scheduler().getNanoTime() + request.timeoutNanos();
        Predicate<SearchCounts> isExpired = _ -> node.scheduler().getNanoTime() - endNanoTime >= 0;
        BitSet allShards = new BitSet();
        for (Probe probe : request.probes()) {
            allShards.or(probe.shards());
        }
        int[] indexes = allShards.stream().toArray();
        List<String> names = new ArrayList<>();
        for (int index : indexes) {
            names.add(BlobNames.getShardName(request.buildId(), index));
        }
        return shards.useShards(names, open -> {
            List<SearchTask> tasks = new ArrayList<>();
            for (Probe probe : request.probes()) {
                List<Shard> probeShards = new ArrayList<>();
                for (int position = 0; position < indexes.length; position++) {
                    if (probe.shards().get(indexes[position])) {
                        probeShards.add(open.get(position));
                    }
                }
                Predicate<SearchCounts> shouldCancel =
                        probe.query() instanceof Query.Knn ? isExpired : isExpired.or(isTooLarge);
                tasks.add(new SearchTask(probeShards, probe.query(), probe.bound(), shouldCancel));
            }
            return queue.runSearch(() -> ShardSearcher.runTasks(tasks));
        });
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

    record ScanRequest(List<Chunk> chunks, byte[] query) {}
}
