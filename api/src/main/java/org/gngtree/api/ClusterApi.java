package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a cluster. Every node implements them, and the Java client implements them over HTTP.
 *
 * <p>All methods block, are thread-safe and fail with {@link ApiException}. After a retryable error the outcome of a
 * write is unknown; repeating the call, with the same idempotency key where it takes one, applies it once. A write
 * that was refused with a status below 500 never takes effect.
 */
public interface ClusterApi {
    /** {@code POST /v1/datasets/{name}/imports}: opens an import that creates the dataset or appends to it. */
    ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey);

    /**
     * {@code PUT /v1/imports/{id}/chunks/{index}[?file=NAME]}: stores little-endian float32 rows. Indexes start at 0.
     * Consecutive chunks with the same {@code fileName} form one imported file.
     */
    void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows);

    /**
     * {@code PUT /v1/imports/{id}/chunks/{index}/labels}: stores the {@link ChunkLabels} of a chunk, before or after its
     * rows. An import has labels for all its chunks or for none.
     */
    void uploadLabels(long importId, int chunkIndex, List<String> labels);

    /** {@code POST /v1/imports/{id}/load}: the workers read files in parallel and store the chunks that are missing. */
    void loadFiles(long importId, LoadRequest request);

    /** {@code POST /v1/file-digests}: the workers read files in parallel. Returns {@code {"digests": [...]}}. */
    List<String> digestFiles(DigestRequest request);

    /** {@code GET /v1/imports}: returns the open imports as {@code {"imports": [...]}} in id order. */
    List<OpenImport> listImports();

    /**
     * {@code POST /v1/imports/{id}/commit?chunk_count=N[&last_file_id=F]}: appends all chunks atomically, in index order.
     * If a file with an id above {@code lastFileId} can conflict with them, it is refused and the import stays open.
     */
    DatasetStatus commitImport(long importId, int chunkCount, @Nullable Long lastFileId);

    default DatasetStatus commitImport(long importId, int chunkCount) {
        return commitImport(importId, chunkCount, null);
    }

    /** {@code POST /v1/imports/{id}/acknowledge}: records that the client has reported the commit to its user. */
    void acknowledgeImport(long importId);

    /** {@code DELETE /v1/imports/{id}}: discards an uncommitted import. */
    void abortImport(long importId, @Nullable String idempotencyKey);

    default void abortImport(long importId) {
        abortImport(importId, null);
    }

    /** {@code POST /v1/datasets/{name}/generate}: appends synthetic rows, which the workers generate in parallel. */
    DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets}: returns {@code {"datasets": [...]}}. */
    List<DatasetStatus> listDatasets();

    /** {@code GET /v1/datasets/{name}}. */
    DatasetStatus getDataset(String dataset);

    /** {@code DELETE /v1/datasets/{name}}: removes the rows and all versions. Refused while a build needs them. */
    void deleteDataset(String dataset, @Nullable String idempotencyKey);

    /** {@code PUT /v1/datasets/{name}/retention?version_count=N}: sets how many versions are kept. */
    DatasetStatus setRetention(String dataset, int versionCount, @Nullable String idempotencyKey);

    /**
     * {@code POST /v1/datasets/{name}/rollback?version=V[&allow_removed_files=true]}: publishes a retained version under
     * a new number. Unless {@code allowRemovedFiles}, that is refused if it would serve a removed file again.
     */
    DatasetStatus rollBackDataset(
            String dataset, long version, boolean allowRemovedFiles, @Nullable String idempotencyKey);

    default DatasetStatus rollBackDataset(String dataset, long version, @Nullable String idempotencyKey) {
        return rollBackDataset(dataset, version, false, idempotencyKey);
    }

    /** {@code GET /v1/datasets/{name}/files}: returns {@code {"files": [...]}} in id order. */
    List<ImportedFile> listFiles(String dataset);

    /** {@code GET /v1/datasets/{name}/file-identities}: returns the present and removed files as {@code {"files": [...]}}. */
    List<FileIdentity> listFileIdentities(String dataset);

    /** {@code DELETE /v1/datasets/{name}/files/{id}}: omits a file's rows from the builds submitted from now on. */
    DatasetStatus removeFile(String dataset, long fileId, @Nullable String idempotencyKey);

    default DatasetStatus removeFile(String dataset, long fileId) {
        return removeFile(dataset, fileId, null);
    }

    /** {@code PUT /v1/datasets/{name}/schedule}: creates or replaces the dataset's recurring build. */
    ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/schedule}. */
    ScheduleStatus getSchedule(String dataset);

    /** {@code GET /v1/schedules}: returns {@code {"schedules": [...]}}. */
    List<ScheduleStatus> listSchedules();

    /** {@code DELETE /v1/datasets/{name}/schedule}: removes the schedule, if any. Its queued builds still run. */
    void deleteSchedule(String dataset, @Nullable String idempotencyKey);

    /** {@code POST /v1/datasets/{name}/builds}: queues a build durably and replies 202. */
    BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/builds/{id}}: reads linearizably. */
    BuildStatus getBuild(long buildId);

    /** {@code GET /v1/builds/{id}/profile}: what each node did during a running or recent build. */
    BuildProfile getBuildProfile(long buildId);

    /** {@code GET /v1/builds}: returns {@code {"builds": [...]}} in submission order. */
    List<BuildStatus> listBuilds();

    /** {@code POST /v1/builds/{id}/cancel}: refused once the build has published its version or failed. */
    BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey);

    default BuildStatus cancelBuild(long buildId) {
        return cancelBuild(buildId, null);
    }

    /** {@code POST /v1/datasets/{name}/query}: searches the index. Needs no coordinator. */
    Answer runQuery(String dataset, QueryRequest request);

    /** {@code POST /v1/datasets/{name}/query-batch}: returns {@code {"answers": [...]}}, all of one version. */
    List<Answer> runQueryBatch(String dataset, QueryBatchRequest request);

    /** {@code GET /v1/datasets/{name}/rows/{id}[?known_generation=G]}: reads a stored row. Needs no coordinator. */
    StoredRow getRow(String dataset, long id, @Nullable Long knownGeneration);

    default StoredRow getRow(String dataset, long id) {
        return getRow(dataset, id, null);
    }

    /** {@code POST /v1/datasets/{name}/scan}: answers by a full scan of the version's input, without the index. */
    Answer runScan(String dataset, QueryRequest request);

    /** {@code POST /v1/datasets/{name}/scan-batch}: answers all queries in one pass over the version's input. */
    List<Answer> runScanBatch(String dataset, QueryBatchRequest request);

    /** {@code POST /v1/datasets/{name}/verify[?version=V]}: rereads every shard and the input. */
    VerifyReport verifyVersion(String dataset, @Nullable Long version);

    /** {@code GET /v1/datasets/{name}/tree[?version=V&path=P&known_generation=G]}: one tree node. Needs no coordinator. */
    TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration);

    default TreeNodeStatus getTreeNode(String dataset, @Nullable Long version, @Nullable String path) {
        return getTreeNode(dataset, version, path, null);
    }

    /** {@code GET /v1/node}: describes the node that receives the request. Needs no coordinator. */
    NodeStatus getNodeStatus();

    /** {@code GET /v1/cluster}. */
    ClusterStatus getClusterStatus();

    /** {@code GET /v1/cluster/query-statistics}: the queries that each reachable node has received. */
    QueryStatistics getQueryStatistics();

    /** {@code PUT /v1/nodes/{name}/draining?enabled=B}: starts or stops moving all data off a worker. */
    void setDraining(String worker, boolean draining, @Nullable String idempotencyKey);

    /** {@code DELETE /v1/nodes/{name}}: forgets a stopped node, and declares the data on its disk lost. */
    void removeNode(String node, @Nullable String idempotencyKey);
}
