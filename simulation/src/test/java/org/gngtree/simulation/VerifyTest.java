package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.workload.DatasetClient;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What verification reports about damaged, moving and unreachable files. */
class VerifyTest {
    private final ScriptedCluster scripted = new ScriptedCluster();

    /** Verification takes the rows from the input chunks where it cannot read a row file. */
    @ParameterizedTest(name = "row files are deleted: {0}; after preloading: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void versionWithoutIntactRowFilesIsValid(boolean deletesFiles, boolean awaitsPreloading) {
        DatasetClient datasets = new DatasetClient(scripted.cluster, scripted.dataset);
        scripted.runScenario(() -> {
            scripted.importer.appendRows(1000);
            scripted.builds.awaitBuild(scripted.builds.submitBuildWithRowFiles(scripted.dataset));
            if (awaitsPreloading) {
                scripted.client.sleep(Duration.ofSeconds(30));
            }
            DatasetStatus.Version version = datasets.getStatus().versions().getFirst();
            List<String> rowFileNames = new ArrayList<>();
            for (SimulatedNode node : scripted.cluster.getNodes()) {
                SimulatedDisk disk = node.getMachine().getDisk();
                for (String name : disk.getFiles().keySet().stream()
                        .filter(BlobKind.ROWS::matchesName)
                        .toList()) {
                    rowFileNames.add(name);
                    SimulatedFile file = disk.getFiles().get(name);
                    file.invertByte(file.getSize() / 2);
                    if (deletesFiles) {
                        disk.destroyFile(name);
                    }
                }
            }
            assertThat(rowFileNames).isNotEmpty();

            // One attempt, because a deleted file that an abandoned attempt has noticed is merely absent.
            VerifyReport report = scripted.client.callNode(
                    scripted.client.drawNode(),
                    api -> api.verifyVersion(scripted.dataset.getName(), version.version()));
            assertThat(report)
                    .extracting(VerifyReport::version, VerifyReport::rowCount, VerifyReport::treeDigest)
                    .containsExactly(version.version(), version.rowCount(), version.treeDigest());
            assertThat(report.problems()).isEmpty();
            assertThat(report.damagedReplicas()).isEmpty();
            assertThat(report.valid()).isTrue();
            // A deleted file that the preloader has noticed is merely absent.
            if (awaitsPreloading || !deletesFiles) {
                assertThat(report.damagedCacheFiles()).hasSameSizeAs(rowFileNames);
            }
            // A retried request must list the corrupt files that its first attempt has marked as damaged.
            if (!deletesFiles) {
                assertThat(verifyVersion().damagedCacheFiles()).hasSameSizeAs(rowFileNames);
            }
        });
    }

    @ParameterizedTest(name = "{0} damaged replicas")
    @ValueSource(ints = {1, 3})
    void checksUnindexedInputUnlessAVersionIsNamed(int damagedCount) {
        scripted.runUnchecked(() -> {
            Blob chunk = importUnindexedChunk();
            scripted.listHolders(chunk).subList(0, damagedCount).forEach(holder -> corruptFile(holder, chunk.name()));

            VerifyReport report = verifyDataset(null);

            assertThat(report.damagedReplicas()).hasSize(damagedCount).allMatch(name -> name.startsWith(chunk.name()));
            assertThat(report.problems()).hasSize(damagedCount / 3).allMatch(problem -> problem.contains(chunk.name()));
            assertThat(report.problems()).allMatch(problem -> problem.startsWith("input outside this version: "));
            assertThat(verifyDataset(1L).valid()).isTrue();
        });
    }

