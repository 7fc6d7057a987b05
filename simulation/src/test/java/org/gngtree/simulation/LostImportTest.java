package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore loses two imports, and an edit concerns the first. Only the source of the second can be imported again. */
class LostImportTest {
    private static final int FILE_ROW_COUNT = 20;

    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario =
            new DeletionScenario(upgradable.scripted).setChunkRowCount(FILE_ROW_COUNT);
    private final Client client = scenario.client;

    @ParameterizedTest(name = "correction: {0}")
    @ValueSource(booleans = {false, true})
    void editAfterTheRestoreRefusesOnlyTheSourceThatItMatches(boolean isCorrection) {
        scenario.scripted.runUnchecked(() -> {
            scenario.forceRecovery(importFiles(), List.of());
            editPerson(isCorrection);
            scenario.purgeOrphans();

            checkSources();
        });
    }

    /** The lost import has chunks of 10 rows. */
    @ParameterizedTest(name = "row {0} is deleted, and the source has chunks of {1} rows")
    @CsvSource({"0, 20", "3, 4", "9, 1", "10, 4", "19, 5"})
    void editAfterTheRestoreRefusesTheSourceWithOtherChunkBoundaries(int deletedRow, int chunkRowCount) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "p0");
            Runnable restoreLog = scenario.cluster.backUpLog();
            AtomicInteger nextRow = new AtomicInteger();
            scenario.setChunkRowCount(FILE_ROW_COUNT / 2)
                    .importFile("edited.csv", 2, _ -> nextRow.getAndIncrement() == deletedRow ? "p1" : "p0");
            scenario.importFile("unedited.csv", 2, _ -> "p0");
            scenario.forceRecovery(restoreLog, List.of());
            editPerson(false);
            scenario.purgeOrphans();

            scenario.setChunkRowCount(chunkRowCount);
            int chunkCount = FILE_ROW_COUNT / chunkRowCount;
            long editedId = scenario.uploadFile("edited.csv", FILE_ROW_COUNT, chunkCount, null);
            assertThatThrownBy(() -> client.callWithRetries("commit", api -> api.commitImport(editedId, chunkCount)))
                    .hasMessageContainingAll("edited.csv", "a restore has lost its import");
            long uneditedId = scenario.uploadFile("unedited.csv", 2 * FILE_ROW_COUNT, chunkCount, null);
            assertThat(client.callWithRetries("commit", api -> api.commitImport(uneditedId, chunkCount))
                            .rowCount())
                    .isEqualTo(2 * FILE_ROW_COUNT);
        });
    }

    @ParameterizedTest(name = "correction: {0}, the edit matches committed rows: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sourceOfAnAbortedImportIsRefusedAfterARestore(boolean isCorrection, boolean matchesCommittedRows) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, row -> matchesCommittedRows ? "p" + row % 2 : "p0");
            Runnable restoreOlderLog = scenario.cluster.backUpLog();
            scenario.importFile("edited.csv", 1, _ -> "p1");
            scenario.forceRecovery(restoreOlderLog, List.of());
            client.callWithRetries("row", api -> api.getRow(DATASET, 0));
            // The model now has the rows of the file, and the cluster has no trace of it.
            scenario.purgeOrphans();
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.uploadFile("edited.csv", FILE_ROW_COUNT, 1, null);
            editPerson(isCorrection);
            scenario.forceRecovery(restoreLog, List.of());
            scenario.recoverDeletions(true);

            assertThatThrownBy(() -> scenario.uploadFile("edited.csv", FILE_ROW_COUNT, 1, null))
                    .hasMessageContainingAll("edited.csv", "a restore has lost its import");
        });
    }

    @Test
    @ExpectedToFail(
            value = "K1042: nothing is left of a lost import once its orphaned files are purged",
            withExceptions = AssertionError.class)
    void editAfterThePurgeRefusesTheSource() {
        scenario.scripted.runUnchecked(() -> {
            scenario.forceRecovery(importFiles(), List.of());
            client.callWithRetries("row", api -> api.getRow(DATASET, 0));
            scenario.purgeOrphans();
            editPerson(false);

            checkSources();
        });
    }

    @Test
    void datasetFromAnExportRefusesTheSource() {
        scenario.scripted.runUnchecked(() -> {
            loseEdit(false);
            var export = scenario.exportDataset(() -> {});
            client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
            scenario.restoreDataset(DATASET, export);

            checkSources();
        });
    }

    @ParameterizedTest(name = "correction: {0}")
    @ValueSource(booleans = {false, true})
    void sourceIsRefusedAfterAPurgeAndASecondRestore(boolean isCorrection) {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = loseEdit(isCorrection);
            scenario.purgeOrphans();
            scenario.forceRecovery(restoreLog, List.of());
            scenario.recoverDeletions(true);

            checkSources();
        });
    }

    @Test
    void reencodedSourceThatPrecedesTheDecisionBlocksIt() {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = importFiles();
            editPerson(false);
            scenario.forceRecovery(restoreLog, List.of());
            importCopy("edited.parquet", FILE_ROW_COUNT);

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("edited.parquet", "imported again since the restore");
        });
    }

    @Test
    void sourceThatPrecedesTheDecisionBlocksItAfterASecondRecovery() {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = importFiles();
            editPerson(false);
            scenario.forceRecovery(restoreLog, List.of());
            importCopy("edited.parquet", FILE_ROW_COUNT);
            scenario.forceRecovery(() -> {}, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("edited.parquet", "imported again since the restore");
        });
    }

    @ParameterizedTest(name = "the commit starts after {0} ms")
    @ValueSource(ints = {0, 100, 120, 140, 160, 400})
    void sourceAndConcurrentDecisionDoNotBothSucceed(int delayMillis) {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = importFiles();
            editPerson(false);
            scenario.forceRecovery(restoreLog, List.of());
            long importId = scenario.uploadFile("edited.csv", FILE_ROW_COUNT, 1, null);
            client.sleep(Duration.ofSeconds(10));

            var decision = new Tasks(scenario.cluster.getClientProcess())
                    .forkTask(() -> client.tryWithRetries(
                            "decision", ErrorCode.CONFLICT, api -> api.recoverDeletions(DATASET, true, "decision")));
            client.sleep(Duration.ofMillis(delayMillis));
            var commit = client.tryWithRetries("commit", ErrorCode.CONFLICT, api -> api.commitImport(importId, 1));

            assertThat(decision.join().isPresent()).isNotEqualTo(commit.isPresent());
        });
    }

    @Test
    void editAfterAnOlderBackupDoesNotCoverTheFilesOfANewerOne() {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreOlderLog = importFiles();
            Runnable restoreNewerLog = scenario.cluster.backUpLog();
            scenario.forceRecovery(restoreOlderLog, List.of());
            editPerson(false);
            scenario.forceRecovery(restoreNewerLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("(edited.csv)", "--accept-missing-rows", "--discard")
                    .hasMessageNotContaining("kept.csv");
        });
    }

    /** The version keeps the first deletion unerased. */
    @Test
    void unmatchedEditAfterAnOlderBackupLeavesARecordDespiteAnUnerasedEdit() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, row -> row == 0 ? "p3" : "p0");
            scenario.awaitBuild(scenario.submitBuild());
            scenario.deletePersons("p3");
            Runnable restoreOlderLog = scenario.cluster.backUpLog();
            scenario.importFile("edited.csv", 1, _ -> "p1");
            Runnable restoreNewerLog = scenario.cluster.backUpLog();
            scenario.forceRecovery(restoreOlderLog, List.of());
            editPerson(false);
            LongSupplier lastEdit = () -> scenario.cluster
                    .getCommittedCatalog()
                    .requireDataset(DATASET)
                    .input()
                    .edits()
                    .findLastRevision();
            long revision = lastEdit.getAsLong();
            editPerson(false);
            assertThat(lastEdit.getAsLong())
                    .as("the last edit after a second one without matches")
                    .isEqualTo(revision);
            scenario.forceRecovery(restoreNewerLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("(edited.csv)", "--accept-missing-rows", "--discard");
        });
    }

    @ParameterizedTest(name = "second recovery: {0}")
    @ValueSource(booleans = {false, true})
    void sourceOfALostDatasetIsRefused(boolean recoversAgain) {
        scenario.scripted.runUnchecked(() -> {
            client.callWithRetries("datasets", ClusterApi::listDatasets);
            Runnable restoreLog = scenario.cluster.backUpLog();
            importFiles();
            editPerson(false);
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofSeconds(10));
            importCopy("kept.csv", 0);
            if (recoversAgain) {
                scenario.forceRecovery(() -> {}, List.of());
                client.sleep(Duration.ofSeconds(10));
            }

            checkSources();
        });
    }

    @Test
    @ExpectedToFail("K1174: a dataset that was deleted just before the backup counts as lost")
    void sourceOfADatasetThatWasDeletedBeforeTheBackupIsAccepted() {
        scenario.scripted.runUnchecked(() -> {
            importFiles();
            editPerson(false);
            client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
            scenario.forceRecovery(scenario.cluster.backUpLog(), List.of());
            client.sleep(Duration.ofSeconds(10));

            importCopy("edited.csv", FILE_ROW_COUNT);

            assertThat(scenario.getStatus().rowCount()).isEqualTo(FILE_ROW_COUNT);
        });
    }

    @Test
    void deletionInARecreatedDatasetConcernsItsRestoredNamesake() {
        scenario.scripted.runUnchecked(() -> {
            importFiles();
            Runnable restoreLog = scenario.cluster.backUpLog();
            client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
            importCopy("edited.csv", FILE_ROW_COUNT);
            editPerson(false);
            scenario.forceRecovery(restoreLog, List.of());

            var decision = client.tryWithRetries(
                    "decision", ErrorCode.CONFLICT, api -> api.recoverDeletions(DATASET, true, "decision"));

            assertThat(decision.flatMap(_ -> client.tryWithRetries(
                            "row", ErrorCode.NOT_FOUND, api -> api.getRow(DATASET, FILE_ROW_COUNT + 1))))
                    .as("a row of the deleted person")
                    .isEmpty();
        });
    }

    @ParameterizedTest(name = "apply: {0}")
    @ValueSource(booleans = {false, true})
    void decisionAboutARecreatedDatasetConcernsOnlyTheEditedFile(boolean applies) {
        scenario.scripted.runUnchecked(() -> {
            importFiles();
            Runnable restoreLog = scenario.cluster.backUpLog();
            recreateDataset();
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("(edited.csv)", "--accept-missing-rows", "--discard")
                    .hasMessageNotContaining("kept.csv");
            client.callWithRetries("decision", api -> api.recoverDeletions(DATASET, applies, applies, "second"));

            assertThat(client.callWithRetries("row", api -> api.getRow(DATASET, 0))
                            .attributes())
                    .containsEntry("person", "p0");
            assertThat(client.tryWithRetries("row", ErrorCode.NOT_FOUND, api -> api.getRow(DATASET, FILE_ROW_COUNT + 1))
                            .isEmpty())
                    .isEqualTo(applies);
        });
    }

    @Test
    void sourceOfALostRecreatedDatasetIsRefused() {
        scenario.scripted.runUnchecked(() -> {
            client.callWithRetries("datasets", ClusterApi::listDatasets);
            Runnable restoreLog = scenario.cluster.backUpLog();
            importFiles();
            recreateDataset();
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofSeconds(10));
            importCopy("kept.csv", 0);

            checkSources();
        });
    }

    @Test
    @ExpectedToFail(
            value = "K1113: a decision ignores the files that the recreated dataset has lacked",
            withExceptions = AssertionError.class)
    void deletionInARecreatedDatasetConcernsTheFilesThatItLacks() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "p1");
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.importFile("edited.csv", 1, _ -> "p1");
            recreateDataset();
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true)).hasMessageContaining("(kept.csv)");
        });
    }

    private void recreateDataset() {
        client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
        importCopy("edited.csv", FILE_ROW_COUNT);
        editPerson(false);
    }

    /** Returns the action that restores the backup, which has only the first file. */
    private Runnable importFiles() {
        scenario.importFile("kept.csv", 1, _ -> "p0");
        Runnable restoreLog = scenario.cluster.backUpLog();
        scenario.importFile("edited.csv", 1, row -> "p" + row % 2);
        scenario.importFile("unedited.csv", 1, _ -> "p0");
        return restoreLog;
    }

    private Runnable loseEdit(boolean isCorrection) {
        Runnable restoreLog = importFiles();
        editPerson(isCorrection);
        scenario.forceRecovery(restoreLog, List.of());
        scenario.recoverDeletions(true);
        return restoreLog;
    }

    private void editPerson(boolean isCorrection) {
        String key = scenario.createKey();
        if (isCorrection) {
            var request = new UpdateRequest(
                    DeletionScenario.selectPersons("p1"), ColumnValues.fromMap(Map.of("person", "p2")), null);
            client.callWithRetries("update", api -> api.submitUpdate(DATASET, request, key));
        } else {
            var request = new DeletionRequest(DeletionScenario.selectPersons("p1"), null);
            client.callWithRetries("deletion", api -> api.submitDeletion(DATASET, request, key));
        }
    }

    private void checkSources() {
        assertThatThrownBy(() -> importCopy("edited.parquet", FILE_ROW_COUNT))
                .hasMessageContainingAll("edited.parquet", "a restore has lost its import", "--allow-duplicates");
        assertThat(importCopy("unedited.parquet", 2 * FILE_ROW_COUNT).rowCount())
                .isEqualTo(2 * FILE_ROW_COUNT);
    }

    /** Imports the rows from {@code firstId} on with other bytes. */
    private DatasetStatus importCopy(String name, long firstId) {
        long importId = scenario.uploadFile(name, "bytes of " + name, firstId, 1, null, false);
        return client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }
}
