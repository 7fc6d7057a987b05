package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker sends its heartbeats, but its disk or its link is hundreds of times slower than those of the others. */
class SlowWorkerTest {
    private static final String SLOW_WORKER = "worker-1";
    private static final int DISK_SLOWDOWN = 2000;
    private static final Duration MAX_USUAL_OPERATION_DURATION = Duration.ofMillis(4400);

    @ParameterizedTest
    @CsvSource({"4, true", "6, true", "6, false", "12, true"})
    void rebuildTakesAtMostTenSecondsLongerThanWithoutTheWorker(int workerCount, boolean isDiskSlow) {
        RowFileScenario scenario = new RowFileScenario(2, workerCount);
        SimulatedCluster cluster = scenario.scripted.cluster;
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            if (isDiskSlow) {
                cluster.getNode(SLOW_WORKER).getMachine().setDiskSlowdown(DISK_SLOWDOWN);
            } else {
                cluster.getNetwork()
                        .addDegradation(new SimulatedNetwork.Degradation(Set.of(SLOW_WORKER), 0, 2_000_000_000));
            }
            double slowSeconds = runBuild(scenario).elapsedSeconds();
            cluster.getNode(SLOW_WORKER).getMachine().killProcess();
            scenario.scripted.client.sleep(Duration.ofSeconds(10));

            assertThat(slowSeconds).isLessThan(runBuild(scenario).elapsedSeconds() + 10);
        });
    }

    @Test
    void workerIsAvoidedUntilItsDiskRecovers() {
        RowFileScenario scenario = new RowFileScenario();
        Machine machine = scenario.scripted.cluster.getNode(SLOW_WORKER).getMachine();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            machine.setDiskSlowdown(DISK_SLOWDOWN);
            runBuild(scenario);
            scenario.scripted.client.sleep(Duration.ofMinutes(3));
            runBuild(scenario);
            assertThat(listIndexHolders(scenario)).doesNotContain(SLOW_WORKER);

            machine.setDiskSlowdown(1);
            // One operation in 100 stalls for up to 44 s. The disk counts as hung until it has ended.
            if (machine.getRemainingDiskDuration().compareTo(MAX_USUAL_OPERATION_DURATION) > 0) {
                scenario.scripted.client.sleep(machine.getRemainingDiskDuration());
            }
            scenario.scripted.client.sleep(Duration.ofSeconds(10));
            runBuild(scenario);
            assertThat(listIndexHolders(scenario)).contains(SLOW_WORKER);
        });
    }

    @Test
    void buildNamesASlowWorkerThatMustStoreReplicas() {
        RowFileScenario scenario = new RowFileScenario(2, 3);
        ScriptedCluster scripted = scenario.scripted;
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scripted.cluster.getNode(SLOW_WORKER).getMachine().setDiskSlowdown(DISK_SLOWDOWN);
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
            BuildStatus status;
            do {
                scripted.client.sleep(Duration.ofMillis(200));
                status = scripted.client.callWithRetries("poll", api -> api.getBuild(buildId));
            } while (status.waitingReason() == null && !status.state().isFinal());

            assertThat(status.waitingReason()).contains(SLOW_WORKER, "slower");
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        });
    }

    @Test
    void overdueSearchesRevealASlowDiskWithoutABuild() {
        requireNoSearchOnSlowWorker((_, _) -> {});
    }

    /** K1120. The disk counts as hung after 30 s, and the worker as down 5 s later. The delay decides whether a probe runs in between. */
    @ParameterizedTest
    @ValueSource(ints = {5, 15})
    void slowWorkerStaysAvoidedAfterItsDiskHasHung(int delaySeconds) {
        requireNoSearchOnSlowWorker((scripted, machine) -> {
            scripted.client.sleep(Duration.ofSeconds(delaySeconds));
            Runnable resumeDisk = machine.hangDisk();
            scripted.client.sleep(Duration.ofSeconds(50));
            resumeDisk.run();
        });
    }

    /** {@code fault} runs after the searches that reveal the slow worker. */
    private static void requireNoSearchOnSlowWorker(BiConsumer<ScriptedCluster, Machine> fault) {
        RowFileScenario scenario = new RowFileScenario();
        ScriptedCluster scripted = scenario.scripted;
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode worker =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst();
            AtomicInteger searchCount = scenario.countSearches(worker);
            worker.getMachine().setDiskSlowdown(DISK_SLOWDOWN);
            // The worker's queue advances, so it confirms the progress of searches that wait for seconds.
            worker.getMachine().setSearchSlowdown(2000);
            Stream.generate(() -> scripted.client.startTask(scenario::requireAnswers))
                    .limit(10)
                    .toList()
                    .forEach(CompletableFuture::join);
            fault.accept(scripted, worker.getMachine());
            scripted.client.sleep(Duration.ofMinutes(1));
            searchCount.set(0);

            scenario.requireAnswers();

            assertThat(searchCount).hasValue(0);
        });
    }

    private static BuildStatus runBuild(RowFileScenario scenario) {
        BuildStatus status =
                scenario.scripted.builds.awaitBuild(scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
        assertThat(status.state()).isEqualTo(BuildState.COMMITTED);
        return status;
    }

    private static List<String> listIndexHolders(RowFileScenario scenario) {
        return IntStream.range(0, scenario.getVersion().shardCount())
                .boxed()
                .flatMap(index -> scenario.getIndexBlob(index).replicas().stream())
                .toList();
    }
}
