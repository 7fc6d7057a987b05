package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica of an input file can be read whole, but the disks still hold each of its bytes. */
class UnreadableInputTest {
    private static final int ROW_COUNT = 20_000;

    /** The first scrub, which finds the damage, starts within this time. */
    private static final Duration SCRUB_DELAY = Duration.ofMinutes(2);

    private ScriptedCluster scripted;

    @ParameterizedTest
    @CsvSource({"LABELS, 2", "LABELS, 3", "CHUNK, 2", "CHUNK, 3"})
    void replicasWithAnUnreadableSectorAreCombined(BlobKind kind, int workerCount) {
        runScenario(workerCount, () -> {
            Blob blob = findFirstBlob(kind);
            List<SimulatedFile> files = listFiles(blob);
            for (int index = 0; index < workerCount; index++) {
                files.get(index).setUnreadablePosition(blob.size() * (index + 1) / (workerCount + 1));
            }

            scripted.client.sleep(SCRUB_DELAY);

            scripted.convergence.awaitStorage();
            assertThat(listFiles(blob)).doesNotContainAnyElementsOf(files);
        });
    }

    @ParameterizedTest(name = "the drain is cancelled: {0}")
    @ValueSource(booleans = {false, true})
    void labelFileOfADrainedWorkerIsRestoredOnceItsReadsSucceed(boolean isCancelled) {
        runScenario(1, () -> {
            Blob labels = findFirstBlob(BlobKind.LABELS);
            SimulatedFile file = listFiles(labels).getFirst();
            file.setUnreadablePosition(0);
            scripted.client.sleep(SCRUB_DELAY);
            replaceHolders(labels);
            if (isCancelled) {
                scripted.client.runWithRetries("cancel drain", api -> api.setDraining("worker-0", false, null));
                scripted.client.sleep(Duration.ofSeconds(10));
            }

            file.setUnreadablePosition(-1);

            scripted.convergence.awaitStorage();
        });
    }

    /** A vote of two copies is a tie wherever they differ. */
    @Test
    void intactCopyOfALabelFileIsPreferredToAVote() {
        runScenario(2, () -> {
            Blob labels = findFirstBlob(BlobKind.LABELS);
            List<SimulatedFile> files = listFiles(labels);
            files.forEach(file -> file.setUnreadablePosition(0));
            files.getFirst().invertByte((int) labels.size() - 1);
            scripted.client.sleep(SCRUB_DELAY);
            replaceHolders(labels);

            files.forEach(file -> file.setUnreadablePosition(-1));

            scripted.convergence.awaitStorage();
        });
    }

    @Test
    void labelFileIsMergedElsewhereIfAllItsHoldersAreFullAndDrained() {
        runScenario(3, () -> {
            Blob labels = findFirstBlob(BlobKind.LABELS);
            List<SimulatedNode> holders = scripted.listHolders(labels);
            holders.forEach(holder -> holder.getMachine().getDisk().fillSpace(0));
            for (int index = 0; index < holders.size(); index++) {
                listFiles(labels).get(index).invertByte(100 + index);
            }
            scripted.client.sleep(SCRUB_DELAY);

            replaceHolders(labels);

            holders.forEach(holder -> scripted.convergence.awaitDrain(holder.getName()));
            scripted.convergence.awaitStorage();
        });
    }

    private void runScenario(int workerCount, Runnable scenario) {
        scripted = new ScriptedCluster(workerCount, 1);
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(ROW_COUNT, /* labelled= */ true);
            scripted.convergence.awaitStorage();
            scenario.run();
        });
    }

    /** Adds as many workers as {@code blob} has replicas, and drains those until the catalog has dropped them. */
    private void replaceHolders(Blob blob) {
        blob.replicas().forEach(_ -> scripted.cluster.addWorker("zone-0"));
        scripted.convergence.awaitNodes();
        blob.replicas()
                .forEach(holder -> scripted.client.runWithRetries("drain", api -> api.setDraining(holder, true, null)));
        scripted.convergence.waitUntilResolved("holders-are-dropped", () -> {
            Blob current = scripted.cluster.getCommittedCatalog().requireBlob(blob.name());
            return current.replicas().stream().anyMatch(blob.replicas()::contains) ? current.toString() : null;
        });
    }

    private Blob findFirstBlob(BlobKind kind) {
        return scripted.cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> kind.matchesName(blob.name()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the files of the replicas of {@code blob}, in the order of their workers' names. */
    private List<SimulatedFile> listFiles(Blob blob) {
        return blob.replicas().stream()
                .sorted()
                .map(holder -> scripted.cluster
                        .getNode(holder)
                        .getMachine()
                        .getDisk()
                        .getFiles()
                        .get(blob.name()))
                .toList();
    }
}
