package org.gngtree.simulation;

import java.util.Collections;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Under the plan build_on_each, every replica of an index file has a row file. */
class ReplicaRowFilesTest {
    private final RowFileScenario scenario = new RowFileScenario(2, 3);
    private final ScriptedCluster scripted = scenario.scripted;

    @Test
    void replacedDiskGetsTheRowFilesOfAllItsShards() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            ExecutionPlan plan = new ExecutionPlan(null, null, ExecutionPlan.Replication.BUILD_ON_EACH, null);
            scripted.builds.awaitBuild(
                    scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 32, plan)));
            List<String> rowFileNames = List.copyOf(scenario.listRowFiles().keySet());

            SimulatedNode worker = scripted.cluster.getNode("worker-2");
            worker.getMachine().cutPower();
            worker.getMachine().getDisk().replaceFiles(Collections.emptySortedMap());
            scripted.cluster.startNode(worker);

            scripted.convergence.waitUntilResolved(
                    "row-files-return",
                    () -> rowFileNames.stream()
                            .filter(name -> !scripted.cluster.hasIntactFile(worker.getName(), name))
                            .findFirst()
                            .orElse(null));
        });
    }
}
