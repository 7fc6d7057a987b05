package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** A restarted worker takes about 10 s to load each of its indexes. */
class RestartedWorkerTest {
    private static final int LOAD_SLOWDOWN = 10_000;

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;

    @Test
    void workerIsNeitherReadyNorSearchedUntilItsIndexesAreLoaded() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
            AtomicInteger searchCount = scenario.countSearches(worker);
            restartSlowly(List.of(worker));

            scenario.requireAnswers();
            assertThat(searchCount).hasValue(0);
            assertThat(isReady(worker)).isFalse();

            worker.getMachine().setBackgroundSlowdown(1);
            while (!isReady(worker)) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            for (SimulatedNode receiver : scripted.cluster.getNodes()) {
                scenario.requireAnswer(receiver, scripted.queries.createFullRadiusQuery());
                assertThat(searchCount.getAndSet(0))
                        .as("searches from %s", receiver.getName())
                        .isPositive();
            }
        });
    }

    @Test
    void substituteOfAStartingWorkerSearchesAtTheNormalPriority() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<SimulatedNode> holders = scripted.listHolders(scenario.getIndexBlob(0));
            Machine substitute = holders.get(1).getMachine();
            AtomicInteger searchCount = scenario.countSearches(holders.get(1));
            restartSlowly(holders.subList(0, 1));
            int lowPriorityCount = substitute.getWorkCount(Scheduler.WorkClass.BATCH_QUERY);

            scenario.requireAnswer(
                    scripted.cluster.getNode("coordinator-0"),
                    QueryRequest.createRadius(scripted.dataset.getRow((int) scenario.readShardIds(0)[0]), 0));

            assertThat(searchCount).hasPositiveValue();
            assertThat(substitute.getWorkCount(Scheduler.WorkClass.BATCH_QUERY)).isEqualTo(lowPriorityCount);
        });
    }

    @Test
    void startingWorkersAnswerIfNoOtherReplicaCan() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<SimulatedNode> holders = scripted.listHolders(scenario.getIndexBlob(0));
            restartSlowly(holders);

            scenario.requireAnswers();

            assertThat(holders).noneMatch(this::isReady);
        });
    }

    @Test
    void startingWorkersKeepTheirSearchesIfTheyAreMany() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            AtomicInteger searchCount = scenario.countSearches(workers.getFirst());
            Runnable pointQueries = () -> IntStream.range(0, 50)
                    .forEach(id -> scenario.requireAnswer(
                            workers.getFirst(), QueryRequest.createRadius(scripted.dataset.getRow(id), 0)));
            pointQueries.run();
            int usualCount = searchCount.getAndSet(0);
            restartSlowly(workers.subList(1, workers.size()));

            pointQueries.run();

            assertThat(searchCount).hasValue(usualCount);
        });
    }

    private void restartSlowly(List<SimulatedNode> workers) {
        for (SimulatedNode worker : workers) {
            worker.getMachine().killProcess();
            worker.getMachine().setBackgroundSlowdown(LOAD_SLOWDOWN);
            scripted.cluster.startNode(worker);
        }
        scripted.client.sleep(Duration.ofSeconds(3));
    }

    private boolean isReady(SimulatedNode node) {
        return scripted.client.callNode(node, api -> api.getNodeStatus()).ready();
    }
}
