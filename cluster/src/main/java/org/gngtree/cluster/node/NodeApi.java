package org.gngtree.cluster.node;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.OpenImport;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.QueryStatistics;
import org.gngtree.api.Release;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.StoredRow;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.DatasetCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.ImportedFiles;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.catalog.Schedule;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.cluster.ingest.IngestServices;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.LeaderMethods;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.monitor.QueryStatisticsCollector;
import org.gngtree.cluster.monitor.TreeBrowser;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.query.receiver.QueryService;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.schedule.Schedules;
import org.gngtree.cluster.verify.VersionVerifier;
import org.gngtree.core.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Maps each API request to a catalog command, a catalog read or a call of one of this node's components. */
final class NodeApi implements ClusterApi {

    private static final int MAX_KEY_LENGTH = 256;
    private static final int MAX_RETAINED_VERSION_COUNT = 1000;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final IngestServices ingest;
    private final QueryService queries;
    private final VersionVerifier verifier;
    private final VersionLoader versionLoader;
    private final BuildProfiler profiler;
    private final TreeBrowser treeBrowser;
    private final QueryStatisticsCollector queryStatistics;
    private final @Nullable Coordinator coordinator;

    NodeApi(
            NodeContext node,
            IngestServices ingest,
            QueryService queries,
            VersionVerifier verifier,
            VersionLoader versionLoader,
            BuildProfiler profiler,
            TreeBrowser treeBrowser,
            QueryStatisticsCollector queryStatistics,
            @Nullable Coordinator coordinator) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.ingest = ingest;
        this.queries = queries;
        this.verifier = verifier;
        this.versionLoader = versionLoader;
        this.profiler = profiler;
        this.treeBrowser = treeBrowser;
        this.queryStatistics = queryStatistics;
        this.coordinator = coordinator;
    }

    @Override
    public ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey) {
        String key = resolveKey(idempotencyKey);
        // The key of a resumable import outlives a call, so a refusal must not be final for it.
        String requestId = resolveRequestId(Boolean.FALSE.equals(request.resumable()) ? key : resolveKey(null));
        return ingest.imports().beginImport(dataset, request, key, requestId);
    }

    @Override
    public void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        ingest.uploads()
                .uploadChunk(identifyImportStep("upload", importId, chunkIndex), importId, chunkIndex, fileName, rows);
    }

    @Override
    public void uploadLabels(long importId, int chunkIndex, List<String> labels) {
        ingest.uploads().uploadLabels(identifyImportStep("labels", importId, chunkIndex), importId, chunkIndex, labels);
    }

    @Override
    public void loadFiles(long importId, LoadRequest request) {
        ingest.fileLoader().loadFiles(identifyImportStep("load", importId, request), importId, request);
    }

    @Override
    public List<String> digestFiles(DigestRequest request) {
        return ingest.fileDigester().digestFiles(request);
    }

    @Override
    public List<OpenImport> listImports() {
        return ingest.imports().listImports();
    }

    @Override
    public DatasetStatus commitImport(long importId, int chunkCount, @Nullable Long lastFileId) {
        return ingest.imports()
                .commitImport(identifyImportStep("commit", importId, chunkCount), importId, chunkCount, lastFileId);
    }

    @Override
    public void acknowledgeImport(long importId) {
        catalogClient.submitCommand(identifyImportStep("acknowledge", importId)
                .wrapCommand(new ImportCommands.AcknowledgeImport(importId)));
    }

    @Override
    public void abortImport(long importId, @Nullable String idempotencyKey) {
        submitRequest(
                idempotencyKey,
                key -> new RequestCommands.ApplyOnce(
                        "abort/" + key, "aborting import " + importId, new ImportCommands.AbortImport(importId)),
                "abort",
                importId);
    }

    @Override
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey) {
        String key = resolveKey(idempotencyKey);
        return ingest.generator().generateDataset(dataset, request, key, resolveRequestId(key));
    }

    @Override
    public List<DatasetStatus> listDatasets() {
        Catalog catalog = catalogClient.readLatest();
        return catalog.datasets().keySet().stream()
                .map(catalog::describeDataset)
                .toList();
    }

    @Override
    public DatasetStatus getDataset(String dataset) {
        return catalogClient.readLatest().describeDataset(dataset);
    }

    @Override
    public void deleteDataset(String dataset, @Nullable String idempotencyKey) {
        submitRequest(idempotencyKey, key -> new DatasetCommands.DeleteDataset(key, dataset), "delete", dataset);
        versionLoader.activateRevision(node.getCatalog().revision());
    }

    @Override
    public DatasetStatus setRetention(String dataset, int versionCount, @Nullable String idempotencyKey) {
        Arguments.checkRange("version_count", versionCount, 1, MAX_RETAINED_VERSION_COUNT);
        submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.SetRetention(key, dataset, versionCount),
                "retention",
                dataset,
                versionCount);
        Catalog catalog = node.getCatalog();
        versionLoader.activateRevision(catalog.revision());
        return catalog.describeDataset(dataset);
    }

    @Override
    public DatasetStatus rollBackDataset(
            String dataset, long version, boolean allowRemovedFiles, @Nullable String idempotencyKey) {
        submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.RollBack(key, dataset, version, allowRemovedFiles),
                "rollback",
                dataset,
                version,
                allowRemovedFiles);
        Catalog catalog = node.getCatalog();
        versionLoader.activateRevision(catalog.revision());
        return catalog.describeDataset(dataset);
    }

    @Override
    public List<ImportedFile> listFiles(String dataset) {
        return ImportedFiles.listFiles(catalogClient.readLatest(), dataset);
    }

    @Override
    public List<FileIdentity> listFileIdentities(String dataset) {
        return catalogClient.readLatest().requireDataset(dataset).input().listIdentities();
    }

    @Override
    public DatasetStatus removeFile(String dataset, long fileId, @Nullable String idempotencyKey) {
        submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.RemoveFile(key, dataset, fileId),
                "remove-file",
                dataset,
                fileId);
        return node.getCatalog().describeDataset(dataset);
    }

    @Override
    public ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey) {
        Schedule.Definition definition = Schedules.createDefinition(request);
        String key = resolveKey(idempotencyKey);
        ClientRequest clientRequest =
                ClientRequest.create(resolveRequestId(key), "schedule", dataset, definition.describeParameters());
        catalogClient.submitCommand(Schedules.SET, new Schedules.SetRequest(clientRequest, key, dataset, definition));
        return Schedules.describeSchedule(
                node.getCatalog(), dataset, node.scheduler().getEpochMillis());
    }

    @Override
    public ScheduleStatus getSchedule(String dataset) {
        return Schedules.describeSchedule(
                catalogClient.readLatest(), dataset, node.scheduler().getEpochMillis());
    }

    @Override
    public List<ScheduleStatus> listSchedules() {
        return Schedules.describeSchedules(
                catalogClient.readLatest(), node.scheduler().getEpochMillis());
    }

    @Override
    public void deleteSchedule(String dataset, @Nullable String idempotencyKey) {
        submitRequest(
                idempotencyKey, key -> new ScheduleCommands.DeleteSchedule(key, dataset), "delete-schedule", dataset);
    }

    @Override
    public BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey) {
        BuildCommands.checkRequest(request);
        String key = resolveKey(idempotencyKey);
        BuildCommands.SubmitBuild command = BuildCommands.SubmitBuild.fromRequest(
                key, dataset, request, node.scheduler().getEpochMillis());
        long buildId = submitRequest(
                key,
                _ -> command,
                "build",
                dataset,
                command.seed(),
                command.leafSize(),
                command.partitionCount(),
                command.plan().withoutDefaults());
        return node.getCatalog().requireBuild(buildId).toStatus();
    }

    @Override
    public BuildStatus getBuild(long buildId) {
        return catalogClient.readLatest().requireBuild(buildId).toStatus();
    }

    @Override
    public BuildProfile getBuildProfile(long buildId) {
        return profiler.collectProfile(buildId);
    }

    @Override
    public List<BuildStatus> listBuilds() {
        return catalogClient.readLatest().builds().values().stream()
                .map(Build::toStatus)
                .toList();
    }

    @Override
    public BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey) {
        Command command =
                new BuildCommands.FinishBuild(buildId, BuildState.CANCELLED, Build.Outcome.createUncommitted(null));
        submitRequest(
                idempotencyKey,
                key -> new RequestCommands.ApplyOnce("cancel/" + key, "cancelling build " + buildId, command),
                "cancel",
                buildId);
        return node.getCatalog().requireBuild(buildId).toStatus();
    }

    @Override
    public Answer runQuery(String dataset, QueryRequest request) {
        return queries.runQuery(dataset, request);
    }

    @Override
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return queries.runQueryBatch(dataset, request);
    }

    @Override
    public StoredRow getRow(String dataset, long id, @Nullable Long knownGeneration) {
        return queries.getRow(dataset, id, knownGeneration);
    }

    @Override
    public Answer runScan(String dataset, QueryRequest request) {
        return queries.runScan(dataset, request);
    }

    @Override
    public List<Answer> runScanBatch(String dataset, QueryBatchRequest request) {
        return queries.runScanBatch(dataset, request);
    }

    @Override
    public VerifyReport verifyVersion(String dataset, @Nullable Long version) {
        return verifier.verifyVersion(dataset, version);
    }

    @Override
    public TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration) {
        return treeBrowser.describeNode(dataset, version, path, knownGeneration);
    }

    @Override
    public NodeStatus getNodeStatus() {
        return new NodeStatus(
                node.getName(),
                node.self().role(),
                catalogClient.isSynchronized() && node.getCatalog().members().containsKey(node.getName()),
                coordinator != null && coordinator.isLeader(),
                coordinator != null && coordinator.isVoting(),
                Kernels.getName(),
                Release.NUMBER);
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return catalogClient.callLeader(LeaderMethods.GET_STATUS, true);
    }

    @Override
    public QueryStatistics getQueryStatistics() {
        return queryStatistics.collectStatistics();
    }

    @Override
    public void setDraining(String worker, boolean draining, @Nullable String idempotencyKey) {
        Catalog catalog = catalogClient.readLatest();
        int minWorkerCount = catalog.findMinReplicaCount(node.settings().initialWorkerCount());
        // Draining a worker that already takes no files leaves as many live ones as before.
        boolean takesFiles =
                catalog.listAcceptingWorkers().contains(worker) && !catalogClient.hasHeartbeatTimedOut(worker);
        List<String> downWorkers = takesFiles ? node.peers().listDownWorkers() : List.of();
        submitRequest(
                idempotencyKey,
                key -> new MemberCommands.SetDraining(key, worker, draining, minWorkerCount, downWorkers),
                "draining",
                worker,
                draining);
    }

    @Override
    public void removeNode(String name, @Nullable String idempotencyKey) {
        String key = resolveKey(idempotencyKey);
        catalogClient.submitCommand(
                LeaderMethods.REMOVE_NODE,
                new LeaderMethods.RemovalRequest(
                        ClientRequest.create(resolveRequestId(key), "remove-node", name),
                        new MemberCommands.RemoveNode(key, name)));
    }

    /** Commits the command that {@code commandFactory} creates for the key. See {@link ClientRequest} for {@code parameters}. */
    private long submitRequest(
            @Nullable String clientKey, Function<String, Command> commandFactory, Object... parameters) {
        String key = resolveKey(clientKey);
        return catalogClient.submitCommand(
                ClientRequest.create(resolveRequestId(key), parameters).wrapCommand(commandFactory.apply(key)));
    }

    /** Identifies a write that is idempotent by itself, so that its key only makes a refusal final. */
    private ClientRequest identifyImportStep(Object... parameters) {
        return ClientRequest.create(
                resolveRequestId(resolveKey(RequestContext.getCurrent().idempotencyKey())), parameters);
    }

    /**
     * Returns the id of the write that the calling thread serves. It throws if the client has given up on this attempt,
     * which may have waited in the socket of a paused node and would undo the client's later writes.
     */
    private static String resolveRequestId(String defaultId) {
        RequestContext context = RequestContext.getCurrent();
        context.checkClientConnected();
        String requestId = Objects.requireNonNullElse(context.requestId(), defaultId);
        Arguments.checkRange("the length of the request id", requestId.length(), 1, MAX_KEY_LENGTH);
        return requestId;
    }

    /** Returns the client's idempotency key, or a random one that makes this node's own retries safe. */
    private String resolveKey(@Nullable String clientKey) {
        if (clientKey == null) {
            return Long.toHexString(node.scheduler().getRandomLong())
                    + Long.toHexString(node.scheduler().getRandomLong());
        }
        Arguments.checkRange("the length of the idempotency key", clientKey.length(), 1, MAX_KEY_LENGTH);
        return clientKey;
    }
}
