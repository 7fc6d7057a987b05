package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.GenerateRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every coordinator returns with an old disk, which consensus cannot notice. No query may then be answered wrongly. */
class LostHistoryTest {
    private static final String DATASET = "prints";
    private static final int ROW_COUNT = 3000;

    private final ScriptedCluster scripted = new ScriptedCluster();

    @ParameterizedTest(name = "workers restart: {0}")
    @ValueSource(booleans = {false, true})
    void clusterStopsUntilRecoveryIsForced(boolean restartsWorkers) {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            Runnable restoreLog = scripted.cluster.backUpLog();
            BuildStatus lostBuild = generateAndBuild(1);
            Set<String> lostFiles = listVersionFiles();

            restartNodes(node -> restartsWorkers || !node.isWorker(), restoreLog);
            scripted.client.sleep(Duration.ofMinutes(3));

            for (SimulatedNode node : scripted.cluster.getNodes()) {
                assertThatThrownBy(() -> scripted.client.callNode(node, ClusterApi::listDatasets))
                        .hasMessageContaining("--force-recovery");
            }
            assertThat(listVersionFiles()).isEqualTo(lostFiles);

            restartNodes(node -> !node.isWorker(), scripted.cluster.getLogGroup()::forceRecovery);
            scripted.convergence.awaitNodes();
            BuildStatus build = generateAndBuild(2);
            assertThat(build.id()).isNotEqualTo(lostBuild.id());
            assertThat(build.treeDigest()).isNotEqualTo(lostBuild.treeDigest());
        });
    }

    /** The nodes also lose their record of the applied revisions, so the build id is reused while its files exist. */
    @Test
    void reusedBuildIdSharesNoFileWithTheLostBuild() {
        scripted.runUnchecked(() -> {
            Runnable restoreLog = scripted.cluster.backUpLog();
            BuildStatus lostBuild = generateAndBuild(1);
            Set<String> lostFiles = listVersionFiles();

            restartNodes(_ -> true, () -> {
                restoreLog.run();
                for (SimulatedNode node : scripted.cluster.getNodes()) {
                    SimulatedDisk disk = node.getMachine().getDisk();
                    List.copyOf(disk.getFiles().keySet()).stream()
                            .filter(name -> !BlobNames.isBlobName(name))
                            .forEach(disk::destroyFile);
                }
            });
            scripted.convergence.awaitNodes();
            BuildStatus build = generateAndBuild(2);

            assertThat(build.id()).isEqualTo(lostBuild.id());
            assertThat(build.treeDigest()).isNotEqualTo(lostBuild.treeDigest());
            assertThat(scripted.cluster.getCommittedCatalog().blobs().keySet()).doesNotContainAnyElementsOf(lostFiles);
        });
    }

    /** The replacement is a well-formed chunk of the same name and size, so reading it reveals nothing. */
    @Test
    void buildOfOtherRowsThanTheImportedOnesDoesNotCommit() {
        scripted.cluster.getTrace().expectLoggedError("recorded at import");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            Chunk chunk = catalog.requireDataset(DATASET).input().findChunk(0);
            for (SimulatedNode holder : scripted.listHolders(catalog.requireBlob(chunk.blobName()))) {
                scripted.client.callNode(holder, _ -> replaceChunk(holder.getMachine(), chunk));
            }

            BuildStatus build = runBuild();

            assertThat(build.state()).isEqualTo(BuildState.FAILED);
            assertThat(build.error()).contains("recorded at import");
        });
    }

    private static boolean replaceChunk(Machine machine, Chunk chunk) {
        BlobStore store = new BlobStore(machine.getDisk().openFor(machine.getProcess()), machine.getProcess(), 0);
        try (TemporaryFile file = store.createTemporaryFile(0)) {
            file.commitAs(file.writeContents(Scheduler.WorkClass.DISK, output -> {
                ChunkFile.write(output, chunk.blobName(), 4, new float[chunk.rowCount() * 4]);
                return "replacement";
            }));
        }
        SortedMap<String, SimulatedFile> files = machine.getDisk().copyFiles();
        files.put(chunk.blobName(), files.remove("replacement"));
        machine.getDisk().replaceFiles(files);
        return true;
    }

    private void restartNodes(Predicate<SimulatedNode> filter, Runnable whileStopped) {
        List<SimulatedNode> nodes = scripted.cluster.listNodes(filter);
        nodes.forEach(node -> node.getMachine().cutPower());
        whileStopped.run();
        nodes.forEach(scripted.cluster::startNode);
    }

    private BuildStatus generateAndBuild(long seed) {
        generateRows(seed);
        BuildStatus build = runBuild();
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        assertThat(scripted.client
                        .callWithRetries("verify", api -> api.verifyVersion(DATASET, null))
                        .problems())
                .isEmpty();
        return build;
    }

    private void generateRows(long seed) {
        GenerateRequest request = new GenerateRequest(ROW_COUNT, "uniform", seed, 4, null);
        scripted.client.callWithRetries("generate", api -> api.generateDataset(DATASET, request, "rows-" + seed));
    }

    private BuildStatus runBuild() {
        BuildRequest request = new BuildRequest(1L, null, 64);
        BuildStatus status =
                scripted.client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, "build"));
        long buildId = status.id();
        while (!status.state().isFinal()) {
            scripted.client.sleep(Duration.ofMillis(100));
            status = scripted.client.callWithRetries("get build", api -> api.getBuild(buildId));
        }
        return status;
    }

    private Set<String> listVersionFiles() {
        return scripted.cluster.getNodes().stream()
                .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                .filter(name -> BlobKind.INDEX.matchesName(name) || BlobKind.MANIFEST.matchesName(name))
                .collect(Collectors.toSet());
    }
}
