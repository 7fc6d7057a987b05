package org.gngtree.cluster.node;

import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ExportApi;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ExportSession;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.PartDigests;
import org.gngtree.api.RestoreSession;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.export.ExportService;
import org.gngtree.cluster.export.ExportWriter;
import org.gngtree.cluster.export.RestoreService;
import org.gngtree.cluster.ingest.IngestServices;
import org.gngtree.cluster.ingest.SourceReader;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link ExportApi}. No request digest covers the S3 credentials, since the catalog stores it. */
final class NodeExportApi implements ExportApi {
    private final WriteRequests writes;
    private final ExportService exports;
    private final ExportWriter writer;
    private final RestoreService restores;

    NodeExportApi(NodeContext node, ExportService exports, IngestServices ingest) {
        this.exports = exports;
        writes = new WriteRequests(node);
        writer = new ExportWriter(node, exports, ingest.sources());
        restores = new RestoreService(node, ingest);
    }

    @Override
    public ExportSummary writeExport(String dataset, ExportLocation location, @Nullable String idempotencyKey) {
        return writer.writeExport(dataset, openExport(dataset, idempotencyKey, validateLocation(location)), location);
    }

    @Override
    public DatasetStatus loadExport(String dataset, ExportLocation location, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        return restores.loadExport(
                dataset,
                location,
                key,
                ClientRequest.create(
                        WriteRequests.resolveRequestId(key), "restore", dataset, validateLocation(location)));
    }

    @Override
    public ExportSession beginExport(String dataset, @Nullable String idempotencyKey) {
        return exports.describeExport(dataset, openExport(dataset, idempotencyKey, ""));
    }

    @Override
    public byte[] getExportPart(String dataset, long exportId, int partIndex) {
        return exports.downloadPart(dataset, exportId, partIndex);
    }

    @Override
    public byte[] createExportManifest(String dataset, long exportId, PartDigests digests) {
        return exports.createManifest(dataset, exportId, Arguments.checkPresent("sha256", digests.sha256()));
    }

    @Override
    public void endExport(String dataset, long exportId) {
        exports.endExport(dataset, exportId);
    }

    @Override
    public RestoreSession beginRestore(String dataset, byte[] manifest, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        return restores.beginRestore(dataset, manifest, key, WriteRequests.resolveRequestId(key));
    }

    @Override
    public void uploadRestorePart(String dataset, long importId, int partIndex, byte[] part) {
        restores.uploadPart(writes.identifyImportStep("part", importId, partIndex), dataset, importId, partIndex, part);
    }

    private long openExport(String dataset, @Nullable String idempotencyKey, String location) {
        String key = writes.resolveKey(idempotencyKey);
        return exports.openExport(
                dataset, key, ClientRequest.create(WriteRequests.resolveRequestId(key), "export", dataset, location));
    }

    /** Returns the path or URL. */
    private static String validateLocation(ExportLocation location) {
        SourceReader.convertSettings(location.s3());
        return Arguments.checkPresent("location", location.location());
    }
}
