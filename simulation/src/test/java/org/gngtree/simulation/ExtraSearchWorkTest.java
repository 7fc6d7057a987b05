package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts the calls that slow workers add to kNN queries, which reach all of 20 workers. Each must succeed at its first attempt. */
class ExtraSearchWorkTest {
    private static final int WORKER_COUNT = 20;
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

    private final RowFileScenario scenario = new RowFileScenario(16, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;

    /** The worker confirms the progress of its searches, and passes the probes of its disk and link. */
    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "RELAY"})
    void workerWithASlowProcessorShedsItsSearchesAndAddsFewCalls(QueryPlan.FanOut fanOut) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
            AtomicInteger slowCallCount = scenario.countSearches(worker);
            int usualCallCount = countCalls(fanOut, 150, QUERY_INTERVAL);
            int usualSlowCallCount = slowCallCount.get();
            worker.getMachine().setProcessorBusy(true);
            worker.getMachine().setSearchSlowdown(3000);

            assertThat(countCalls(fanOut, 150, QUERY_INTERVAL)).isLessThan(usualCallCount * 11 / 10);
            slowCallCount.set(0);
            long loadCount = scenario.sumWorkCounts(WorkCounters.Event.INDEX_LOAD);
            assertThat(countCalls(fanOut, 150, QUERY_INTERVAL)).isLessThan(usualCallCount * 11 / 10);
            assertThat(slowCallCount).hasValueLessThan(usualSlowCallCount / 4);
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.INDEX_LOAD)).isEqualTo(loadCount);

            worker.getMachine().setSearchSlowdown(1);
            scripted.client.sleep(Duration.ofMinutes(3));
            slowCallCount.set(0);
            countCalls(fanOut, 150, QUERY_INTERVAL);
            assertThat(slowCallCount).hasValueGreaterThan(usualSlowCallCount * 9 / 10);
        });
    }

    /** The calls of the other workers take over a quarter of the hedging delay. */
    @Test
    void lateWorkerKeepsItsSearchesWhileTheOthersHaveNoSpareCapacity() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
            AtomicInteger lateCallCount = scenario.countSearches(worker);
            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);
            int usualCallCount = lateCallCount.get();
            setSearchSlowdown(1000);
            worker.getMachine().setProcessorBusy(true);
            worker.getMachine().setSearchSlowdown(3000);
            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);
            lateCallCount.set(0);

            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);

            assertThat(lateCallCount).hasValueGreaterThan(usualCallCount * 3 / 4);
            setSearchSlowdown(1);
        });
    }

    /** Of 19 other workers, only one may be absent or shed. */
    @Test
    void lateWorkerKeepsItsSearchesWhileAnotherStarts() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<SimulatedNode> holders = scripted.listHolders(scenario.getIndexBlob(0));
            SimulatedNode worker = holders.getFirst();
            AtomicInteger lateCallCount = scenario.countSearches(worker);
            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);
            int usualCallCount = lateCallCount.get();
            SimulatedNode startingWorker = holders.getLast();
            startingWorker.getMachine().killProcess();
            startingWorker.getMachine().setBackgroundSlowdown(1_000_000);
            scripted.cluster.startNode(startingWorker);
            worker.getMachine().setProcessorBusy(true);
            worker.getMachine().setSearchSlowdown(3000);
            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);
            lateCallCount.set(0);

            countCalls(QueryPlan.FanOut.DIRECT, 150, QUERY_INTERVAL);

            assertThat(lateCallCount).hasValueGreaterThan(usualCallCount * 3 / 4);
            setSearchSlowdown(1);
        });
    }

    /** No worker confirms the progress of its searches. Each step may replace two of them for free, and others from the saved budget. */
    @Test
    void stallOfAllWorkersAddsFewCalls() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            countCalls(QueryPlan.FanOut.DIRECT, 50, QUERY_INTERVAL);
            int usualCallCount = countCalls(QueryPlan.FanOut.DIRECT, 20, QUERY_INTERVAL);
            setSearchSlowdown(10_000);

            assertThat(countCalls(QueryPlan.FanOut.DIRECT, 20, QUERY_INTERVAL)).isLessThan(2 * usualCallCount);
            setSearchSlowdown(1);
        });
    }

    /** No worker confirms the progress of its searches. Each query may replace two of them for free, and others from the node's budget; each has several substitutes. */
    @Test
    void stallOfAllWorkersAddsFewCallsToConcurrentRadiusQueries() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            countCalls(QueryPlan.FanOut.DIRECT, 50, QUERY_INTERVAL);
            int usualCallCount = countCallsOfFullQueries();
            setSearchSlowdown(10_000);

            assertThat(countCallsOfFullQueries()).isLessThan(usualCallCount * 5 / 2);
            setSearchSlowdown(1);
        });
    }

    @Test
    void relayCancelsTheSearchThatHasLostARace() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
            countCalls(QueryPlan.FanOut.RELAY, 50, QUERY_INTERVAL);
            int usualRelayCallCount = scenario.takeCallCount("query.relay") / 50;
            worker.getMachine().setSearchSlowdown(10_000_000);

            countCalls(QueryPlan.FanOut.RELAY, 1, QUERY_INTERVAL);

            assertThat(scenario.getCallCount("query.cancel-search")).isPositive();
            assertThat(scenario.getCallCount("query.relay")).isLessThanOrEqualTo(usualRelayCallCount + 1);
        });
    }

    @Test
    void workersThatAnswerSearchesAreNotPinged() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            countCalls(QueryPlan.FanOut.DIRECT, 20, Duration.ofSeconds(1));
            scenario.takeCallCount("query.ping");
            countCalls(QueryPlan.FanOut.DIRECT, 60, Duration.ofSeconds(1));
            assertThat(scenario.takeCallCount("query.ping")).isLessThan(WORKER_COUNT);

            scripted.client.sleep(Duration.ofSeconds(30));
            assertThat(scenario.takeCallCount("query.ping")).isGreaterThanOrEqualTo(WORKER_COUNT);
        });
    }

    /** Sends ten queries for all rows at once. */
    private int countCallsOfFullQueries() {
        scenario.takeCallCount("query.search");
        Stream.generate(() -> scripted.client.startTask(() -> scenario.requireAnswer(
                        scripted.cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery())))
                .limit(10)
                .toList()
                .forEach(CompletableFuture::join);
        return scenario.takeCallCount("query.search");
    }

    private void setSearchSlowdown(int factor) {
        scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(factor));
    }

    /** Sends {@code queryCount} queries at {@code interval} without waiting for answers, and returns their calls to search shards. */
    private int countCalls(QueryPlan.FanOut fanOut, int queryCount, Duration interval) {
        scenario.takeCallCount("query.search");
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        IntStream.range(0, queryCount).forEach(id -> {
            QueryRequest request = QueryRequest.createKnn(scripted.dataset.getRow(id), RowFileScenario.ROW_COUNT)
                    .withPlan(new QueryPlan(fanOut, null));
            queries.add(scripted.client.startTask(
                    () -> scenario.requireAnswer(scripted.cluster.getNode("coordinator-0"), request)));
            scripted.client.sleep(interval);
        });
        queries.forEach(CompletableFuture::join);
        return scenario.takeCallCount("query.search");
    }
}
