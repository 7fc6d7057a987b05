package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.lease.WorkerMajority;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.check.LeaseMonitor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when a node keeps its read lease and when it loses it, on three coordinators and five workers unless stated. */
class ReadLeaseTest {
    private static final Duration LEASE = Duration.ofMinutes(2);
    private static final Duration LONG_OUTAGE = Duration.ofMinutes(5);
    private static final String DATASET = "dataset";
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[2], 5);

    private ScriptedCluster scripted = new ScriptedCluster();
    private SimulatedCluster cluster;
    private Client client;
    private long buildId;

    @Test
    void minorityRefusesEveryReadAtOnceUntilItIsConnectedAgain() {
        runWithVersion(() -> {
            String[] minority = {
                "worker-0", "worker-1", cluster.getLogGroup().findLeader().getName()
            };
            Runnable healing = cutOffNodes(minority);
            client.sleep(LEASE);

            long startNanos = cluster.getLoop().getNowNanos();
            Arrays.stream(minority).forEach(this::assertNoLease);
            assertThat(Duration.ofNanos(cluster.getLoop().getNowNanos() - startNanos))
                    .isLessThan(Duration.ofSeconds(1));
            assertReads("worker-2");

            healing.run();
            client.sleep(Duration.ofSeconds(15));
            Arrays.stream(minority).forEach(this::assertReads);
        });
    }

    @Test
    void majorityOfTheWorkersAnswersWithoutCoordinatorsButARestartedWorkerDoesNotCount() {
        runWithVersion(() -> {
            stopCoordinators();
            getMachine("worker-3").cutPower();
            getMachine("worker-4").getProcess().pauseProcess();
            assertLeasesDuring(LONG_OUTAGE, List.of("worker-0", "worker-1", "worker-2"));
            assertReads("worker-0");

            getMachine("worker-2").killProcess();
            cluster.startNode(cluster.getNode("worker-2"));
            client.sleep(Duration.ofSeconds(10));
            assertThat(getStatus("worker-2").readLeaseSeconds()).isZero();
            client.sleep(LEASE.minusSeconds(10));
            assertNoLease("worker-0");

            getMachine("worker-4").getProcess().resumeProcess();
            client.sleep(Duration.ofSeconds(15));
            assertReads("worker-0");
        });
    }

    @Test
    void leaderRenewsWithoutAMajorityOfTheWorkers() {
        runWithVersion(() -> {
            cutOffNodes("worker-1", "worker-2", "worker-3", "worker-4");
            assertLeasesDuring(LONG_OUTAGE, List.of("worker-0", "coordinator-0", "coordinator-1"));
        });
    }

    @Test
    void onePeerWithALeaseSuffices() {
        runWithVersion(() -> {
            cluster.getNetwork()
                    .addPartition((source, target) -> source.equals("worker-0") != target.equals("worker-0")
                            && !List.of(source, target).contains("worker-1"));
            publishVersion();
            assertLeasesDuring(LONG_OUTAGE, List.of("worker-0"));
        });
    }

    /** The worker receives every grant, but no catalog update. */
    @Test
    void grantTakesNoEffectBeforeItsRevisionIsApplied() {
        runWithVersion(() -> {
            for (String method : List.of("leader.sync", "catalog.fetch")) {
                cluster.getNetwork().delayCalls("worker-0"::equals, method, Duration.ofDays(1));
            }
            publishVersion();
            client.sleep(LEASE);
            assertNoLease("worker-0");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"leader.lease", "lease.get"})
    void replyThatWaitsDuringAPauseRenewsNothing(String renewalMethod) {
        runWithVersion(() -> {
            if (renewalMethod.equals("lease.get")) {
                stopCoordinators();
            }
            SimulatedProcess process = getMachine("worker-0").getProcess();
            long lastPauseNanos = cluster.getLoop().getNowNanos() + LEASE.toNanos();
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (reply
                            && method.equals(renewalMethod)
                            && target.getName().equals("worker-0")
                            && cluster.getLoop().getNowNanos() < lastPauseNanos) {
                        process.pauseProcess();
                    }
                }
            });
            scripted.convergence.waitUntilResolved("pause", () -> process.isRunning() ? "no renewal" : null);
            client.sleep(LEASE);
            cutOffNodes("worker-0");
            process.resumeProcess();
            assertNoLease("worker-0");
        });
    }

    @Test
    void firstReadAfterALongPauseOrAClockJumpWaitsForTheRenewal() {
        runWithVersion(() -> {
            getMachine("worker-0").getProcess().pauseProcess();
            client.sleep(LONG_OUTAGE);
            getMachine("worker-0").getProcess().resumeProcess();
            assertReads("worker-0");

            for (long hourCount : new long[] {5, -5, 0}) {
                cluster.getNodes()
                        .forEach(node -> node.getMachine()
                                .setWallClockOffset(Duration.ofHours(hourCount).toMillis()));
                assertReads("worker-0");
                client.sleep(LEASE);
                assertReads("worker-0");
            }
        });
    }

    @Test
    void suspendedMachineLosesItsLeaseAlthoughItsMonotonicClockStops() {
        runWithVersion(() -> {
            SimulatedProcess process = getMachine("worker-0").getProcess();
            cutOffNodes("worker-0");
            process.pauseProcess();
            process.setClockRate(0);
            client.sleep(LEASE);
            process.setClockRate(1);
            process.resumeProcess();
            assertNoLease("worker-0");
        });
    }

    @Test
    void slowClockAndBackwardJumpDoNotExtendAFreshLease() {
        runWithVersion(() -> {
            stopCoordinators();
            client.sleep(LEASE);
            double previousSeconds;
            do {
                previousSeconds = getStatus("worker-0").readLeaseSeconds();
                client.sleep(Duration.ofMillis(100));
            } while (getStatus("worker-0").readLeaseSeconds() < previousSeconds);
            cutOffNodes("worker-0");
            getMachine("worker-0").getProcess().setClockRate(0.9);
            getMachine("worker-0").setWallClockOffset(Duration.ofDays(-1).toMillis());
            client.sleep(LEASE);
            assertNoLease("worker-0");
        });
    }

    /** Three of five workers are cut off and renew each other, while the rest of the cluster grows to four of seven. */
    @Test
    void addedWorkersFormNoMajorityUntilTheEarlierOnesKnowThem() {
        runWithVersion(() -> {
            Runnable healing = cutOffNodes("worker-0", "worker-1", "worker-2");
            cluster.addWorker("zone-0");
            cluster.addWorker("zone-0");
            client.sleep(Duration.ofSeconds(30));
            publishVersion();
            assertLeasesDuring(LONG_OUTAGE, List.of("worker-0", "worker-6"));
            Set<String> connected = Set.of("worker-3", "worker-4", "worker-5", "worker-6");
            assertThat(WorkerMajority.isReached(cluster.getCommittedCatalog(), connected::contains))
                    .isFalse();

            healing.run();
            scripted.convergence.waitUntilResolved(
                    "joins-confirmed",
                    () -> WorkerMajority.isReached(cluster.getCommittedCatalog(), connected::contains)
                            ? null
                            : "unconfirmed");
        });
    }

    @Test
    void majorityShrinksWithRemovedWorkers() {
        runWithVersion(() -> {
            for (String name : List.of("worker-3", "worker-4")) {
                cutOffNodes(name);
                client.sleep(Duration.ofSeconds(30));
                client.runWithRetries("remove", api -> api.removeNode(name, name));
            }
            client.sleep(Duration.ofSeconds(30));
            stopCoordinators();
            getMachine("worker-2").cutPower();
            assertLeasesDuring(LONG_OUTAGE, List.of("worker-0", "worker-1"));
            assertNoLease("worker-4");
        });
    }

    /** If each node polled all workers every 20 s, each would make five calls per second. */
    @Test
    void callsPerNodeDoNotGrowWithTheCluster() {
        scripted = new ScriptedCluster(Integer.getInteger("gngtree.lease.workers", 100), 1);
        runScenario(() -> {
            Map<String, Integer> callCounts = new TreeMap<>();
            client.sleep(Duration.ofSeconds(10));
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    callCounts.merge(method, reply ? 0 : 1, Integer::sum);
                }
            });
            List<String> workers = cluster.getCommittedCatalog().listWorkers();
            double nodeSeconds = (double) cluster.getNodes().size() * LEASE.toSeconds();
            assertLeasesDuring(LEASE, workers);
            System.out.println("Calls in 120 s with a leader: " + callCounts);
            assertThat(callCounts.get("leader.lease") / nodeSeconds).isLessThan(0.1);
            assertThat(callCounts).doesNotContainKey("lease.get");

            stopCoordinators();
            callCounts.clear();
            assertLeasesDuring(LEASE, workers);
            System.out.println("Calls in 120 s without a leader: " + callCounts);
            assertThat(callCounts.get("lease.get") / nodeSeconds).isLessThan(1);

            int majorityCount = workers.size() / 2 + 1;
            workers.stream()
                    .skip(majorityCount)
                    .forEach(name -> getMachine(name).cutPower());
            callCounts.clear();
            assertLeasesDuring(LEASE, workers.subList(0, majorityCount));
            System.out.println("Calls in 120 s with the smallest majority: " + callCounts);
            assertThat(callCounts.get("lease.get") / nodeSeconds).isLessThan(1);
        });
    }

    /** Faults that outlast a lease overlap at random while versions are published, and {@link LeaseMonitor} checks all nodes. */
    @Test
    void noOutdatedNodeHasALeaseUnderRandomLongFaults() {
        long outdatedSampleCount = LongStream.rangeClosed(1, Long.getLong("gngtree.lease.seeds", 8))
                .map(this::runRandomFaults)
                .sum();
        System.out.println("Samples of outdated nodes: " + outdatedSampleCount);
        assertThat(outdatedSampleCount).isPositive();
    }

    private long runRandomFaults(long seed) {
        List<FaultKind> kinds = List.of(
                FaultKind.TWO_WAY_PARTITION,
                FaultKind.ONE_WAY_PARTITION,
                FaultKind.PARTIAL_PARTITION,
                FaultKind.LONG_PAUSE,
                FaultKind.POWER_LOSS,
                FaultKind.EMPTY_DISK,
                FaultKind.LOSS_AND_DELAY,
                FaultKind.CLOCK_JUMP,
                FaultKind.ADD_WORKER,
                FaultKind.REPLACE_WORKER);
        scripted =
                new ScriptedCluster(new EventLoop(seed, null), NodeFactory.PRODUCTION, scripted.cluster.getShape(), 2);
        runWithVersion(() -> {
            Faults faults = new Faults(cluster);
            for (int step = 0; step < 20; step++) {
                faults.injectFault(cluster.getRandom().drawElement(kinds), client.drawNode())
                        .ifPresent(recovery -> client.startTask(() -> {
                            client.sleepBetween(Duration.ofMinutes(1), Duration.ofMinutes(8));
                            recovery.run();
                        }));
                client.drawNode()
                        .getMachine()
                        .getProcess()
                        .setClockRate(cluster.getRandom().nextDouble(0.9, 1.1));
                client.startTask(() -> Tasks.tryAction("Publishing", () -> publishVersion(client.drawNode())));
                client.sleepBetween(Duration.ofSeconds(5), Duration.ofMinutes(2));
            }
        });
        return cluster.getTrace().getCounters().getOrDefault(LeaseMonitor.OUTDATED_COUNTER, 0L);
    }

    private void runScenario(Runnable scenario) {
        cluster = scripted.cluster;
        client = scripted.client;
        LeaseMonitor.startMonitor(cluster);
        scripted.runUnchecked(scenario);
    }

    private void runWithVersion(Runnable scenario) {
        runScenario(() -> {
            scripted.importer.uploadDistinctRows(200);
            buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.builds.awaitBuild(buildId);
            scenario.run();
        });
    }

    private void publishVersion() {
        publishVersion(cluster.getNode("worker-4"));
    }

    /** A rollback publishes a version without any worker's files. */
    private void publishVersion(SimulatedNode node) {
        long version = cluster.getCommittedCatalog()
                .requireDataset(DATASET)
                .versions()
                .getFirst()
                .number();
        client.callNode(node, api -> api.rollBackDataset(DATASET, version, false, null));
    }

    private Runnable cutOffNodes(String... names) {
        Set<String> side = Set.of(names);
        return cluster.getNetwork().addPartition((source, target) -> side.contains(source) != side.contains(target));
    }

    private void stopCoordinators() {
        cluster.listNodes(node -> !node.isWorker())
                .forEach(node -> node.getMachine().cutPower());
    }

    private Machine getMachine(String name) {
        return cluster.getNode(name).getMachine();
    }

    private NodeStatus getStatus(String name) {
        return cluster.getNode(name).findApi().getNodeStatus();
    }

    private void assertLeasesDuring(Duration duration, List<String> names) {
        for (long second = 0; second < duration.toSeconds(); second++) {
            client.sleep(Duration.ofSeconds(1));
            assertThat(names).map(this::getStatus).allMatch(NodeStatus::ready);
        }
    }

    private void assertReads(String name) {
        listReads()
                .forEach(read ->
                        assertThat(client.callNode(cluster.getNode(name), read)).isNotNull());
        assertThat(getStatus(name).ready()).isTrue();
    }

    private void assertNoLease(String name) {
        for (Function<ClusterApi, Object> read : listReads()) {
            assertThatThrownBy(() -> client.callNode(cluster.getNode(name), read))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                    .hasMessageContaining(name + " has no read lease");
        }
        assertThat(getStatus(name).ready()).isFalse();
        assertThat(getStatus(name).readLeaseSeconds()).isZero();
    }

    private List<Function<ClusterApi, Object>> listReads() {
        QueryBatchRequest batch = QueryBatchRequest.create(List.of(QUERY));
        return List.of(
                api -> api.runQuery(DATASET, QUERY),
                api -> api.runQueryBatch(DATASET, batch),
                api -> api.runScan(DATASET, QUERY),
                api -> api.runScanBatch(DATASET, batch),
                api -> api.getRow(DATASET, 7),
                api -> api.getTreeNode(DATASET, null, null, null),
                api -> api.getBuildProfile(buildId));
    }
}
