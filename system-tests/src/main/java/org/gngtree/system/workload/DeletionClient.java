package org.gngtree.system.workload;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportSession;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;

/** Deletes and corrects rows of a small dataset of its own, rebuilds it, which also has its chunks compacted, and reads it on every node. */
final class DeletionClient {
    private static final int LEAF_SIZE = 50;
    private static final int NEIGHBOUR_COUNT = 40;
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration READ_INTERVAL = Duration.ofMillis(300);

    private final Session session;
    private final Requests requests;
    private final RetryingClient client;
    private volatile int deletionCount;
    private volatile long lastRevision;

    DeletionClient(Session session) {
        this.session = session;
        requests = new Requests(
                session.options().dataset() + DeletionPlan.DATASET_SUFFIX,
                session.options().dimension());
        client = session.createClient("deleter");
    }

    /** Imports the rows, commits a version, and starts the clients. */
    void startClients() throws InterruptedException, TimeoutException {
        session.threads().runTask("the import of the rows to delete", this::importRows);
        session.threads().startClient("deleter", WRITE_INTERVAL, this::deleteRows);
        session.threads().startClient("deletion-builder", WRITE_INTERVAL, this::buildVersion);
        for (String endpoint : session.recorder().getEndpoints()) {
            session.threads().startClient("deletion-reader-" + endpoint, READ_INTERVAL, () -> readRows(endpoint));
        }
    }

    private void importRows() throws InterruptedException {
        RowBatch rows = DeletionPlan.ROWS;
        long importId = client.callUntilDecided(requests.beginImport(rows))
                .parseRequiredReply(ImportSession.class)
                .id();
        client.callUntilDecided(requests.uploadChunk(importId, 0, rows));
        client.callUntilDecided(requests.uploadLabels(importId, 0, rows));
        client.callUntilDecided(requests.commitImport(importId, 1, rows).withType(OperationType.IMPORT_DELETION_ROWS));
        buildVersion();
    }

    /** Does not wait for a pending deletion, which lasts as long as a node is down. */
    private void deleteRows() throws InterruptedException {
        if (lastRevision > 0) {
            client.callUntilDecided(requests.getDeletion(lastRevision));
        }
        if (deletionCount < DeletionPlan.DELETION_COUNT) {
            int index = deletionCount;
            deletionCount = index + 1;
            lastRevision = client.callWithDuplicate(requests.deleteRows(
                            index,
                            DeletionPlan.listIds(index).stream()
                                    .map(DeletionPlan.ROWS::getLabel)
                                    .toList()))
                    .parseRequiredReply(Deletion.class)
                    .revision();
            client.callWithDuplicate(requests.updateRow(DeletionPlan.getCorrectedId(index)));
        }
    }

    private void buildVersion() throws InterruptedException {
        buildVersion(client, requests, request -> request.withType(OperationType.BUILD_REMAINING_ROWS));
    }

    /** Submits a build and polls until it is final. {@code decorator} hides each request from the checks of the main dataset. */
    static void buildVersion(RetryingClient client, Requests requests, UnaryOperator<Request> decorator)
            throws InterruptedException {
        Request request = requests.submitBuild(new BuildRequest(1L, null, LEAF_SIZE));
        while (true) {
            BuildStatus build =
                    client.callUntilDecided(decorator.apply(request)).parseRequiredReply(BuildStatus.class);
            if (build.state().isFinal()) {
                return;
            }
            request = requests.getBuild(build.id());
            Thread.sleep(READ_INTERVAL);
        }
    }

    /** Reads at the rows of the latest deletions, without failover, so that a lagging node gets the chance to answer. */
    private void readRows(String endpoint) throws InterruptedException {
        long id = DeletionPlan.listIds(Math.clamp(
                        deletionCount - (long) client.getRandom().nextInt(3), 0, DeletionPlan.DELETION_COUNT - 1))
                .getFirst();
        float[] probe = DeletionPlan.ROWS
                .getSlice(id, 1)
                .generateValues(session.options().dimension());
        Recorder recorder = session.recorder();
        for (Request request : List.of(
                requests.runQuery(QueryRequest.createKnn(probe, NEIGHBOUR_COUNT))
                        .withType(OperationType.QUERY_REMAINING_ROWS),
                requests.runQuery(QueryRequest.createKnn(probe, DeletionPlan.ROW_COUNT)
                                .withFilter(Filter.fromMap(
                                        Map.of("label", Map.of("gte", "corrected-", "lt", "corrected.")))))
                        .withType(OperationType.QUERY_REMAINING_ROWS),
                requests.getRow(id).withType(OperationType.GET_REMAINING_ROW))) {
            recorder.sendRequest(
                    "deletion-reader", recorder.createCallId(), endpoint, request, RetryingClient.READ_TIMEOUT);
        }
    }
}
