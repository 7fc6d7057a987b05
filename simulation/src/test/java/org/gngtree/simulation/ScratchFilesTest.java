package org.gngtree.simulation;

import java.time.Duration;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A sort runs on a thread of its own, and can therefore finish after its build has ended. */
class ScratchFilesTest {
    /** A unit of background work then takes about 20 s. */
    private static final int SLOWDOWN = 20_000;

    private final RowFileScenario scenario = new RowFileScenario(2, 4);
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    /** The other replicas begin to sort the partitions of a worker that dies in phase shards. */
    @Test
    void cancelledBuildLeavesNoScratchFile() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            // The reply to the submission may come after the end of the build.
            scripted.client.startTask(() -> scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
            while (scenario.getCallCount("build.shard") == 0) {
                scripted.client.sleep(Duration.ofNanos(100_000));
            }
            long buildId = cluster.getCommittedCatalog()
                    .findActiveBuild()
                    .orElseThrow()
                    .id();
            SimulatedNode victim = cluster.getNode("worker-0");
            victim.getMachine().killProcess();
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(SLOWDOWN));
            scripted.client.sleep(Duration.ofSeconds(1));
            scripted.client.runWithRetries("cancel", api -> api.cancelBuild(buildId, "key"));

            scripted.client.sleep(Duration.ofMinutes(2));
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(1));
            cluster.startNode(victim);
            scripted.convergence.awaitStorage();
        });
    }
}
