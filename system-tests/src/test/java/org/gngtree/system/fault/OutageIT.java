package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.history.Operation;
import org.junit.jupiter.api.Test;

/** Faults on several nodes at once, up to the limits that the guarantees state and beyond them. */
@FaultTest
class OutageIT {
    /** Ratis closes a server that was paused for more than 60 s, and retired files are deleted after 60 s. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(70);

    @Test
    @FullSuiteOnly
    void toleratesLongPauseThatEndsAfterCommit() throws Exception {
        Scenario.runScenario("long_pause", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            List<NodeProcess> paused =
                    List.of(cluster.getLeader(), cluster.getWorkers().getFirst());
            scenario.requireQueries(paused, () -> {
                scenario.awaitMoment(Moment.SHARDS);
                for (NodeProcess node : paused) {
                    node.pauseProcess();
                }
                scenario.logEvent("paused " + paused);
                Thread.sleep(LONG_PAUSE);
                scenario.awaitWrites();
                for (NodeProcess node : paused) {
                    node.resumeProcess();
                }
                scenario.logEvent("resumed " + paused);
                scenario.awaitWrites();
            });
            cluster.startNodes(paused);
        });
    }

    /** Slow disks stretch the build, so that clients see the progress of both leaders in the same build. */
    @Test
    void keepsProgressWhenLeaderChanges() throws Exception {
        Scenario.runScenario("leader_change", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            for (NodeProcess worker : cluster.getWorkers()) {
                worker.getFaults().setSyncDelay(Duration.ofMillis(200));
            }
            for (int round = 0; round < 2; round++) {
                NodeProcess leader = cluster.getLeader();
                scenario.getObserver()
                        .awaitBuild(
                                "a build in the middle of its shards",
                                build -> build.phase().equals("shards") && build.progress() > 0.3);
                leader.killProcess();
                scenario.logEvent("killed " + leader);
                scenario.requireQueries(List.of(leader), scenario::awaitWrites);
                cluster.startNodes(List.of(leader));
            }
            for (NodeProcess worker : cluster.getWorkers()) {
                worker.getFaults().clearFaults();
            }
        });
    }

    /** A change of the waiting reason makes the new leader commit its progress before it has repeated any work. */
    @Test
    @FullSuiteOnly
    void keepsProgressWhenLeaderChangesWhileBuildWaits() throws Exception {
        Scenario.runScenario("leader_change_while_waiting", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            NodeProcess leader = cluster.getLeader();
            for (NodeProcess worker : cluster.getWorkers()) {
                worker.getFaults().setSyncDelay(Duration.ofMillis(200));
            }
            scenario.getObserver()
                    .awaitBuild(
                            "a build in the middle of its shards",
                            build -> build.phase().equals("shards") && build.progress() > 0.3);
            for (NodeProcess worker : cluster.getWorkers()) {
                worker.getFaults().setDiskFull(true);
            }
            scenario.awaitWaitingReason();
            leader.killProcess();
            scenario.logEvent("killed " + leader);
            scenario.requireQueries(List.of(leader), () -> Thread.sleep(Duration.ofSeconds(20)));
            for (NodeProcess worker : cluster.getWorkers()) {
                worker.getFaults().clearFaults();
            }
            cluster.startNodes(List.of(leader));
        });
    }

    @Test
    void losesNothingWhenAllNodesLosePower() throws Exception {
        Scenario.runScenario("total_power_loss", scenario -> {
            for (Moment moment : List.of(Moment.IMPORT, Moment.COMMIT, Moment.ACTIVATE)) {
                scenario.awaitMoment(moment);
                scenario.losePowerEverywhere(moment.name());
                scenario.requireQueries(List.of(), scenario::awaitWrites);
            }
        });
    }

    @Test
    @FullSuiteOnly
    void losesNothingWhenAllNodesAreKilled() throws Exception {
        Scenario.runScenario("total_kill", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.awaitMoment(Moment.SHARDS);
            NodeProcess.killProcesses(cluster.getNodes());
            cluster.startNodes(cluster.getNodes());
        });
    }

    @Test
    void servesQueriesWithoutTwoWorkersOrOneZone() throws Exception {
        Scenario.runScenario("workers_and_zone_down", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            List<NodeProcess> twoReplicas = findShardHolders(scenario).subList(0, 2);
            for (List<NodeProcess> down : List.of(twoReplicas, listZone(cluster, cluster.getLeader()))) {
                killAndRecover(scenario, down);
            }
        });
    }

    /** The killed workers include a builder, so the other replicas of its shards must read from the input chunks. */
    @Test
    @FullSuiteOnly
    void servesQueriesWhenBuildersAreKilledAfterCommit() throws Exception {
        Scenario.runScenario("builders_down", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            for (boolean killsZone : List.of(false, true)) {
                scenario.awaitWrites();
                String rowFiles = scenario.getObserver().getLatestCommit().id() + "-rows-.*";
                List<NodeProcess> builders = cluster.getWorkers().stream()
                        .filter(worker -> !worker.getDisk().listBlobs(rowFiles).isEmpty())
                        .toList();
                List<NodeProcess> down = killsZone ? listZone(cluster, builders.getFirst()) : builders.subList(0, 2);
                killAndRecover(scenario, down);
            }
        });
    }

    @Test
    void servesQueriesWithoutCoordinators() throws Exception {
        Scenario.runScenario("coordinators_down", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.requireQueries(cluster.getCoordinators(), () -> {
                scenario.awaitMoment(Moment.ACTIVATE);
                NodeProcess.killProcesses(cluster.getCoordinators());
                scenario.logEvent("killed all coordinators");
                // Longer than every liveness timeout and the repair delay.
                Thread.sleep(Duration.ofSeconds(35));
            });
            cluster.startNodes(cluster.getCoordinators());
        });
    }

    /** The worker misses as many activations as versions are retained, so the others delete every version that it knows. */
    @Test
    @FullSuiteOnly
    void servesQueriesOnAWorkerThatMissedActivations() throws Exception {
        Scenario.runScenario("missed_activations", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            NodeProcess lagging = cluster.getWorkers().getFirst();
            lagging.pauseProcess();
            scenario.awaitWrites();
            scenario.awaitWrites();
            List<NodeProcess> majority = cluster.getCoordinators().subList(0, 2);
            NodeProcess.killProcesses(majority);
            lagging.resumeProcess();
            scenario.logEvent("killed " + majority + "; resumed " + lagging);
            scenario.requireQueries(majority, () -> Thread.sleep(LONG_PAUSE));
            cluster.startNodes(majority);
        });
    }

    @Test
    void failsExplicitlyWhileAllReplicasAreUnreachable() throws Exception {
        Scenario.runScenario("replicas_unreachable", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.awaitMoment(Moment.SCAN);
            // With one worker left no build can commit, and that worker cannot hold every shard and chunk.
            NodeProcess reachable = cluster.getWorkers().getFirst();
            List<NodeProcess> unreachable =
                    cluster.getWorkers().subList(1, cluster.getWorkers().size());
            cluster.isolateNodes(unreachable);
            scenario.logEvent("isolated " + unreachable);
            Operation query = scenario.queryAllRows(reachable);
            assertThat(query.status())
                    .as("status of %s", query.describeExchange())
                    .isEqualTo(503);
            scenario.awaitWaitingReason();
            cluster.getNetwork().healNetwork();
            scenario.awaitRepair();
        });
    }

    @Test
    @FullSuiteOnly
    void waitsWhileAllWorkerDisksAreFull() throws Exception {
        Scenario.runScenario("all_disks_full", scenario -> {
            List<NodeProcess> workers = scenario.getCluster().getWorkers();
            scenario.requireQueries(List.of(), () -> {
                scenario.awaitMoment(Moment.PARTITION);
                for (NodeProcess worker : workers) {
                    worker.getFaults().setDiskFull(true);
                }
                scenario.awaitWaitingReason();
            });
            for (NodeProcess worker : workers) {
                worker.getFaults().setDiskFull(false);
            }
        });
    }

    private static void killAndRecover(Scenario scenario, List<NodeProcess> down) throws Exception {
        ProcessCluster cluster = scenario.getCluster();
        scenario.requireQueries(down, () -> {
            NodeProcess.killProcesses(down);
            scenario.logEvent("killed " + down);
            assertThat(scenario.queryAllRows(cluster.getNodesExcept(down).getLast())
                            .status())
                    .isEqualTo(200);
            assertThat(scenario.measureAllRows(cluster.getNodesExcept(down).getLast())
                            .status())
                    .isEqualTo(200);
            scenario.awaitWrites();
        });
        cluster.startNodes(down);
        scenario.awaitRepair();
    }

    private static List<NodeProcess> listZone(ProcessCluster cluster, NodeProcess member) {
        return cluster.getNodes().stream()
                .filter(node -> node.getConfiguration()
                        .zone()
                        .equals(member.getConfiguration().zone()))
                .toList();
    }

    /** Returns the workers that store the first shard of the latest committed build. */
    private static List<NodeProcess> findShardHolders(Scenario scenario) {
        String shard = scenario.getObserver().getLatestCommit().id() + "-index-0-.*";
        return scenario.getCluster().getWorkers().stream()
                .filter(worker -> !worker.getDisk().listBlobs(shard).isEmpty())
                .toList();
    }
}
