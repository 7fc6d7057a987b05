package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore separates an edit from a file with rows of its person, so that the ids of the edit do not cover them. */
class UnexaminedRowsTest {
    private static final int FILE_ROW_COUNT = 20;

    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario =
            new DeletionScenario(upgradable.scripted).setChunkRowCount(FILE_ROW_COUNT);
    private final Client client = scenario.client;

    /** A worker that has been down since the backup keeps the file. */
    @ParameterizedTest(name = "removed before the backup: {0}, the deletion has matches: {1}")
    @CsvSource({"false, false", "false, true", "true, true"})
    void fileThatALostDeletionHasMissedIsNotServed(boolean isRemovedBefore, boolean hasMatches) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 1, row -> "p" + row % 2);
            scenario.importFile("second.csv", 1, row -> hasMatches ? "p" + row % 2 : "p0");
            scenario.setRetention(1);
            scenario.awaitBuild(scenario.submitBuild());
            List<SimulatedNode> holders = scenario.scripted.listHolders(scenario.cluster
                    .getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getFirst().blobName()));
            String columnName = scenario.listChunks().getFirst().labelBlobName();
            if (isRemovedBefore) {
                scenario.removeFile(1);
            }
            Runnable restoreLog = scenario.cluster.backUpLog();
            holders.stream()
                    .filter(node -> scenario.cluster.hasIntactFile(node.getName(), columnName))
                    .findFirst()
                    .orElseThrow()
                    .getMachine()
                    .cutPower();
            if (!isRemovedBefore) {
                scenario.removeFile(1);
            }
            scenario.awaitBuild(scenario.submitBuild());
            deletePerson("p1");
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll(
                            isRemovedBefore ? "file 1," : "first.csv", "--accept-missing-rows", "--discard");
            assertThat(applyEdits(true)).isEqualTo(FILE_ROW_COUNT + (hasMatches ? FILE_ROW_COUNT / 2 : 0));

            assertThat(countRows("p1")).isZero();
            scenario.sendFile("first.csv", 0, 1);
            assertThat(countRows("p1")).isZero();
        });
    }

    @ParameterizedTest(name = "imported before the decision: {0}")
    @ValueSource(booleans = {false, true})
    void sourceOfALostImportDoesNotUndoItsDeletion(boolean importsFirst) {
        scenario.scripted.runUnchecked(() -> {
            loseImport(true);
            if (importsFirst) {
                scenario.sendFile("second.csv", FILE_ROW_COUNT, 1);
                assertThatThrownBy(() -> scenario.recoverDeletions(true)).hasMessageContaining("second.csv");
            }
            applyEdits(importsFirst);

            if (!importsFirst) {
                assertThatThrownBy(() -> scenario.sendFile("second.csv", FILE_ROW_COUNT, 1))
                        .hasMessageContainingAll("second.csv", "--allow-duplicates");
            }
            assertThat(countRows("p1")).isZero();
        });
    }

    @Test
    @ExpectedToFail("K1041: at feature level 1, an edit file does not record the removed files that it has missed")
    void fileThatALostDeletionHasMissedIsNotServedAtFeatureLevel1() {
        upgradable.installLevel1();
        fileThatALostDeletionHasMissedIsNotServed(false, true);
    }

    @Test
    @ExpectedToFail("K1042: at feature level 1, an edit file does not record the files that it concerns")
    void sourceOfALostImportDoesNotUndoItsDeletionAtFeatureLevel1() {
        upgradable.installLevel1();
        sourceOfALostImportDoesNotUndoItsDeletion(false);
    }

    @Test
    void reencodedSourceOfALostImportDoesNotUndoItsDeletion() {
        scenario.scripted.runUnchecked(() -> {
            loseImport(true);
            applyEdits(false);

            tryImport("second.parquet", "other bytes");
            assertThat(countRows("p1")).as("the rows of the deleted person").isZero();
        });
    }

    @Test
    void sourceOfALostImportDoesNotUndoADeletionAfterTheRestore() {
        scenario.scripted.runUnchecked(() -> {
            loseImport(false);
            deletePerson("p1");

            tryImport("second.csv", "rows from " + FILE_ROW_COUNT);
            assertThat(countRows("p1")).as("the rows of the deleted person").isZero();
        });
    }

    @Test
    void refusalForALostChunkNamesTheFilesThatItsAdviceEmpties() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "p0");
            scenario.importFile("removed.csv", 1, _ -> "p0");
            List<String> lostNames = scenario.listChunks().getLast().listBlobNames();
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.importFile("third.csv", 1, row -> "p" + row % 2);
            scenario.importFile("fourth.csv", 1, row -> "p" + row % 2);
            deletePerson("p1");
            scenario.removeFile(2);
            scenario.stopNodesCleanly();
            lostNames.forEach(scenario::destroyFile);
            scenario.forceRecovery(restoreLog, List.of());
            scenario.sendFile("third.csv", 2 * FILE_ROW_COUNT, 1);
            scenario.sendFile("fourth.csv", 3 * FILE_ROW_COUNT, 1);

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContainingAll("lack the ids 20 to 39", "third.csv", "fourth.csv", "--discard");
        });
    }

    /** The export of orphaned files is refused while they block an erasure. */
    @Test
    void deletionWithoutMatchesConcernsTheOrphanedFiles() {
        scenario.scripted.runUnchecked(() -> {
            loseImport(false);
            deletePerson("p1");

            List<OrphanedFile> files = client.callWithRetries("orphans", ClusterApi::listOrphanedFiles)
                    .files();
            assertThat(client.callWithRetries("erasure", api -> api.getErasureStatus(DATASET))
                            .blockingOrphans())
                    .contains(files.stream()
                            .filter(file -> file.kind().equals("chunk"))
                            .findFirst()
                            .orElseThrow()
                            .ownerId());
        });
    }

    /** The open import delays the confirmation of the earlier erasure, which concerns no file of a later import. */
    @Test
    void deletionWithoutMatchesConcernsTheOrphanedFilesDespiteAnEarlierErasure() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 1, row -> row == 0 ? "earlier" : "p0");
            scenario.setRetention(1);
            scenario.awaitBuild(scenario.submitBuild());
            deletePerson("earlier");
            scenario.uploadFile("open.csv", 0, 1, null);
            scenario.awaitBuild(scenario.submitBuild());
            scenario.scripted.convergence.waitUntilResolved(
                    "release", () -> scenario.listEdits().getFirst().releaseId() == null ? "pending" : null);
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.addRows(1, row -> "p" + row % 2);
            long importId = scenario.uploadFile("second.csv", FILE_ROW_COUNT, 1, null);
            client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            scenario.forceRecovery(restoreLog, List.of());
            deletePerson("p1");

            assertThat(scenario.getErasureStatus().blockingOrphans()).contains(importId);
        });
    }

    @ParameterizedTest(name = "feature level 1: {0}")
    @ValueSource(booleans = {false, true})
    void importThatWasAbortedAfterTheBackupBlocksNoDeletion(boolean usesLevel1) {
        if (usesLevel1) {
            upgradable.installLevel1();
        }
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 1, row -> "p" + row % 2);
            scenario.addRows(1, _ -> "other");
            long importId = scenario.uploadFile("open.csv", "other contents", FILE_ROW_COUNT, 1, null, false);
            Runnable restoreLog = scenario.cluster.backUpLog();
            String columnName = scenario.cluster
                    .getCommittedCatalog()
                    .requireImport(importId)
                    .labels()
                    .get(0)
                    .blobName();
            client.runWithRetries("abort", api -> api.abortImport(importId, "abort"));
            scenario.scripted.convergence.waitUntilResolved(
                    "removal",
                    () -> scenario.cluster.getNodes().stream()
                            .map(SimulatedNode::getName)
                            .filter(name ->
                                    name.startsWith("worker") && scenario.cluster.hasIntactFile(name, columnName))
                            .findFirst()
                            .orElse(null));
            // Its writes make the removals durable.
            scenario.awaitBuild(scenario.submitBuild());
            scenario.forceRecovery(restoreLog, List.of());

            assertThat(countRows("p1")).isEqualTo(FILE_ROW_COUNT / 2);

            var request = new DeletionRequest(DeletionScenario.selectPersons("p1"), null);
            client.callNode(
                    scenario.cluster.getNode("coordinator-0"), api -> api.submitDeletion(DATASET, request, "single"));

            assertThat(countRows("p1")).isZero();
        });
    }

    @Test
    void restoredImportSurvivesADeletionWhileItsOnlyIntactHolderIsDown() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 1, row -> "p" + row % 2);
            scenario.addRows(1, _ -> "other");
            long importId = scenario.uploadFile("open.csv", "other contents", FILE_ROW_COUNT, 1, null, false);
            scenario.scripted.convergence.awaitStorage();
            Runnable restoreLog = scenario.cluster.backUpLog();
            Catalog catalog = scenario.cluster.getCommittedCatalog();
            Blob columns = catalog.requireBlob(
                    catalog.requireImport(importId).labels().get(0).blobName());
            List<SimulatedNode> holders = scenario.scripted.listHolders(columns);
            scenario.stopNodesCleanly();
            holders.stream().skip(1).forEach(node -> node.getMachine().getDisk().destroyFile(columns.name()));
            scenario.forceRecovery(restoreLog, List.of(holders.getFirst().getName()));
            client.callWithRetries("row", api -> api.getRow(DATASET, 0));

            var request = new DeletionRequest(DeletionScenario.selectPersons("p1"), null);
            assertThatThrownBy(() -> client.callNode(
                            scenario.cluster.getNode("coordinator-0"),
                            api -> api.submitDeletion(DATASET, request, "single")))
                    .hasMessageContaining("cannot search the open import");

            scenario.cluster.startNode(holders.getFirst());
            scenario.scripted.adoptCluster(holders.getFirst());
            deletePerson("p1");
            client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            assertThat(countRows("other")).isEqualTo(FILE_ROW_COUNT);
        });
    }

    private void loseImport(boolean deletesPerson) {
        scenario.importFile("first.csv", 1, _ -> "p0");
        scenario.awaitBuild(scenario.submitBuild());
        Runnable restoreLog = scenario.cluster.backUpLog();
        scenario.importFile("second.csv", 1, row -> "p" + row % 2);
        if (deletesPerson) {
            deletePerson("p1");
        }
        scenario.forceRecovery(restoreLog, List.of());
    }

    /** Sends the rows of the lost import, which the commit may refuse. */
    private void tryImport(String name, String fingerprint) {
        long importId = scenario.uploadFile(name, fingerprint, FILE_ROW_COUNT, 1, null, false);
        client.tryWithRetries("commit", ErrorCode.CONFLICT, api -> api.commitImport(importId, 1));
    }

    private void deletePerson(String person) {
        var request = new DeletionRequest(DeletionScenario.selectPersons(person), null);
        String key = scenario.createKey();
        client.callWithRetries("deletion", api -> api.submitDeletion(DATASET, request, key));
    }

    /** Returns the number of deleted rows. */
    private long applyEdits(boolean acceptsLoss) {
        AtomicLong rowCount = new AtomicLong();
        scenario.scripted.convergence.runWithDeadline(
                "decision",
                () -> rowCount.set(client.callWithRetries(
                                "decision", api -> api.recoverDeletions(DATASET, true, acceptsLoss, "second"))
                        .deletedRowCount()));
        return rowCount.get();
    }

    private int countRows(String person) {
        var build = scenario.awaitBuild(scenario.submitBuild());
        QueryRequest request = DeletionScenario.createPersonQuery(person).withVersion(build.version());
        return client.callWithRetries("query", api -> api.runQuery(DATASET, request))
                .ids()
                .length;
    }
}
