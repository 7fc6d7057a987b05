package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.OrphanedFile;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of the workers' directories after a backup must find every input file of that backup where it was. */
class BackupHoldTest {
    /** Exceeds the delay after which a worker deletes an unlisted file. */
    private static final Duration COPY_DURATION = Duration.ofMinutes(4);

    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster()).setChunkRowCount(8);
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void mergedFilesStayUntilRowsOfTheirDatasetAreDeleted() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 40);
            List<Blob> files = createBackup();

            importFiles(40, 70);
            awaitChange(files);
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.getNodes().forEach(cluster::startNode);
            checkCopy(files);

            scenario.submitDeletion("p3");
            scenario.awaitErasure();
        });
    }

    @Test
    void compactionForAnEarlierDeletionKeepsTheReplacedFiles() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 4);
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.submitDeletion("p3", "p1");
            // The export postpones the compaction until after the backup.
            long exportId = scenario.client
                    .callWithRetries("export", api -> api.beginExport(DATASET, "export"))
                    .id();
            scenario.buildVersion();
            List<Blob> files = createBackup();

            scenario.client.runWithRetries("end", api -> api.endExport(DATASET, exportId));
            awaitChange(files);
            checkCopy(files);

            scenario.removeFile(1);
            scenario.awaitErasure();
        });
    }

    @Test
    void movedFilesStayOnTheirFormerWorkers() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 40);
            List<Blob> files = createBackup();

            SimulatedNode worker = cluster.getNode("worker-0");
            worker.getMachine().cutPower();
            awaitChange(files);
            cluster.startNode(worker);

            checkCopy(files);
        });
    }

    @ParameterizedTest(name = "the file is removed: {0}")
    @ValueSource(booleans = {false, true})
    void backupDoesNotDelayTheErasureAfterALaterBuild(boolean removesFile) {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 1);
            scenario.importFile("erased", 1, _ -> "erased person");
            scenario.setRetention(1);
            scenario.buildVersion();
            if (removesFile) {
                scenario.removeFile(2);
            } else {
                scenario.deletePersons("erased person");
            }
            createBackup();

            scenario.buildVersion();

            scenario.client.sleep(COPY_DURATION);
            assertThat(scenario.findFiles(List.of("erased person"))).isEmpty();
        });
    }

    @ParameterizedTest(name = "the backup lists the merged files: {0}")
    @ValueSource(booleans = {false, true})
    void heldFilesAreNoOrphans(boolean listsFiles) {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, listsFiles ? 40 : 1);
            List<Blob> files = createBackup();
            Runnable restoreEarlyLog = cluster.backUpLog();
            importFiles(40, 110);
            awaitChange(files);
            scenario.client.sleep(COPY_DURATION);
            List<String> inputNames = scenario.listChunks().stream()
                    .flatMap(chunk -> chunk.listBlobNames().stream())
                    .toList();
            scenario.stopNodesCleanly();

            scenario.forceRecovery(listsFiles ? cluster.backUpLog() : restoreEarlyLog, List.of());

            scenario.client.sleep(Duration.ofSeconds(10));
            assertThat(scenario.client
                            .callWithRetries("list", ClusterApi::listOrphanedFiles)
                            .files())
                    .map(OrphanedFile::name)
                    .containsExactlyInAnyOrderElementsOf(listsFiles ? List.of() : inputNames);
        });
    }

    private void importFiles(int firstIndex, int endIndex) {
        IntStream.range(firstIndex, endIndex)
                .forEach(index -> scenario.importFile("file-" + index, 1, _ -> "p" + index));
    }

    /** Returns the input files that the backup lists. */
    private List<Blob> createBackup() {
        scenario.scripted.convergence.awaitStorage();
        scenario.client.callWithRetries("backup", ClusterApi::createBackup);
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> BlobKind.fromName(blob.name()).getReplication() == BlobKind.Replication.IRREPLACEABLE)
                .toList();
    }

    /** Waits until the catalog has dropped a replica of one of {@code files}. */
    private void awaitChange(List<Blob> files) {
        scenario.scripted.convergence.waitUntilResolved(
                "replacement",
                () -> files.stream().allMatch(file -> {
                            Blob current = cluster.getCommittedCatalog().blobs().get(file.name());
                            return current != null && current.replicas().containsAll(file.replicas());
                        })
                        ? "all replicas are listed"
                        : null);
    }

    private void checkCopy(List<Blob> files) {
        scenario.client.sleep(COPY_DURATION);
        assertThat(files)
                .allSatisfy(file -> assertThat(file.replicas())
                        .as(file.name())
                        .allMatch(worker -> cluster.hasIntactFile(worker, file.name())));
    }
}
