package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.fault.FaultInjector;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Imports small chunks, removes files, deletes rows and builds under random faults, so that merges and splits meet all of them. */
class MergeFaultTest {
    private static final Duration FAULT_DURATION = Duration.ofMinutes(4);
    private static final int MAX_FAULT_PERIOD_COUNT = 3;
    private static final int MAX_ROW_COUNT = 3000;

    private DeletionScenario scenario;
    private Client client;
    private SimulationRandom random;
    private final List<Long> fileIds = new ArrayList<>();
    private final List<Runnable> answerChecks = new ArrayList<>();
    private boolean hasMergedFile;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(
                Long.getLong("gngtree.merge.first-seed", 1), Long.getLong("gngtree.merge.last-seed", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergesAndSplitsChangeNoAnswerOrDigest(long seed) {
        ClusterShape shape = new ScriptedCluster().cluster.getShape();
        scenario = new DeletionScenario(new ScriptedCluster(
                        new EventLoop(seed, null), NodeFactory.PRODUCTION, shape, DeletionModel.DIMENSION))
                .setChunkRowCount(8);
        client = scenario.client;
        random = scenario.cluster.getRandom();
        scenario.scripted.runUnchecked(() -> {
            IntStream.range(0, 8).forEach(_ -> importFile());
            runClientsUnderFaults();
            scenario.scripted.convergence.awaitNodes();
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.scripted.convergence.awaitStorage();

            assertThat(hasMergedFile).isTrue();
            assertThat(answerChecks).isNotEmpty();
            answerChecks.forEach(Runnable::run);
            scenario.listBuilds().forEach(scenario.model::checkDigest);
            scenario.verifyVersions();
        });
    }

    private void runClientsUnderFaults() {
        Faults faults = new Faults(scenario.cluster);
        FaultInjector injector =
                new FaultInjector(scenario.cluster, faults, random.drawElements(List.of(FaultKind.values()), 8));
        scenario.cluster.addListener(injector);
        injector.startInjection();
        CompletableFuture<Void> end = new CompletableFuture<>();
        List<CompletableFuture<Void>> tasks = List.of(
                repeatUntil(end, 3, 15, this::changeRows),
                repeatUntil(end, 40, 120, () -> scenario.awaitBuild(scenario.submitBuild())),
                repeatUntil(end, 2, 10, this::sendQuery));
        // The drawn removals can keep the chunks below the minimum of a merge for one period.
        for (int period = 0; period < MAX_FAULT_PERIOD_COUNT && (period == 0 || !hasMergedFile); period++) {
            scenario.cluster.getClientProcess().startTimer(FAULT_DURATION).join();
        }
        end.complete(null);
        injector.stopInjection();
        scenario.scripted.convergence.waitUntilResolved(
                "faults-end", () -> injector.hasActiveFault() ? "a fault is active" : null);
        faults.awaitOperator();
        scenario.scripted.convergence.waitUntilResolved(
                "requests-finish",
                () -> tasks.stream().allMatch(CompletableFuture::isDone) ? null : "a request is running");
    }

    private CompletableFuture<Void> repeatUntil(
            CompletableFuture<Void> end, int minPauseSeconds, int maxPauseSeconds, Runnable operation) {
        return client.startTask(() -> {
            while (!end.isDone()) {
                client.sleepBetween(Duration.ofSeconds(minPauseSeconds), Duration.ofSeconds(maxPauseSeconds));
                operation.run();
            }
        });
    }

    private void changeRows() {
        hasMergedFile |= scenario.cluster.getCommittedCatalog().requireDataset(DATASET).input().files().stream()
                .anyMatch(file -> file.merged() != null);
        if (scenario.model.countRows() < MAX_ROW_COUNT && random.drawChance(0.7)) {
            importFile();
        } else if (fileIds.size() > 4) {
            long fileId = fileIds.remove(random.nextInt(fileIds.size() / 2));
            if (random.drawChance(0.7)) {
                scenario.removeFile(fileId);
            } else {
                scenario.submitDeletion("p" + fileId);
            }
        }
    }

    private void importFile() {
        long fileId = scenario.model.countRows() == 0
                ? 1
                : scenario.model.getRow(scenario.model.countRows() - 1).fileId() + 1;
        scenario.importFile(fileId + ".csv", 8, row -> row < 20 ? "p" + fileId : "other");
        fileIds.add(fileId);
    }

    private void sendQuery() {
        QueryRequest request = QueryRequest.createKnn(
                        scenario.model
                                .getRow(random.nextInt(scenario.model.countRows()))
                                .vector(),
                        100)
                .withIncludeUnindexed(true);
        try {
            Answer answer = client.callNode(client.drawNode(), api -> api.runQuery(DATASET, request));
            answerChecks.add(() -> scenario.checkAnswer(request, answer));
        } catch (ApiException error) {
            assertThat(error.getCode().isRetryable()).as(error.toString()).isTrue();
        }
    }
}
