package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.label.LabelLookup;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries on the node that receives them, from its own catalog replica and without a coordinator. An answer
 * covers all shards of one version exactly once, or it is an error.
 */
public final class QueryService {
    /** A large search holds up to about half of this in partial answers and their merged copy. */
    private static final long HEAP_BYTES_PER_LARGE_SEARCH = 512L << 20;

    private final NodeContext node;
    private final ManifestCache manifests;
    private final LabelLookup labels;
    private final WorkerLatencies latencies;
    private final Semaphore largeSearchPermits;

    public QueryService(NodeContext node, ManifestCache manifests) {
        this.node = node;
        this.manifests = manifests;
        this.labels = new LabelLookup(node, WorkerLatencies.BASE_HEDGE);
        this.latencies = new WorkerLatencies(node.scheduler());
        this.largeSearchPermits =
                new Semaphore(Math.clamp(node.settings().memoryBytes() / HEAP_BYTES_PER_LARGE_SEARCH, 2, 64));
    }

    /** Answers from the index. */
    public Answer runQuery(String dataset, QueryRequest request) {
        return answerInTime(dataset, List.of(request)).getFirst();
    }

    /** Answers all queries from the index of one version. */
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return answerInTime(dataset, QueryParser.checkBatch(request));
    }

    /** Reads a row from a replica of its chunk. */
    public StoredRow getRow(String dataset, long id) {
        return new RowFetcher(node).fetchRow(dataset, id);
    }

    /** Answers by scanning the input of the version. The timeout and the explanation apply only to the index. */
    public Answer runScan(String dataset, QueryRequest request) {
        long startNanoTime = node.scheduler().getNanoTime();
        Query query = QueryParser.parseQuery(request);
        PinnedVersion pinned = pinVersion(dataset, request, List.of(query));
        Hits hits = scanInput(pinned, query);
        QueryParser.checkHitCount(hits.ids().length, 1, pinned.version().number());
        return createAnswer(pinned, hits, null, startNanoTime);
    }

    /** @param requests queries with the same version fields and timeout */
    private List<Answer> answerInTime(String dataset, List<QueryRequest> requests) {
        Deadline deadline = Deadline.start(node.scheduler(), requests.getFirst().timeoutSeconds());
        CompletableFuture<List<Answer>> answers = node.tasks().forkTask(() -> searchIndex(dataset, requests, deadline));
        if (!node.tasks().awaitDone(answers, deadline.timeout())) {
            throw deadline.createError();
        }
        return Tasks.joinUnwrapped(answers);
    }

    private List<Answer> searchIndex(String dataset, List<QueryRequest> requests, Deadline deadline) {
        List<Query> queries = QueryParser.parseQueries(requests);
        PinnedVersion pinned = pinVersion(dataset, requests.getFirst(), queries);
        ManifestCache.LoadedManifest loaded =
                manifests.getManifest(pinned.catalog(), pinned.version().buildId());
        ProbeDispatcher dispatcher = new ProbeDispatcher(node, latencies, pinned, deadline);
        List<QueryProgress> results = new IndexSearch(
                        node.scheduler(), dispatcher, pinned.version().number(), largeSearchPermits)
                .searchQueries(loaded.router(), queries);
        List<Answer> answers = new ArrayList<>();
        for (QueryProgress result : results) {
            Explanation explanation =
                    Objects.requireNonNullElse(requests.get(answers.size()).explain(), false)
                            ? result.createExplanation(loaded.manifest().getRowCount())
                            : null;
            answers.add(createAnswer(pinned, result.getHits(), explanation, deadline.startNanoTime()));
        }
        return answers;
    }

    private Answer createAnswer(
            PinnedVersion pinned, Hits hits, @Nullable Explanation explanation, long startNanoTime) {
        return new Answer(
                pinned.version().number(),
                hits.ids(),
                hits.squaredDistances(),
                labels.fetchLabels(pinned.catalog(), pinned.version(), hits.ids()),
                node.tasks().getElapsed(startNanoTime).toNanos() / 1e9,
                explanation);
    }

    /** Returns the version that {@code request} selects, and checks that {@code queries} have its dimension. */
    private PinnedVersion pinVersion(String dataset, QueryRequest request, List<Query> queries) {
        PinnedVersion pinned = node.catalogClient().lookUp(catalog -> findVersion(catalog, dataset, request));
        int dimension = pinned.catalog().requireDataset(dataset).dimension();
        for (int index = 0; index < queries.size(); index++) {
            if (queries.get(index).getDimension() != dimension) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        (queries.size() == 1 ? "the query" : "queries[" + index + "]") + " has dimension "
                                + queries.get(index).getDimension() + ", but dataset '" + dataset + "' has dimension "
                                + dimension);
            }
        }
        return pinned;
    }

    private static PinnedVersion findVersion(Catalog catalog, String dataset, QueryRequest request) {
        Long minVersion = request.minVersion();
        Dataset current = catalog.requireDataset(dataset);
        if (minVersion != null && current.lastVersionNumber() < minVersion) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "min_version is " + minVersion + ", but the latest version is " + current.lastVersionNumber());
        }
        return new PinnedVersion(catalog, current.requireVersion(request.version()));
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
}
