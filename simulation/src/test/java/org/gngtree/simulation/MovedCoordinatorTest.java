package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinators restart, and no worker knows the address of any of them. */
class MovedCoordinatorTest {
    private boolean hasOutdatedAddresses;
    private final ScriptedCluster scripted = new ScriptedCluster(this::startNode);

    /** After the longer delay all workers have timed out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void workersFindTheLeaderThatPollsThem(int startDelaySeconds) {
        scripted.runUnchecked(() -> {
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            scripted.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
            hasOutdatedAddresses = true;

            scripted.cluster.listNodes(node -> !node.isWorker()).forEach(scripted.cluster::startNode);
            scripted.client.sleep(Duration.ofSeconds(startDelaySeconds));
            workers.forEach(scripted.cluster::startNode);
            scripted.client.sleep(Duration.ofSeconds(30));

            // A status read, like a write, is refused until half of the workers have called the leader.
            assertThat(scripted.client.callNode(scripted.cluster.getNode("coordinator-0"), ClusterApi::listDatasets))
                    .isEmpty();
        });
    }

    @Test
    @ExpectedToFail("K175: the leader no longer polls a timed-out worker once half of the workers have called it")
    void lateWorkerFindsTheLeader() {
        scripted.runUnchecked(() -> {
            scripted.convergence.awaitNodes();
            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            worker.getMachine().killProcess();
            scripted.client.sleep(Duration.ofMinutes(1));
            hasOutdatedAddresses = true;

            scripted.cluster.startNode(worker);

            scripted.convergence.awaitNodes();
        });
    }

    /** A worker's own address stands for one at which no coordinator listens. */
    private ClusterApi startNode(
            NodeDescriptor self, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        ClusterSettings outdated = ClusterSettings.createDefault(
                List.of(self.address()), settings.initialWorkerCount(), settings.memoryBytes());
        return NodeFactory.PRODUCTION.startNode(
                self, hasOutdatedAddresses && log == null ? outdated : settings, runtime, log);
    }
}
