package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ReplaceShards;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts a cluster on shard files of release 0.1.0. Each scenario ends with exact answers, a valid version and no surplus
 * file, and the {@link FileMonitor} requires each converted file to equal the one that the build wrote.
 */
class MigrationTest {
    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final DatasetClient datasets = new DatasetClient(cluster, scripted.dataset);

    MigrationTest() {
        ClusterDowngrade.useFirstIndexFormat(cluster);
    }

    /**
     * A node loses power the first time that the conversion reaches each step: its request, each of a worker's disk
     * operations, the copying of the index file, its reply, and the proposal and commit of its command.
     */
    @ParameterizedTest(name = "the whole cluster loses power: {0}")
    @ValueSource(booleans = {false, true})
    void conversionSurvivesACrashAtEveryStep(boolean stopsAllNodes) {
        scripted.runScenario(() -> {
            buildVersion();
            stopAndDowngrade();
            StepCrasher crasher = new StepCrasher(stopsAllNodes);
            cluster.addListener(crasher);
            for (int second = 0; second < 3600 && !listShards().isEmpty(); second++) {
                startNodes();
                scripted.client.sleep(Duration.ofSeconds(1));
            }
            crasher.isEnabled = false;
            assertThat(listShards()).isEmpty();
            assertThat(crasher.crashedSteps)
                    .contains(
                            "migration.convert request",
                            "migration.convert reply",
                            "blob.fetch request",
                            "blob.fetch reply",
                            "proposal",
                            "commit",
                            "RENAME INDEX",
                            "SYNC_DIRECTORY INDEX",
                            "RENAME ROWS",
                            "SYNC_DIRECTORY ROWS");
            checkConverted();
        });
    }

    @Test
    void unconvertedShardIsRetryableAndOneReplicaSuffices() {
        scripted.runScenario(() -> {
            buildVersion();
            stopAndDowngrade();
            List<SimulatedNode> holders = scripted.listHolders(listShards().getFirst());
            startNodesExcept(holders);
            assertThat(sendFullQuery()).hasValueSatisfying(error -> {
                assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
                assertThat(error).hasMessageContaining("is being converted");
            });

            startNodesExcept(holders.subList(0, 2));
            assertThat(sendFullQuery()).isEmpty();
            checkConverted();
        });
    }

    @ParameterizedTest(name = "damaged replicas: {0}")
    @ValueSource(ints = {2, 3})
    void damagedShardIsConvertedElsewhereOrRebuilt(int damagedCount) {
        scripted.runScenario(() -> {
            buildVersion();
            stopAndDowngrade();
            for (Blob shard : listShards()) {
                scripted.listHolders(shard)
                        .subList(0, damagedCount)
                        .forEach(node -> node.getMachine()
                                .getDisk()
                                .getFiles()
                                .get(shard.name())
                                .invertByte(100));
            }
            checkConverted();
        });
    }

