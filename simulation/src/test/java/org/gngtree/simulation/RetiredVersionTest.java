package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class RetiredVersionTest {
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[2], 100);
    private static final BuildRequest BUILD =
            new BuildRequest(null, null, null, new ExecutionPlan(null, ExecutionPlan.RowFiles.NONE));

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;

    @Test
    void noNodeAnswersFromAVersionOnceItsRetirementIsAcknowledged() {
        scripted.runUnchecked(() -> {
            appendRows();
            buildVersion();
            buildVersion();

            client.runWithRetries("retention", api -> api.setRetention("d", 1, "key"));

            for (SimulatedNode node : cluster.getNodes()) {
                assertThatThrownBy(() -> client.callNode(node, api -> api.runQuery("d", QUERY.withVersion(1L))))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
            }
        });
    }

    /** Each version is retired, and its newest file dropped, while the search of a query is delayed. */
    @Test
    void queryOutlastsAVersionThatIsRetiredWithinASecond() {
        scripted.runUnchecked(() -> {
            appendRows();
            buildVersion();
            for (String method : List.of("query.search", "query.search-without-deferral", "query.search-large")) {
                cluster.getNetwork().delayCalls(_ -> true, method, Duration.ofSeconds(2));
            }
            QueryBatchRequest batch = QueryBatchRequest.create(Collections.nCopies(256, QUERY));
            SimulatedNode receiver = cluster.getNode("coordinator-0");
            for (long fileId = 2; fileId <= 5; fileId++) {
                long removedId = fileId;
                long previousVersion =
                        cluster.getCommittedCatalog().requireDataset("d").lastVersionNumber();
                appendRows();
                buildVersion();

                CompletableFuture<Void> query =
                        client.startTask(() -> client.callNode(receiver, api -> api.runQueryBatch("d", batch)));
                client.callNode(receiver, api -> api.removeFile("d", removedId));
                client.callNode(receiver, api -> api.rollBackDataset("d", previousVersion, null));
                client.callNode(receiver, api -> api.setRetention("d", 1, null));
                client.callNode(receiver, api -> api.setRetention("d", 2, null));
                query.join();
            }
        });
    }

    private void appendRows() {
        client.callNode(
                cluster.getNode("worker-0"),
                api -> api.generateDataset("d", new GenerateRequest(100, "uniform", 1, 2, false), null));
    }

    private void buildVersion() {
        long buildId = client.callNode(cluster.getNode("worker-0"), api -> api.submitBuild("d", BUILD, null))
                .id();
        while (cluster.getCommittedCatalog().isOwnerActive(buildId)) {
            client.sleep(Duration.ofMillis(10));
        }
    }
}
