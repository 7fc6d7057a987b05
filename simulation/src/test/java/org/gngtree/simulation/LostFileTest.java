package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.Update;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.AgeHistory;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Destroys all replicas of a column file, an edit file or an edited chunk, and checks the recovery that the manual describes. */
class LostFileTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @Test
    void buildWithALostColumnFileFailsOnceAllWorkersAreUp() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, _ -> "new");
            Chunk chunk = scenario.listChunks().getLast();
            List<String> holders = cluster.getCommittedCatalog()
                    .requireBlob(chunk.labelBlobName())
                    .replicas();
            SimulatedNode absent = cluster.listNodes(node -> node.isWorker() && !holders.contains(node.getName()))
                    .getFirst();
            absent.getMachine().cutPower();
            scenario.destroyFile(chunk.labelBlobName());
            long buildId = scenario.submitBuild();
            client.sleep(Duration.ofMinutes(3));
            assertThat(scenario.scripted.builds.getStatus(buildId).state().isFinal())
                    .isFalse();

            scenario.scripted.buildHistory.expectFailure();
            cluster.startNode(absent);

            assertThat(awaitFinalState(buildId).error()).contains(chunk.labelBlobName(), "files with ids 2,");
            scenario.removeFile(2);
            scenario.importFile("second.csv", 1, _ -> "new");
            scenario.buildVersion();
        });
    }

    @ParameterizedTest(name = "correction: {0}")
    @ValueSource(booleans = {false, true})
    void buildWithALostEditFileFailsAndNamesTheFilesToImportAgain(boolean isCorrection) {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, row -> row < 10 ? "edited" : "new");
            scenario.buildVersion();
            if (isCorrection) {
                scenario.updatePerson("edited", "renamed", null);
            } else {
                scenario.deletePersons("edited");
            }
            String name = scenario.listEdits().getFirst().fileName();
            destroyAndRestart(name);
            scenario.scripted.buildHistory.expectFailure();

            assertThat(awaitFinalState(scenario.submitBuild()).error()).contains(name, "files with ids 2,");

            Convergence convergence = scenario.scripted.convergence;
            convergence.runWithDeadline("removal", () -> scenario.removeFile(2));
            convergence.runWithDeadline("import", () -> scenario.importFile("edited-copy.csv", 1, _ -> "new"));
            scenario.setRetention(1);
            assertThat(awaitFinalState(scenario.submitBuild()).state()).isEqualTo(BuildState.COMMITTED);
            convergence.runWithDeadline(
                    "query",
                    () -> assertThat(client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS))
                                    .ids())
                            .hasSize(2200));
            convergence.runWithDeadline("deletion", () -> scenario.deletePersons("p1"));
            convergence.runWithDeadline("build", scenario::buildVersion);
        });
    }

    @Test
    @ExpectedToFail(
            "K844: no node knows the ids in a lost edit file, so queries get 503 until the operator supplies the filter or the files")
    void queriesContinueAfterTheLossOfAnEditFile() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p1");
            destroyAndRestart(scenario.listEdits().getFirst().fileName());

            scenario.scripted.convergence.runWithDeadline(
                    "query",
                    () -> scenario.checkAnswer(
                            ALL_ROWS, client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS))));
        });
    }

    @Test
    void repeatedDeletionRestoresItsLostFile() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            scenario.deletePersons("p0", "p1");
            scenario.updatePerson("p2", "p1", null);
            scenario.deletePersons("p3");
            String name = scenario.listEdits().get(1).fileName();
            destroyAndRestart(name);
            DeletionRequest other = new DeletionRequest(DeletionScenario.selectPersons("scattered"), null);
            assertThatThrownBy(
                            () -> client.callNode(client.drawNode(), api -> api.submitDeletion(DATASET, other, null)))
                    .hasMessageContaining(name);

            scenario.scripted.convergence.runWithDeadline("deletion", () -> scenario.deletePersons("p0", "p1"));

            scenario.scripted.convergence.awaitStorage();
            restartNodes();
            scenario.checkAnswer(ALL_ROWS, client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS)));
            scenario.buildVersion();
        });
    }

    @Test
    void repeatedCorrectionRestoresItsLostFile() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            scenario.updatePerson("p2", "p1", null);
            scenario.updatePerson("p1", "renamed", null);
            scenario.deletePersons("p3");
            String name = scenario.listEdits().get(2).fileName();
            destroyAndRestart(name);
            Function<String, Update> runDryRun = person -> client.callNode(
                    client.drawNode(),
                    api -> api.submitUpdate(
                            DATASET,
                            new UpdateRequest(
                                    DeletionScenario.selectPersons("p1"),
                                    ColumnValues.fromMap(Map.of("person", person)),
                                    true),
                            null));
            assertThatThrownBy(() -> runDryRun.apply("another")).hasMessageContaining(name);

            assertThat(runDryRun.apply("renamed").updatedRowCount()).isZero();

            scenario.scripted.convergence.awaitStorage();
            restartNodes();
            scenario.checkAnswer(ALL_ROWS, client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS)));
            scenario.buildVersion();
        });
    }

    @Test
    void erasureCompletesOnceNoChunkNeedsALostCorrection() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, _ -> "new");
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.updatePerson("new", "renamed", null);
            destroyAndRestart(scenario.listEdits().getFirst().fileName());
            scenario.scripted.convergence.runWithDeadline("recovery", () -> {
                scenario.removeFile(2);
                scenario.buildVersion();
            });

            scenario.awaitErasure();
        });
    }

    @ParameterizedTest(name = "correction: {0}")
    @ValueSource(booleans = {false, true})
    void decisionAfterARestoreNeedsNoEditFileThatWasLostEarlier(boolean isCorrection) {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, row -> row < 10 ? "edited" : "new");
            scenario.setRetention(1);
            scenario.buildVersion();
            if (isCorrection) {
                scenario.updatePerson("edited", "renamed", null);
            } else {
                scenario.deletePersons("edited");
            }
            destroyAndRestart(scenario.listEdits().getFirst().fileName());
            scenario.removeFile(2);
            scenario.buildVersion();
            scenario.awaitErasure();
            Runnable restoreLog = cluster.backUpLog();
            long deletedCount = scenario.deletePersons("p3").deletedRowCount();
            long correctedCount = scenario.updatePerson("p8", "corrected", null).updatedRowCount();
            scenario.forceRecovery(restoreLog, List.of());

            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isEqualTo(deletedCount);

            assertThat(client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS))
                            .ids())
                    .hasSize(Math.toIntExact(2000 - deletedCount));
            assertThat(client.callWithRetries(
                                    "query",
                                    api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("corrected")))
                            .ids())
                    .hasSize(Math.toIntExact(correctedCount));
        });
    }

    /** Every worker that has evaluated a deletion or a query on the chunk has the ids in its cache. */
    @Test
    void dryRunRestoresALostFileThatNodesHaveCached() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p1");
            DeletionRequest dryRun = new DeletionRequest(DeletionScenario.selectPersons("p1"), true);
            cluster.getNodes().forEach(scenario::checkReads);
            String name = scenario.listEdits().getFirst().fileName();
            scenario.destroyFile(name);

            client.callNode(cluster.getNode("worker-0"), api -> api.submitDeletion(DATASET, dryRun, null));

            assertThat(scenario.scripted.listHolders(
                            cluster.getCommittedCatalog().requireBlob(name)))
                    .allMatch(node -> node.getMachine().getDisk().hasIntactFile(name));
        });
    }

    @Test
    void decisionAfterARestoreNeedsNoRewrittenCorrectionThatWasLost() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.updatePerson("p1", "renamed", null);
            loseRewrittenCorrections();
            Runnable restoreLog = cluster.backUpLog();
            long deletedCount = scenario.deletePersons("p8").deletedRowCount();
            scenario.forceRecovery(restoreLog, List.of());

            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isEqualTo(deletedCount);
        });
    }

    /** A stopped worker keeps the first file of the correction until the catalog has forgotten its commit. */
    @ParameterizedTest(name = "apply: {0}")
    @ValueSource(booleans = {false, true})
    void correctionThatALostFileMayHaveIsSkippedOnlyOnRequest(boolean applies) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.updatePerson("p1", "first", null);
            long rowCount = scenario.updatePerson("first", "second", null).updatedRowCount();
            String firstName = scenario.listEdits().getFirst().fileName();
            SimulatedNode holder = scenario.scripted
                    .listHolders(cluster.getCommittedCatalog().requireBlob(firstName))
                    .getFirst();
            scenario.scripted.convergence.waitUntilResolved(
                    "commit",
                    () -> holder.getMachine().getDisk().getFiles().containsKey("tentative-" + firstName)
                            ? "pending"
                            : null);
            var files = holder.getMachine().getDisk().copyFiles();
            holder.getMachine().cutPower();
            holder.getMachine().getDisk().replaceFiles(files);
            loseRewrittenCorrections();
            expireImports();
            Runnable restoreLog = cluster.backUpLog();
            scenario.forceRecovery(restoreLog, List.of());
            scenario.scripted.convergence.waitUntilResolved(
                    "report",
                    () -> client.callWithRetries("orphans", ClusterApi::listOrphanedFiles).files().stream()
                                    .anyMatch(file -> file.name().equals(firstName))
                            ? null
                            : "pending");

            if (applies) {
                assertThatThrownBy(() -> scenario.recoverDeletions(true)).hasMessageContaining("--accept-missing-rows");
            }
            scenario.scripted.convergence.runWithDeadline(
                    "decision",
                    () -> client.callWithRetries(
                            "decision", api -> api.recoverDeletions(DATASET, applies, applies, "second")));

            assertThat(client.callWithRetries(
                                    "query", api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("second")))
                            .ids())
                    .hasSize(Math.toIntExact(rowCount));
        });
    }

    /** Has the log carry the hourly commands of eight days in place of as many requests, which is faster than simulating that time. */
    private void expireImports() {
        cluster.rewriteProposals(command -> command.toString().contains("SetRetention") ? new AgeHistory() : command);
        IntStream.range(0, 8 * 24).forEach(_ -> scenario.setRetention(1));
        cluster.rewriteProposals(command -> command);
    }

    /** The first file of the correction still awaits its deletion afterwards, and so becomes an orphan at a restore. */
    private void loseRewrittenCorrections() {
        scenario.buildVersion();
        scenario.scripted.convergence.waitUntilResolved(
                "rewrite",
                () -> scenario.listEdits().stream().anyMatch(edit -> edit.firstRevision() == null) ? "pending" : null);
        scenario.listEdits().forEach(edit -> scenario.destroyFile(edit.fileName()));
    }

    /** Sixteen edits form one group for a merge, which the lost file fails. */
    @Test
    void lostCorrectionDoesNotKeepTheValuesInTheOtherFilesOfItsMerge() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, _ -> "new");
            scenario.importFile("third.csv", 1, row -> "q" + row % 16);
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.updatePerson("new", "renamed", null);
            IntStream.range(0, 16).forEach(index -> scenario.submitUpdate("q" + index, "r" + index, null));
            assertThat(scenario.listEdits()).hasSize(17);
            destroyAndRestart(scenario.listEdits().getFirst().fileName());
            scenario.scripted.convergence.runWithDeadline("recovery", () -> {
                scenario.removeFile(2);
                scenario.buildVersion();
            });

            scenario.awaitErasure();
        });
    }

    /** Nothing tells which of the files has the deleted rows, so a plain import must restore none of them. */
    @Test
    void mergedFilesWithALostDeletionAreRemovedAsEdited() {
        runWithMergedChunk(() -> {
            scenario.buildVersion();
            scenario.deletePersons("p2");
            String chunkName = scenario.listChunks().getFirst().blobName();
            destroyAndRestart(scenario.listEdits().getFirst().fileName());

            scenario.scripted.convergence.runWithDeadline(
                    "removal",
                    () -> client.callWithRetries("removal", api -> api.removeFile(DATASET, 5, chunkName, "removal")));

            assertThat(client.<List<FileIdentity>>callWithRetries("states", api -> api.listFileIdentities(DATASET)))
                    .map(FileIdentity::state)
                    .hasSize(64)
                    .doesNotContain(FileState.REMOVED);
        });
    }

    @Test
    @ExpectedToFail(
            "K727: the checksum of the remaining rows is unknown, so a lost merged chunk is removed only as a whole")
    void oneFileOfALostMergedChunkCanBeRemovedAlone() {
        runWithMergedChunk(() -> {
            destroyAndRestart(scenario.listChunks().getFirst().blobName());

            assertThat(client.callNode(client.drawNode(), api -> api.removeFile(DATASET, 5))
                            .rowCount())
                    .isEqualTo(63 * 4);
        });
    }

    @ParameterizedTest(name = "column file: {0}")
    @ValueSource(booleans = {false, true})
    void fileOfALostMergedChunkCanBeRemoved(boolean losesColumns) {
        runWithMergedChunk(() -> {
            if (losesColumns) {
                scenario.buildVersion();
            }
            scenario.updatePerson("p1", "corrected", null);
            scenario.deletePersons("p2");
            Chunk chunk = scenario.listChunks().getFirst();
            destroyAndRestart(losesColumns ? chunk.labelBlobName() : chunk.blobName());
            assertThatThrownBy(() -> client.callNode(client.drawNode(), api -> api.removeFile(DATASET, 5)))
                    .hasMessageContaining("--lost-chunk " + chunk.blobName());
            long revision = scenario.getStatus().revision();

            scenario.scripted.convergence.runWithDeadline(
                    "removal",
                    () -> client.callWithRetries(
                            "removal", api -> api.removeFile(DATASET, 5, chunk.blobName(), "removal")));

            DatasetStatus status = scenario.getStatus();

            assertThat(status.rowCount()).isZero();
            assertThat(status.revision()).isEqualTo(revision + 1);
            assertThat(client.<List<FileIdentity>>callWithRetries("states", api -> api.listFileIdentities(DATASET)))
                    .map(FileIdentity::state)
                    .hasSize(64)
                    .startsWith(
                            FileState.REMOVED,
                            FileState.REMOVED_AFTER_CORRECTION,
                            FileState.DELETED,
                            FileState.REMOVED);
            assertThat(scenario.sendFile("file-0", 0, 1).rowCount()).isEqualTo(4);
            assertThat(scenario.sendFile("file-2", 8, 1).rowCount()).isEqualTo(4);
            long buildId = client.callWithRetries(
                            "build", api -> api.submitBuild(DATASET, new BuildRequest(1L, null, 16), "after"))
                    .id();
            assertThat(awaitFinalState(buildId).state()).isEqualTo(BuildState.COMMITTED);
        });
    }

    @Test
    void editFileIsRestoredFromReplicasThatAreDamagedAtDifferentPositions() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p1");
            String name = scenario.listEdits().getFirst().fileName();
            List<SimulatedNode> holders =
                    scenario.scripted.listHolders(cluster.getCommittedCatalog().requireBlob(name));
            for (int index = 0; index < holders.size(); index++) {
                holders.get(index).getMachine().getDisk().getFiles().get(name).invertByte(index);
            }
            restartNodes();

            assertThat(awaitFinalState(scenario.submitBuild()).state()).isEqualTo(BuildState.COMMITTED);
        });
    }

    @Test
    void chunkWithGapsIsRestoredWithoutTheFilesOfErasedEdits() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p1");
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.awaitErasure();
            Chunk chunk = scenario.listChunks().getFirst();
            assertThat(chunk.hasGaps()).isTrue();
            scenario.listEdits().stream().map(Edit::fileName).forEach(scenario::destroyFile);
            destroyAndRestart(chunk.blobName());

            scenario.scripted.convergence.waitUntilResolved(
                    "restoration",
                    () -> cluster.listNodes(node -> node.getMachine().getDisk().hasIntactFile(chunk.blobName()))
                                            .size()
                                    < 3
                            ? "pending"
                            : null);

            scenario.verifyVersions();
        });
    }

    /** The first version has no row files, and keeps the deleted rows from being erased. */
    @ParameterizedTest(name = "with gaps: {0}")
    @ValueSource(booleans = {false, true})
    void buildReadsALostChunkOfWhichOnlyDeletedRowsAreMissing(boolean hasGaps) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 2, row -> "p" + row % 10);
            if (hasGaps) {
                scenario.deletePersons("p5");
                scenario.awaitErasure();
            }
            BuildRequest request = new BuildRequest(1L, 3, 16, new ExecutionPlan(null, ExecutionPlan.RowFiles.NONE));
            scenario.awaitBuild(client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, "first"))
                    .id());
            client.callWithRetries("pin", api -> api.pinVersion(DATASET, 1, "pin"));
            scenario.deletePersons("p0", "p3");
            scenario.buildVersion();
            destroyAndRestart(scenario.listChunks().getFirst().blobName());
            client.sleep(Duration.ofMinutes(1));

            scenario.scripted.convergence.runWithDeadline("build", scenario::buildVersion);

            scenario.checkAnswer(ALL_ROWS, client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS)));
        });
    }

    @Test
    void buildFailsIfALostChunkWithDeletionsLacksALiveRow() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 1, row -> "q" + row % 10);
            BuildRequest request = new BuildRequest(1L, 3, 16, new ExecutionPlan(null, ExecutionPlan.RowFiles.NONE));
            scenario.awaitBuild(client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, "first"))
                    .id());
            scenario.deletePersons("q0");
            Blob chunk = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getLast().blobName());
            scenario.scripted
                    .listHolders(chunk)
                    .forEach(node -> node.getMachine()
                            .getDisk()
                            .getFiles()
                            .get(chunk.name())
                            .truncateContents((int) chunk.size() / 2));
            restartNodes();
            scenario.scripted.buildHistory.expectFailure();

            assertThat(awaitFinalState(scenario.submitBuild()).error()).contains("rows are missing");
        });
    }

    /** Runs {@code checks} once 64 files of four rows share one chunk. */
    private void runWithMergedChunk(Runnable checks) {
        scenario.setChunkRowCount(4);
        scenario.scripted.runUnchecked(() -> {
            IntStream.range(0, 64).forEach(index -> scenario.importFile("file-" + index, 1, _ -> "p" + index));
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listChunks().size() == 1 ? null : "pending");
            checks.run();
        });
    }

    private void destroyAndRestart(String fileName) {
        scenario.destroyFile(fileName);
        restartNodes();
    }

    /** Clears the caches of decoded edit files. */
    private void restartNodes() {
        cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        cluster.getNodes().forEach(cluster::startNode);
        scenario.scripted.convergence.awaitNodes();
    }

    private BuildStatus awaitFinalState(long buildId) {
        scenario.scripted.convergence.waitUntilResolved("build", () -> {
            BuildStatus status = scenario.scripted.builds.getStatus(buildId);
            return status.state().isFinal() ? null : String.valueOf(status.waitingReason());
        });
        return scenario.scripted.builds.getStatus(buildId);
    }
}