    /** No row file survives its conversion, so the shard files are the only source of the lost rows. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void versionWithLostInputKeepsThreeCopiesOfItsRows(boolean isDeleted) {
        scripted.runScenario(() -> {
            buildVersion();
            stopAndDowngrade();
            Blob chunk = scripted.findFirstChunk();
            // A retried upload can have left a copy on a fourth worker.
            for (SimulatedNode holder :
                    cluster.listNodes(node -> node.getMachine().getDisk().hasIntactFile(chunk.name()))) {
                var disk = holder.getMachine().getDisk();
                if (isDeleted) {
                    disk.destroyFile(chunk.name());
                } else {
                    disk.getFiles().get(chunk.name()).invertByte((int) chunk.size() / 2);
                }
            }
            String drainedWorker = listShards().getFirst().replicas().getFirst();
            new Faults(cluster).destroyRowFiles();

            startNodes();
            awaitConversion();
            scripted.client.runWithRetries("drain", api -> api.setDraining(drainedWorker, true, "key"));
            scripted.convergence.awaitDrain(drainedWorker);
            scripted.client.sleep(Duration.ofMinutes(3));

            List<SimulatedNode> holders = scripted.listHolders(scripted.findFirstChunk());
            assertThat(holders).hasSize(3).allMatch(node -> cluster.hasIntactFile(node.getName(), chunk.name()));
            holders.subList(0, 2).forEach(node -> node.getMachine().killProcess());
            assertThat(sendFullQuery()).isEmpty();
        });
    }

    /** Every node receives every log entry, so one entry per shard overloads the leader of a large cluster. */
    @Test
    void conversionsShareLogEntries() {
        scripted.runScenario(() -> {
            buildVersion();
            buildVersion();
            stopAndDowngrade();
            int shardCount = listShards().size();
            long startRevision = cluster.getCommittedCatalog().revision();

            checkConverted();

            assertThat(cluster.getCommittedCatalog().revision() - startRevision).isLessThanOrEqualTo(shardCount / 3);
        });
    }

    @Test
    void latestVersionIsConvertedFirst() {
        scripted.runScenario(() -> {
            buildVersion();
            long latestBuildId = buildVersion();
            stopAndDowngrade();
            List<Long> convertedBuildIds = new ArrayList<>();
            observeCommits(command -> {
                if (command instanceof ReplaceShards(List<Blob> indexes)) {
                    indexes.forEach(index -> convertedBuildIds.add(BlobNames.getOwnerId(index.name())));
                }
            });
            checkConverted();
            assertThat(convertedBuildIds.getFirst()).isEqualTo(latestBuildId);
            assertThat(convertedBuildIds.getLast()).isLessThan(latestBuildId);
        });
    }

    @ParameterizedTest(name = "the dataset is deleted: {0}")
    @ValueSource(booleans = {false, true})
    void versionThatEndsUnconvertedLeavesNoFiles(boolean deletesDataset) {
        scripted.runUnchecked(() -> {
            // Three holders stay down, and a restarted cluster takes writes only with half of its workers.
            cluster.addWorker(cluster.getNode("worker-0").getDescriptor().zone());
            scripted.convergence.awaitNodes();
            long buildId = buildVersion();
            buildVersion();
            stopAndDowngrade();
            Blob shard = listShards().getFirst();
            startNodesExcept(scripted.listHolders(shard));
            assertThat(BlobNames.getOwnerId(listShards().getFirst().name())).isEqualTo(buildId);
            if (deletesDataset) {
                scripted.client.runWithRetries("delete", api -> api.deleteDataset(scripted.dataset.getName(), "key"));
            } else {
                datasets.setRetention(1);
            }
            startNodes();
            awaitConversion();
            assertThat(cluster.getCommittedCatalog().blobs().keySet())
                    .noneMatch(name -> BlobNames.getOwnerId(name) == buildId);
        });
    }