    @Test
    void ignoresAnUnindexedFileThatIsRemovedMeanwhile() {
        scripted.runUnchecked(() -> {
            importUnindexedChunk();
            long fileId = scripted.cluster
                    .getCommittedCatalog()
                    .requireDataset(scripted.dataset.getName())
                    .input()
                    .lastFileId();
            scripted.cluster.getNetwork().delayCalls(_ -> true, "verify.files", Duration.ofSeconds(60));
            CompletableFuture<Void> verification = scripted.client.startTask(() -> {
                VerifyReport report = verifyDataset(null);
                assertThat(report.problems()).isEmpty();
                assertThat(report.hasAllReplicas()).isTrue();
            });
            scripted.client.sleep(Duration.ofSeconds(1));

            scripted.client.callWithRetries("remove", api -> api.removeFile(scripted.dataset.getName(), fileId));

            verification.join();
        });
    }

    @Test
    void retryChecksTheNewVersionIfTheLatestIsRetiredMeanwhile() {
        scripted.runUnchecked(() -> {
            importUnindexedChunk();
            new DatasetClient(scripted.cluster, scripted.dataset).setRetention(1);
            Runnable removeDelay =
                    scripted.cluster.getNetwork().delayCalls(_ -> true, "verify.files", Duration.ofSeconds(30));
            CompletableFuture<Void> verification = scripted.client.startTask(() -> {
                VerifyReport report = scripted.client.callWithRetries(
                        "verify", api -> api.verifyVersion(scripted.dataset.getName(), null));
                assertThat(report.version()).isEqualTo(2);
                assertThat(report.valid()).isTrue();
            });
            scripted.client.sleep(Duration.ofSeconds(1));
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            String indexName = catalog.getBuildKey(catalog.requireDataset(scripted.dataset.getName())
                            .requireVersion(1L)
                            .buildId())
                    .getIndexName(0);

            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            scripted.cluster
                    .getNodes()
                    .forEach(node -> node.getMachine().getDisk().destroyFile(indexName));
            removeDelay.run();

            verification.join();
        });
    }

    /** No version had the deleted rows, so they are erased at once. Searches of the version still load the file. */
    @Test
    void listsADamagedReplicaOfAReleasedEditFile() {
        DeletionScenario scenario = new DeletionScenario(scripted);
        scenario.runWithVersion(() -> {
            scenario.importFile("new.csv", 1, _ -> "new");
            scenario.deletePersons("new");
            scenario.awaitErasure();
            Blob file = scripted.cluster
                    .getCommittedCatalog()
                    .requireBlob(scenario.listEdits().getFirst().fileName());
            SimulatedNode holder = scripted.listHolders(file).getFirst();
            corruptFile(holder, file.name());

            assertThat(scripted.client
                            .callNode(holder, api -> api.verifyVersion(DeletionScenario.DATASET, null))
                            .damagedReplicas())
                    .containsExactly(file.name() + " on " + holder.getName());
        });
    }

    private Blob importUnindexedChunk() {
        scripted.importer.uploadFiles(1000, true);
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
        scripted.importer.uploadFiles(10, true);
        Catalog catalog = scripted.cluster.getCommittedCatalog();
        return catalog.requireBlob(catalog.requireDataset(scripted.dataset.getName())
                .input()
                .findChunk(1000)
                .blobName());
    }

    private VerifyReport verifyDataset(@Nullable Long version) {
        return scripted.client.callNode(
                scripted.cluster.getNode("coordinator-0"),
                api -> api.verifyVersion(scripted.dataset.getName(), version));
    }

    @Test
    void waitsForALiveWorkerThatIsFarSlowerThanTheOthers() {
        QueryScenario scenario = new QueryScenario(3);
        scenario.runChecks(() -> scenario.importLine(50, 1), () -> {
            SimulatedNode worker = scenario.cluster.getNode("worker-1");
            String name = scenario.cluster
                    .getCommittedCatalog()
                    .requireDataset(QueryScenario.DATASET)
                    .input()
                    .findChunk(0)
                    .blobName();
            corruptFile(worker, name);
            // About a second per file.
            worker.getMachine().setBackgroundSlowdown(1000);

            assertThat(scenario.callApi(api -> api.verifyVersion(QueryScenario.DATASET, null))
                            .damagedReplicas())
                    .containsExactly(name + " on worker-1");
        });
    }

