package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** For longer than a burst, the workers answer fewer queries than arrive. The clients do not retry. */
class ReducedCapacityTest {
    private static final int SLOW_QUERY_COUNT = 200;
    private static final int SEARCH_SLOWDOWN = 4000;
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(50);

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void backlogAfterTheLossOfTwoWorkersFailsNoQuery() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.getNode("worker-4").getMachine().cutPower();
            cluster.getNode("worker-5").getMachine().cutPower();
            scripted.client.sleep(Duration.ofSeconds(10));

            assertThat(collectErrorsOfSlowQueries()).isEmpty();
        });
    }

    /** The slowdown stands for code that is not compiled yet. */
    @Test
    void backlogAfterARestartFailsNoQuery() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<SimulatedNode> nodes = cluster.getNodes();
            nodes.forEach(node -> node.getMachine().cutPower());
            nodes.forEach(cluster::startNode);
            scripted.convergence.awaitNodes();

            assertThat(collectErrorsOfSlowQueries()).isEmpty();
        });
    }

    private List<String> collectErrorsOfSlowQueries() {
        List<String> errors = new ArrayList<>();
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(SEARCH_SLOWDOWN));
        for (int index = 0; index < SLOW_QUERY_COUNT; index++) {
            QueryRequest request = QueryRequest.createKnn(scripted.dataset.getRow(index), 100);
            calls.add(scripted.client.startTask(() -> {
                try {
                    scripted.client.callNode(
                            cluster.getNode("worker-0"), api -> api.runQuery(scripted.dataset.getName(), request));
                } catch (ApiException error) {
                    errors.add(error.getMessage());
                }
            }));
            scripted.client.sleep(QUERY_INTERVAL);
        }
        cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(1));
        calls.forEach(CompletableFuture::join);
        return errors;
    }
}
