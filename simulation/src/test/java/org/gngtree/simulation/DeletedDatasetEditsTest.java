package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The deletion of a dataset and the reuse of its name neither complete nor erase its edits. */
class DeletedDatasetEditsTest {
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster(NodeFactory.createWithLevels(() -> featureLevels)));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rowsStayPendingUntilAStoppedWorkerHasDeletedThem(int recreationCount) {
        scenario.runWithVersion(() -> {
            long rowCount = scenario.deletePersons("p1").deletedRowCount();
            SimulatedNode worker = scenario.cluster.getNode("worker-0");
            worker.getMachine().killProcess();
            for (int index = 0; index < recreationCount; index++) {
                recreateDataset();
            }
            scenario.client.sleep(Duration.ofMinutes(3));

            assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(rowCount);
            assertThat(scenario.getErasureStatus().unreachableNodes()).containsExactly("worker-0");
            scenario.cluster.startNode(worker);
            scenario.awaitErasure();
        });
    }

    @Test
    @ExpectedToFail(
            "K851: at feature level 1, the deletion of a dataset drops its unerased rows from the erasure status")
    void rowsStayPendingAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        rowsStayPendingUntilAStoppedWorkerHasDeletedThem(1);
    }

    @Test
    void editStaysPendingUntilAnIsolatedWorkerHasLostItsLease() {
        scenario.runWithVersion(() -> {
            Deletion deletion = submitPendingDeletion();
            recreateDataset();

            Deletion polled =
                    scenario.client.callWithRetries("poll", api -> api.getDeletion(DATASET, deletion.revision()));
            assertThat(polled).isEqualTo(deletion);
            scenario.awaitDeletion(deletion);
            assertThatThrownBy(() -> scenario.client.callNode(
                            scenario.cluster.getNode("worker-0"),
                            api -> api.runQuery(DATASET, DeletionScenario.ALL_ROWS)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void tombstoneDropsTheEditsOfADatasetThatIsNotRecreated() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p1");
            deleteDataset();

            scenario.scripted.convergence.waitUntilResolved(
                    "erasure",
                    () -> scenario.cluster
                                            .getCommittedCatalog()
                                            .tombstones()
                                            .get(DATASET)
                                            .pendingEdits()
                                    == null
                            ? null
                            : "pending");
            assertThat(scenario.findDeletedRows()).isEmpty();
        });
    }

    @Test
    void pendingEditPostponesTheDeletionOfItsDatasetAtFeatureLevel1() {
        featureLevels = new FeatureLevels(1, 1);
        scenario.runWithVersion(() -> {
            Deletion deletion = submitPendingDeletion();

            assertThatThrownBy(() -> scenario.client.callNode(scenario.cluster.getNode("worker-1"), api -> {
                        api.deleteDataset(DATASET, null);
                        return true;
                    }))
                    .hasMessageContaining("is pending");
            scenario.awaitDeletion(deletion);
            deleteDataset();
            assertThat(scenario.cluster
                            .getCommittedCatalog()
                            .tombstones()
                            .get(DATASET)
                            .pendingEdits())
                    .isNull();
        });
    }

    @ParameterizedTest(name = "feature level {0}, edit files are merged: {1}")
    @CsvSource({"1, false", "2, false", "2, true"})
    void restoredDatasetNeedsADecisionAboutItsLaterEdits(int level, boolean mergesEdits) {
        featureLevels = new FeatureLevels(1, level);
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p0", "known", null);
            Runnable restoreBackup = backUpCluster();
            scenario.updatePerson("p1", "erased person", null);
            IntStream.range(2, mergesEdits ? 20 : 3).forEach(index -> scenario.deletePersons("p" + index));
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listEdits().size() < 16 ? null : "pending");
            deleteDatasetAndFiles();
            assertThat(scenario.findFiles(List.of("erased person", "known"))).isEmpty();
            scenario.forceRecovery(restoreBackup, List.of());

            assertThatThrownBy(() -> scenario.recoverDeletions(true))
                    .hasMessageContaining("corrected values of 48 rows");
            assertThatThrownBy(() -> scenario.checkPersons("p2")).hasMessageContaining("recover-deletions");
            scenario.client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, true, true, "accept"));

            assertThat(scenario.client
                            .callWithRetries(
                                    "query",
                                    api -> api.runQuery(
                                            DATASET, DeletionScenario.createPersonQuery("p0", "p1", "p2", "known")))
                            .ids())
                    .containsExactlyInAnyOrder(scenario.model.listPersonIds("known"));
        });
    }

    @Test
    void restoredDatasetWithoutLaterEditsNeedsNoDecision() {
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p0", "known", null);
            scenario.deletePersons("p1");
            Runnable restoreBackup = backUpCluster();
            deleteDatasetAndFiles();
            scenario.forceRecovery(restoreBackup, List.of());
            scenario.client.sleep(Duration.ofSeconds(30));

            scenario.checkPersons("p0", "p1", "known");
        });
    }

    /** Returns an action that restores the log, and gives each stopped node the blobs that it has now. */
    private Runnable backUpCluster() {
        List<Runnable> steps = new ArrayList<>(List.of(scenario.cluster.backUpLog()));
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            var disk = node.getMachine().getDisk();
            var blobs = disk.copyFiles();
            blobs.keySet().removeIf(name -> !BlobNames.isBlobName(name));
            steps.add(() -> {
                var files = disk.copyFiles();
                blobs.forEach(files::putIfAbsent);
                disk.replaceFiles(files);
            });
        }
        return () -> steps.forEach(Runnable::run);
    }

    private void deleteDatasetAndFiles() {
        deleteDataset();
        scenario.scripted.convergence.awaitStorage();
        scenario.stopNodesCleanly();
    }

    private Deletion submitPendingDeletion() {
        scenario.isolateNode("worker-0");
        Deletion deletion = scenario.submitDeletion("p1");
        assertThat(deletion.state()).isEqualTo(Deletion.State.PENDING);
        return deletion;
    }

    private void deleteDataset() {
        String key = scenario.createKey();
        scenario.client.runWithRetries("delete", api -> api.deleteDataset(DATASET, key));
    }

    private void recreateDataset() {
        deleteDataset();
        scenario.importPlainFile("new.csv", 10);
    }
}
