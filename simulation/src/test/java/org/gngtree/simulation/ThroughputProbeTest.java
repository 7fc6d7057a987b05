package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose shard tasks are overdue is probed. It loses the shards of the next build if it counts as slow. */
class ThroughputProbeTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final SimulatedCluster cluster = scenario.scripted.cluster;
    private final SimulatedNode worker = cluster.getNode("worker-1");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void probeOfFourSecondsMarksAWorkerAsSlowUnlessItsProcessorIsSaturated(boolean isSaturated) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            worker.getMachine().setProcessorBusy(isSaturated);
            scenario.requireAnswers();
            delayProbes();

            runLateBuild();

            assertThat(buildsShards()).isEqualTo(isSaturated);
        });
    }

    @Test
    void slowWorkerKeepsTheSearchesThatItAnswersInTime() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            delayProbes();
            runLateBuild();
            AtomicInteger searchCount = scenario.countSearches(worker);

            scenario.requireAnswers();

            assertThat(searchCount).hasPositiveValue();
            assertThat(buildsShards()).isFalse();
        });
    }

    /** Blocks the disk of the worker for four seconds in each of its probes. */
    private void delayProbes() {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (!reply && target.equals(worker) && method.equals("probe.transfer")) {
                    cluster.getLoop()
                            .scheduleEvent(
                                    Duration.ofSeconds(4).toNanos(),
                                    worker.getMachine().hangDisk());
                }
            }
        });
    }

    /** Leaves the first version current for queries, and returns when the probes have ended. */
    private void runLateBuild() {
        worker.getMachine().setBackgroundSlowdown(3000);
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        scenario.scripted.convergence.waitUntilResolved(
                "a probe", () -> scenario.getCallCount("probe.compare") > 0 ? null : "no probe has started");
        scenario.scripted.builds.cancelBuild(buildId);
        worker.getMachine().setBackgroundSlowdown(1);
        scenario.scripted.client.sleep(Duration.ofSeconds(30));
    }

    private boolean buildsShards() {
        scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
        return IntStream.range(0, scenario.getVersion().shardCount())
                .anyMatch(index -> scenario.getIndexBlob(index).replicas().contains(worker.getName()));
    }
}
