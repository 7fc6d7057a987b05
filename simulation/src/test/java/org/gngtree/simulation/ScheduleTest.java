package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.gngtree.api.BuildState;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.simulation.check.ClockPollMonitor;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.workload.ScheduleClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fails leaders and moves their clocks around the due times of a schedule that runs every five minutes. */
class ScheduleTest {
    private static final Duration PERIOD = Duration.ofMinutes(5);
    private static final Duration RECOVERY_TIME = Duration.ofMinutes(1);

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Faults faults = new Faults(cluster);
    private final ScheduleClient schedule = new ScheduleClient(cluster, scripted.buildHistory, scripted.dataset);

    @ParameterizedTest
    @CsvSource({
        "KILL, DUE_TIME", "KILL, PROPOSAL", "KILL, COMMIT",
        "PAUSE, DUE_TIME", "PAUSE, PROPOSAL", "PAUSE, COMMIT",
        "POWER_LOSS_EVERYWHERE, DUE_TIME", "POWER_LOSS_EVERYWHERE, PROPOSAL", "POWER_LOSS_EVERYWHERE, COMMIT"
    })
    void runsOnceWhenTheLeaderFailsAtTheDueTime(FaultKind kind, FaultPoint point) {
        List<Runnable> recoveries = new ArrayList<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (recoveries.isEmpty()
                        && command instanceof ScheduleCommands.AdvanceSchedule
                        && point == (committed ? FaultPoint.COMMIT : FaultPoint.PROPOSAL)) {
                    recoveries.add(faults.injectFault(kind, leader).orElseThrow());
                }
            }
        });
        runWithSchedule(dueTime -> {
            sleepUntil(dueTime);
            if (point == FaultPoint.DUE_TIME) {
                recoveries.add(faults.injectFault(kind, getLeader()).orElseThrow());
            }
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            assertThat(recoveries).hasSize(1);
            if (kind != FaultKind.POWER_LOSS_EVERYWHERE) {
                assertCommittedRuns(dueTime);
            }
            recoveries.getFirst().run();
            sleepUntil(dueTime.plus(RECOVERY_TIME.multipliedBy(2)));
            assertCommittedRuns(dueTime);
        });
    }

    @Test
    void runsOnceAfterAnOutageThatSpansSeveralDueTimes() {
        runWithSchedule(dueTime -> {
            Instant lastMissedTime = dueTime.plus(PERIOD.multipliedBy(3));
            Runnable recovery = faults.injectFault(FaultKind.POWER_LOSS_EVERYWHERE, getLeader())
                    .orElseThrow();
            sleepUntil(lastMissedTime.plus(RECOVERY_TIME));
            recovery.run();
            sleepUntil(lastMissedTime.plus(PERIOD).plus(RECOVERY_TIME));
            assertCommittedRuns(lastMissedTime, lastMissedTime.plus(PERIOD));
        });
    }

    @Test
    void neitherRepeatsNorSuppressesRunsWhenAllClocksJump() {
        runWithSchedule(dueTime -> {
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            jumpClocks(Duration.ofDays(400));
            jumpClocks(Duration.ofDays(-400));
            jumpClocks(PERIOD);
            assertThat(schedule.getStatus().warning()).contains(dueTime.plus(PERIOD) + " is skipped");
            sleepUntil(dueTime.plus(PERIOD.multipliedBy(2)).plus(RECOVERY_TIME));
            assertCommittedRuns(
                    dueTime,
                    dueTime.plus(Duration.ofDays(400)),
                    dueTime.plus(PERIOD),
                    dueTime.plus(PERIOD.multipliedBy(2)));
        });
    }

    @Test
    void runsOnceWhenOnlyTheLeadersClockFallsBehind() {
        runWithSchedule(dueTime -> {
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            for (long offsetMillis : new long[] {-PERIOD.toMillis(), 0}) {
                getLeader().getMachine().setWallClockOffset(offsetMillis);
                scripted.client.sleep(RECOVERY_TIME);
            }
            assertCommittedRuns(dueTime);
        });
    }

    /** The clock stays wrong while the rows change and two due times pass. */
    @ParameterizedTest
    @ValueSource(ints = {-400, -3, 3, 400})
    void ignoresTheWrongClockOfEachLeader(int offsetMinutes) {
        runWithSchedule(dueTime -> {
            for (int index = 0; index < 2; index++) {
                getLeader()
                        .getMachine()
                        .setWallClockOffset(Duration.ofMinutes(offsetMinutes).toMillis());
                sleepUntil(dueTime.plus(PERIOD.multipliedBy(index)).minus(RECOVERY_TIME));
                assertThat(schedule.listDueTimes()).hasSize(index);
                scripted.importer.appendRows(100);
                sleepUntil(dueTime.plus(PERIOD.multipliedBy(index)).plus(RECOVERY_TIME));
                cluster.getLogGroup().deposeLeader();
                scripted.client.sleep(RECOVERY_TIME);
            }
            cluster.getNodes().forEach(node -> node.getMachine().setWallClockOffset(0));
            assertCommittedRuns(dueTime, dueTime.plus(PERIOD));
            assertThat(schedule.getStatus().lastBuild().submitTime())
                    .isBetween(dueTime.plus(PERIOD), dueTime.plus(PERIOD).plus(RECOVERY_TIME));
        });
    }

    /** Five of the eight nodes are a majority, and three clocks move its median. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "8, true"})
    void monitorPermitsAnEarlyRunOnlyWhileEnoughClocksAreAhead(int clockCount, boolean isPermitted) {
        ClockPollMonitor monitor = new ClockPollMonitor(cluster);
        cluster.addListener(monitor);
        runWithSchedule(dueTime -> {
            List<SimulatedNode> nodes = cluster.getNodes().reversed().subList(0, clockCount);
            nodes.forEach(node -> node.getMachine().setWallClockOffset(PERIOD.toMillis()));
            boolean hasReachedTime = false;
            for (int index = 0; index < 50; index++) {
                scripted.client.sleep(Duration.ofMillis(100));
                hasReachedTime |= monitor.hasReachedTime(getLeader(), dueTime);
            }
            assertThat(hasReachedTime).isEqualTo(isPermitted);

            nodes.forEach(node -> node.getMachine().setWallClockOffset(0));
            scripted.client.sleep(Duration.ofSeconds(5));
            assertThat(monitor.hasReachedTime(getLeader(), dueTime)).isFalse();
        });
    }

    @Test
    void buildsTheRowsThatAnEarlyRunOfAllClocksLacks() {
        runWithSchedule(dueTime -> {
            jumpClocks(PERIOD);
            scripted.importer.appendRows(100);
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            assertCommittedRuns(dueTime, dueTime);
        });
    }

    @Test
    void runsOnceWhenAllClocksReturnFromThePastAfterAnImport() {
        runWithSchedule(dueTime -> {
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            scripted.importer.appendRows(100);
            jumpClocks(PERIOD.negated());
            assertCommittedRuns(dueTime);
        });
    }

    @Test
    @ExpectedToFail("K29: clocks that are set back and pass a due time again equal clocks that were ahead")
    void runsOnceWhenAllClocksStayBehindDuringAnImport() {
        runWithSchedule(dueTime -> {
            sleepUntil(dueTime.plus(RECOVERY_TIME));
            Duration offset = RECOVERY_TIME.multipliedBy(2);
            cluster.getNodes().forEach(node -> node.getMachine().setWallClockOffset(-offset.toMillis()));
            scripted.importer.appendRows(100);
            sleepUntil(dueTime.plus(offset).plus(RECOVERY_TIME));
            assertCommittedRuns(dueTime);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void ignoresTheClockOfTheNodeThatReceivesTheSchedule(int offsetHours) {
        scripted.runScenario(() -> {
            scripted.importer.appendRows(300);
            SimulatedNode receiver = cluster.getNode("worker-0");
            receiver.getMachine()
                    .setWallClockOffset(Duration.ofHours(offsetHours).toMillis());
            ScheduleRequest request = new ScheduleRequest("*/5 * * * *", null, null, null);
            Instant now = Instant.ofEpochMilli(cluster.getClientProcess().getEpochMillis());

            ScheduleStatus status = scripted.client.callNode(
                    receiver, api -> api.setSchedule(scripted.dataset.getName(), request, null));

            assertThat(status.nextDueTime()).isBetween(now, now.plus(PERIOD));
        });
    }

    @Test
    void reportsAStalledRunAsOverdueAndQueuesOneMoreWhenItEnds() {
        runWithSchedule(dueTime -> {
            List<Runnable> recoveries = cluster.listNodes(SimulatedNode::isWorker).stream()
                    .map(worker -> faults.injectFault(FaultKind.KILL, worker).orElseThrow())
                    .toList();
            Instant lastDueTime = dueTime.plus(PERIOD.multipliedBy(2));
            sleepUntil(lastDueTime.plus(RECOVERY_TIME));
            assertThat(schedule.getStatus().overdue()).isTrue();
            recoveries.forEach(Runnable::run);
            sleepUntil(lastDueTime.plus(RECOVERY_TIME.multipliedBy(2)));
            assertCommittedRuns(dueTime, lastDueTime);
        });
    }

    /** Passes the first due time to {@code scenario}. */
    private void runWithSchedule(Consumer<Instant> scenario) {
        scripted.runScenario(() -> {
            scripted.importer.appendRows(300);
            scenario.accept(schedule.setSchedule("*/5 * * * *").nextDueTime());
        });
    }

    private void assertCommittedRuns(Instant... expectedDueTimes) {
        assertThat(schedule.listDueTimes()).containsExactly(expectedDueTimes);
        assertThat(cluster.getCommittedCatalog().builds().values())
                .hasSameSizeAs(expectedDueTimes)
                .allMatch(build -> build.state() == BuildState.COMMITTED);
        // A call to a paused node would last beyond the next due time.
        assertThat(scripted.client
                        .callNode(getLeader(), api -> api.getSchedule(scripted.dataset.getName()))
                        .overdue())
                .isFalse();
    }

    /** Moves all wall clocks by {@code offset} for 20 s, and then waits 20 s on the true clock. */
    private void jumpClocks(Duration offset) {
        for (long offsetMillis : new long[] {offset.toMillis(), 0}) {
            cluster.getNodes().forEach(node -> node.getMachine().setWallClockOffset(offsetMillis));
            scripted.client.sleep(Duration.ofSeconds(20));
        }
    }

    private void sleepUntil(Instant time) {
        scripted.client.sleep(Duration.ofMillis(
                Math.max(0, time.toEpochMilli() - cluster.getClientProcess().getEpochMillis())));
    }

    private SimulatedNode getLeader() {
        return cluster.getNode(
                Objects.requireNonNull(cluster.getLogGroup().findLeader()).getName());
    }

    /** When the leader fails: at the due time, or when the entry that queues the build is proposed or committed. */
    enum FaultPoint {
        DUE_TIME,
        PROPOSAL,
        COMMIT
    }
}
