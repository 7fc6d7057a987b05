package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;

/** Sends one node more kNN queries than the workers can search. */
final class QueryFlood {
    private static final int SEARCH_SLOWDOWN = 1000;
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(10);

    private final RowFileScenario scenario;
    private final ScriptedCluster scripted;
    private final List<CompletableFuture<Void>> queries = new ArrayList<>();
    private int refusalCount;

    QueryFlood(RowFileScenario scenario) {
        this.scenario = scenario;
        scripted = scenario.scripted;
    }

    /** Every query must be answered or refused. */
    void runInOverload(Runnable checks) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(SEARCH_SLOWDOWN));
            while (refusalCount == 0) {
                sendQueries(Duration.ofSeconds(1));
            }
            checks.run();
            queries.forEach(CompletableFuture::join);
            scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(1));
        });
    }

    void sendQueries(Duration duration) {
        for (int index = 0; index < duration.dividedBy(QUERY_INTERVAL); index++) {
            QueryRequest request =
                    QueryRequest.createKnn(scripted.dataset.getRow(queries.size() % RowFileScenario.ROW_COUNT), 10);
            queries.add(scripted.client.startTask(() -> sendQuery(request)));
            scripted.client.sleep(QUERY_INTERVAL);
        }
    }

    private void sendQuery(QueryRequest request) {
        try {
            scripted.client.callNode(
                    scripted.cluster.getNode("coordinator-0"),
                    api -> api.runQuery(scripted.dataset.getName(), request));
        } catch (ApiException error) {
            assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.OVERLOADED);
            refusalCount++;
        }
    }
}
