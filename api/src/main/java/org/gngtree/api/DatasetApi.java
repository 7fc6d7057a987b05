package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that describe, check and change datasets and their versions. The contract of {@link ClusterApi} applies. */
public interface DatasetApi {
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

    /** {@code PUT /v1/datasets/{name}/pins/{version}}: exempts a retained version from the retention. */
    DatasetStatus pinVersion(String dataset, long version, @Nullable String idempotencyKey);

    /** {@code DELETE /v1/datasets/{name}/pins/{version}}: retires the version at once if it is beyond the retention. */
    DatasetStatus unpinVersion(String dataset, long version, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/files}: returns {@code {"files": [...]}} in id order. */
    List<ImportedFile> listFiles(String dataset);

    /** {@code DELETE /v1/datasets/{name}/files/{id}[?lost_chunk=C]}: omits the rows of a file, or of all in its merged chunk C, from the builds submitted from now on. */
    DatasetStatus removeFile(String dataset, long fileId, @Nullable String lostChunk, @Nullable String idempotencyKey);

    default DatasetStatus removeFile(String dataset, long fileId, @Nullable String idempotencyKey) {
        return removeFile(dataset, fileId, null, idempotencyKey);
    }

    default DatasetStatus removeFile(String dataset, long fileId) {
        return removeFile(dataset, fileId, null);
    }

    /** {@code POST /v1/datasets/{name}/verify[?version=V]}: rereads every shard and the input. */
    VerifyReport verifyVersion(String dataset, @Nullable Long version);

    /** {@code GET /v1/datasets/{name}/tree[?version=V&path=P&known_generation=G]}: one tree node. Needs no coordinator. */
    TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration);

    default TreeNodeStatus getTreeNode(String dataset, @Nullable Long version, @Nullable String path) {
        return getTreeNode(dataset, version, path, null);
    }
}
