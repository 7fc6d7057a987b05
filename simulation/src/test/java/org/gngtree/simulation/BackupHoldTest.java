package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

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
            List<Blob> files = createBackup();

            scenario.buildVersion();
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