    @ParameterizedTest(name = "the build has published its version: {0}")
    @ValueSource(booleans = {false, true})
    void buildThatWasRunningFinishes(boolean isPublished) {
        scripted.runScenario(() -> {
            scripted.importer.appendRows(1000);
            CompletableFuture<Boolean> stop = new CompletableFuture<>();
            stop.thenRun(this::stopNodes);
            observeCommits(command -> {
                if (command instanceof BuildCommands.PublishVersion) {
                    stop.complete(true);
                }
            });
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (!isPublished && reply && method.equals("build.shard")) {
                        stop.complete(true);
                    }
                }
            });
            long buildId = scripted.builds.submitBuildWithRowFiles(scripted.dataset);
            while (!stop.isDone()) {
                scripted.client.sleep(Duration.ofSeconds(1));
            }
            stopAndDowngrade();
            assertThat(!listShards().isEmpty()).isEqualTo(isPublished);
            startNodes();
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            checkConverted();
        });
    }

    private long buildVersion() {
        scripted.importer.appendRows(1000);
        return scripted.builds
                .awaitBuild(scripted.builds.submitBuildWithRowFiles(scripted.dataset))
                .id();
    }

    private void stopNodes() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    }

    private void stopAndDowngrade() {
        stopNodes();
        ClusterDowngrade.downgradeCluster(cluster);
    }

    private void startNodes() {
        cluster.getNodes().forEach(cluster::startNode);
    }

    /** Also waits for half of the repair delay. */
    private void startNodesExcept(List<SimulatedNode> stoppedNodes) {
        cluster.listNodes(node -> !stoppedNodes.contains(node)).forEach(cluster::startNode);
        scripted.client.sleep(Duration.ofSeconds(30));
    }

    private List<Blob> listShards() {
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> BlobKind.SHARD.matchesName(blob.name()))
                .toList();
    }

    private void awaitConversion() {
        scripted.convergence.awaitNodes();
        scripted.convergence.waitUntilResolved(
                "shards-converted",
                () -> listShards().isEmpty() ? null : listShards().toString());
        scripted.convergence.awaitStorage();
    }

    private void checkConverted() {
        startNodes();
        awaitConversion();
        assertThat(sendFullQuery()).isEmpty();
        assertThat(datasets.getStatus().versions())
                .isNotEmpty()
                .allMatch(
                        version -> datasets.verifyVersion(version).orElseThrow().valid());
    }

    private Optional<ApiException> sendFullQuery() {
        return scripted.queries.sendQuery(
                cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery(), false, 1);
    }

    private void observeCommits(Consumer<Command> observer) {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed) {
                    observer.accept(command);
                }
            }
        });
    }

    private final class StepCrasher implements ClusterListener {
        private final boolean stopsAllNodes;
        private final Set<String> crashedSteps = new TreeSet<>();
        private boolean isEnabled = true;
        /** The disk operations of each worker since its last request, which number its steps. */
        private final Map<SimulatedNode, Integer> operationCounts = new HashMap<>();

        private final Map<SimulatedProcess, BlobKind> renamedKinds = new HashMap<>();

        StepCrasher(boolean stopsAllNodes) {
            this.stopsAllNodes = stopsAllNodes;
        }

        @Override
        public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
            if (method.equals("migration.convert") || method.equals("blob.fetch")) {
                if (!reply) {
                    operationCounts.put(target, 0);
                }
                countStep(source, method + (reply ? " reply" : " request"));
            }
        }

        @Override
        public void observeDiskOperation(
                SimulatedNode node, SimulatedDisk.Operation operation, String fileName, SimulatedFile file) {
            Integer number = operationCounts.computeIfPresent(node, (_, count) -> count + 1);
            if (number != null && number <= 2 * SimulatedDisk.Operation.values().length) {
                countStep(node, operation + " " + number);
            }
            // Other disk operations shift the numbers, so the commit of each file is also a step of its own.
            if (operation == SimulatedDisk.Operation.RENAME && BlobNames.isBlobName(fileName)) {
                renamedKinds.put(node.getMachine().getProcess(), BlobKind.fromName(fileName));
                countStep(node, operation + " " + BlobKind.fromName(fileName));
            } else if (operation == SimulatedDisk.Operation.SYNC_DIRECTORY
                    && renamedKinds.containsKey(node.getMachine().getProcess())) {
                countStep(
                        node,
                        operation + " " + renamedKinds.remove(node.getMachine().getProcess()));
            }
        }

        @Override
        public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
            if (command instanceof ReplaceShards) {
                countStep(leader, committed ? "commit" : "proposal");
            }
        }

        private void countStep(SimulatedNode node, String step) {
            if (isEnabled && crashedSteps.add(step)) {
                (stopsAllNodes ? cluster.getNodes() : List.of(node))
                        .forEach(stopped -> stopped.getMachine().cutPower());
            }
        }
    }
}
