package org.gngtree.cluster.query.receiver;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.column.AnswerColumns;
import org.gngtree.cluster.column.ColumnLookup;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.CatalogReader;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.input.InputScan;
import org.gngtree.cluster.query.input.RowFetcher;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.tail.TailPlanner;
import org.gngtree.cluster.tail.TailSearch;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardRouter;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries on the node that receives them, from its own catalog replica and without a coordinator. An answer
 * covers all shards of one version exactly once, or it is an error.
 */
public final class QueryService {
    /**
     * No single query is queued once this many run or wait. With {@link #MAX_QUEUEING_BATCH_COUNT}, it leaves 32 of the HTTP server's 256
     * concurrent queries, so that queued requests displace no kNN query.
     */
    private static final int MAX_QUEUEING_QUERY_COUNT = 192;

    private static final int MAX_QUEUEING_BATCH_COUNT = 32;

    /** Ten prints. They leave half of the HTTP server's concurrent queries to others, even in a burst. */
    private static final int MAX_LARGE_BATCH_COUNT = 128;

    private final NodeContext node;
    private final CatalogReader catalogReader;
    private final ManifestCache manifests;
    private final ColumnLookup columns;
    private final SearchRoutes routes;
    private final ConnectionWarmer connectionWarmer;
    private final TailPlanner tailPlanner;
    private final QueryAdmission admission;

    /** Separate, so that a backlog of batches refuses no single query. */
    private final QueryAdmission batchAdmission;

    /** Separate, so that a backlog of prints refuses no latent. */
    private final QueryAdmission largeBatchAdmission;

    public QueryService(
            NodeContext node,
            CatalogReader catalogReader,
            ManifestCache manifests,
            InputRows inputRows,
            EditCache edits) {
        this.node = node;
        this.catalogReader = catalogReader;
        this.manifests = manifests;
        this.columns = new ColumnLookup(node, WorkerLatencies.BASE_HEDGE, edits);
        IntSupplier nodeCounter = () -> node.getCatalog().members().size();
        this.admission = new QueryAdmission(node.scheduler(), nodeCounter, MAX_QUEUEING_QUERY_COUNT).limitKnnLatency();
        this.batchAdmission = new QueryAdmission(node.scheduler(), nodeCounter, MAX_QUEUEING_BATCH_COUNT);
        this.largeBatchAdmission = batchAdmission.createSibling(MAX_LARGE_BATCH_COUNT);
        node.catalogClient().getSpeeds().detectRefusalsWith(admission::isRefusingRequests);
        this.routes = new SearchRoutes(node, inputRows, admission::isOverloaded);
        this.connectionWarmer = new ConnectionWarmer(node, routes::listFirstHops);
        this.tailPlanner = new TailPlanner(node, routes.getWorkerLatencies(), edits);
        ConnectionWarmer.registerHandler(node);
        new SearchRelay(node, routes).registerHandler();
    }

    /** Answers from the index. */
    public Answer runQuery(String dataset, QueryRequest request) {
        return runWithMemory(memory -> answerInTime(dataset, List.of(request), memory))
                .getFirst();
    }

