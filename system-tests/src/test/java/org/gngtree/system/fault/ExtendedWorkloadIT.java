package org.gngtree.system.fault;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.history.OperationType;
import org.junit.jupiter.api.Test;

/** Faults under the workload that also uses labels, file removal, batches, pages, row reads and a schedule. */
@FaultTest
class ExtendedWorkloadIT {
    /** The leader checks the schedules once per second, so a kill this long after a due time races with the run. */
    private static final Duration KILL_DELAY = Duration.ofMillis(500);

    @Test
    void runsScheduleOnceWhenLeaderAndWorkerAreKilledAtDueTime() throws Exception {
        Scenario.runExtendedScenario("extended_kill", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.getObserver().awaitSuccess(OperationType.REMOVE_FILE);
            scenario.awaitWrites();
            List<NodeProcess> killed =
                    List.of(cluster.getLeader(), cluster.getWorkers().getFirst());
            scenario.requireQueries(killed, () -> {
                Instant dueTime = advanceClocksToDueTime(scenario);
                Thread.sleep(KILL_DELAY);
                NodeProcess.killProcesses(killed);
                scenario.logEvent("killed " + killed + " at the due time " + dueTime);
                awaitRun(scenario, dueTime);
                scenario.awaitWrites();
            });
            cluster.startNodes(killed);
        });
    }

    @Test
    @FullSuiteOnly
    void keepsLabelsRemovalsAndScheduleWhenAllNodesLosePower() throws Exception {
        Scenario.runExtendedScenario("extended_power_loss", scenario -> {
            awaitRun(scenario, advanceClocksToDueTime(scenario));
            scenario.getObserver().awaitSuccess(OperationType.REMOVE_FILE);
            scenario.losePowerEverywhere("an acknowledged removal");
            scenario.requireQueries(List.of(), scenario::awaitWrites);
        });
    }

    /** Sets the coordinators' clocks to the next due time, which saves waiting for it. */
    private static Instant advanceClocksToDueTime(Scenario scenario) throws Exception {
        Instant dueTime =
                scenario.getObserver().awaitSchedule("the schedule", _ -> true).nextDueTime();
        Duration offset = Duration.between(Instant.now(), dueTime);
        if (offset.isPositive()) {
            for (NodeProcess coordinator : scenario.getCluster().getCoordinators()) {
                coordinator.getFaults().setClockOffset(offset);
            }
        }
        return dueTime;
    }

    private static void awaitRun(Scenario scenario, Instant dueTime) throws Exception {
        scenario.getObserver()
                .awaitSchedule(
                        "the run for " + dueTime, status -> status.nextDueTime().isAfter(dueTime));
    }
}
