package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.OrphanedRows;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The nodes adopt a forced recovery of an old log, as from a test restore, and keep the files of the lost commands. */
class OrphanedFilesTest {
    /** Exceeds the deletion delay, and the timeout of an idle import that is not resumable. */
    private static final Duration COLLECTION_TIME = Duration.ofMinutes(5);

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final String datasetName = scripted.dataset.getName();

    @ParameterizedTest(name = "{0} recoveries")
    @ValueSource(ints = {1, 2})
    void recoveryOfTheSupersededLogRestoresRowsLabelsAndVersions(int recoveryCount) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(500, true);
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(3000, true);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            Runnable restoreLatestLog = scripted.cluster.backUpLog();
            Set<String> inputFiles = listInputFiles();

            forceRecovery(restoreOldLog);
            for (int count = 1; count < recoveryCount; count++) {
                forceRecovery(() -> {});
            }
            assertThat(listInputFiles()).isEqualTo(inputFiles);
            forceRecovery(restoreLatestLog);

            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(datasetName, null))
                            .problems())
                    .isEmpty();
        });
    }

    /** The lost commands may have committed the import. */
    @Test
    void importThatWasOpenKeepsItsFilesAfterAnAbort() {
        scripted.runUnchecked(() -> {
            long importId = uploadChunk();
            Set<String> inputFiles = listInputFiles();
            forceRecovery(() -> {});

            scripted.client.runWithRetries("abort", api -> api.abortImport(importId));

            scripted.client.sleep(COLLECTION_TIME);
            assertThat(listInputFiles()).isNotEmpty().isEqualTo(inputFiles);
        });
    }

    @Test
    void deletionOfALaterDatasetDeletesOnlyItsOwnFiles() {
        scripted.runUnchecked(() -> {
            long importId = uploadChunk();
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            generateDataset("lost");
            long lostImportId = scripted.cluster.getCommittedCatalog().lastId();
            forceRecovery(restoreOldLog);
            scripted.client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            generateDataset(datasetName);

            deleteDataset();

            assertThat(listInputFiles()).extracting(BlobNames::getOwnerId).containsOnly(lostImportId);
        });
    }

    @Test
    void onlyAPurgeDeletesLostImportsAndBuilds() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadFiles(500, true);
            Set<String> listedFiles = listInputFiles();
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(3000, true);
            scripted.builds.awaitBuild(
                    scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 32, null)));
            Set<String> lostFiles = new HashSet<>(listInputFiles());
            lostFiles.removeAll(listedFiles);
            forceRecovery(restoreOldLog);

            deleteDataset();

            assertThat(listInputFiles()).isEqualTo(lostFiles);
            assertThat(listOrphans().files()).extracting(OrphanedFile::name).hasSameElementsAs(listBlobFiles());
            assertThat(listOrphans().files())
                    .extracting(OrphanedFile::kind)
                    .contains("chunk", "labels", "rows", "manifest");
            assertThat(listOrphans().files().stream()
                            .filter(file -> file.kind().equals("rows"))
                            .flatMap(file -> readRows(file).stream()))
                    .extracting(OrphanedRows.Row::id)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.range(0, 3500).boxed().toList());
            purgeOrphans();
            assertThat(listBlobFiles()).isEmpty();
            scripted.convergence.awaitStorage();
        });
    }

    @Test
    void lostImportsOfARecreatedDatasetAreReportedUntilTheyArePurged() {
        scripted.runUnchecked(() -> {
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(500, true);
            forceRecovery(restoreOldLog);
            generateDataset(datasetName);
            deleteDataset();
            assertThat(getStatus().nodes().stream()
                            .mapToInt(ClusterStatus.Node::orphanedFileCount)
                            .sum())
                    .isPositive()
                    .isEqualTo(listBlobFiles().size());

            purgeOrphans();

            assertThat(listBlobFiles()).isEmpty();
        });
    }

    /** Each history gives the same id to an import of its own, so no id identifies the lost one. */
    @Test
    void lostImportKeepsItsRowsAlthoughTheRecoveredLogHasUsedItsId() {
        scripted.runUnchecked(() -> {
            scripted.convergence.awaitNodes();
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            generateDataset("lost");
            Set<String> lostFiles = listInputFiles();
            restoreWithoutEvidence(restoreOldLog);
            long importId = uploadChunk();
            scripted.client.callWithRetries("commit", api -> api.commitImport(importId, 1));

            forceRecovery(() -> {});

            OrphanedFile orphan = listOrphans().files().getFirst();
            assertThat(lostFiles).containsExactly(orphan.name());
            assertThat(orphan.ownerId()).isEqualTo(importId);
            assertThat(readRows(orphan)).hasSize(100);
            purgeOrphans();
            assertThat(listBlobFiles()).hasSize(3).doesNotContain(orphan.name());
        });
    }

    @Test
    void workerThatWasDownKeepsItsFilesThroughRecoveriesAndAPurge() {
        scripted.runUnchecked(() -> {
            Runnable restoreOldLog = backUpLogAndImport();
            SimulatedNode holder =
                    scripted.listHolders(scripted.findFirstChunk()).getFirst();
            Runnable healPartition = isolateNode(holder);
            startRecovery(restoreOldLog);
            startRecovery(() -> {});
            assertThat(listOrphans().unreachableNodes()).containsExactly(holder.getName());
            purgeOrphans();
            assertThatThrownBy(() -> removeNode(holder, false)).hasMessageContaining("may hold orphaned files");

            healPartition.run();
            scripted.client.sleep(COLLECTION_TIME);
            restartNodes(() -> {});
            scripted.client.sleep(COLLECTION_TIME);

            assertThat(listOrphans().files())
                    .isNotEmpty()
                    .allMatch(file -> file.nodes().equals(List.of(holder.getName())));
            holder.getMachine().cutPower();
            scripted.client.sleep(Duration.ofMinutes(1));
            assertThatThrownBy(() -> removeNode(holder, false)).hasMessageFindingMatch("holds \\d+ orphaned files");
            removeNode(holder, true);
        });
    }

    @Test
    void drainCopiesOrphanedFilesToAnotherWorker() {
        scripted.runUnchecked(() -> {
            Runnable restoreOldLog = backUpLogAndImport();
            SimulatedNode holder =
                    scripted.listHolders(scripted.findFirstChunk()).getFirst();
            forceRecovery(restoreOldLog);
            List<String> copies = listBlobFiles();
            Set<String> drainedNames =
                    Set.copyOf(holder.getMachine().getDisk().getFiles().keySet());

            scripted.client.runWithRetries("drain", api -> api.setDraining(holder.getName(), true, "drain"));
            scripted.convergence.awaitDrain(holder.getName());

            assertThat(holder.getMachine().getDisk().getFiles().keySet()).anyMatch(BlobKind.CHUNK::matchesName);
            scripted.cluster.retireNode(holder);
            scripted.client.sleep(Duration.ofMinutes(1));
            removeNode(holder, false);
            restartNodes(() -> {});
            scripted.client.sleep(COLLECTION_TIME);
            // A power cut can bring back a deleted fourth copy, which a drain need not replace.
            List<String> remainingCopies = listBlobFiles();
            assertThat(remainingCopies).hasSameElementsAs(copies).allSatisfy(name -> {
                int count = Collections.frequency(copies, name);
                int minCount =
                        drainedNames.contains(name) ? Math.max(scripted.cluster.getReplicaCount(), count - 1) : count;
                assertThat(Collections.frequency(remainingCopies, name)).isBetween(minCount, count);
            });
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"CHUNK", "LABELS"})
    void damagedOrphanedCopiesAreFoundAndReplaced(BlobKind kind) {
        scripted.runUnchecked(() -> {
            forceRecovery(backUpLogAndImport());
            OrphanedFile file = findOrphan(kind);
            List<OrphanedRows.Row> expectedRows = readRows(file);

            for (String holder : file.nodes().subList(0, 2)) {
                scripted.cluster
                        .getNode(holder)
                        .getMachine()
                        .getDisk()
                        .getFiles()
                        .get(file.name())
                        .invertByte((int) file.byteCount() / 2);
            }

            awaitIntactCopies(file.name());
            assertThat(findOrphan(kind)).isEqualTo(file);
            assertThat(readRows(file)).usingRecursiveComparison().isEqualTo(expectedRows);
        });
    }

    @Test
    void orphanedFilesSurviveTheSuccessiveLossOfAllTheirHolders() {
        scripted.runUnchecked(() -> {
            forceRecovery(backUpLogAndImport());
            OrphanedFile file = findOrphan(BlobKind.CHUNK);
            List<OrphanedRows.Row> expectedRows = readRows(file);

            for (String holder : file.nodes()) {
                awaitIntactCopies(file.name());
                Machine machine = scripted.cluster.getNode(holder).getMachine();
                machine.cutPower();
                machine.getDisk().destroyFile(file.name());
            }

            assertThat(readRows(findOrphan(BlobKind.CHUNK)))
                    .usingRecursiveComparison()
                    .isEqualTo(expectedRows);
        });
    }

    @Test
    @ExpectedToFail(
            "K600: if no node has recorded a lost commit, its files equal those of an import that was never committed")
    void filesOfAnUnnoticedLostCommitSurviveTheAbortOfTheirImport() {
        scripted.runUnchecked(() -> {
            long importId = uploadChunk();
            Set<String> inputFiles = listInputFiles();
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            restoreWithoutEvidence(restoreOldLog);

            scripted.client.runWithRetries("abort", api -> api.abortImport(importId));

            scripted.client.sleep(COLLECTION_TIME);
            assertThat(listInputFiles()).isEqualTo(inputFiles);
        });
    }

    private void restoreWithoutEvidence(Runnable restoreOldLog) {
        restartNodes(() -> {
            restoreOldLog.run();
            // Without this evidence, the nodes follow the old log.
            scripted.cluster.getNodes().stream()
                    .map(node -> node.getMachine().getDisk())
                    .forEach(disk -> List.copyOf(disk.getFiles().keySet()).stream()
                            .filter(HistoryMarker::isMarkerName)
                            .forEach(disk::destroyFile));
        });
    }

    private OrphanedFile findOrphan(BlobKind kind) {
        return listOrphans().files().stream()
                .filter(file -> kind.matchesName(file.name()))
                .findFirst()
                .orElseThrow();
    }

    private void awaitIntactCopies(String name) {
        scripted.convergence.waitUntilResolved(
                "orphan-is-repaired",
                () -> scripted.cluster
                                        .listNodes(node ->
                                                node.getMachine().getDisk().hasIntactFile(name))
                                        .size()
                                < 3
                        ? name + " lacks a copy"
                        : null);
    }

    private Runnable backUpLogAndImport() {
        scripted.convergence.awaitNodes();
        Runnable restoreOldLog = scripted.cluster.backUpLog();
        scripted.importer.uploadFiles(500, true);
        scripted.convergence.awaitStorage();
        return restoreOldLog;
    }

    private Runnable isolateNode(SimulatedNode node) {
        return scripted.cluster
                .getNetwork()
                .addPartition((source, target) -> source.equals(node.getName()) != target.equals(node.getName()));
    }

    private ClusterStatus getStatus() {
        return scripted.client.callWithRetries("status", ClusterApi::getClusterStatus);
    }

    private OrphanList listOrphans() {
        return scripted.client.callWithRetries("list", ClusterApi::listOrphanedFiles);
    }

    private List<OrphanedRows.Row> readRows(OrphanedFile file) {
        return scripted.client
                .callWithRetries(
                        "read", api -> api.readOrphanedRows(file.nodes().getFirst(), file.name(), 0))
                .rows();
    }

    private void purgeOrphans() {
        listOrphans().files().stream()
                .map(OrphanedFile::ownerId)
                .distinct()
                .forEach(ownerId -> scripted.client.callWithRetries("purge", api -> api.purgeOrphanedFiles(ownerId)));
    }

    private void removeNode(SimulatedNode node, boolean abandonOrphanedFiles) {
        scripted.client.callNode(scripted.cluster.getNode("coordinator-0"), api -> {
            api.removeNode(node.getName(), abandonOrphanedFiles, null);
            return true;
        });
    }

    private long uploadChunk() {
        long importId = scripted.client
                .callWithRetries("begin", api -> api.beginImport(datasetName, new ImportRequest(2, 1), "import"))
                .id();
        scripted.client.runWithRetries(
                "upload", api -> api.uploadChunk(importId, 0, "file", new byte[2 * Float.BYTES]));
        return importId;
    }

    private void generateDataset(String name) {
        GenerateRequest request = new GenerateRequest(100, "uniform", 1L, 2, null);
        scripted.client.callWithRetries("generate", api -> api.generateDataset(name, request, name));
    }

    private void deleteDataset() {
        scripted.client.runWithRetries("delete", api -> api.deleteDataset(datasetName, "deletion"));
        scripted.client.sleep(COLLECTION_TIME);
    }

    private void forceRecovery(Runnable restoreLog) {
        startRecovery(restoreLog);
        scripted.convergence.awaitNodes();
    }

    private void startRecovery(Runnable restoreLog) {
        restartNodes(() -> {
            restoreLog.run();
            scripted.cluster.getLogGroup().forceRecovery();
        });
        scripted.adoptCluster();
        scripted.client.sleep(COLLECTION_TIME);
    }

    private void restartNodes(Runnable actionWhileStopped) {
        List<SimulatedNode> nodes = List.copyOf(scripted.cluster.getNodes());
        nodes.forEach(node -> node.getMachine().cutPower());
        actionWhileStopped.run();
        nodes.forEach(scripted.cluster::startNode);
    }

    private Set<String> listInputFiles() {
        return listBlobFiles().stream()
                .filter(name -> BlobKind.fromName(name).getReplication() == BlobKind.Replication.IRREPLACEABLE)
                .collect(Collectors.toSet());
    }

    private List<String> listBlobFiles() {
        return scripted.cluster.getNodes().stream()
                .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                .filter(BlobNames::isBlobName)
                .toList();
    }
}