    /** Answers all queries from the index of one version. */
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return runWithMemory(memory -> answerInTime(dataset, QueryParser.checkBatch(request), memory));
    }

    /** Reads a row from a replica of its chunk. */
    public StoredRow getRow(
            String dataset,
            long id,
            @Nullable Long knownGeneration,
            @Nullable Filter filter,
            @Nullable Long minRevision,
            @Nullable String knownClusterId) {
        return new RowFetcher(node, catalogReader, columns)
                .fetchRow(dataset, id, knownGeneration, filter, minRevision, knownClusterId);
    }

    /** Answers by scanning the input of the version. The timeout and the explanation apply only to the index. */
    public Answer runScan(String dataset, QueryRequest request) {
        return runWithMemory(memory -> scanInput(dataset, List.of(request), memory))
                .getFirst();
    }

    /** Like {@link #runScan}, with one pass for all queries. */
    public List<Answer> runScanBatch(String dataset, QueryBatchRequest request) {
        return runWithMemory(memory -> scanInput(dataset, QueryParser.checkBatch(request), memory));
    }

    /**
     * Uses the caller's {@link RequestMemory}, which stays reserved while the caller reads the answers. A caller without one
     * gets answers that hold all their labels and attributes.
     */
    private List<Answer> runWithMemory(Function<RequestMemory, List<Answer>> search) {
        return RequestMemory.findCurrent().map(search).orElseGet(() -> {
            try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS)) {
                return search.apply(memory).stream()
                        .map(QueryService::copyColumns)
                        .toList();
            }
        });
    }

    private static Answer copyColumns(Answer answer) {
        Map<String, List<@Nullable Object>> attributes = answer.attributes();
        if (attributes != null) {
            attributes.replaceAll((_, values) -> new ArrayList<>(values));
        }
        List<String> labels = answer.labels();
        return new Answer(
                answer.version(),
                answer.ids(),
                answer.squaredDistances(),
                labels == null ? null : List.copyOf(labels),
                attributes,
                answer.elapsedSeconds(),
                answer.explain(),
                answer.generation(),
                answer.revision(),
                answer.clusterId());
    }

    private List<Answer> scanInput(String dataset, List<QueryRequest> requests, RequestMemory memory) {
        long startNanoTime = node.scheduler().getNanoTime();
        List<Query> queries = QueryParser.parseQueries(requests);
        Snapshot snapshot = lookUpSnapshot(dataset, requests.getFirst(), _ -> {});
        checkDimensions(snapshot, dataset, queries, "queries");
        List<AttributeDefinition> attributes = resolveAttributes(snapshot.catalog(), dataset, requests.getFirst());
        List<Hits> hits = InputScan.scanInput(
                node, snapshot, queries, parseFilter(snapshot, dataset, requests.getFirst()), memory);
        try (Deadline deadline = Deadline.start(node.scheduler(), null)) {
            return createAnswers(snapshot, attributes, hits, _ -> null, deadline, memory, startNanoTime);
        }
    }

    /**
     * Runs on the caller's thread, which the transport wakes directly. Only the steps that can block beyond the deadline
     * get another thread.
     *
     * @param requests queries with the same version fields and timeout
     */
    private List<Answer> answerInTime(String dataset, List<QueryRequest> requests, RequestMemory memory) {
        long startNanoTime = node.scheduler().getNanoTime();
        QueryRequest first = requests.getFirst();
        try (Deadline deadline = Deadline.start(node.scheduler(), first.timeoutSeconds())
                .cancelOnDisconnect(RequestContext.getCurrent())) {
            List<Query> queries = QueryParser.parseQueries(requests);
            SnapshotSearch search =
                    openSearch(takeSnapshot(dataset, first, deadline), first, queries, "queries", deadline);
            Snapshot snapshot = search.getSnapshot();
            List<AttributeDefinition> attributes = resolveAttributes(snapshot.catalog(), dataset, first);
            SnapshotSearch.Results results =
                    search.searchQueries(queries, Objects.requireNonNullElse(first.plan(), QueryPlan.DEFAULT), memory);
            IntFunction<@Nullable Explanation> explainer =
                    index -> Objects.requireNonNullElse(requests.get(index).explain(), false)
                            ? results.explainer().apply(index)
                            : null;
            return createAnswers(snapshot, attributes, results.hits(), explainer, deadline, memory, startNanoTime);
        }
    }

    /** Returns the snapshot that {@code scope} names. */
    public Snapshot takeSnapshot(String dataset, QueryRequest scope, Deadline deadline) {
        return takeSnapshot(dataset, scope, _ -> {}, deadline);
    }

    /** The same, from the latest catalog if {@code schemaCheck} refuses the schema in this node's, which may lack a new column. */
    public Snapshot takeSnapshot(
            String dataset, QueryRequest scope, Consumer<DatasetSchema> schemaCheck, Deadline deadline) {
        return findLocalSnapshot(dataset, scope, schemaCheck)
                .orElseGet(() -> deadline.runWithDeadline(() -> lookUpSnapshot(dataset, scope, schemaCheck)));
    }

    /**
     * Loads the manifest of {@code snapshot}, which is counted until {@code deadline} is closed. {@code scope} gives the filter.
     *
     * @param fieldName the request's name for {@code queries}, whose dimensions are checked
     */
    public SnapshotSearch openSearch(
            Snapshot snapshot, QueryRequest scope, List<Query> queries, String fieldName, Deadline deadline) {
        connectionWarmer.recordUse();
        String dataset = snapshot.dataset().name();
        checkDimensions(snapshot, dataset, queries, fieldName);
        RowFilter filter = parseFilter(snapshot, dataset, scope);
        if (!filter.isUnconditional()
                && snapshot.findBuild()
                        .filter(build -> !build.resolveIndexFormat().hasColumns())
                        .isPresent()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "version " + snapshot.version().number() + " of dataset '" + dataset
                            + "' has the index format of releases before 0.5.0, which cannot be filtered; build a new version, or use a scan");
        }
        TailSearch tail = tailPlanner.openSearch(snapshot, filter, deadline).orElse(null);
        return new SnapshotSearch(
                node.scheduler(),
                snapshot,
                snapshot.findBuild().isPresent() ? openVersion(snapshot, filter, deadline) : null,
                tail,
                deadline,
                selectAdmission(queries.size()));
    }

    private QueryAdmission selectAdmission(int queryCount) {
        if (queryCount >= SearchRequest.LARGE_BATCH_QUERY_COUNT) {
            return largeBatchAdmission;
        }
        return queryCount > 1 ? batchAdmission : admission;
    }

    private SnapshotSearch.VersionIndex openVersion(Snapshot snapshot, RowFilter filter, Deadline deadline) {
        SnapshotKey snapshotKey = snapshot.createKey();
        BuildKey build = snapshotKey.build();
        ShardRouter router = manifests
                .findRouter(build)
                .orElseGet(() -> deadline.runWithDeadline(() -> manifests.getRouter(
                        snapshot.catalog(), build.id(), Deadline.MAX_TIMEOUT, deadline.getClosure())));
        return new SnapshotSearch.VersionIndex(
                router,
                memory -> new ShardQueryDispatcher(
                        node, routes, snapshot.catalog(), snapshotKey, filter, deadline, memory));
    }

    /** Returns the workers to which this node keeps its connections open. */
    public List<String> listFirstHops() {
        return routes.listFirstHops();
    }

    public boolean usesRelays() {
        return routes.usesRelays(node.getCatalog(), QueryPlan.DEFAULT);
    }

    public ColumnLookup getColumnLookup() {
        return columns;
    }

    private static RowFilter parseFilter(Snapshot snapshot, String dataset, QueryRequest request) {
        return FilterParser.parseFilter(
                request.filter(), snapshot.catalog().requireDataset(dataset).getSchema());
    }

    private static List<AttributeDefinition> resolveAttributes(Catalog catalog, String dataset, QueryRequest request) {
        return request.attributes() == null
                ? List.of()
                : DatasetColumns.resolveNames(catalog.requireDataset(dataset).getSchema(), request.attributes());
    }

    private List<Answer> createAnswers(
            Snapshot snapshot,
            List<AttributeDefinition> attributes,
            List<Hits> hits,
            IntFunction<@Nullable Explanation> explainer,
            Deadline deadline,
            RequestMemory memory,
            long startNanoTime) {
        AnswerColumns fetched = columns.fetchColumns(snapshot, attributes, hits, deadline, memory);
        long answerBytes = fetched.heldBytes();
        for (Hits answerHits : hits) {
            answerBytes += answerHits.ids().length * HitAccumulator.BYTES_PER_HIT;
        }
        memory.retainBytes(answerBytes, fetched.fetchBytes());
        double elapsedSeconds = node.tasks().getElapsed(startNanoTime).toNanos() / 1e9;
        String clusterId = node.getClusterId(snapshot.catalog()).toString();
        List<Answer> answers = new ArrayList<>();
        for (int index = 0; index < hits.size(); index++) {
            answers.add(new Answer(
                    snapshot.version().number(),
                    hits.get(index).ids(),
                    hits.get(index).squaredDistances(),
                    fetched.viewLabels(index, hits.get(index).ids()),
                    fetched.viewAttributes(index, hits.get(index).ids()),
                    elapsedSeconds,
                    explainer.apply(index),
                    snapshot.generation(),
                    snapshot.revision(),
                    clusterId));
        }
        return answers;
    }

    /** Returns what {@link #lookUpSnapshot} would return if that needs no call to a coordinator. */
    private Optional<Snapshot> findLocalSnapshot(
            String dataset, QueryRequest request, Consumer<DatasetSchema> schemaCheck) {
        return includesUnindexed(request)
                ? Optional.empty()
                : catalogReader.tryLookUp(
                        dataset,
                        request.knownGeneration(),
                        catalog -> selectSnapshot(catalog, dataset, request, schemaCheck));
    }

    /** Returns the snapshot that {@code request} selects. */
    private Snapshot lookUpSnapshot(String dataset, QueryRequest request, Consumer<DatasetSchema> schemaCheck) {
        if (includesUnindexed(request)) {
            updateCatalog();
        }
        return catalogReader.lookUp(
                dataset, request.knownGeneration(), catalog -> selectSnapshot(catalog, dataset, request, schemaCheck));
    }

    /** Only the leader knows every acknowledged import. */
    private void updateCatalog() {
        try {
            node.catalogClient().readLatest();
        } catch (ApiException error) {
            throw new ApiException(
                    error.getCode(), "include_unindexed needs the leader's catalog: " + error.getMessage(), error);
        }
    }

    private static boolean includesUnindexed(QueryRequest request) {
        return Boolean.TRUE.equals(request.includeUnindexed());
    }

    private static void checkDimensions(Snapshot snapshot, String dataset, List<Query> queries, String fieldName) {
        int dimension = snapshot.catalog().requireDataset(dataset).dimension();
        for (int index = 0; index < queries.size(); index++) {
            if (queries.get(index).getDimension() != dimension) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        (queries.size() == 1 ? "the query" : fieldName + "[" + index + "]") + " has dimension "
                                + queries.get(index).getDimension() + ", but dataset '" + dataset + "' has dimension "
                                + dimension);
            }
        }
    }

    private Snapshot selectSnapshot(
            Catalog catalog, String dataset, QueryRequest request, Consumer<DatasetSchema> schemaCheck) {
        Long minVersion = request.minVersion();
        Dataset current = catalog.requireDataset(dataset);
        if (minVersion != null && current.lastVersionNumber() < minVersion) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "min_version is " + minVersion + ", but the latest version is " + current.lastVersionNumber());
        }
        catalogReader.checkRevision(catalog, dataset, request.minRevision(), request.knownClusterId());
        FilterParser.checkColumns(request.filter(), current.getSchema());
        resolveAttributes(catalog, dataset, request);
        schemaCheck.accept(current.getSchema());
        return includesUnindexed(request)
                ? Snapshot.fromCatalogWithUnindexed(catalog, dataset)
                : Snapshot.fromCatalog(catalog, dataset, request.version());
    }
}
