package org.gngtree.client;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.ErrorCode;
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
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.StoredRow;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.api.VerifyReport;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClusterApi} over HTTP, with failover between endpoints. Thread-safe.
 *
 * <p>A call that gets a 503 or no reply is repeated at the next endpoint until {@link ClientOptions#retryTimeout} has
 * passed. All attempts of a write share one idempotency key, which is generated unless the caller passes one.
 *
 * {@snippet :
 * try (GngTreeClient client = new GngTreeClient(ClientOptions.create(List.of("http://127.0.0.1:7400")))) {
 *     Answer answer = client.runQuery("prints", QueryRequest.createKnn(probe, 10));
 * }
 * }
 */
public final class GngTreeClient implements ClusterApi, AutoCloseable {
    private final HttpSender sender;
    private final FailoverCaller caller;
    private final DatasetCaller datasets;

    private record BuildList(List<BuildStatus> builds) {}

    private record FileList(List<ImportedFile> files) {}

    private record IdentityList(List<FileIdentity> files) {}

    private record ImportList(List<OpenImport> imports) {}

    private record DigestList(List<String> digests) {}

    private record ScheduleList(List<ScheduleStatus> schedules) {}

    public GngTreeClient(ClientOptions options) {
        sender = new HttpSender(options);
        caller = new FailoverCaller(options, sender);
        datasets = new DatasetCaller(caller, new KnownGenerations());
    }

    private GngTreeClient(HttpSender sender, FailoverCaller caller, DatasetCaller datasets) {
        this.sender = sender;
        this.caller = caller;
        this.datasets = datasets.withCaller(caller);
    }

    /**
     * Returns a view that starts at endpoint {@code endpointIndex}, modulo the endpoint count, and fails over by
     * itself. Views spread load over the nodes. They share this client's connections and end when it is closed.
     */
    public ClusterApi withFirstEndpoint(int endpointIndex) {
        return createView(endpointIndex);
    }

    GngTreeClient createView(int endpointIndex) {
        return new GngTreeClient(sender, caller.withFirstEndpoint(endpointIndex), datasets);
    }

    List<URI> getEndpoints() {
        return caller.getEndpoints();
    }

    @Override
    public ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey) {
        ApiCall call = createDatasetCall("POST", dataset, "/imports").withJson(request);
        return fetchRecord(call.withIdempotencyKey(idempotencyKey), ImportSession.class);
    }

    @Override
    public void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        uploadChunk(importId, chunkIndex, fileName, rows, rows.length);
    }

    /** Uploads the first {@code byteCount} bytes of {@code rows}. */
    void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows, int byteCount) {
        String query = fileName == null ? "" : "?file=" + URLEncoder.encode(fileName, StandardCharsets.UTF_8);
        ApiCall call = ApiCall.create("PUT", "/v1/imports/" + importId + "/chunks/" + chunkIndex + query);
        caller.executeCall(
                call.withIdempotencyKey(null).withBody(new ApiCall.Body("application/octet-stream", rows, byteCount)));
    }

    @Override
    public void uploadLabels(long importId, int chunkIndex, List<String> labels) {
        ApiCall call = ApiCall.create("PUT", "/v1/imports/" + importId + "/chunks/" + chunkIndex + "/labels");
        caller.executeCall(call.withIdempotencyKey(null).withJson(new ChunkLabels(labels)));
    }

    @Override
    public void loadFiles(long importId, LoadRequest request) {
        caller.executeCall(ApiCall.create("POST", "/v1/imports/" + importId + "/load")
                .withIdempotencyKey(null)
                .withJson(request)
                .markLongRunning());
    }

    @Override
    public List<String> digestFiles(DigestRequest request) {
        ApiCall call = ApiCall.create("POST", "/v1/file-digests").withJson(request);
        return fetchRecord(call.markLongRunning(), DigestList.class).digests();
    }

    @Override
    public List<OpenImport> listImports() {
        return fetchRecord(ApiCall.create("GET", "/v1/imports"), ImportList.class)
                .imports();
    }

    @Override
    public DatasetStatus commitImport(long importId, int chunkCount, @Nullable Long lastFileId) {
        String path = "/v1/imports/" + importId + "/commit?chunk_count=" + chunkCount
                + (lastFileId == null ? "" : "&last_file_id=" + lastFileId);
        return datasets.fetchStatus(ApiCall.create("POST", path).withIdempotencyKey(null));
    }

    @Override
    public void acknowledgeImport(long importId) {
        caller.executeCall(ApiCall.create("POST", "/v1/imports/" + importId + "/acknowledge")
                .withIdempotencyKey(null));
    }

    @Override
    public void abortImport(long importId, @Nullable String idempotencyKey) {
        caller.executeCall(ApiCall.create("DELETE", "/v1/imports/" + importId).withIdempotencyKey(idempotencyKey));
    }

    @Override
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey) {
        ApiCall call = createDatasetCall("POST", dataset, "/generate").withJson(request);
        return datasets.fetchStatus(call.withIdempotencyKey(idempotencyKey).markLongRunning());
    }

    @Override
    public List<DatasetStatus> listDatasets() {
        return datasets.fetchStatuses(ApiCall.create("GET", "/v1/datasets"));
    }

    @Override
    public DatasetStatus getDataset(String dataset) {
        return datasets.fetchStatus(createDatasetCall("GET", dataset, ""));
    }

    @Override
    public void deleteDataset(String dataset, @Nullable String idempotencyKey) {
        datasets.deleteDataset(dataset, createDatasetCall("DELETE", dataset, "").withIdempotencyKey(idempotencyKey));
    }

    @Override
    public DatasetStatus setRetention(String dataset, int versionCount, @Nullable String idempotencyKey) {
        return datasets.fetchStatus(createDatasetCall("PUT", dataset, "/retention?version_count=" + versionCount)
                .withIdempotencyKey(idempotencyKey));
    }

    @Override
    public DatasetStatus rollBackDataset(
            String dataset, long version, boolean allowRemovedFiles, @Nullable String idempotencyKey) {
        ApiCall call = createDatasetCall(
                "POST", dataset, "/rollback?version=" + version + "&allow_removed_files=" + allowRemovedFiles);
        return datasets.fetchStatus(call.withIdempotencyKey(idempotencyKey));
    }

    @Override
    public List<ImportedFile> listFiles(String dataset) {
        return fetchRecord(createDatasetCall("GET", dataset, "/files"), FileList.class)
                .files();
    }

    @Override
    public List<FileIdentity> listFileIdentities(String dataset) {
        return fetchRecord(createDatasetCall("GET", dataset, "/file-identities"), IdentityList.class)
                .files();
    }

    @Override
    public DatasetStatus removeFile(String dataset, long fileId, @Nullable String idempotencyKey) {
        return datasets.fetchStatus(
                createDatasetCall("DELETE", dataset, "/files/" + fileId).withIdempotencyKey(idempotencyKey));
    }

    @Override
    public ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey) {
        return fetchRecord(
                createDatasetCall("PUT", dataset, "/schedule")
                        .withIdempotencyKey(idempotencyKey)
                        .withJson(request),
                ScheduleStatus.class);
    }

    @Override
    public ScheduleStatus getSchedule(String dataset) {
        return fetchRecord(createDatasetCall("GET", dataset, "/schedule"), ScheduleStatus.class);
    }

    @Override
    public List<ScheduleStatus> listSchedules() {
        return fetchRecord(ApiCall.create("GET", "/v1/schedules"), ScheduleList.class)
                .schedules();
    }

    @Override
    public void deleteSchedule(String dataset, @Nullable String idempotencyKey) {
        caller.executeCall(createDatasetCall("DELETE", dataset, "/schedule").withIdempotencyKey(idempotencyKey));
    }

    @Override
    public BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey) {
        ApiCall call = createDatasetCall("POST", dataset, "/builds").withJson(request);
        return fetchRecord(call.withIdempotencyKey(idempotencyKey), BuildStatus.class);
    }

    @Override
    public BuildStatus getBuild(long buildId) {
        return fetchRecord(ApiCall.create("GET", "/v1/builds/" + buildId), BuildStatus.class);
    }

    @Override
    public BuildProfile getBuildProfile(long buildId) {
        return fetchRecord(ApiCall.create("GET", "/v1/builds/" + buildId + "/profile"), BuildProfile.class);
    }

    @Override
    public List<BuildStatus> listBuilds() {
        return fetchRecord(ApiCall.create("GET", "/v1/builds"), BuildList.class).builds();
    }

    @Override
    public BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey) {
        return fetchRecord(
                ApiCall.create("POST", "/v1/builds/" + buildId + "/cancel").withIdempotencyKey(idempotencyKey),
                BuildStatus.class);
    }

    @Override
    public Answer runQuery(String dataset, QueryRequest request) {
        return datasets.fetchAnswer(dataset, createDatasetCall("POST", dataset, "/query"), request);
    }

    @Override
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return datasets.fetchAnswers(dataset, createDatasetCall("POST", dataset, "/query-batch"), request);
    }

    @Override
    public StoredRow getRow(String dataset, long id, @Nullable Long knownGeneration) {
        return datasets.fetchRow(dataset, createDatasetCall("GET", dataset, "/rows/" + id), knownGeneration);
    }

    @Override
    public Answer runScan(String dataset, QueryRequest request) {
        return datasets.fetchAnswer(
                dataset, createDatasetCall("POST", dataset, "/scan").markLongRunning(), request);
    }

    @Override
    public List<Answer> runScanBatch(String dataset, QueryBatchRequest request) {
        return datasets.fetchAnswers(
                dataset, createDatasetCall("POST", dataset, "/scan-batch").markLongRunning(), request);
    }

    @Override
    public VerifyReport verifyVersion(String dataset, @Nullable Long version) {
        String suffix = version == null ? "/verify" : "/verify?version=" + version;
        return fetchRecord(createDatasetCall("POST", dataset, suffix).markLongRunning(), VerifyReport.class);
    }

    @Override
    public TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration) {
        String suffix = "/tree?path=" + URLEncoder.encode(path == null ? "" : path, StandardCharsets.UTF_8);
        return datasets.fetchTreeNode(
                dataset, createDatasetCall("GET", dataset, suffix).withParameter("version", version), knownGeneration);
    }

    @Override
    public NodeStatus getNodeStatus() {
        return fetchRecord(ApiCall.create("GET", "/v1/node"), NodeStatus.class);
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return fetchRecord(ApiCall.create("GET", "/v1/cluster"), ClusterStatus.class);
    }

    @Override
    public QueryStatistics getQueryStatistics() {
        return fetchRecord(ApiCall.create("GET", "/v1/cluster/query-statistics"), QueryStatistics.class);
    }

    @Override
    public void setDraining(String worker, boolean draining, @Nullable String idempotencyKey) {
        caller.executeCall(ApiCall.create("PUT", "/v1/nodes/" + encodeName(worker) + "/draining?enabled=" + draining)
                .withIdempotencyKey(idempotencyKey));
    }

    @Override
    public void removeNode(String node, @Nullable String idempotencyKey) {
        caller.executeCall(
                ApiCall.create("DELETE", "/v1/nodes/" + encodeName(node)).withIdempotencyKey(idempotencyKey));
    }

    /** Closes the connections. Calls in progress fail. */
    @Override
    public void close() {
        sender.close();
    }

    private <T> T fetchRecord(ApiCall call, Class<T> type) {
        return Responses.parseBody(caller.executeCall(call), type);
    }

    private static ApiCall createDatasetCall(String method, String dataset, String suffix) {
        return ApiCall.create(method, "/v1/datasets/" + encodeName(dataset) + suffix);
    }

    /** Returns the name as one path segment. Servers and proxies may treat dot segments and slashes as structure. */
    private static String encodeName(String name) {
        if (name.isEmpty() || name.equals(".") || name.equals("..") || name.contains("/")) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "'" + name + "' is not a valid name");
        }
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
