package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The nodes adopt a forced recovery of an old log, as from a test restore, and keep the files of the lost commands. */
class SupersededFilesTest {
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
    void deletionOfADatasetDeletesItsLostImportsAndBuilds() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadFiles(500, true);
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(3000, true);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            forceRecovery(restoreOldLog);

            deleteDataset();

            assertThat(listBlobFiles()).isEmpty();
        });
    }

    @Test
    @ExpectedToFail("K239: the files of a dataset that only lost commits knew outlive the deletion of its namesake")
    void deletionOfARecreatedDatasetDeletesItsLostImports() {
        scripted.runUnchecked(() -> {
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(500, true);
            forceRecovery(restoreOldLog);
            generateDataset(datasetName);

            deleteDataset();

            assertThat(listBlobFiles()).isEmpty();
        });
    }

    @Test
    void supersededFilesDoNotBlockADrain() {
        scripted.runUnchecked(() -> {
            Runnable restoreOldLog = scripted.cluster.backUpLog();
            scripted.importer.uploadFiles(500, true);
            SimulatedNode holder =
                    scripted.listHolders(scripted.findFirstChunk()).getFirst();
            forceRecovery(restoreOldLog);

            scripted.client.runWithRetries("drain", api -> api.setDraining(holder.getName(), true, "drain"));

            scripted.convergence.awaitDrain(holder.getName());
            assertThat(holder.getMachine().getDisk().getFiles().keySet()).anyMatch(BlobKind.CHUNK::matchesName);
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
        List<SimulatedNode> nodes = List.copyOf(scripted.cluster.getNodes());
        nodes.forEach(node -> node.getMachine().cutPower());
        restoreLog.run();
        scripted.cluster.getLogGroup().forceRecovery();
        nodes.forEach(scripted.cluster::startNode);
        scripted.convergence.awaitNodes();
        scripted.client.sleep(COLLECTION_TIME);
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
