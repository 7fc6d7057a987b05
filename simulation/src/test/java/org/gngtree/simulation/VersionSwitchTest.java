package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.workload.Importer;
import org.junit.jupiter.api.Test;

/**
 * Repeats every kind of read without a pause while builds and rollbacks replace the only retained version. All versions
 * have the same rows, so each read must always succeed with the same result.
 */
class VersionSwitchTest {
    private static final String DATASET = QueryScenario.DATASET;
    private static final QueryPlan RELAY_PLAN = new QueryPlan(QueryPlan.FanOut.RELAY, null);
    private static final QueryRequest KNN = QueryRequest.createKnn(new float[] {0, 0}, 50);
    private static final QueryBatchRequest RELAY_BATCH = QueryBatchRequest.create(List.of(
            KNN.withPlan(RELAY_PLAN),
            QueryRequest.createRadius(new float[] {0, 0}, 1e30).withPage(null, 20)));

    private final QueryScenario scenario = new QueryScenario(5);
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;
    private final Set<String> errors = new TreeSet<>();
    private final Set<Long> answeredVersions = new TreeSet<>();
    private boolean isSwitching = true;

    @Test
    void noReadFailsAtASwitchWithRetentionOne() {
        Importer importer = new Importer(cluster, new DatasetHistory(cluster.getTrace(), DATASET, 2));
        scenario.runChecks(() -> importer.uploadFiles(3000, /* labelled= */ true), () -> {
            scenario.callApi(api -> api.setRetention(DATASET, 1, null));
            List<CompletableFuture<Void>> readers = new ArrayList<>();
            for (SimulatedNode node : List.of(cluster.getNode("coordinator-0"), cluster.getNode("worker-3"))) {
                listReads().forEach(read -> readers.add(client.startTask(() -> repeatRead(node, read))));
            }
            for (int round = 0; round < 2; round++) {
                long version = scenario.buildVersion();
                scenario.callApi(api -> api.rollBackDataset(DATASET, version, null));
            }
            client.sleep(Duration.ofMillis(200));
            isSwitching = false;
            readers.forEach(CompletableFuture::join);
        });
        assertThat(errors).isEmpty();
        assertThat(answeredVersions).containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    private List<Map.Entry<String, Function<ClusterApi, Object>>> listReads() {
        return List.of(
                Map.entry("direct query", api -> recordAnswers(List.of(api.runQuery(DATASET, KNN)))),
                Map.entry(
                        "relay query", api -> recordAnswers(List.of(api.runQuery(DATASET, KNN.withPlan(RELAY_PLAN))))),
                Map.entry("relay batch", api -> recordAnswers(api.runQueryBatch(DATASET, RELAY_BATCH))),
                Map.entry("scan", api -> recordAnswers(List.of(api.runScan(DATASET, KNN)))),
                Map.entry("row", api -> api.getRow(DATASET, 7).vector()),
                Map.entry(
                        "tree node", api -> api.getTreeNode(DATASET, null, "0").rowCount()));
    }

    private List<?> recordAnswers(List<Answer> answers) {
        answeredVersions.add(answers.getFirst().version());
        return answers.stream()
                .map(answer -> List.of(answer.ids(), answer.labels()))
                .toList();
    }

    private void repeatRead(SimulatedNode node, Map.Entry<String, Function<ClusterApi, Object>> read) {
        Set<String> results = new TreeSet<>();
        while (isSwitching) {
            try {
                results.add(ApiJson.MAPPER.writeValueAsString(client.callNode(node, read.getValue())));
            } catch (ApiException error) {
                errors.add(read.getKey() + ": " + error.getMessage());
            }
            client.sleep(Duration.ofMillis(1));
        }
        assertThat(results).as(read.getKey()).hasSize(1);
    }
}
