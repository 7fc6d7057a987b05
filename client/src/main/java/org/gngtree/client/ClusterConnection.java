package org.gngtree.client;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The failover state and the known datasets of a {@link GngTreeClient}. It has no public operation. Thread-safe. */
public final class ClusterConnection {
    private final FailoverCaller caller;
    private final DatasetCaller datasetCaller;

    ClusterConnection(FailoverCaller caller) {
        this(caller, new DatasetCaller(caller, new KnownGenerations(), new KnownRevisions(), new KnownVersions()));
    }

    private ClusterConnection(FailoverCaller caller, DatasetCaller datasetCaller) {
        this.caller = caller;
        this.datasetCaller = datasetCaller;
    }

    ClusterConnection withFirstEndpoint(int endpointIndex) {
        FailoverCaller newCaller = caller.withFirstEndpoint(endpointIndex);
        return new ClusterConnection(newCaller, datasetCaller.withCaller(newCaller));
    }

    List<URI> getEndpoints() {
        return caller.getEndpoints();
    }

    DatasetCaller getDatasetCaller() {
        return datasetCaller;
    }

    void executeCall(ApiCall call) {
        caller.executeCall(call);
    }

    byte[] fetchBytes(ApiCall call) {
        return caller.executeCall(call).body();
    }

    <T> T fetchRecord(ApiCall call, Class<T> type) {
        return Responses.parseBody(caller.executeCall(call), type);
    }

    /** Uploads the first {@code byteCount} bytes of {@code rows}. */
    void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows, int byteCount) {
        String query = fileName == null ? "" : "?file=" + URLEncoder.encode(fileName, StandardCharsets.UTF_8);
        ApiCall call = ApiCall.create("PUT", "/v1/imports/" + importId + "/chunks/" + chunkIndex + query);
        caller.executeCall(
                call.withIdempotencyKey(null).withBody(new ApiCall.Body("application/octet-stream", rows, byteCount)));
    }
}
