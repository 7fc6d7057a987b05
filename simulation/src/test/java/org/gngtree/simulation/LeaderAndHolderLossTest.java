package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Counts the work that a rebuild repeats if it loses its leader and two workers of one zone when half of the shards are built. */
class LeaderAndHolderLossTest {
    private static final List<String> LOST_WORKERS = List.of("worker-0", "worker-3");

    private final RowFileScenario scenario = new RowFileScenario(128, 12);
    private final SimulatedCluster cluster = scenario.scripted.cluster;
    private final List<String> builders = new ArrayList<>();
    private final List<String> indexHolders = new ArrayList<>();
    private int scanCount;

    @Test
    void newLeaderScansOnceAndKeepsTheShardsOfLiveWorkers() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.scripted.importer.uploadDistinctRows(15);
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(100));
            cluster.addListener(createListener(scenario.getVersion().shardCount() / 2));

            BuildStatus status =
                    scenario.scripted.builds.awaitBuild(scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));

            assertThat(status.state()).isEqualTo(BuildState.COMMITTED);
            int shardCount = scenario.getVersion().shardCount();
            assertThat(scanCount).isOne();
            assertThat(countLiveWorkers(builders)).as("written row files").isLessThanOrEqualTo(shardCount * 11L / 10);
            assertThat(countLiveWorkers(indexHolders))
                    .as("written indexes")
                    .isLessThanOrEqualTo(3 * shardCount * 115L / 100);
        });
    }

    private static long countLiveWorkers(List<String> workers) {
        return workers.stream().filter(worker -> !LOST_WORKERS.contains(worker)).count();
    }

    private ClusterListener createListener(int faultShardCount) {
        return new ClusterListener() {
            @Override
            public void observeDiskOperation(
                    SimulatedNode node,
                    SimulatedDisk.Operation operation,
                    String fileName,
                    @Nullable SimulatedFile file) {
                if (operation == SimulatedDisk.Operation.RENAME && BlobKind.INDEX.matchesName(fileName)) {
                    indexHolders.add(node.getName());
                } else if (operation == SimulatedDisk.Operation.RENAME && BlobKind.ROWS.matchesName(fileName)) {
                    builders.add(node.getName());
                    if (builders.size() == faultShardCount) {
                        scenario.scripted.client.startTask(LeaderAndHolderLossTest.this::killNodes);
                    }
                }
            }

            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                scanCount += committed && command instanceof BuildSources.ReplaceRowFiles ? 1 : 0;
            }
        };
    }

    private void killNodes() {
        LOST_WORKERS.forEach(name -> cluster.getNode(name).getMachine().killProcess());
        Objects.requireNonNull(cluster.getLogGroup().findLeader()).killProcess();
    }
}
