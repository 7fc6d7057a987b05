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
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** K1070. One node receives more kNN queries than the workers can search, and each query reaches all of them. */
class OverloadHedgeTest {
    private static final int WORKER_COUNT = 6;
    private static final int SEARCH_SLOWDOWN = 1000;
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(10);

    private final RowFileScenario scenario = new RowFileScenario(16, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;
    private final List<CompletableFuture<Void>> queries = new ArrayList<>();
    private int refusalCount;

    /**
     * The pauses stand for full collections. Each is longer than the hedging delay, and too short for a worker to count as down. The
     * leader moves no searches either, because one worker is dead already and no probe arrives.
     */
    @Test
    void shortPausesOfWorkersCauseNoHedge() {
        runInOverload(() -> {
            scripted.cluster.getNetwork().delayCalls(_ -> true, "probe.compare", Duration.ofMinutes(1));
            getWorker(WORKER_COUNT - 1).killProcess();
            sendQueries(Duration.ofSeconds(8));
            long hedgeCount = scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE);
            for (int index = 0; index < 3; index++) {
                getWorker(index).getProcess().pauseProcess();
                sendQueries(Duration.ofSeconds(3));
                getWorker(index).getProcess().resumeProcess();
                sendQueries(Duration.ofSeconds(1));
            }
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE)).isEqualTo(hedgeCount);
        });
    }

    @Test
    void workerWithBlockedSearchesFailsNoAdmittedQuery() {
        runInOverload(() -> {
            getWorker(0).setSearchSlowdown(10_000_000);
            sendQueries(Duration.ofSeconds(12));
        });
    }

    /** Every query must be answered or refused. */
    private void runInOverload(Runnable checks) {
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

    private Machine getWorker(int index) {
        return scripted.cluster.getNode("worker-" + index).getMachine();
    }

    private void sendQueries(Duration duration) {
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
