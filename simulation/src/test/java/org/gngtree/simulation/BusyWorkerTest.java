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
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker is equally slow in both cases of each test. It keeps its work only if its processor is busy. */
class BusyWorkerTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void searchThatWaitsForASecondIsHedgedUnlessTheWorkerIsBusy(boolean isBusy) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker = prepareWorker(isBusy);
            int usualCount = countSearchCalls(1);
            worker.getMachine().setSearchSlowdown(10_000);

            // One simulated delay in 100 is ten times as long, and a search that is blocked for 4 s is hedged in any
            // case.
            List<Integer> callCounts = new ArrayList<>();
            for (int attempt = 0; attempt < 50 && callCounts.size() < 5; attempt++) {
                long startNanoTime = scripted.cluster.getClientProcess().getNanoTime();
                int callCount = countSearchCalls(1);
                if (scripted.cluster.getClientProcess().getNanoTime() - startNanoTime
                        < Duration.ofSeconds(4).toNanos()) {
                    callCounts.add(callCount);
                }
            }

            assertThat(callCounts).as("queries answered within 4 s").hasSize(5);
            assertThat(callCounts.stream().allMatch(count -> count == usualCount))
                    .isEqualTo(isBusy);
        });
    }

    @Test
    void blockedSearchOfABusyWorkerIsHedged() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker = prepareWorker(true);
            int usualCount = countSearchCalls(1);
            worker.getMachine().setSearchSlowdown(10_000_000);

            assertThat(countSearchCalls(1)).isGreaterThan(usualCount);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void probeOfOverASecondMarksAWorkerAsSlowUnlessItIsBusy(boolean isBusy) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker = prepareWorker(isBusy);
            delayProbes(worker);
            worker.getMachine().setSearchSlowdown(2000);
            Stream.generate(() -> scripted.client.startTask(scenario::requireAnswers))
                    .limit(10)
                    .toList()
                    .forEach(CompletableFuture::join);
            worker.getMachine().setSearchSlowdown(1);
            scripted.client.sleep(Duration.ofMinutes(1));
            AtomicInteger searchCount = scenario.countSearches(worker);
            scenario.requireAnswers();

            assertThat(scenario.getCallCount("probe.compare")).isPositive();
            assertThat(searchCount.get() > 0).isEqualTo(isBusy);
        });
    }

    /** Returns the first replica of shard 0, once the receiving node has timed enough calls to hedge early. */
    private SimulatedNode prepareWorker(boolean isBusy) {
        SimulatedNode worker = scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
        worker.getMachine().setProcessorBusy(isBusy);
        scripted.client.sleep(Duration.ofSeconds(1));
        countSearchCalls(50);
        return worker;
    }

    private void delayProbes(SimulatedNode worker) {
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (!reply && target.equals(worker) && method.equals("probe.transfer")) {
                    scripted.cluster
                            .getLoop()
                            .scheduleEvent(
                                    Duration.ofMillis(1200).toNanos(),
                                    worker.getMachine().hangDisk());
                }
            }
        });
    }

    private int countSearchCalls(int queryCount) {
        QueryRequest request = QueryRequest.createRadius(scripted.dataset.getRow((int) scenario.readShardIds(0)[0]), 0);
        scenario.takeCallCount("query.search");
        IntStream.range(0, queryCount)
                .forEach(_ -> scenario.requireAnswer(scripted.cluster.getNode("coordinator-0"), request));
        return scenario.takeCallCount("query.search");
    }
}
