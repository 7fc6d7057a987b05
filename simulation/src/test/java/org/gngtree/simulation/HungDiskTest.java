package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.api.BuildState;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The disk of a running worker stops completing operations, without reporting an error. */
class HungDiskTest {
    private final ScriptedCluster scripted = new ScriptedCluster();

    @Test
    void buildAvoidsTheWorker() {
        scripted.runScenario(() -> {
            createChunkHolder().getMachine().hangDisk();
            scripted.client.sleep(Duration.ofSeconds(45));

            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.client.sleep(Duration.ofMinutes(1));

            assertThat(scripted.builds.getStatus(buildId).state()).isEqualTo(BuildState.COMMITTED);
        });
    }

    @Test
    void replicaIsRecreatedAndTheWorkerRejoinsWhenItsDiskResponds() {
        scripted.runScenario(() -> {
            SimulatedNode holder = createChunkHolder();
            Runnable resumeDisk = holder.getMachine().hangDisk();
            scripted.client.sleep(Duration.ofMinutes(3));

            assertThat(scripted.findFirstChunk().replicas()).hasSize(3).doesNotContain(holder.getName());

            resumeDisk.run();
            scripted.convergence.awaitNodes();
            scripted.convergence.awaitStorage();
        });
    }

    private SimulatedNode createChunkHolder() {
        scripted.importer.uploadFiles(1000, false);
        scripted.convergence.awaitStorage();
        return scripted.listHolders(scripted.findFirstChunk()).getFirst();
    }
}
