package org.gngtree.system.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ExportSession;
import org.gngtree.api.PartDigests;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.RestoreSession;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;

/** Exports the dataset of the {@link DeletionClient}, restores it under another name, and builds, reads and deletes that copy. */
final class ExportClient {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);

    /** Lets edits and faults occur between the requests of one export or restore. */
    private static final int MAX_PAUSE_MILLIS = 500;

    private final Session session;
    private final RetryingClient client;
    private final Requests source;
    private final Requests copy;

    ExportClient(Session session) {
        this.session = session;
        client = session.createClient("exporter");
        String dataset = session.options().dataset() + DeletionPlan.DATASET_SUFFIX;
        source = new Requests(dataset, session.options().dimension());
        copy = new Requests(dataset + "-copy", session.options().dimension());
    }

    void startClient() {
        session.threads().startClient("exporter", ROUND_INTERVAL, this::copyDataset);
    }

    private void copyDataset() throws InterruptedException {
        ExportSession export = sendRequest(source.beginExport(), ExportSession.class);
        List<byte[]> parts = new ArrayList<>();
        for (int index = 0; index < export.partNames().size(); index++) {
            parts.add(sendRequest(source.getExportPart(export.id(), index), byte[].class));
        }
        PartDigests digests = new PartDigests(
                parts.stream().map(part -> PartDigests.computeDigest(part, 0)).toList());
        byte[] manifest = sendRequest(source.createExportManifest(export.id(), digests), byte[].class);
        client.callUntilDecided(source.endExport(export.id()));

        long importId =
                sendRequest(copy.beginRestore(manifest), RestoreSession.class).id();
        for (int index = 0; index < parts.size(); index++) {
            client.callWithDuplicate(copy.uploadRestorePart(importId, index, parts.get(index)));
        }
        sendRequest(copy.commitRestore(importId, parts.size()).withTarget(export.id()), Object.class);

        DeletionClient.buildVersion(
                client,
                copy,
                request -> request.withType(OperationType.BUILD_RESTORED_ROWS).withTarget(export.id()));
        // With the unindexed rows, the node reads the leader's catalog, and so cannot answer from the previous copy.
        QueryRequest allRows = QueryRequest.createKnn(
                        new float[session.options().dimension()], DeletionPlan.ROW_COUNT)
                .withIncludeUnindexed(true)
                .withAttributes(RowBatch.ATTRIBUTE_COLUMNS.stream()
                        .map(AttributeDefinition::name)
                        .toList());
        client.callUntilDecided(copy.runQuery(allRows)
                .withType(OperationType.QUERY_RESTORED_ROWS)
                .withTarget(export.id()));
        client.callUntilDecided(copy.deleteRestoredDataset());
    }

    private <T> T sendRequest(Request request, Class<T> replyType) throws InterruptedException {
        Thread.sleep(client.getRandom().nextInt(MAX_PAUSE_MILLIS));
        return client.callWithDuplicate(request).parseRequiredReply(replyType);
    }
}
