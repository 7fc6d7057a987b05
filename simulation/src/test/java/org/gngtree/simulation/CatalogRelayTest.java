package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Commits large log entries in a cluster of 48 workers, and observes who sends them to whom. */
class CatalogRelayTest {
    private static final int WORKER_COUNT = 48;
    private static final int FAN_OUT = 16;
    private static final int LARGE_MESSAGE_BYTES = 128 << 10;

    private final ScriptedCluster scripted = new ScriptedCluster(WORKER_COUNT, 3);
    private final SimulatedCluster cluster = scripted.cluster;
    private final Random random = new Random(1);
    private final Set<SimulatedNode> servedByLeader = new HashSet<>();
    private final Set<SimulatedNode> servedByWorker = new HashSet<>();

    private final Set<SimulatedNode> failedRelays = new HashSet<>();
    private final Set<SimulatedNode> callersOfFailedRelay = new HashSet<>();

    @Test
    void leaderSendsALargeEntryAndASnapshotToOnlySomeWorkers() {
        scripted.runUnchecked(() -> {
            observeUpdates(_ -> {});
            commitLargeEntry();
            awaitRevision(cluster.listNodes(SimulatedNode::isWorker));
            assertThat(servedByLeader).hasSize(FAN_OUT);
            assertThat(servedByWorker).hasSize(WORKER_COUNT - FAN_OUT);

            List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().killProcess());
            scripted.client.sleep(Duration.ofSeconds(15));
            servedByLeader.clear();
            servedByWorker.clear();
            workers.forEach(cluster::startNode);
            scripted.convergence.awaitNodes();
            awaitRevision(workers);
            assertThat(servedByLeader).hasSize(FAN_OUT);
            assertThat(servedByWorker).hasSize(WORKER_COUNT - FAN_OUT);
        });
    }

    @Test
    void workersWhoseRelayIsKilledStillGetTheEntry() {
        requireEntryAfterRelayFault(relay -> relay.getMachine().killProcess());
    }

    @Test
    void workersWhoseRelayIsPausedStillGetTheEntry() {
        requireEntryAfterRelayFault(relay -> relay.getMachine().getProcess().pauseProcess());
    }

    /** The first worker that the leader serves is the relay of the next {@link #FAN_OUT} that it refers. */
    private void requireEntryAfterRelayFault(Consumer<SimulatedNode> fault) {
        scripted.runUnchecked(() -> {
            observeUpdates(worker -> {
                if (failedRelays.isEmpty()) {
                    failedRelays.add(worker);
                    fault.accept(worker);
                }
            });
            commitLargeEntry();
            awaitRevision(cluster.listNodes(SimulatedNode::isWorker));
            assertThat(callersOfFailedRelay).hasSize(FAN_OUT);
            assertThat(scripted.client
                            .callWithRetries("get status", ClusterApi::getClusterStatus)
                            .nodes())
                    .filteredOn(node -> !failedRelays.contains(cluster.getNode(node.name())))
                    .allMatch(node -> node.alive());
        });
    }

    private void commitLargeEntry() {
        LargeCatalogTest.beginLargeImport(scripted.client, cluster.getNode("coordinator-0"), "other", random);
    }

    private void observeUpdates(Consumer<SimulatedNode> onLeaderUpdate) {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (!reply
                        && failedRelays.contains(target)
                        && Rpc.removeDestination(method).equals("catalog.relay")) {
                    callersOfFailedRelay.add(source);
                }
                if (reply && size >= LARGE_MESSAGE_BYTES && target.isWorker()) {
                    if (source.isWorker()) {
                        servedByWorker.add(target);
                    } else {
                        servedByLeader.add(target);
                        onLeaderUpdate.accept(target);
                    }
                }
            }
        });
    }

    private void awaitRevision(List<SimulatedNode> workers) {
        long revision = cluster.getCommittedCatalog().revision();
        scripted.convergence.waitUntilResolved(
                "revision-applied",
                () -> workers.stream()
                        .filter(worker -> !failedRelays.contains(worker))
                        .filter(worker -> scripted.client
                                        .callNode(worker, ClusterApi::getNodeStatus)
                                        .catalogRevision()
                                < revision)
                        .map(worker -> worker.getName() + " lacks revision " + revision)
                        .findFirst()
                        .orElse(null));
    }
}
