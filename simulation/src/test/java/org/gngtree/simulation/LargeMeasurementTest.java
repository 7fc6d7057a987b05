package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The work of a request whose substitutes must measure many rows in the input chunks, while those reply as slowly as cold disks. */
class LargeMeasurementTest {
    private static final int ROW_COUNT = 20_000;
    private static final int QUERY_COUNT = 8;
    private static final int ROUND_ROW_COUNT = 8192;
    private static final String RECEIVER = "coordinator-0";
    private static final Duration READ_DELAY = Duration.ofSeconds(2);

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void slowMeasurementIsNeitherHedgedNorRepeated() {
        runWithoutRowFiles(() -> {
            requireBatchAnswers();

            assertThat(scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW)).isEqualTo(QUERY_COUNT * ROW_COUNT);
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.MEASUREMENT_HEDGE))
                    .isZero();
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE)).isZero();
        });
    }

    /** The simulated machines have one core. */
    @Test
    void concurrentRequestsShareOneRoundPerWorker() {
        runWithoutRowFiles(() -> {
            List<CompletableFuture<Void>> clients = Stream.generate(
                            () -> scripted.client.startTask(this::requireBatchAnswers))
                    .limit(2)
                    .toList();
            scripted.client.sleep(READ_DELAY);

            assertThat(scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW))
                    .isBetween(
                            1L,
                            (long) cluster.listNodes(SimulatedNode::isWorker).size() * ROUND_ROW_COUNT);
            clients.forEach(CompletableFuture::join);
        });
    }

    @Test
    void hedgeThatLosesItsRaceStopsMeasuring() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            delayMeasurements();
            String holder = scenario.getIndexBlob(0).replicas().getFirst();
            Runnable recovery = cluster.getNetwork()
                    .addPartition((source, target) -> source.equals(holder) && target.equals(RECEIVER));
            CompletableFuture<Void> client = scripted.client.startTask(this::requireBatchAnswers);
            while (scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW) == 0) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            recovery.run();
            client.join();
            long rowCount = scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW);
            scripted.client.sleep(READ_DELAY.multipliedBy(10));

            assertThat(scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE)).isOne();
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW)).isEqualTo(rowCount);
        });
    }

    private void runWithoutRowFiles(Runnable checks) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            delayMeasurements();
            checks.run();
        });
    }

    private void delayMeasurements() {
        List.of("rows.measure", "rows.measure-large")
                .forEach(method -> cluster.getNetwork().delayCalls(_ -> true, method, READ_DELAY));
    }

    /** Every row is a hit of every query, and needs its distance. */
    private void requireBatchAnswers() {
        QueryRequest request = scripted.queries.createFullRadiusQuery();
        List<Answer> answers = scripted.client.callNode(
                cluster.getNode(RECEIVER),
                api -> api.runQueryBatch(
                        scripted.dataset.getName(),
                        QueryBatchRequest.create(Collections.nCopies(QUERY_COUNT, request))));
        answers.forEach(answer -> scripted.dataset.recordAnswer("batch", request, answer, 1));
    }
}
