package org.gngtree.cluster.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.label.LabelLookup;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/**
 * Answers queries on the node that receives them, from its own catalog replica and without a coordinator.
 *
 * <p>A kNN query first searches the most promising shards for a distance bound, and then every shard that the bound
 * does not exclude. An answer covers all shards of one version exactly once, or it is an error.
 */
public final class QueryService {
    static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

    static final HedgePolicy SEARCH_HEDGE = new HedgePolicy(Duration.ofMillis(60), 4, Duration.ofMillis(300));

    private final NodeContext node;
    private final ManifestCache manifests;
    private final LabelLookup labels;
    private final Map<String, AtomicInteger> pendingCallCounts = new ConcurrentHashMap<>();

    public QueryService(NodeContext node, ManifestCache manifests) {
        this.node = node;
        this.manifests = manifests;
        this.labels = new LabelLookup(node, SEARCH_HEDGE);
    }

    /** Answers from the index. */
    public Answer runQuery(String dataset, QueryRequest request) {
        CompletableFuture<Answer> answer =
                node.tasks().forkTask(() -> answerQuery(dataset, request, this::searchIndex));
        if (!node.tasks().awaitDone(answer, QUERY_TIMEOUT)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the query timed out after " + QUERY_TIMEOUT.toSeconds() + " s");
        }
        return Tasks.joinUnwrapped(answer);
    }

    /** Answers all queries from the index of one version. */
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        List<QueryRequest> queries = QueryParser.checkBatch(request);
        long version = node.catalogClient()
                .lookUp(catalog -> pinVersion(catalog, dataset, queries.getFirst()))
                .version()
                .number();
        return node.tasks()
                .mapParallel(
                        queries,
                        queries.size(),
                        query -> runQuery(dataset, query.withMinVersion(null).withVersion(version)));
    }

    /** Reads a row from a replica of its chunk. */
    public StoredRow getRow(String dataset, long id) {
        return new RowFetcher(node).fetchRow(dataset, id);
    }

    /** Answers by scanning the input of the version. */
    public Answer runScan(String dataset, QueryRequest request) {
        return answerQuery(dataset, request, this::scanInput);
    }

    private Answer answerQuery(String dataset, QueryRequest request, BiFunction<PinnedVersion, Query, Hits> search) {
        long startNanoTime = node.scheduler().getNanoTime();
        Query query = QueryParser.parseQuery(request);
        PinnedVersion pinned = node.catalogClient().lookUp(catalog -> pinVersion(catalog, dataset, request));
        int dimension = pinned.catalog().requireDataset(dataset).dimension();
        if (query.getDimension() != dimension) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the query has dimension " + query.getDimension() + ", but dataset '" + dataset + "' has dimension "
                            + dimension);
        }
        Hits hits = search.apply(pinned, query);
        long version = pinned.version().number();
        if (hits.ids().length > Query.MAX_HIT_COUNT) {
            throw new ApiException(
                    ErrorCode.TOO_MANY_HITS,
                    "the query has more than " + Query.MAX_HIT_COUNT
                            + " hits; to page through them, repeat it with \"version\": " + version
                            + " and a \"limit\", and set \"after_id\" to the largest id of the previous page");
        }
        return new Answer(
                version,
                hits.ids(),
                hits.squaredDistances(),
                labels.fetchLabels(pinned.catalog(), pinned.version(), hits.ids()),
                node.tasks().getElapsed(startNanoTime).toNanos() / 1e9);
    }

    private static PinnedVersion pinVersion(Catalog catalog, String dataset, QueryRequest request) {
        Long minVersion = request.minVersion();
        Dataset current = catalog.requireDataset(dataset);
        if (minVersion != null && current.lastVersionNumber() < minVersion) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "min_version is " + minVersion + ", but the latest version is " + current.lastVersionNumber());
        }
        return new PinnedVersion(catalog, current.requireVersion(request.version()));
    }

    private Hits searchIndex(PinnedVersion pinned, Query query) {
        ManifestCache.LoadedManifest loaded =
                manifests.getManifest(pinned.catalog(), pinned.version().buildId());
        HitAccumulator accumulator = new HitAccumulator(query);
        BitSet seedShards = loaded.router().selectSeedShards(query);
        searchShards(pinned, query, seedShards, accumulator);
        BitSet shards =
                loaded.router().selectShards(query, accumulator.getHits().getBound(query));
        shards.andNot(seedShards);
        searchShards(pinned, query, shards, accumulator);
        return accumulator.getHits();
    }

    private void searchShards(PinnedVersion pinned, Query query, BitSet shards, HitAccumulator accumulator) {
        double bound = accumulator.getHits().getBound(query);
        byte[] queryBytes = query.toBytes();
        List<String> shardNames = shards.stream()
                .mapToObj(shard -> BlobNames.getShardName(pinned.version().buildId(), shard))
                .toList();
        Scatter<String, byte[]> scatter = new Scatter<>(
                node.scheduler(),
                SEARCH_HEDGE,
                name -> orderReplicas(pinned.catalog().requireBlob(name)),
                (worker, names) -> callWorker(worker, new SearchService.SearchRequest(names, queryBytes, bound)));
        scatter.streamReplies(shardNames, reply -> accumulator.addHits(Hits.fromBytes(reply)));
    }

    /** Prefers workers with few unanswered calls, which steers traffic away from a paused or overloaded one. */
    private List<String> orderReplicas(Blob blob) {
        List<String> replicas = new ArrayList<>(blob.replicas());
        replicas.sort(
                Comparator.comparingInt(worker -> getPendingCallCount(worker).get()));
        return node.peers().orderByHealth(replicas);
    }

    private byte[] callWorker(String worker, SearchService.SearchRequest request) {
        AtomicInteger pendingCallCount = getPendingCallCount(worker);
        pendingCallCount.incrementAndGet();
        try {
            return node.peers().callNode(worker, SearchService.SEARCH, request);
        } finally {
            pendingCallCount.decrementAndGet();
        }
    }

    private AtomicInteger getPendingCallCount(String worker) {
        return pendingCallCounts.computeIfAbsent(worker, key -> new AtomicInteger());
    }

    private Hits scanInput(PinnedVersion pinned, Query query) {
        byte[] queryBytes = query.toBytes();
        HitAccumulator accumulator = new HitAccumulator(query);
        Scatter<Chunk, byte[]> scatter = new Scatter<>(
                node.scheduler(),
                HedgePolicy.BUILD,
                chunk -> node.peers()
                        .orderByHealth(
                                pinned.catalog().requireBlob(chunk.blobName()).replicas()),
                (worker, chunks) -> node.peers()
                        .callNode(worker, SearchService.SCAN, new SearchService.ScanRequest(chunks, queryBytes)));
        scatter.streamReplies(
                pinned.catalog().getInput(pinned.version().buildId()),
                reply -> accumulator.addHits(Hits.fromBytes(reply)));
        return accumulator.getHits();
    }

    private record PinnedVersion(Catalog catalog, Version version) {}
}
