package org.gngtree.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.api.DatasetApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.api.VerifyReport;
import org.jspecify.annotations.Nullable;

/** The {@link DatasetApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface DatasetCalls extends DatasetApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default List<DatasetStatus> listDatasets() {
        return getConnection().getDatasetCaller().fetchStatuses(ApiCall.create("GET", "/v1/datasets"));
    }

    @Override
    default DatasetStatus getDataset(String dataset) {
        return getConnection().getDatasetCaller().fetchStatus(ApiCall.createForDataset("GET", dataset, ""));
    }

    @Override
    default void deleteDataset(String dataset, @Nullable String idempotencyKey) {
        getConnection()
                .getDatasetCaller()
                .deleteDataset(
                        dataset, ApiCall.createForDataset("DELETE", dataset, "").withIdempotencyKey(idempotencyKey));
    }

    @Override
    default DatasetStatus setRetention(String dataset, int versionCount, @Nullable String idempotencyKey) {
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(ApiCall.createForDataset("PUT", dataset, "/retention?version_count=" + versionCount)
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default DatasetStatus rollBackDataset(
            String dataset, long version, boolean allowRemovedFiles, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset(
                "POST", dataset, "/rollback?version=" + version + "&allow_removed_files=" + allowRemovedFiles);
        return getConnection().getDatasetCaller().fetchStatus(call.withIdempotencyKey(idempotencyKey));
    }

    @Override
    default DatasetStatus pinVersion(String dataset, long version, @Nullable String idempotencyKey) {
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(ApiCall.createForDataset("PUT", dataset, "/pins/" + version)
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default DatasetStatus unpinVersion(String dataset, long version, @Nullable String idempotencyKey) {
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(ApiCall.createForDataset("DELETE", dataset, "/pins/" + version)
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default List<ImportedFile> listFiles(String dataset) {
        record FileList(List<ImportedFile> files) {}
        return getConnection()
                .fetchRecord(ApiCall.createForDataset("GET", dataset, "/files"), FileList.class)
                .files();
    }

    @Override
    default DatasetStatus removeFile(
            String dataset, long fileId, @Nullable String lostChunk, @Nullable String idempotencyKey) {
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(ApiCall.createForDataset("DELETE", dataset, "/files/" + fileId)
                        .withParameter("lost_chunk", lostChunk)
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default VerifyReport verifyVersion(String dataset, @Nullable Long version) {
        String suffix = version == null ? "/verify" : "/verify?version=" + version;
        return getConnection()
                .fetchRecord(ApiCall.createForDataset("POST", dataset, suffix).markLongRunning(), VerifyReport.class);
    }

    @Override
    default TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration) {
        String suffix = "/tree?path=" + URLEncoder.encode(path == null ? "" : path, StandardCharsets.UTF_8);
        return getConnection()
                .getDatasetCaller()
                .fetchTreeNode(
                        dataset,
                        ApiCall.createForDataset("GET", dataset, suffix).withParameter("version", version),
                        knownGeneration);
    }
}
