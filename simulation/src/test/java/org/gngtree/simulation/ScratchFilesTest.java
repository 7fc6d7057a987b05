package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The sorted rows of a first build. A sort runs on a thread of its own, and can therefore finish after its build has ended. */
class ScratchFilesTest {
    /** A unit of background work then takes about 20 s. */
    private static final int SLOWDOWN = 20_000;

    private final RowFileScenario scenario = new RowFileScenario(2, 4);
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    /** Every replica of every chunk is affected, so the workers must sort again. The tree is compared with a local build. */
    @Test
    void damagedScratchFilesAreWrittenAgain() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            List<SimulatedFile> damagedFiles = new ArrayList<>();
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                    if (committed && command instanceof ShardLayout.SaveShardLayout) {
                        damagedFiles.addAll(listScratchFiles());
                        damagedFiles.forEach(file -> file.invertByte(file.getSize() - 1));
                    }
                }
            });

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            assertThat(damagedFiles).hasSizeGreaterThan(4);
            scenario.requireAnswers();
        });
    }

    private List<SimulatedFile> listScratchFiles() {
        return cluster.listNodes(SimulatedNode::isWorker).stream()
                .flatMap(worker -> worker.getMachine().getDisk().getFiles().entrySet().stream())
                .filter(file ->
                        file.getKey().startsWith("tmp-") && file.getValue().getSize() > 0)
                .map(Map.Entry::getValue)
                .toList();
    }

    @Test
    void sortsEndWithTheirCancelledBuild() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            scripted.client.startTask(() -> scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
            while (listScratchFiles().isEmpty()
                    || cluster.getCommittedCatalog().findActiveBuild().isEmpty()) {
                scripted.client.sleep(Duration.ofNanos(100_000));
            }
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(SLOWDOWN));
            long buildId = cluster.getCommittedCatalog()
                    .findActiveBuild()
                    .orElseThrow()
                    .id();
            scripted.builds.cancelBuild(buildId);
            scripted.client.sleep(Duration.ofSeconds(3));
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(1));
            List<SimulatedFile> createdFiles = new ArrayList<>();
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeDiskOperation(
                        SimulatedNode node,
                        SimulatedDisk.Operation operation,
                        String fileName,
                        @Nullable SimulatedFile file) {
                    if (node.isWorker() && operation == SimulatedDisk.Operation.CREATE) {
                        createdFiles.add(file);
                    }
                }
            });

            scripted.client.sleep(Duration.ofSeconds(30));

            // A write test has one byte.
            assertThat(createdFiles).allMatch(file -> file.getSize() <= 1);
        });
    }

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