    @ParameterizedTest(name = "the disk hangs: {0}")
    @ValueSource(booleans = {false, true})
    void namesAWorkerThatIsDown(boolean hangsDisk) {
        runAfterBuild(() -> {
            SimulatedNode holder =
                    scripted.listHolders(scripted.findFirstChunk()).getLast();
            if (hangsDisk) {
                holder.getMachine().setDiskSlowdown(1_000_000);
            } else {
                holder.getMachine().killProcess();
            }

            VerifyReport report = verifyVersion();

            assertThat(report.valid()).isTrue();
            assertThat(report.uncheckedWorkers()).containsExactly(holder.getName());
        });
    }

    @Test
    void listsEveryDamagedReplica() {
        QueryScenario scenario = new QueryScenario(3);
        scenario.runChecks(() -> scenario.importLine(150, 1), () -> {
            SimulatedNode worker = scenario.cluster.getNode("worker-1");
            List.copyOf(worker.getMachine().getDisk().getFiles().keySet()).stream()
                    .filter(BlobKind.CHUNK::matchesName)
                    .forEach(name -> corruptFile(worker, name));

            assertThat(scenario.callApi(api -> api.verifyVersion(QueryScenario.DATASET, null))
                            .damagedReplicas())
                    .hasSize(150);
        });
    }

    @Test
    void listsADamagedCellFile() {
        scripted.runScenario(() -> {
            scripted.importer.uploadCorrelatedRows(2000);
            scripted.builds.awaitBuild(scripted.builds.submitBuildWithRowFiles(scripted.dataset));
            scripted.client.sleep(Duration.ofMinutes(1));
            assertThat(verifyVersion().damagedCacheFiles()).isEmpty();
            List<String> expected = new ArrayList<>();
            for (SimulatedNode node : scripted.cluster.getNodes()) {
                node.getMachine().getDisk().getFiles().forEach((name, file) -> {
                    if (BlobKind.CELLS.matchesName(name)) {
                        file.invertByte(file.getSize() - 1);
                        expected.add(name + " on " + node.getName());
                    }
                });
            }

            assertThat(verifyVersion().damagedCacheFiles()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
        });
    }

    @ParameterizedTest(name = "the holder is removed: {0}")
    @ValueSource(booleans = {false, true})
    void replicasInTransitArePendingAndNotDamaged(boolean removesHolder) {
        runAfterBuild(() -> {
            Blob chunk = scripted.findFirstChunk();
            assertThat(verifyVersion().hasAllReplicas()).isTrue();
            Runnable resumeCopies =
                    scripted.cluster.getNetwork().delayCalls(_ -> true, "blob.read", Duration.ofMinutes(1));
            String holder = chunk.replicas().getFirst();
            if (removesHolder) {
                scripted.cluster.retireNode(scripted.cluster.getNode(holder));
                scripted.client.sleep(Duration.ofSeconds(15));
                scripted.client.runWithRetries("remove", api -> api.removeNode(holder, "key"));
            } else {
                scripted.client.runWithRetries("drain", api -> api.setDraining(holder, true, null));
            }
            while (chunk.replicas().containsAll(scripted.findFirstChunk().replicas())) {
                scripted.client.sleep(Duration.ofMillis(10));
            }

            VerifyReport report = verifyVersion();

            assertThat(report.damagedReplicas()).isEmpty();
            assertThat(report.pendingReplicas()).anyMatch(replica -> replica.startsWith(chunk.name()));
            resumeCopies.run();
        });
    }

    private void runAfterBuild(Runnable checks) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            scripted.convergence.awaitStorage();
            checks.run();
        });
    }

    private VerifyReport verifyVersion() {
        return verifyDataset(null);
    }

    private static void corruptFile(SimulatedNode node, String name) {
        SimulatedFile file = node.getMachine().getDisk().getFiles().get(name);
        file.invertByte(file.getSize() / 2);
    }
}
