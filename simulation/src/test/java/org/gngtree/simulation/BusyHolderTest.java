package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.gngtree.api.BuildState;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Replacing a row file makes every worker scan its chunks, which a holder that is only busy must not cause. */
class BusyHolderTest {
    /** A unit of background work takes about three seconds, as on one saturated core. */
    private static final int SLOWDOWN = 3000;

    private final RowFileScenario scenario = new RowFileScenario(128);
    private final SimulatedCluster cluster = scenario.scripted.cluster;

    @Test
    void lossOfOneHolderLeavesTheRowFilesOfBusyOnesInUse() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Set<String> holders = listReplacedHolders(() -> {
                cluster.getNode("worker-0").getMachine().killProcess();
                cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(SLOWDOWN));
            });

            assertThat(holders).containsExactly("worker-0");
        });
    }

    /** Runs a night with {@code fault} after its pass, and returns the workers whose row files it replaced. */
    private Set<String> listReplacedHolders(Runnable fault) {
        Set<String> holders = new TreeSet<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof ShardLayout.SaveShardLayout) {
                    fault.run();
                } else if (command instanceof BuildSources.ReplaceRowFiles replacement) {
                    replacement
                            .shardIndexes()
                            .forEach(index -> holders.add(
                                    scenario.getIndexBlob(index).replicas().getFirst()));
                }
            }
        });
        scenario.scripted.importer.uploadDistinctRows(300);
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        assertThat(scenario.scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(1));
        return holders;
    }
}
