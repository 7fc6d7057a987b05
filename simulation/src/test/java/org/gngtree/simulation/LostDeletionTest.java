package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a catalog from before a deletion or a compaction. */
class LostDeletionTest {
    private static final String CORRECTED_PERSON = "corrected person";

    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void datasetAnswersNothingUntilTheOperatorDecides(boolean applies) {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            long rowCount = scenario.deletePersons("p3", "scattered").deletedRowCount();
            scenario.forceRecovery(restoreLog, List.of());

            for (int attempt = 0; attempt < 300; attempt++) {
                assertThatThrownBy(this::countHits).isInstanceOf(ApiException.class);
                client.sleep(Duration.ofMillis(100));
            }
            scenario.purgeOrphans();
            client.sleep(Duration.ofSeconds(10));
            assertThatThrownBy(this::countHits).hasMessageContaining("recover-deletions");
            assertThatThrownBy(() -> client.callNode(client.drawNode(), api -> api.getRow(DATASET, 150)))
                    .hasMessageContaining("recover-deletions");

            assertThat(scenario.recoverDeletions(applies).deletedRowCount()).isEqualTo(applies ? rowCount : 0);
            assertThat(scenario.recoverDeletions(applies).deletedRowCount())
                    .as("the repeated request")
                    .isEqualTo(applies ? rowCount : 0);
            assertThat(countHits()).isEqualTo(applies ? 2000 - rowCount : 2000);
            scenario.purgeOrphans();
            scenario.scripted.convergence.awaitStorage();
        });
    }

    @Test
    void datasetWaitsForTheWorkersThatCanHoldAnEditFile() {
        scenario.runWithVersion(() -> {
            cluster.addWorker("zone-0");
            cluster.addWorker("zone-0");
            scenario.scripted.convergence.awaitNodes();
            client.sleep(Duration.ofSeconds(20));
            Runnable restoreLog = cluster.backUpLog();
            // A duplicate of the request would leave the file of its own attempt on other workers.
            DeletionRequest request = new DeletionRequest(DeletionScenario.selectPersons("p3"), null);
            client.callNode(client.drawNode(), api -> api.submitDeletion(DATASET, request, "once"));
            Catalog catalog = cluster.getCommittedCatalog();
            List<String> holders = catalog.requireBlob(catalog.requireDataset(DATASET)
                            .input()
                            .edits()
                            .edits()
                            .getFirst()
                            .fileName())
                    .replicas();

            scenario.forceRecovery(restoreLog, holders);
            client.sleep(Duration.ofMinutes(1));

            assertThatThrownBy(() ->
                            client.callNode(cluster.getNode("coordinator-0"), api -> api.runQuery(DATASET, ALL_ROWS)))
                    .hasMessageContaining("3 workers, such as");
        });
    }

    /** The file stands for an attempt that reaches a worker between its adoption and its first comparison of files, and is never committed. */
    @Test
    void uncommittedEditOfTheNewHistoryIsNoLostEdit() {
        scenario.runWithVersion(() -> {
            SimulatedNode worker = cluster.getNode("worker-0");
            scenario.forceRecovery(cluster.backUpLog(), List.of(worker.getName()));
            long rowCount = scenario.submitDeletion("p3").deletedRowCount();
            String name = scenario.listEdits().getFirst().fileName();
            SimulatedNode holder = scenario.scripted
                    .listHolders(cluster.getCommittedCatalog().requireBlob(name))
                    .getFirst();
            var files = worker.getMachine().getDisk().copyFiles();
            String attemptName = name.substring(0, name.lastIndexOf('-')) + "-1";
            files.put(attemptName, holder.getMachine().getDisk().copyFiles().get(name));
            worker.getMachine().getDisk().replaceFiles(files);

            cluster.startNode(worker);
            scenario.scripted.adoptCluster(worker);
            client.sleep(Duration.ofMinutes(2));

            assertThat(countHits()).isEqualTo(2000 - rowCount);
            assertThat(worker.getMachine().getDisk().getFiles()).doesNotContainKey(attemptName);
        });
    }

    /** The backup lists chunks that two compactions have replaced since, and one that they have emptied. */
    @ParameterizedTest(name = "backup after the first deletion: {0}")
    @ValueSource(booleans = {true, false})
    void restoredCatalogFindsTheSuccessorsOfItsChunks(boolean knowsFirstDeletion) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            Runnable restoreEarlyLog = cluster.backUpLog();
            scenario.deletePersons("p0", "p4", "p5", "p6", "p7", "scattered");
            Runnable restoreLog = knowsFirstDeletion ? cluster.backUpLog() : restoreEarlyLog;
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.deletePersons("p1", "p20");
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.deletePersons("p2");
            long rowCount = scenario.getStatus().rowCount();
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(true);
            scenario.scripted.convergence.waitUntilResolved(
                    "recovery",
                    () -> scenario.getStatus().rowCount() == rowCount
                            ? null
                            : scenario.getStatus().toString());
            assertThat(scenario.getStatus().versions()).isEmpty();
            scenario.buildVersion();
            assertThat(countHits()).isEqualTo(rowCount);
            scenario.verifyVersions();

            client.sleep(Duration.ofMinutes(3));
            assertThat(scenario.getErasureStatus().blockingOrphans()).isNotEmpty();
            assertThat(scenario.findDeletedRows()).isNotEmpty();
            scenario.purgeOrphans();
            scenario.awaitErasure();
        });
    }

    /** The backup lists edit files that were merged with later ones, and deleted. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredCatalogFindsItsEditsInAMergedFile(boolean applies) {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            scenario.updatePerson("p1", "known", null);
            Runnable restoreLog = cluster.backUpLog();
            long backupRevision = scenario.revision;
            scenario.updatePerson("known", "lost", "lost label");
            IntStream.range(2, 20).forEach(index -> scenario.deletePersons("p" + index));
            client.sleep(Duration.ofMinutes(4));
            assertThat(scenario.listEdits()).hasSizeLessThan(16).allMatch(edit -> edit.revision() > backupRevision);
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(applies);

            scenario.purgeOrphans();
            QueryRequest request = DeletionScenario.createPersonQuery("p0", "p1", "p2", "known", "lost");
            scenario.model.checkAnswer(
                    request,
                    client.callNode(client.drawNode(), api -> api.runQuery(DATASET, request)),
                    1,
                    applies ? scenario.revision : backupRevision);
            scenario.verifyVersions();
        });
    }

    @Test
    void restoredCatalogFindsTheColumnFileOfAFoldedCorrection() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            Runnable restoreLog = cluster.backUpLog();
            scenario.updatePerson("p1", "folded", null);
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(true);

            scenario.scripted.convergence.waitUntilResolved(
                    "recovery", () -> scenario.getStatus().versions().isEmpty() ? null : "version 1 is retained");
            scenario.buildVersion();
            scenario.checkPersons("p1", "folded");
        });
    }

    /** The row files restore such a chunk bit for bit, so none of its files stays lost. */
    @ParameterizedTest(name = "backup after the correction: {0}")
    @ValueSource(booleans = {true, false})
    void foldedCorrectionOfAChunkWithoutAColumnFileSurvives(boolean knowsCorrection) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            long importId = client.callWithRetries(
                            "begin",
                            api -> api.beginImport(DATASET, new ImportRequest(DIMENSION, 0, null, null, false), "bare"))
                    .id();
            client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, null, scenario.encodeVector(0)));
            client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            scenario.awaitBuild(scenario.submitBuild());
            Runnable restoreEarlyLog = cluster.backUpLog();
            UpdateRequest update = new UpdateRequest(
                    Filter.fromMap(Map.of("person", Map.of("exists", false))),
                    ColumnValues.fromMap(Map.of("person", "named")),
                    null);
            scenario.awaitUpdate(client.callWithRetries("update", api -> api.submitUpdate(DATASET, update, "update")));
            Runnable restoreLog = knowsCorrection ? cluster.backUpLog() : restoreEarlyLog;
            scenario.awaitBuild(scenario.submitBuild());
            scenario.awaitErasure();
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofMinutes(5));

            scenario.recoverDeletions(true);

            scenario.awaitBuild(scenario.submitBuild());
            assertThat(client.callWithRetries(
                                    "query", api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("named")))
                            .ids())
                    .containsExactly(2000);
        });
    }

    /** A stopped worker has kept the old files of the chunk, so the restored catalog misses none. */
    @ParameterizedTest(name = "purge before the decision: {0}")
    @ValueSource(booleans = {true, false})
    void foldedCorrectionSurvivesBesideTheOldColumnFile(boolean purgesEarly) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            Runnable restoreLog = cluster.backUpLog();
            Blob columnFile = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getFirst().labelBlobName());
            scenario.scripted.listHolders(columnFile).getFirst().getMachine().cutPower();
            scenario.updatePerson("p1", "folded", null);
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "rewrite", () -> scenario.listEdits().getFirst().firstRevision() == null ? "pending" : null);
            scenario.forceRecovery(restoreLog, List.of());
            if (purgesEarly) {
                client.sleep(Duration.ofSeconds(30));
                scenario.purgeOrphans();
            }

            scenario.recoverDeletions(true);

            StoredRow row = client.callWithRetries("row", api -> api.getRow(DATASET, 51));
            assertThat(row.attributes()).containsEntry("person", "folded");
            assertThat(scenario.getStatus().versions()).isEmpty();
            scenario.buildVersion();
            scenario.checkPersons("p1", "folded");
        });
    }

    /** The edit files still have the values, because an export delays their rewriting. The backup lists only the first correction. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void correctionsAreNotAppliedAgainToTheColumnFileThatHasThem(boolean applies) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.updatePerson("p1", "first", null);
            Runnable restoreLog = cluster.backUpLog();
            scenario.updatePerson("first", "second", "second label");
            Chunk replaced = scenario.listChunks().getFirst();
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "fold", () -> scenario.listChunks().contains(replaced) ? "pending" : null);
            client.callWithRetries("export", api -> api.beginExport(DATASET, "export"));
            scenario.scripted.convergence.waitUntilResolved(
                    "deletion", () -> scenario.findFiles(List.of("<row 51>")).isEmpty() ? null : "pending");
            assertThat(scenario.listEdits()).allMatch(edit -> edit.firstRevision() == null);
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(applies);

            StoredRow row = client.callWithRetries("row", api -> api.getRow(DATASET, 51));
            assertThat(row.attributes()).containsEntry("person", "second");
            assertThat(scenario.getStatus().versions()).isEmpty();
            scenario.buildVersion();
            scenario.checkPersons("p1", "first", "second");
        });
    }

    /** The catalog has the correction and its values, as it does if the compaction was never committed. */
    @Test
    void successorWithoutALostCorrectionRetiresNoVersion() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(3);
            scenario.updatePerson("p1", "listed", null);
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            Chunk replaced = scenario.listChunks().getFirst();
            scenario.setRetention(1);
            scenario.scripted.convergence.waitUntilResolved(
                    "fold", () -> scenario.listChunks().contains(replaced) ? "pending" : null);
            scenario.forceRecovery(restoreLog, List.of());
            scenario.buildVersion();

            scenario.recoverDeletions(false);

            assertThat(scenario.getStatus().versions()).hasSize(3);
            scenario.checkPersons("p1", "listed");
        });
    }

    /** The recovery loses no commit, but the workers have not yet deleted the first file of a rewritten edit. */
    @Test
    void replacedEditFileDoesNotUndoALaterCorrection() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.updatePerson("p1", "first", null);
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "rewrite", () -> scenario.listEdits().getFirst().firstRevision() == null ? "pending" : null);
            scenario.updatePerson("first", "second", null);
            scenario.forceRecovery(cluster.backUpLog(), List.of());

            scenario.recoverDeletions(true);

            StoredRow row = client.callWithRetries("row", api -> api.getRow(DATASET, 51));
            assertThat(row.attributes()).containsEntry("person", "second");
        });
    }

    /** The file stands for an attempt of a correction that a later one has outdated, and which a stopped worker has kept. */
    @Test
    void uncommittedAttemptDoesNotUndoALaterCorrection() {
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p1", "first", null);
            Catalog catalog = cluster.getCommittedCatalog();
            String name = scenario.listEdits().getFirst().fileName();
            SimulatedNode holder =
                    scenario.scripted.listHolders(catalog.requireBlob(name)).getFirst();
            var disk = holder.getMachine().getDisk();
            EditSection committed = new EditFile(name, disk.getFiles().get(name).getContents())
                    .decodeSections()
                    .getFirst();
            long ownerId = committed.originId() - 1;
            EditFile attempt = EditFile.encodeSections(
                    ownerId,
                    catalog.computeDatasetKey(DATASET),
                    List.of(new EditSection(ownerId, 0, committed.ids(), committed.correction())));
            scenario.updatePerson("first", "second", null);
            Runnable restoreLog = cluster.backUpLog();
            scenario.forceRecovery(
                    () -> {
                        restoreLog.run();
                        var files = disk.copyFiles();
                        var file = disk.copyFiles().get(name);
                        file.replaceContents(attempt.contents());
                        files.put(attempt.name(), file);
                        disk.replaceFiles(files);
                    },
                    List.of());

            scenario.recoverDeletions(true);

            StoredRow row = client.callWithRetries("row", api -> api.getRow(DATASET, 51));
            assertThat(row.attributes()).containsEntry("person", "second");
        });
    }

    /** The recovery loses no commit, but a stopped worker has kept one of the files that were merged. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacedEditFileDoesNotReplaceTheMergedFile(boolean applies) {
        scenario.runWithVersion(() -> {
            deleteAndMerge(0, 18);
            Blob file = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listEdits().getFirst().fileName());
            scenario.scripted.listHolders(file).getFirst().getMachine().cutPower();
            deleteAndMerge(18, 36);
            assertThat(cluster.getCommittedCatalog().blobs()).doesNotContainKey(file.name());
            long rowCount = scenario.getStatus().rowCount();
            scenario.forceRecovery(cluster.backUpLog(), List.of());

            scenario.recoverDeletions(applies);

            assertThat(countHits()).isEqualTo(rowCount);
            scenario.checkPersons("p1", "p20", "p38");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletedRowsWhoseCorrectionIsErasedDoNotReturn(boolean applies) {
        assertThat(readPersonAfterRestore(() -> scenario.deletePersons(CORRECTED_PERSON), () -> {
                    if (applies) {
                        scenario.recoverDeletions(true);
                    } else {
                        acceptStaleRows(false);
                    }
                }))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowsOfARemovedFileDoNotReturnWithTheirOldValues(boolean applies) {
        assertThat(readPersonAfterRestore(() -> scenario.removeFile(2), () -> acceptStaleRows(applies)))
                .isEmpty();
    }

    /** The decision must name the rows of the second file before it drops them. */
    private void acceptStaleRows(boolean applies) {
        assertThatThrownBy(() -> scenario.recoverDeletions(applies))
                .hasMessageContaining("200 rows of dataset 'persons' with ids from 2000 to 2199");
        assertThatThrownBy(this::countHits).hasMessageContaining("recover-deletions");
        client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, applies, true, "accept"));
        client.sleep(Duration.ofSeconds(3));
    }

    @Test
    void everyVersionThatStaysListedCanBeVerified() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "other");
            scenario.importFile("removed.csv", 1, _ -> "removed person");
            scenario.setRetention(2);
            scenario.buildVersion();
            scenario.removeFile(2);
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            scenario.setRetention(1);
            scenario.scripted.convergence.awaitStorage();
            assertThat(scenario.findFiles(List.of("removed person"))).isEmpty();
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofMinutes(5));

            client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, true, true, "accept"));

            assertThat(scenario.getStatus().versions())
                    .isNotEmpty()
                    .allSatisfy(version -> assertThat(client.callNode(
                                            client.drawNode(), api -> api.verifyVersion(DATASET, version.version()))
                                    .problems())
                            .isEmpty());
        });
    }

    @ParameterizedTest(name = "the backup has the removal: {0}")
    @ValueSource(booleans = {true, false})
    void decisionNamesAFileThatWasErasedSinceTheBackup(boolean backupHasRemoval) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, row -> row == 0 ? "deleted" : "other");
            scenario.importFile("removed.csv", 1, _ -> "removed person");
            scenario.setRetention(1);
            scenario.buildVersion();
            Runnable restoreEarlierLog = cluster.backUpLog();
            scenario.removeFile(2);
            Runnable restoreLog = backupHasRemoval ? cluster.backUpLog() : restoreEarlierLog;
            scenario.buildVersion();
            scenario.scripted.convergence.awaitStorage();
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContaining("lack the ids 200 to 399")
                    .hasMessageContaining("--accept-missing-rows");
            client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, true, true, "accept"));

            assertThat(scenario.deletePersons("deleted").deletedRowCount()).isEqualTo(1);
            assertThat(scenario.awaitBuild(scenario.submitBuild()).rowCount()).isEqualTo(199);
        });
    }

    /**
     * Corrects the rows of file 2 while a worker with their chunk is stopped, runs {@code removeRows}, and restores the catalog once no file
     * has the new value. Runs {@code decide}, and returns the person of one of those rows, or empty if it does not exist.
     */
    private Optional<Object> readPersonAfterRestore(Runnable removeRows, Runnable decide) {
        AtomicReference<Optional<StoredRow>> row = new AtomicReference<>();
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 10, _ -> "other");
            scenario.importFile("removed.csv", 1, _ -> "misspelled");
            scenario.setRetention(1);
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            Chunk chunk = scenario.listChunks().getLast();
            Blob columnFile = cluster.getCommittedCatalog().requireBlob(chunk.labelBlobName());
            scenario.scripted.listHolders(columnFile).getFirst().getMachine().cutPower();
            scenario.updatePerson("misspelled", CORRECTED_PERSON, null);
            assertThat(scenario.findFiles(List.of(CORRECTED_PERSON))).isNotEmpty();
            removeRows.run();
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure",
                    () -> scenario.findFiles(List.of(CORRECTED_PERSON)).isEmpty() ? null : "pending");
            scenario.forceRecovery(restoreLog, List.of());

            decide.run();

            row.set(client.tryWithRetries("row", ErrorCode.NOT_FOUND, api -> api.getRow(DATASET, chunk.firstId())));
        });
        return row.get().map(found -> found.attributes().get("person"));
    }

    /** Deletes the persons from {@code firstIndex} to below {@code endIndex} one by one, and waits for a merge of their edit files. */
    private void deleteAndMerge(int firstIndex, int endIndex) {
        IntStream.range(firstIndex, endIndex - 1).forEach(index -> scenario.submitDeletion("p" + index));
        scenario.deletePersons("p" + (endIndex - 1));
        scenario.scripted.convergence.waitUntilResolved(
                "merge", () -> scenario.listEdits().size() < 16 ? null : "pending");
    }

    private long countHits() {
        return client.callNode(client.drawNode(), api -> api.runQuery(DATASET, ALL_ROWS))
                .ids()
                .length;
    }
}
