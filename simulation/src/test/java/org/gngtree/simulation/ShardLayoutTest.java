package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.gngtree.api.BuildState;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;

/** The catalog keeps a build's layout for exactly as long as files can have the names that it defines. Trees are compared with a local build. */
class ShardLayoutTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void newLeaderKeepsTheLayoutAlthoughABuilderIsLost() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            long buildId = startShards();
            ShardLayout layout = getLayouts().get(buildId);
            assertThat(layout.builders()).contains("worker-1");

            cluster.getNode("worker-1").getMachine().killProcess();
            cluster.getLogGroup().findLeader().killProcess();

            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            assertThat(getLayouts()).containsEntry(buildId, layout);
            assertThat(scenario.getVersion().shardCount())
                    .isEqualTo(layout.builders().size());
            scenario.requireAnswers();
        });
    }

    @Test
    void layoutEndsWithItsVersionOrItsCancelledBuild() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            long retainedId = scenario.getVersion().buildId();
            assertThat(getLayouts()).containsOnlyKeys(retainedId);

            scripted.builds.cancelBuild(startShards());

            assertThat(getLayouts()).containsOnlyKeys(retainedId);
        });
    }

    /** Returns the id of a build that has its layout, and whose shards are delayed. */
    private long startShards() {
        cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(5));
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        scripted.convergence.waitUntilResolved(
                "layout-is-saved", () -> getLayouts().containsKey(buildId) ? null : "it is missing");
        return buildId;
    }

    private Map<Long, ShardLayout> getLayouts() {
        return cluster.getCommittedCatalog().shardLayouts();
    }
}
