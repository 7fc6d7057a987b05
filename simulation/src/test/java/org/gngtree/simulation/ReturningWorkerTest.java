package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A removed worker returns with the only intact copy of an input chunk, which must become a replica again. */
class ReturningWorkerTest {
    private final ScriptedCluster scripted = new ScriptedCluster();

    @Test
    void adoptsACopyOfAChunkWithoutReplicas() {
        scripted.runScenario(() -> {
            List<SimulatedNode> holders = importChunk();
            removeWorkers(holders);
            assertThat(scripted.findFirstChunk().replicas()).isEmpty();

            scripted.readmitNode(holders.getFirst());
            holders.subList(1, holders.size()).forEach(scripted.cluster::retireNode);

            checkInputIsRestored();
        });
    }

    @Test
    void adoptsACopyOfAChunkWhoseReplicasAreLost() {
        scripted.runScenario(() -> {
            scripted.readmitNode(removeLastIntactHolder());

            checkInputIsRestored();
        });
    }

    @Test
    void keepsTheCopyWhileNoLeaderCanAdoptIt() {
        scripted.runScenario(() -> {
            SimulatedNode holder = removeLastIntactHolder();
            List<SimulatedNode> coordinators = scripted.cluster.listNodes(node -> !node.isWorker());
            scripted.readmitNode(holder);
            while (!scripted.cluster.getCommittedCatalog().members().containsKey(holder.getName())) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            coordinators.forEach(coordinator -> coordinator.getMachine().killProcess());
            scripted.client.sleep(Duration.ofMinutes(5));
            coordinators.forEach(scripted.cluster::startNode);

            checkInputIsRestored();
        });
    }

    private List<SimulatedNode> importChunk() {
        scripted.importer.uploadFiles(1000, false);
        scripted.convergence.awaitStorage();
        return scripted.listHolders(scripted.findFirstChunk());
    }

    private SimulatedNode removeLastIntactHolder() {
        SimulatedNode holder = importChunk().getFirst();
        removeWorkers(List.of(holder));
        Blob chunk = scripted.findFirstChunk();
        for (SimulatedNode worker : scripted.cluster.listNodes(node -> node.isWorker() && !node.equals(holder))) {
            worker.getMachine().killProcess();
            worker.getMachine().getDisk().destroyFile(chunk.name());
            scripted.cluster.startNode(worker);
        }
        scripted.client.sleep(Duration.ofSeconds(10));
        return holder;
    }

    private void removeWorkers(List<SimulatedNode> workers) {
        workers.forEach(worker -> worker.getMachine().killProcess());
        scripted.client.sleep(Duration.ofSeconds(10));
        workers.forEach(worker ->
                scripted.client.runWithRetries("remove", api -> api.removeNode(worker.getName(), worker.getName())));
    }

    private void checkInputIsRestored() {
        scripted.convergence.awaitStorage();
        assertThat(scripted.builds
                        .awaitBuild(scripted.builds.submitBuild(scripted.dataset))
                        .state())
                .isEqualTo(BuildState.COMMITTED);
    }
}
