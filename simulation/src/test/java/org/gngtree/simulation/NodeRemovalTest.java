package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Checks which nodes can be removed, and what a removal does to a node that returns. */
class NodeRemovalTest {
    private ScriptedCluster scripted = new ScriptedCluster();

    /** A removal is repeated with its idempotency key at each stage of a worker's return under the same name. */
    @Test
    void duplicateDoesNotRemoveAWorkerThatRegisteredAgain() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            SimulatedNode worker =
                    scripted.cluster.listNodes(SimulatedNode::isWorker).getFirst();
            stopWorker(worker);
            removeNode(worker, "first");
            removeNode(worker, "first");
            assertThat(isMember(worker)).isFalse();
            assertThatThrownBy(() -> removeNode(worker, "second")).hasMessageContaining("does not exist");

            scripted.readmitNode(worker);
            scripted.convergence.awaitNodes();
            removeNode(worker, "first");
            assertThatThrownBy(() -> removeNode(worker, "third")).hasMessageContaining("still running");

            stopWorker(worker);
            removeNode(worker, "first");
            assertThat(isMember(worker)).isTrue();
            assertThatThrownBy(() -> removeNode(
                            scripted.cluster.listNodes(SimulatedNode::isWorker).getLast(), "first"))
                    .hasMessageContaining("already used for removing " + worker.getName());

            assertThatThrownBy(() -> removeNode(worker, "second")).hasMessageContaining("does not exist");
            assertThatThrownBy(() -> removeNode(worker, "third")).hasMessageContaining("still running");
            assertThat(isMember(worker)).isTrue();

            removeNode(worker, "fourth");
            assertThat(isMember(worker)).isFalse();
        });
    }

    @Test
    void readmissionOfAStoppedWorkerCanBeRepeated() {
        scripted.runUnchecked(() -> {
            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            stopWorker(worker);
            removeNode(worker, "first");

            for (int attempt = 0; attempt < 3; attempt++) {
                scripted.client.callNode(scripted.cluster.getNode("worker-1"), api -> {
                    api.addNode(worker.getName(), "add");
                    return true;
                });
                scripted.client.sleep(Duration.ofSeconds(10));
            }

            scripted.cluster.startNode(worker);
            scripted.convergence.awaitNodes();
            assertThat(isMember(worker)).isTrue();
        });
    }

    @Test
    void removedWorkerRegistersOnlyAfterItsReadmission() {
        Map<String, ClusterNode> nodes = new HashMap<>();
        scripted = new ScriptedCluster(createFactory(nodes::put));
        scripted.runUnchecked(() -> {
            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            stopWorker(worker);
            removeNode(worker, "first");
            scripted.readmitNode(worker);
            scripted.convergence.awaitNodes();
            assertThat(nodes.get("worker-0").getReplacementNotice()).isNotDone();

            stopWorker(worker);
            removeNode(worker, "second");
            // This repeats the idempotency key of the first readmission.
            scripted.readmitNode(worker);
            scripted.client.sleep(Duration.ofMinutes(1));
            assertThat(isMember(worker)).isFalse();
            assertThat(worker.findApi().getNodeStatus().catalogRevision()).isZero();
            assertThat(nodes.get("worker-0").getReplacementNotice().getNow("")).contains("gngtree node add worker-0");
        });
    }

    /** The partition stands for the worker's refusal of a readmitted leader. */
    @Test
    void restartedWorkerLearnsOfAReadmissionWithoutReachingTheLeader() {
        AtomicReference<Revocations> stored = new AtomicReference<>(Revocations.NONE);
        scripted = new ScriptedCluster(createFactory((name, node) -> {
            if (name.equals("worker-0")) {
                node.getRevocationTracker().trackFrom(stored.get(), stored::set);
            }
        }));
        scripted.runUnchecked(() -> {
            SimulatedNode removed = scripted.cluster.getNode("worker-1");
            stopWorker(removed);
            removeNode(removed, "key");
            stopWorker(scripted.cluster.getNode("worker-0"));
            scripted.readmitNode(removed);
            assertThat(stored.get().checkNode("worker-1", 0)).isPresent();

            String leader = scripted.cluster.getLogGroup().findLeader().getName();
            scripted.cluster
                    .getNetwork()
                    .addPartition((source, target) -> List.of(source, target).containsAll(List.of("worker-0", leader)));
            scripted.cluster.startNode(scripted.cluster.getNode("worker-0"));
            scripted.convergence.waitUntilResolved(
                    "readmission-spreads",
                    () -> stored.get().checkNode("worker-1", 0).orElse(null));
        });
    }

    @Test
    void runningLeaderOfThreeCoordinatorsIsNotRemoved() {
        scripted.runUnchecked(() -> {
            SimulatedNode leader = scripted.cluster.getNode(scripted.client
                    .callWithRetries("status", api -> api.getClusterStatus())
                    .leader());

            assertThatThrownBy(() -> removeNode(leader, "first")).hasMessageContaining("still running");

            assertThat(isMember(leader)).isTrue();
        });
    }

    /** A simulated coordinator keeps running after its removal, and tries to register. */
    @Test
    void onlyOneOfTwoCoordinatorsIsRemovedWhileItRuns() {
        scripted.runUnchecked(() -> {
            List<SimulatedNode> coordinators = scripted.cluster.listNodes(node -> !node.isWorker());
            assertThatThrownBy(() -> removeNode(coordinators.get(2), "first")).hasMessageContaining("still running");
            scripted.cluster.retireNode(coordinators.get(2));
            scripted.client.sleep(Duration.ofSeconds(20));
            removeNode(coordinators.get(2), "second");
            String leader = scripted.client
                    .callNode(coordinators.getFirst(), api -> api.getClusterStatus())
                    .leader();
            SimulatedNode follower = coordinators.get(leader.equals("coordinator-0") ? 1 : 0);

            removeNode(follower, "third");

            scripted.client.sleep(Duration.ofSeconds(20));
            assertThat(isMember(follower)).isFalse();
            scripted.cluster.retireNode(follower);
            assertThatThrownBy(() -> removeNode(scripted.cluster.getNode(leader), "fourth"))
                    .hasMessageContaining("only voter");
        });
    }

    /** The simulated log refuses to add a voter that it has removed. */
    @Test
    void failedAdditionOfAVoterReportsTheErrorOfTheLeader() {
        scripted.runUnchecked(() -> {
            String leader = scripted.client
                    .callWithRetries("status", api -> api.getClusterStatus())
                    .leader();
            String follower = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
            scripted.cluster.getLogGroup().removeMember(follower);

            for (SimulatedNode node : scripted.cluster.listNodes(SimulatedNode::isWorker)) {
                assertThatThrownBy(() -> scripted.client.callNode(node, api -> {
                            api.addNode(follower, null);
                            return true;
                        }))
                        .hasMessage(follower + " is not a voter yet: the log model adds no voters");
            }
        });
    }

    private static NodeFactory createFactory(BiConsumer<String, ClusterNode> actionBeforeStart) {
        return (descriptor, settings, runtime, log) -> {
            ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
            actionBeforeStart.accept(descriptor.name(), node);
            node.start();
            return node.getApi();
        };
    }

    private void stopWorker(SimulatedNode worker) {
        worker.getMachine().killProcess();
        scripted.client.sleep(Duration.ofSeconds(10));
    }

    private void removeNode(SimulatedNode node, String idempotencyKey) {
        scripted.client.runWithRetries("remove", api -> api.removeNode(node.getName(), idempotencyKey));
    }

    private boolean isMember(SimulatedNode node) {
        return scripted.cluster.getCommittedCatalog().members().containsKey(node.getName());
    }
}
