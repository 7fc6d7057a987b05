package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many nodes receive single queries faster than the workers can search them, and no client slows down. */
class QueryOverloadTest {
    private static final int WORKER_COUNT = 30;
    private static final int SEARCH_SLOWDOWN = 2000;

    private final RowFileScenario scenario = new RowFileScenario(2, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;
    private final Tasks tasks = new Tasks(scripted.cluster.getClientProcess());

    @Test
    void excessQueriesAreRefusedBeforeAnyWorkerSearchesForThem() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(SEARCH_SLOWDOWN);
            Load normal = runLoad(Duration.ofMillis(200), Duration.ofSeconds(10));
            List<CompletableFuture<Boolean>> onset = sendQueries(Duration.ofMillis(20), Duration.ofSeconds(15));
            Load overload = runLoad(Duration.ofMillis(20), Duration.ofSeconds(60));
            onset.forEach(CompletableFuture::join);
            Load after = runLoad(Duration.ofMillis(200), Duration.ofSeconds(10));
            setSearchSlowdown(1);

            assertThat(normal.answerCount).isEqualTo(normal.queryCount);
            assertThat(overload.answerCount).isBetween(6 * normal.answerCount, overload.queryCount / 2);
            assertThat(overload.getCallsPerAnswer()).isLessThan(1.3 * normal.getCallsPerAnswer());
            assertThat(after.answerCount).isEqualTo(after.queryCount);
        });
    }

    /** A burst reaches idle nodes, which have not observed a backlog yet. */
    @Test
    @ExpectedToFail(value = "K1072: admitted queries time out in a backlog", withExceptions = AssertionError.class)
    void noAdmittedQueryTimesOut() {
        List<ApiException> errors = new ArrayList<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(10 * SEARCH_SLOWDOWN);
            assertThat(tryQuery(scripted.client.drawNode(), errors::add))
                    .as("a single query is answered")
                    .isTrue();
            sendQueries(Duration.ofMillis(5), Duration.ofSeconds(1), errors::add)
                    .forEach(CompletableFuture::join);
            setSearchSlowdown(1);
        });

        assertThat(errors).map(ApiException::getMessage).noneMatch(message -> message.contains("timed out"));
    }

    private Load runLoad(Duration interval, Duration duration) {
        scenario.takeCallCount("query.search");
        List<CompletableFuture<Boolean>> outcomes = sendQueries(interval, duration);
        int answerCount =
                (int) outcomes.stream().filter(CompletableFuture::join).count();
        return new Load(outcomes.size(), answerCount, scenario.takeCallCount("query.search"));
    }

    private List<CompletableFuture<Boolean>> sendQueries(Duration interval, Duration duration) {
        return sendQueries(
                interval,
                duration,
                error -> assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.OVERLOADED));
    }

    private List<CompletableFuture<Boolean>> sendQueries(
            Duration interval, Duration duration, Consumer<ApiException> errorHandler) {
        List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
        while (outcomes.size() < duration.dividedBy(interval)) {
            SimulatedNode receiver = scripted.client.drawNode();
            outcomes.add(tasks.forkTask(() -> tryQuery(receiver, errorHandler)));
            tasks.sleep(interval);
        }
        return outcomes;
    }

    private boolean tryQuery(SimulatedNode receiver, Consumer<ApiException> errorHandler) {
        QueryRequest request = QueryRequest.createKnn(scripted.dataset.getRow(0), RowFileScenario.ROW_COUNT / 3);
        try {
            scripted.client.callNode(receiver, api -> api.runQuery(scripted.dataset.getName(), request));
            return true;
        } catch (ApiException error) {
            errorHandler.accept(error);
            return false;
        }
    }

    private void setSearchSlowdown(int factor) {
        scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(factor));
    }

    private record Load(int queryCount, int answerCount, int searchCallCount) {
        double getCallsPerAnswer() {
            return (double) searchCallCount / answerCount;
        }
    }
}
