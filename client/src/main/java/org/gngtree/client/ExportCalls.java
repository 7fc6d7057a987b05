package org.gngtree.client;

import java.io.IOException;
import java.nio.file.Path;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ExportApi;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ExportSession;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.PartDigests;
import org.gngtree.api.RestoreSession;
import org.jspecify.annotations.Nullable;

/** The {@link ExportApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface ExportCalls extends ExportApi permits GngTreeClient {
    ClusterConnection getConnection();

    /** Exports the current revision to a new or empty directory of this machine. */
    default ExportSummary exportDataset(String dataset, Path directory) throws IOException {
        return new ExportTransfer((GngTreeClient) this, new LocalExportDirectory(directory), fraction -> {})
                .exportDataset(dataset);
    }

    /** Creates {@code dataset} from the export in a directory of this machine. */
    default DatasetStatus restoreDataset(String dataset, Path directory) throws IOException {
        return new ExportTransfer((GngTreeClient) this, new LocalExportDirectory(directory), fraction -> {})
                .restoreDataset(dataset);
    }

    @Override
    default ExportSummary writeExport(String dataset, ExportLocation location, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/export").withJson(location);
        return getConnection()
                .fetchRecord(call.withIdempotencyKey(idempotencyKey).markLongRunning(), ExportSummary.class);
    }

    @Override
    default DatasetStatus loadExport(String dataset, ExportLocation location, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/restore").withJson(location);
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(call.withIdempotencyKey(idempotencyKey).markLongRunning());
    }

    @Override
    default ExportSession beginExport(String dataset, @Nullable String idempotencyKey) {
        return getConnection()
                .fetchRecord(
                        ApiCall.createForDataset("POST", dataset, "/exports").withIdempotencyKey(idempotencyKey),
                        ExportSession.class);
    }

    @Override
    default byte[] getExportPart(String dataset, long exportId, int partIndex) {
        return getConnection()
                .fetchBytes(ApiCall.createForDataset("GET", dataset, "/exports/" + exportId + "/parts/" + partIndex));
    }

    @Override
    default byte[] createExportManifest(String dataset, long exportId, PartDigests digests) {
        return getConnection()
                .fetchBytes(ApiCall.createForDataset("POST", dataset, "/exports/" + exportId + "/manifest")
                        .withJson(digests));
    }

    @Override
    default void endExport(String dataset, long exportId) {
        getConnection().executeCall(ApiCall.createForDataset("DELETE", dataset, "/exports/" + exportId));
    }

    @Override
    default RestoreSession beginRestore(String dataset, byte[] manifest, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/restores").withBytes(manifest);
        return getConnection().fetchRecord(call.withIdempotencyKey(idempotencyKey), RestoreSession.class);
    }

    @Override
    default void uploadRestorePart(String dataset, long importId, int partIndex, byte[] part) {
        getConnection()
                .executeCall(ApiCall.createForDataset("PUT", dataset, "/restores/" + importId + "/parts/" + partIndex)
                        .withIdempotencyKey(null)
                        .withBytes(part));
    }
}
