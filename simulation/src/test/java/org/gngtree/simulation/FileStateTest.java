package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.util.List;
import java.util.Map;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.MatchedFile;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Follows the states of 16 small files, which the leader merges. Person n owns file n + 1, apart from the first row of file 3. */
class FileStateTest {
    private static final int FILE_COUNT = 16;
    private static final int FILE_CHUNK_COUNT = 4;
    private static final int CHUNK_ROW_COUNT = 5;
    private static final int FILE_ROW_COUNT = FILE_CHUNK_COUNT * CHUNK_ROW_COUNT;

    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario =
            new DeletionScenario(upgradable.scripted).setChunkRowCount(CHUNK_ROW_COUNT);
    private final Client client = scenario.client;

    @ParameterizedTest(name = "edited before the merge: {0}")
    @ValueSource(booleans = {true, false})
    void statesSurviveMergingErasureSplittingAndExport(boolean editsFirst) {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, editsFirst ? 8 : FILE_COUNT + 1);
            if (!editsFirst) {
                awaitCompaction();
            }
            scenario.updatePerson("p1", "corrected", null);
            scenario.updatePerson("p3", "corrected", null);
            scenario.deletePersons("guest");
            if (editsFirst) {
                importFiles(8, FILE_COUNT + 1);
            }
            awaitCompaction();
            scenario.deletePersons("p4");
            scenario.removeFile(4);
            scenario.removeFile(6);
            FileState[] expectedStates = {
                FileState.PRESENT,
                FileState.CORRECTED,
                FileState.PARTLY_DELETED,
                FileState.REMOVED_AFTER_CORRECTION,
                FileState.DELETED,
                FileState.REMOVED,
                FileState.PRESENT
            };

