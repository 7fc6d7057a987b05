package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A new leader repeats steps of a running build, which its status must not show as a regress. */
class BuildPhaseTest {
    private static final List<String> PHASES =
            List.of("queued", "scan", "train", "partition", "shards", "commit", "activate", "committed");

    private final ScriptedCluster scripted = new ScriptedCluster();

    @Test
    void phaseNeverGoesBackAfterTheLeaderIsKilled() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(5000, false);
            scripted.cluster
                    .listNodes(SimulatedNode::isWorker)
                    .forEach(worker -> worker.getMachine().setDiskSlowdown(100));
            long buildId = scripted.builds.submitBuild(scripted.dataset);

            List<String> phases = new ArrayList<>();
            recordPhasesUntil(buildId, "shards", phases);
            scripted.cluster.getLogGroup().findLeader().killProcess();
            recordPhasesUntil(buildId, "committed", phases);

            assertThat(phases).isSortedAccordingTo(Comparator.comparing(PHASES::indexOf));
        });
    }

    private void recordPhasesUntil(long buildId, String lastPhase, List<String> phases) {
        scripted.convergence.runWithDeadline("phase-" + lastPhase, () -> {
            while (!phases.contains(lastPhase)) {
                scripted.client.sleep(Duration.ofMillis(10));
                String phase = scripted.cluster
                        .getCommittedCatalog()
                        .requireBuild(buildId)
                        .progress()
                        .phase();
                if (phases.isEmpty() || !phases.getLast().equals(phase)) {
                    phases.add(phase);
                }
            }
        });
    }
}
