package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.gngtree.api.ErasureStatus;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a restore, the erasure status counts the edited rows that no dataset serves, for as long as a worker may have them. */
class RestoredErasureTest {
    private static final int PERSON_ROW_COUNT = 50;

    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest(name = "correction: {0}, apply: {1}")
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void rewrittenRowsOfALostEditStayPending(boolean isCorrection, boolean applies) {
        scenario.scripted.runUnchecked(() -> {
            importPersons();
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            // The restored catalog cannot tell which files this worker has. It is no replica, so the chunk counts as
            // lost without it.
            List<String> replicas = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getFirst().blobName())
                    .replicas();
            SimulatedNode stopped = cluster.listNodes(node -> node.isWorker() && !replicas.contains(node.getName()))
                    .getFirst();
            if (isCorrection) {
                scenario.updatePerson("old person", "new person", null);
            } else {
                scenario.deletePersons("old person");
            }
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, List.of(stopped.getName()));
            client.sleep(Duration.ofMinutes(3));

            scenario.recoverDeletions(applies);
            client.sleep(Duration.ofMinutes(3));

            ErasureStatus status = scenario.getErasureStatus();
            assertThat(status.pendingRowCount()).isEqualTo(PERSON_ROW_COUNT);
            assertThat(status.unreachableNodes()).containsExactly(stopped.getName());

            cluster.startNode(stopped);
            scenario.scripted.adoptCluster(stopped);
            client.sleep(Duration.ofSeconds(30));
            scenario.purgeOrphans();
            scenario.awaitErasure();
        });
    }

    @Test
    void discardedEditsWhoseRowsReturnAreNotPending() {
        scenario.scripted.runUnchecked(() -> {
            importPersons();
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            scenario.updatePerson("other", "new person", null);
            scenario.deletePersons("old person");
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(false);

            assertThat(scenario.getErasureStatus().pendingRowCount()).isZero();
        });
    }

    @Test
    void directoryFromBeforeAnErasureMakesItPendingAgain() {
        checkOldDirectory(false);
    }

    @Test
    @ExpectedToFail(
            value = "K1141: files from before a confirmed erasure count only while one of their holders runs",
            withExceptions = AssertionError.class)
    void directoryFromBeforeAnErasureCountsWhileItsHoldersAreStopped() {
        checkOldDirectory(true);
    }

    private void checkOldDirectory(boolean stopsHolders) {
        scenario.scripted.runUnchecked(() -> {
            importPersons();
            Chunk chunk = scenario.listChunks().getFirst();
            var disk = scenario.scripted
                    .listHolders(cluster.getCommittedCatalog().requireBlob(chunk.blobName()))
                    .getFirst()
                    .getMachine()
                    .getDisk();
            var oldFiles = disk.copyFiles();
            scenario.deletePersons("old person");
            scenario.awaitErasure();
            Runnable restoreLog = cluster.backUpLog();
            scenario.importFile("lost.csv", 1, _ -> "other");
            scenario.stopNodesCleanly();
            disk.replaceFiles(oldFiles);
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofMinutes(3));

            cluster.listNodes(node -> stopsHolders
                            && node.getMachine().getDisk().getFiles().containsKey(chunk.blobName()))
                    .forEach(node -> node.getMachine().cutPower());
            ErasureStatus status = scenario.getErasureStatus();
            long ownerId = BlobNames.getOwnerId(chunk.blobName());
            assertThat(status.pendingRowCount()).isEqualTo(PERSON_ROW_COUNT);
            assertThat(status.blockingOrphans()).containsExactly(ownerId);

            client.callWithRetries("purge", api -> api.purgeOrphanedFiles(ownerId));
            scenario.awaitErasure();
        });
    }

    /** The export omits the rows 100 to 149. The lost compaction omits the last 50 rows, so its successor ends before that gap. */
    @Test
    void idsThatAnExportHasOmittedAreNoLostRows() {
        scenario.scripted.runUnchecked(() -> {
            recoverCompactedCopy(row -> row < 100 ? "kept" : row < 150 ? "omitted" : "deleted", () -> {});

            assertThat(scenario.awaitBuild(scenario.submitBuild()).rowCount()).isEqualTo(100);
        });
    }

    /** Without the edit file, nothing accounts for the last 50 rows. They are as many as the export omits within the successor. */
    @Test
    void lostRowsBesideOmittedIdsAreReported() {
        scenario.scripted.runUnchecked(() -> assertThatThrownBy(() -> recoverCompactedCopy(
                        row -> row >= 150 ? "deleted" : row / 50 == 1 ? "omitted" : "kept",
                        () -> scenario.destroyFile(
                                scenario.listEdits().getLast().fileName())))
                .hasMessageContaining("lack the ids 150 to 199"));
    }

    /** Restores an export without "omitted", erases "deleted" after a backup, runs {@code fault}, and decides. */
    private void recoverCompactedCopy(IntFunction<String> personFunction, Runnable fault) {
        scenario.importFile("base.csv", 1, personFunction);
        scenario.deletePersons("omitted");
        DeletionScenario.Export export = scenario.exportDataset(() -> {});
        client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
        scenario.restoreDataset(DATASET, export);
        Runnable restoreLog = cluster.backUpLog();
        scenario.deletePersons("deleted");
        scenario.awaitErasure();
        scenario.stopNodesCleanly();
        fault.run();
        scenario.forceRecovery(restoreLog, List.of());
        scenario.recoverDeletions(true);
    }

    private void importPersons() {
        scenario.importFile("base.csv", 1, row -> row < PERSON_ROW_COUNT ? "old person" : "other");
        scenario.setRetention(1);
    }
}
