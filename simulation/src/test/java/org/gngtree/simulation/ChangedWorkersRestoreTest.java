package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Filter;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a catalog after workers were added or replaced. No row or file is dropped because a worker or a file was not seen. */
class ChangedWorkersRestoreTest {
    private static final List<String> OLD_WORKERS = List.of("worker-0", "worker-1", "worker-2");
    private static final int MERGED_FILE_COUNT = 16;
    private static final int FILE_ROW_COUNT = 100;

    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private boolean workersHaveCurrentConfiguration = true;
    private boolean coordinatorsHaveCurrentConfiguration = true;
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster(
            (descriptor, settings, runtime, log) -> NodeFactory.createWithLevels(() -> featureLevels)
                    .startNode(
                            descriptor,
                            (log != null ? coordinatorsHaveCurrentConfiguration : workersHaveCurrentConfiguration)
                                    ? settings
                                    : settings.withConfiguredWorkers(List.of()),
                            runtime,
                            log),
            ScriptedCluster.createShape(3, 1)));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    /** The restored catalog takes no writes until the replaced workers are removed, so repair cannot list the new holders. */
    @Test
    void unlistedLastCopiesOfEditFilesSurvive() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p3");
            scenario.updatePerson("p1", "corrected", null);
            Runnable restoreLog = cluster.backUpLog();
            addWorkers(3);
            drainWorkers(OLD_WORKERS);
            OLD_WORKERS.forEach(name -> cluster.retireNode(cluster.getNode(name)));
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofMinutes(3));

            assertThat(scenario.listEdits())
                    .hasSize(2)
                    .allMatch(edit -> !listHolders(edit.fileName()).isEmpty());
            OLD_WORKERS.forEach(name -> removeWorker(name, true));
            scenario.scripted.convergence.awaitStorage();
            scenario.buildVersion();
            scenario.checkPersons("p1", "p3", "corrected");
        });
    }

    /** The removal of the replaced workers leaves the chunk without a listed replica, although the late workers have it. */
    @Test
    void movedChunkWhoseRowsAreAllDeletedKeepsItsVersion() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "other");
            scenario.importFile("deleted.csv", 1, _ -> "deleted");
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            addWorkers(4);
            scenario.deletePersons("deleted");
            drainWorkers(OLD_WORKERS);
            OLD_WORKERS.forEach(name -> cluster.retireNode(cluster.getNode(name)));
            List<String> lateWorkers = listHolders(
                            scenario.listChunks().getLast().blobName())
                    .stream()
                    .map(SimulatedNode::getName)
                    .toList();
            scenario.forceRecovery(restoreLog, lateWorkers);
            OLD_WORKERS.forEach(name -> removeWorker(name, true));
            // Repair lists their copies about a second after their arrival. This extends that period beyond the
            // leader's longest retry delay.
            cluster.rewriteProposals(command -> command instanceof MemberCommands.ChangeReplicas
                    ? new MemberCommands.ChangeReplicas(List.of())
                    : command);
            lateWorkers.forEach(this::startLateWorker);
            client.sleep(Duration.ofMinutes(3));
            cluster.rewriteProposals(command -> command);

            scenario.recoverDeletions(false);

            assertThat(scenario.getStatus().versions()).hasSize(1);
            assertThat(listPersonIds("deleted")).hasSize(DeletionScenario.CHUNK_ROW_COUNT);
        });
    }

    @Test
    void datasetWaitsForAddedWorkersThatCanHoldAnEditFile() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(3);
            scenario.deletePersons("p3");
            moveFile(scenario.listEdits().getFirst().fileName(), addedWorkers);
            scenario.forceRecovery(restoreLog, addedWorkers);
            client.sleep(Duration.ofMinutes(1));

            assertThatThrownBy(this::countHits).hasMessageContaining("have not run since the recovery");
            assertThatThrownBy(() -> client.callNode(
                            cluster.getNode("worker-0"), api -> api.recoverDeletions(DATASET, true, null)))
                    .hasMessageContaining("have not run since the recovery");

            addedWorkers.forEach(this::startLateWorker);
            scenario.recoverDeletions(true);
            scenario.checkPersons("p3", "p4");
        });
    }

    /** One worker cannot hold all replicas, so nothing waits for it. It stands for workers that the leader's cluster.json lacks. */
    @Test
    void editFileOfALateWorkerNeedsAnotherDecision() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(1);
            scenario.deletePersons("p3");
            String lateName = scenario.listEdits().getLast().fileName();
            scenario.deletePersons("p4");
            moveFile(lateName, addedWorkers);
            scenario.forceRecovery(restoreLog, addedWorkers);
            scenario.recoverDeletions(true);

            startLateWorker(addedWorkers.getFirst());
            client.sleep(Duration.ofSeconds(20));

            assertThatThrownBy(this::countHits).hasMessageContaining("recover-deletions");
            scenario.recoverDeletions(true);
            assertThat(listPersonIds("p3", "p4")).isEmpty();
        });
    }

    @Test
    @ExpectedToFail("K723: at feature level 1, a decision covers an unseen edit file with a lower owner id")
    void editFileOfALateWorkerNeedsAnotherDecisionAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        editFileOfALateWorkerNeedsAnotherDecision();
    }

    @Test
    void correctionOfALateWorkerKeepsItsOrder() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(1);
            scenario.updatePerson("p1", "earlier", null);
            updatePersons("late", "earlier", "p2", "p3");
            String lateName = scenario.listEdits().getLast().fileName();
            client.callWithRetries(
                    "update",
                    api -> api.submitUpdate(
                            DATASET,
                            new UpdateRequest(
                                    Filter.createIn("label", List.of(DeletionModel.createLabel(100))),
                                    ColumnValues.fromMap(Map.of("person", "later")),
                                    null),
                            "later"));
            moveFile(lateName, addedWorkers);
            scenario.forceRecovery(restoreLog, addedWorkers);
            scenario.recoverDeletions(true);
            updatePersons("new", "p3");

            startLateWorker(addedWorkers.getFirst());
            client.sleep(Duration.ofSeconds(20));
            scenario.recoverDeletions(true);

            assertThat(listPersonIds("earlier", "p1", "p2", "p3")).isEmpty();
            assertThat(listPersonIds("late")).contains(50, 101).doesNotContain(100, 150);
            assertThat(listPersonIds("later")).containsExactly(100);
            assertThat(listPersonIds("new")).contains(150);
        });
    }

    /** Both corrections are folded, so the first decision repeats none. */
    @ParameterizedTest(name = "purge: {0}")
    @ValueSource(booleans = {false, true})
    void firstFileOfAFoldedCorrectionDoesNotUndoALaterOne(boolean purgesOrphans) {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(1);
            SimulatedNode late = cluster.getNode(addedWorkers.getFirst());
            scenario.updatePerson("p1", "second", null);
            late.getMachine().cutPower();
            String firstName = scenario.listEdits().getFirst().fileName();
            copyFile(firstName, addedWorkers);
            scenario.updatePerson("second", "third", null);
            scenario.awaitBuild(scenario.submitBuild());
            scenario.scripted.convergence.waitUntilResolved(
                    "rewrite",
                    () -> scenario.listEdits().stream().anyMatch(edit -> edit.firstRevision() == null)
                            ? "pending"
                            : null);
            scenario.scripted.convergence.waitUntilResolved(
                    "deletion", () -> listHolders(firstName).equals(List.of(late)) ? null : "pending");
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, addedWorkers);
            scenario.recoverDeletions(true);
            scenario.awaitBuild(scenario.submitBuild());
            if (purgesOrphans) {
                scenario.scripted.convergence.runWithDeadline("purge", scenario::purgeOrphans);
            }

            startLateWorker(late.getName());
            client.sleep(Duration.ofSeconds(20));
            scenario.recoverDeletions(true);

            assertThat(listPersonIds("second")).isEmpty();
            assertThat(listPersonIds("third")).contains(51);
        });
    }

    @Test
    void removalEndsTheWaitForAWorkerThatTheCatalogLacks() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(3);
            scenario.forceRecovery(restoreLog, addedWorkers);

            assertThatThrownBy(() -> removeWorker(addedWorkers.getFirst(), false))
                    .hasMessageContaining("may hold orphaned files");
            assertThatThrownBy(this::countHits).hasMessageContaining("have not run since the recovery");
            removeWorker(addedWorkers.getFirst(), true);

            assertThat(countHits()).isEqualTo(2000);
            assertThat(cluster.getCommittedCatalog().listWorkers()).isEqualTo(OLD_WORKERS);
        });
    }

    @ParameterizedTest(name = "the worker returns: {0}")
    @ValueSource(booleans = {true, false})
    void erasureWaitsForAWorkerThatTheCatalogLacks(boolean workerReturns) {
        workersHaveCurrentConfiguration = false;
        scenario.scripted.runUnchecked(() -> {
            List<String> addedWorkers = deletePersonWithoutAddedWorker();

            assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(50);
            SimulatedNode worker = cluster.getNode("worker-0");
            assertThat(client.callNode(worker, api -> api.getErasureStatus(DATASET))
                            .unreachableNodes())
                    .isEqualTo(addedWorkers);
            assertThat(client.callNode(worker, api -> api.listOrphanedFiles()).unreachableNodes())
                    .isEqualTo(addedWorkers);

            if (workerReturns) {
                startLateWorker(addedWorkers.getFirst());
                client.sleep(Duration.ofSeconds(20));
                scenario.purgeOrphans();
            } else {
                cluster.retireNode(cluster.getNode(addedWorkers.getFirst()));
                removeWorker(addedWorkers.getFirst(), true);
            }
            scenario.awaitErasure();
        });
    }

    @ParameterizedTest(name = "the worker returns: {0}")
    @ValueSource(booleans = {true, false})
    void erasureWaitsForAWorkerThatTheConfigurationOfTheLeaderLacks(boolean workerReturns) {
        coordinatorsHaveCurrentConfiguration = false;
        erasureWaitsForAWorkerThatTheCatalogLacks(workerReturns);
    }

    @Test
    @ExpectedToFail(
            value =
                    "K1062: at feature level 1, a leader whose cluster.json lacks an added worker confirms an erasure without it",
            withExceptions = AssertionError.class)
    void erasureWaitsForAWorkerThatTheConfigurationOfTheLeaderLacksAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        coordinatorsHaveCurrentConfiguration = false;
        scenario.scripted.runUnchecked(() -> {
            deletePersonWithoutAddedWorker();

            assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(50);
        });
    }

    /** The other workers have seen both changes. */
    @Test
    void erasureIgnoresAWorkerThatWasAddedAndRemovedAfterTheBackup() {
        workersHaveCurrentConfiguration = false;
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, row -> "p" + row / 50);
            Runnable restoreLog = cluster.backUpLog();
            List<String> addedWorkers = addWorkers(1);
            drainWorkers(addedWorkers);
            cluster.retireNode(cluster.getNode(addedWorkers.getFirst()));
            removeWorker(addedWorkers.getFirst(), false);
            scenario.scripted.convergence.waitUntilResolved(
                    "record",
                    () -> listHolders("archived-worker-0-" + addedWorkers.getFirst())
                                    .isEmpty()
                            ? null
                            : "pending");
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, List.of());
            scenario.deletePersons("p0");

            scenario.awaitErasure();
        });
    }

    @Test
    void removalEndsTheWaitForAWorkerThatNoConfigurationHas() {
        coordinatorsHaveCurrentConfiguration = false;
        workersHaveCurrentConfiguration = false;
        removalEndsTheWaitForAWorkerThatTheCatalogLacks();
    }

    @Test
    void splitChunkKeepsTheRowsOfAPieceOnALateWorker() {
        runWithSplitChunk((restoreLog, piece) -> {
            List<String> addedWorkers = addWorkers(1);
            piece.listBlobNames().forEach(name -> moveFile(name, addedWorkers));
            scenario.forceRecovery(restoreLog, addedWorkers);
            client.sleep(Duration.ofMinutes(3));

            assertThat(scenario.getStatus().rowCount()).isEqualTo(MERGED_FILE_COUNT * FILE_ROW_COUNT);
            assertThat(scenario.getStatus().versions()).hasSize(1);

            Chunk lostChunk = scenario.listChunks().getFirst();
            startLateWorker(addedWorkers.getFirst());
            scenario.scripted.convergence.waitUntilResolved(
                    "recovery", () -> scenario.listChunks().contains(lostChunk) ? "pending" : null);
            assertThat(scenario.awaitBuild(scenario.submitBuild()).rowCount())
                    .isEqualTo(MERGED_FILE_COUNT * FILE_ROW_COUNT);
            scenario.verifyVersions();
        });
    }

    @ParameterizedTest(name = "only the column file is destroyed: {0}")
    @ValueSource(booleans = {true, false})
    void rowsOfADestroyedPieceAreDroppedOnlyOnRequest(boolean keepsRowFile) {
        runWithSplitChunk((restoreLog, piece) -> {
            piece.listBlobNames().stream().skip(keepsRowFile ? 1 : 0).forEach(scenario::destroyFile);
            // A power loss could undo the deletion of the piece that a duplicate of the removal has written.
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, List.of());
            client.sleep(Duration.ofMinutes(3));

            assertThatThrownBy(() -> scenario.recoverDeletions(true)).hasMessageContaining("lack the ids 500 to 1599");
            assertThat(scenario.getStatus().rowCount()).isEqualTo(MERGED_FILE_COUNT * FILE_ROW_COUNT);

            client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, true, true, "accept"));
            assertThat(scenario.awaitBuild(scenario.submitBuild()).rowCount()).isEqualTo(500);
        });
    }

    /** A stopped worker has kept the piece of the removed file, and no file has the correction of its rows. */
    @Test
    void pieceWithErasedOldValuesCountsAsMissing() {
        runWithSplitChunk((restoreLog, _) -> {
            Chunk piece =
                    SnapshotChunks.selectRetained(cluster.getCommittedCatalog().requireDataset(DATASET))
                            .listChunks()
                            .stream()
                            .filter(chunk -> chunk.firstId() == 400)
                            .findFirst()
                            .orElseThrow();
            List<String> addedWorkers = addWorkers(1);
            piece.listBlobNames().forEach(name -> copyFile(name, addedWorkers));
            scenario.updatePerson("p4", "erased person", null);
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure",
                    () -> scenario.findFiles(List.of("erased person")).isEmpty() ? null : "pending");
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true)).hasMessageContaining("lack the ids 400 to 499");
        });
    }

    @Test
    void lateCopyOfARemovedChunkDoesNotReturnItsOldValues() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("kept.csv", 1, _ -> "other");
            scenario.importFile("removed.csv", 1, _ -> "misspelled");
            Runnable restoreLog = cluster.backUpLog();
            Chunk chunk = scenario.listChunks().getLast();
            List<String> addedWorkers = addWorkers(1);
            chunk.listBlobNames().forEach(name -> copyFile(name, addedWorkers));
            scenario.updatePerson("misspelled", "erased person", null);
            scenario.removeFile(2);
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure",
                    () -> scenario.findFiles(List.of("erased person", "misspelled")).stream()
                            .filter(path -> !path.startsWith(addedWorkers.getFirst() + "/"))
                            .findFirst()
                            .orElse(null));
            scenario.stopNodesCleanly();
            scenario.forceRecovery(restoreLog, addedWorkers);
            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContaining("lack the ids " + chunk.firstId() + " to " + chunk.getLastId());
            client.callWithRetries("recovery", api -> api.recoverDeletions(DATASET, true, true, "accepted"));

            startLateWorker(addedWorkers.getFirst());
            client.sleep(Duration.ofMinutes(1));

            assertThat(client.callWithRetries("row", api -> api.getRow(DATASET, 0))
                            .attributes())
                    .containsEntry("person", "other");
            assertThatThrownBy(() ->
                            client.callNode(cluster.getNode("worker-0"), api -> api.getRow(DATASET, chunk.firstId())))
                    .as("the read of a row whose corrected values are erased")
                    .isInstanceOf(ApiException.class);
        });
    }

    /** Backs up a merged chunk, splits it by removing file 5, and passes the restore and the last piece once the chunk is deleted. */
    private void runWithSplitChunk(BiConsumer<Runnable, Chunk> checks) {
        scenario.setChunkRowCount(FILE_ROW_COUNT / 4).scripted.runUnchecked(() -> {
            IntStream.range(0, MERGED_FILE_COUNT)
                    .forEach(index -> scenario.importFile(index + ".csv", 4, _ -> "p" + index));
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listChunks().size() == 1 ? null : "pending");
            scenario.buildVersion();
            Runnable restoreLog = cluster.backUpLog();
            Chunk merged = scenario.listChunks().getFirst();
            scenario.removeFile(5);
            scenario.scripted.convergence.waitUntilResolved(
                    "deletion",
                    () -> merged.listBlobNames().stream()
                                    .allMatch(name -> listHolders(name).isEmpty())
                            ? null
                            : "pending");
            merged.listBlobNames().forEach(scenario::destroyFile);
            checks.accept(restoreLog, scenario.listChunks().getLast());
        });
    }

    /** Returns the stopped worker, which has the deleted rows and which the restored catalog lacks. */
    private List<String> deletePersonWithoutAddedWorker() {
        scenario.importFile("base.csv", 1, row -> "p" + row / 50);
        Runnable restoreLog = cluster.backUpLog();
        List<String> addedWorkers = addWorkers(1);
        scenario.listChunks().getFirst().listBlobNames().forEach(name -> copyFile(name, addedWorkers));
        scenario.forceRecovery(restoreLog, addedWorkers);
        scenario.deletePersons("p0");
        client.sleep(Duration.ofMinutes(4));
        return addedWorkers;
    }

    private List<String> addWorkers(int count) {
        IntStream.range(0, count).forEach(_ -> cluster.addWorker("zone-0"));
        scenario.scripted.convergence.awaitNodes();
        client.sleep(Duration.ofSeconds(20));
        return IntStream.range(OLD_WORKERS.size(), OLD_WORKERS.size() + count)
                .mapToObj(index -> "worker-" + index)
                .toList();
    }

    private void drainWorkers(List<String> workers) {
        workers.forEach(name -> client.runWithRetries("drain", api -> api.setDraining(name, true, name)));
        scenario.scripted.convergence.waitUntilResolved(
                "drain",
                () -> cluster.getCommittedCatalog().blobs().values().stream()
                                .allMatch(blob -> Collections.disjoint(blob.replicas(), workers))
                        ? null
                        : "pending");
    }

    private void removeWorker(String name, boolean abandonsFiles) {
        client.sleep(Duration.ofSeconds(15));
        String key = scenario.createKey();
        client.runWithRetries("remove", api -> api.removeNode(name, abandonsFiles, key));
    }

    private void startLateWorker(String name) {
        cluster.startNode(cluster.getNode(name));
        scenario.scripted.adoptCluster(cluster.getNode(name));
    }

    private List<SimulatedNode> listHolders(String fileName) {
        return cluster.listNodes(node -> node.getMachine().getDisk().getFiles().containsKey(fileName));
    }

    /** Stops all nodes, and leaves the file {@code name} only on {@code workers}. */
    private void moveFile(String name, List<String> workers) {
        // The file of a timed-out attempt would make the decision wait for the stopped workers.
        scenario.scripted.convergence.waitUntilResolved(
                "tentative edits",
                () -> cluster.getNodes().stream()
                        .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                        .filter(file -> file.startsWith("tentative-"))
                        .findFirst()
                        .orElse(null));
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        copyFile(name, workers);
        cluster.listNodes(node -> !workers.contains(node.getName()))
                .forEach(node -> node.getMachine().getDisk().destroyFile(name));
    }

    /** Stops {@code workers}, and gives them the file {@code name}. */
    private void copyFile(String name, List<String> workers) {
        var file =
                listHolders(name).getFirst().getMachine().getDisk().copyFiles().get(name);
        for (String worker : workers) {
            cluster.getNode(worker).getMachine().cutPower();
            var disk = cluster.getNode(worker).getMachine().getDisk();
            var files = disk.copyFiles();
            files.put(name, file);
            disk.replaceFiles(files);
        }
    }

    private void updatePersons(String newPerson, String... persons) {
        UpdateRequest request = new UpdateRequest(
                DeletionScenario.selectPersons(persons), ColumnValues.fromMap(Map.of("person", newPerson)), null);
        scenario.awaitUpdate(client.callWithRetries("update", api -> api.submitUpdate(DATASET, request, newPerson)));
    }

    private long[] listPersonIds(String... persons) {
        return client.callWithRetries(
                        "query", api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery(persons)))
                .ids();
    }

    private long countHits() {
        return client.callNode(cluster.getNode("worker-0"), api -> api.runQuery(DATASET, ALL_ROWS))
                .ids()
                .length;
    }
}
