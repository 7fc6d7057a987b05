package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients close their connection after a timeout that they do not send to the node. */
class DisconnectedClientTest {
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(2);
    private static final int ATTEMPT_COUNT = 3;

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final Tasks tasks = new Tasks(scripted.cluster.getClientProcess());

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "RELAY"})
    void disconnectEndsTheSearchesOnTheWorkers(QueryPlan.FanOut fanOut) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(10_000);
            QueryRequest request =
                    QueryRequest.createKnn(scripted.dataset.getRow(0), 100).withPlan(new QueryPlan(fanOut, null));
            for (int index = 0; index < 150; index++) {
                tasks.forkTask(() -> tryQuery(request));
            }
            scripted.client.sleep(CLIENT_TIMEOUT);
            assertThat(scenario.sumReservedBytes("small_searches")).isPositive();

            // A started slice can take 22 s. One that started after the cancellations would take at least 200 s.
            scripted.client.sleep(Duration.ofMillis(500));
            setSearchSlowdown(10_000_000);
            scripted.client.sleep(Duration.ofSeconds(25));

            assertThat(scenario.sumReservedBytes("small_searches")).isZero();
            setSearchSlowdown(1);
        });
    }

    /** Directly after a commit the standby replicas lack their indexes, and a query reaches them once the first replicas are down. */
    @Test
    void disconnectEndsTheSearchesThatWaitForAnIndex() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scripted.cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(10_000));
            QueryRequest request = QueryRequest.createKnn(scripted.dataset.getRow(0), 1);
            Map<SimulatedNode, AtomicInteger> searchCounts = new LinkedHashMap<>();
            scripted.cluster.getNodes().forEach(node -> searchCounts.put(node, scenario.countSearches(node)));
            assertThat(tryQuery(request, "coordinator-0")).isTrue();
            List<SimulatedNode> searchedWorkers =
                    scripted.cluster.listNodes(node -> searchCounts.get(node).get() > 0);
            searchedWorkers.forEach(worker -> worker.getMachine().killProcess());
            setSearchSlowdown(1_000_000);

            assertThat(tryQuery(request, "coordinator-0")).isFalse();
            assertThat(scenario.sumReservedBytes("small_searches")).isPositive();
            scripted.client.sleep(Duration.ofSeconds(1));

            assertThat(scenario.sumReservedBytes("small_searches")).isZero();
            setSearchSlowdown(1);
            scripted.cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(1));
            searchedWorkers.forEach(scripted.cluster::startNode);
        });
    }

    @Test
    void retriesDoNotSustainAnOverload() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(1000);
            Duration normalInterval = Duration.ofMillis(60);
            List<CompletableFuture<Boolean>> before = sendQueries(normalInterval, Duration.ofSeconds(10));
            before.forEach(CompletableFuture::join);
            List<CompletableFuture<Boolean>> spike = sendQueries(normalInterval.dividedBy(6), Duration.ofSeconds(5));
            sendQueries(normalInterval, Duration.ofSeconds(5));
            List<CompletableFuture<Boolean>> after = sendQueries(normalInterval, Duration.ofSeconds(10));

            assertThat(countFailures(before)).as("before the spike").isZero();
            assertThat(countFailures(spike)).as("during the spike").isPositive();
            assertThat(countFailures(after)).as("from 5 s after the spike").isZero();
            setSearchSlowdown(1);
        });
    }

    private static long countFailures(List<CompletableFuture<Boolean>> outcomes) {
        return outcomes.stream().filter(isAnswered -> !isAnswered.join()).count();
    }

    private List<CompletableFuture<Boolean>> sendQueries(Duration interval, Duration duration) {
        QueryRequest request = QueryRequest.createKnn(scripted.dataset.getRow(0), 100);
        List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
        while (outcomes.size() < duration.dividedBy(interval)) {
            outcomes.add(tasks.forkTask(() -> IntStream.range(0, ATTEMPT_COUNT).anyMatch(_ -> tryQuery(request))));
            tasks.sleep(interval);
        }
        return outcomes;
    }

    private boolean tryQuery(QueryRequest request) {
        return tryQuery(request, "worker-0");
    }

    /** Returns whether the answer arrives within {@link #CLIENT_TIMEOUT}. */
    private boolean tryQuery(QueryRequest request, String receiver) {
        AtomicBoolean isConnected = new AtomicBoolean(true);
        RequestContext context = new RequestContext(null, null, isConnected::get);
        CompletableFuture<Answer> call = tasks.forkTask(() -> scripted.client.callNode(
                scripted.cluster.getNode(receiver),
                api -> context.callAsCurrent(() -> api.runQuery(scripted.dataset.getName(), request))));
        boolean isAnswered = tasks.awaitDone(call, CLIENT_TIMEOUT) && !call.isCompletedExceptionally();
        isConnected.set(false);
        return isAnswered;
    }

    private void setSearchSlowdown(int factor) {
        scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(factor));
    }
}