            assertThat(listStates(DATASET)).startsWith(expectedStates);
            assertThatThrownBy(() -> replaceFile("p1.csv")).hasMessageContaining("--replace could restore");
            assertThat(repeatFile(3).matchedFiles())
                    .containsExactly(new MatchedFile(
                            "p3.csv", MatchedFile.Outcome.SKIPPED, 4, FileState.REMOVED_AFTER_CORRECTION));
            scenario.restoreDataset("copy", scenario.exportDataset(() -> {}));
            assertThat(listStates("copy")).startsWith(expectedStates);
            client.callWithRetries("remove", api -> api.removeFile("copy", 2, "remove"));
            assertThat(listStates("copy").get(1)).isEqualTo(FileState.REMOVED_AFTER_CORRECTION);
        });
    }

    @ParameterizedTest(name = "{0} files")
    @ValueSource(ints = {3, FILE_COUNT})
    void pathOfAnErasedFileStaysHeld(int fileCount) {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, fileCount);
            awaitCompaction();
            scenario.deletePersons("p1");
            scenario.awaitErasure();

            assertThat(client.<List<FileIdentity>>callWithRetries("identities", api -> api.listFileIdentities(DATASET)))
                    .noneMatch(file -> file.name().contains("p1.csv"));
            assertThatThrownBy(() -> replaceFile("p1.csv")).hasMessageContainingAll("same path", "no rows left");
            assertThatThrownBy(() -> scenario.sendFile("p1.csv", 1, 1))
                    .hasMessageContainingAll("same path", "no rows left");
            assertThat(repeatFile(1).rowCount()).isEqualTo((fileCount - 1L) * FILE_ROW_COUNT);
        });
    }

    @Test
    @ExpectedToFail("K836: at feature level 1, an erasure forgets the path of a file without rows")
    void pathOfAnErasedFileStaysHeldAtFeatureLevel1() {
        upgradable.installLevel1();
        pathOfAnErasedFileStaysHeld(3);
    }

    @Test
    void deletionInARetainedVersionReachesARemovedFile() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.buildVersion();
            scenario.updatePerson("p2", "corrected", null);
            scenario.removeFile(3);
            assertThat(listStates(DATASET)).endsWith(FileState.REMOVED_AFTER_CORRECTION);

            scenario.deletePersons("guest");

            assertThat(listStates(DATASET)).endsWith(FileState.DELETED);
        });
    }

    @Test
    void deletionReachesARemovedFileWithoutAVersion() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.removeFile(2);
            scenario.deletePersons("p1");

            assertThatThrownBy(() -> repeatFile(1)).hasMessageContaining("was removed before a deletion");
            assertThat(scenario.getStatus().rowCount()).isEqualTo(2 * FILE_ROW_COUNT);
            scenario.restoreDataset("copy", scenario.exportDataset(() -> {}));
            assertThat(listStates("copy").get(1)).isEqualTo(FileState.REMOVED_BEFORE_EDIT);
        });
    }

    @Test
    @ExpectedToFail("K602: at feature level 1, a deletion misses a removed file that no version has")
    void deletionReachesARemovedFileWithoutAVersionAtFeatureLevel1() {
        upgradable.installLevel1();
        deletionReachesARemovedFileWithoutAVersion();
    }

    @Test
    void deletionReachesAnOpenImport() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.addRows(1, _ -> "p1");
            long importId = scenario.uploadFile("retake.csv", 3 * FILE_ROW_COUNT, 1, null);
            scenario.deletePersons("p1");

            client.tryWithRetries("commit", ErrorCode.CONFLICT, api -> api.commitImport(importId, 1));

            assertThat(scenario.getStatus().rowCount()).isEqualTo(2 * FILE_ROW_COUNT);
        });
    }

    @Test
    void fileOfAnImportThatADeletionHasAbortedIsRefused() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.addRows(1, _ -> "p1");
            scenario.addRows(1, _ -> "other");
            scenario.uploadFile("retake.csv", 3 * FILE_ROW_COUNT, 1, null);
            scenario.deletePersons("p1");

            ImportRequest request = new ImportRequest(
                    scenario.getStatus().dimension(),
                    0,
                    null,
                    Map.of("renamed.csv", "rows from " + 3 * FILE_ROW_COUNT, "later.csv", "other rows"),
                    false);
            assertThatThrownBy(() -> client.callWithRetries("begin", api -> api.beginImport(DATASET, request, "again")))
                    .hasMessageContaining("renamed.csv: a deletion or correction has matched rows of this file");
            assertThat(scenario.sendFile("other.csv", 3 * FILE_ROW_COUNT + CHUNK_ROW_COUNT, 1)
                            .rowCount())
                    .isEqualTo(2 * FILE_ROW_COUNT + CHUNK_ROW_COUNT);
        });
    }

    @Test
    @ExpectedToFail("K1014: at feature level 1, an aborted import does not keep the contents of its edited files")
    void fileOfAnImportThatADeletionHasAbortedIsRefusedAtFeatureLevel1() {
        upgradable.installLevel1();
        fileOfAnImportThatADeletionHasAbortedIsRefused();
    }

    @Test
    void refusalAfterAnAbortEndsWithItsDataset() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.addRows(1, _ -> "p1");
            scenario.uploadFile("retake.csv", 3 * FILE_ROW_COUNT, 1, null);
            scenario.deletePersons("p1");
            client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
            scenario.sendFile("first.csv", 0, 1);

            assertThat(scenario.sendFile("retake.csv", 3 * FILE_ROW_COUNT, 1).rowCount())
                    .isEqualTo(2 * CHUNK_ROW_COUNT);
        });
    }

    @Test
    void openImportWithAnotherAttributeTypeBlocksNoDeletion() {
        scenario.scripted.runUnchecked(() -> {
            int dimension = DeletionScenario.DIMENSION;
            List<AttributeDefinition> attributes =
                    List.of(new AttributeDefinition("person", AttributeDefinition.Type.INTEGER));
            ImportRequest request = new ImportRequest(dimension, 0, null, Map.of(), false)
                    .withSchema(new DatasetSchema(dimension, List.of(), null, attributes, false));
            long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, "integers"))
                    .id();
            ChunkColumns columns = new ChunkColumns(null, Map.of("person", List.of(1L)));
            client.runWithRetries("columns", api -> api.uploadColumns(importId, 0, columns));
            importFiles(0, 3);

            scenario.deletePersons("p1");

            assertThat(scenario.getStatus().rowCount()).isEqualTo(2 * FILE_ROW_COUNT);
        });
    }

    @Test
    void correctionAbortsOnlyTheOpenImportsThatItMatches() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 3);
            scenario.addRows(1, _ -> "p1");
            scenario.addRows(1, _ -> "other");
            long matchedId = scenario.uploadFile("retake.csv", 3 * FILE_ROW_COUNT, 1, null);
            long otherId = scenario.uploadFile("other.csv", 3 * FILE_ROW_COUNT + CHUNK_ROW_COUNT, 1, null);
            UpdateRequest update = new UpdateRequest(
                    DeletionScenario.selectPersons("p1"), ColumnValues.fromMap(Map.of("person", "corrected")), null);
            client.callWithRetries("update", api -> api.submitUpdate(DATASET, update, "update"));

            assertThatThrownBy(() -> commitImport(matchedId, List.of()))
                    .hasMessageContaining("a deletion or correction has matched");
            assertThat(commitImport(otherId, List.of()).rowCount()).isEqualTo(3 * FILE_ROW_COUNT + CHUNK_ROW_COUNT);
        });
    }

    @Test
    void correctionAtFeatureLevel1IsProtectedBeforeAndAfterTheUpgrade() {
        upgradable.installLevel1();
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, FILE_COUNT);
            awaitCompaction();
            scenario.updatePerson("p1", "corrected", null);
            awaitCompaction();
            assertThatThrownBy(() -> replaceFile("p1.csv")).hasMessageContaining("--replace could restore");
            assertThatThrownBy(() -> scenario.removeFile(2)).hasMessageContaining("finalize-upgrade");

            upgradable.upgradeCluster();
            scenario.removeFile(2);

            assertThat(repeatFile(1).rowCount()).isEqualTo((FILE_COUNT - 1) * FILE_ROW_COUNT);
        });
    }

    @Test
    void replacementIsRefusedIfItWouldDeleteRowsOfASkippedFile() {
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, FILE_COUNT);
            awaitCompaction();
            scenario.addRows(1, _ -> "guest");
            long importId = scenario.uploadFile("retake.csv", FILE_COUNT * FILE_ROW_COUNT, 1, "person");

            assertThatThrownBy(() -> commitImport(importId, List.of(2L, 3L)))
                    .hasMessageContaining("would delete rows of p2.csv, which this import skips");
            assertThat(commitImport(importId, List.of(2L, 4L)).deletedRowCount())
                    .isEqualTo(1);
        });
    }

    @Test
    void deletionThatIsRepeatedAfterTheUpgradeSparesLaterRows() {
        upgradable.installLevel1();
        scenario.scripted.runUnchecked(() -> {
            importFiles(0, 2);
            DeletionRequest request = new DeletionRequest(DeletionScenario.selectPersons("p1"), null);
            Deletion first = client.callWithRetries("delete", api -> api.submitDeletion(DATASET, request, "key"));
            scenario.recordDeletion(first, "p1");
            upgradable.upgradeCluster();
            scenario.importFile("later.csv", 1, _ -> "p1");

            assertThat(client.callWithRetries("delete", api -> api.submitDeletion(DATASET, request, "key"))
                            .revision())
                    .isEqualTo(first.revision());
            assertThat(scenario.getStatus().rowCount()).isEqualTo(FILE_ROW_COUNT + CHUNK_ROW_COUNT);
        });
    }

    private DatasetStatus commitImport(long importId, List<Long> skippedFileIds) {
        return client.callWithRetries(
                "commit", api -> api.commitImport(importId, 1, new CommitRequest(skippedFileIds, null)));
    }

    private void importFiles(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            String person = "p" + index;
            scenario.importFile(
                    person + ".csv", FILE_CHUNK_COUNT, row -> row == 0 && person.equals("p2") ? "guest" : person);
        }
    }

    private DatasetStatus repeatFile(int index) {
        return scenario.sendFile("p" + index + ".csv", (long) index * FILE_ROW_COUNT, FILE_CHUNK_COUNT);
    }

    private void replaceFile(String name) {
        commitImport(scenario.uploadFile(name, 1, 1, null, true), List.of());
    }

    private void awaitCompaction() {
        scenario.scripted.convergence.waitUntilResolved(
                "compaction",
                () -> scenario.listChunks().size() < FILE_COUNT
                                && scenario.listChunks().stream().noneMatch(Chunk::hasEdits)
                        ? null
                        : "pending");
    }

    private List<FileState> listStates(String dataset) {
        return client.<List<FileIdentity>>callWithRetries("identities", api -> api.listFileIdentities(dataset)).stream()
                .map(FileIdentity::resolveState)
                .toList();
    }
}
