package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A decision repeats exactly the edits that were committed, and accounts for the rows that the restored catalog lacks. */
class UncommittedEditTest {
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster(NodeFactory.createWithLevels(() -> featureLevels)));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest(name = "the restored catalog knows the attempt: {0}")
    @ValueSource(booleans = {true, false})
    void interruptedReplacementDeletesNoRow(boolean knowsAttempt) {
        scenario.runWithVersion(() -> {
            Runnable restoreEarlyLog = cluster.backUpLog();
            scenario.deletePersons("p2");
            interruptReplacement();
            scenario.forceRecovery(knowsAttempt ? cluster.backUpLog() : restoreEarlyLog, List.of());

            scenario.recoverDeletions(true);

            scenario.checkPersons("p1", "p2");
        });
    }

    @Test
    @ExpectedToFail("K601: at feature level 1, a decision repeats the deletion of an interrupted commit")
    void interruptedReplacementDeletesNoRowAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        interruptedReplacementDeletesNoRow(true);
    }

    @Test
    void drainDoesNotCommitAnInterruptedReplacement() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            String holder = interruptReplacement().getFirst().getName();
            scenario.forceRecovery(restoreLog, List.of());
            client.runWithRetries("drain", api -> api.setDraining(holder, true, "drain"));
            scenario.scripted.convergence.waitUntilResolved(
                    "copy",
                    () -> cluster.listNodes(node -> holdsEditFile(node, 0)).size() > 3 ? null : "pending");

            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isZero();

            scenario.checkPersons("p1");
        });
    }

    /** All other workers have stored the file and stopped before its commit. The contents of a marker do not matter. */
    @Test
    void drainKeepsACommitThatOnlyTheDrainingWorkerHasSeen() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            long deletedCount = scenario.deletePersons("p2").deletedRowCount();
            String name = scenario.listEdits().getFirst().fileName();
            scenario.scripted.convergence.awaitStorage();
            scenario.stopNodesCleanly();
            List<SimulatedNode> holders = cluster.listNodes(node -> cluster.hasIntactFile(node.getName(), name));
            SimulatedNode witness = holders.getFirst();
            var file = witness.getMachine().getDisk().copyFiles().get(name);
            for (SimulatedNode worker : cluster.listNodes(node -> node.isWorker() && !node.equals(witness))) {
                var files = worker.getMachine().getDisk().copyFiles();
                files.putAll(Map.of(name, file, "tentative-" + name, file));
                worker.getMachine().getDisk().replaceFiles(files);
            }
            scenario.forceRecovery(restoreLog, List.of());
            scenario.scripted.convergence.awaitNodes();
            scenario.scripted.convergence.waitUntilResolved("heartbeats", () -> areAllNodesAlive() ? null : "pending");
            client.runWithRetries("drain", api -> api.setDraining(witness.getName(), true, "drain"));
            scenario.scripted.convergence.awaitDrain(witness.getName());
            cluster.retireNode(witness);
            scenario.scripted.convergence.waitUntilResolved(
                    "failure detection", () -> areAllNodesAlive() ? "pending" : null);
            client.runWithRetries("remove", api -> api.removeNode(witness.getName(), false, "remove"));

            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isEqualTo(deletedCount);
        });
    }

    @Test
    void decisionWaitsForAWorkerThatMayHaveSeenTheCommit() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            List<SimulatedNode> holders = interruptReplacement();
            SimulatedNode stopped = cluster.listNodes(node -> node.isWorker() && !holders.contains(node))
                    .getFirst();
            scenario.forceRecovery(restoreLog, List.of(stopped.getName()));
            client.sleep(Duration.ofSeconds(30));

            assertThatThrownBy(
                            () -> client.callNode(holders.getFirst(), api -> api.recoverDeletions(DATASET, true, null)))
                    .hasMessageContaining(stopped.getName() + " may have");
        });
    }

    @ParameterizedTest(name = "correction: {0}")
    @ValueSource(booleans = {true, false})
    void editedRowsOfALostImportArePendingUntilThePurge(boolean isCorrection) {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = cluster.backUpLog();
            scenario.importFile("lost.csv", 1, row -> row < 10 ? "edited" : "kept");
            long importId = BlobNames.getOwnerId(scenario.listChunks().getLast().blobName());
            if (isCorrection) {
                scenario.updatePerson("edited", "corrected", null);
            } else {
                scenario.deletePersons("edited");
            }
            scenario.forceRecovery(restoreLog, List.of());

            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isEqualTo(isCorrection ? 0 : 10);

            client.sleep(Duration.ofMinutes(3));
            assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(10);
            assertThat(scenario.getErasureStatus().blockingOrphans()).contains(importId);
            assertThat(scenario.awaitBuild(scenario.submitBuild()).rowCount()).isEqualTo(2000);
            scenario.purgeOrphans();
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure", () -> scenario.getErasureStatus().pendingRowCount() == 0 ? null : "pending");
        });
    }

    /** No holder records a commit there, but the backup shows that the request has aborted its attempt. */
    @Test
    void refusedReplacementDeletesNoRowAtTheInitialFeatureLevel() {
        featureLevels = FeatureLevels.INITIAL;
        scenario.runWithVersion(() -> {
            long importId = scenario.uploadFile("enrolment", 50, 1, "person");
            assertThat(client.tryWithRetries("commit", ErrorCode.CONFLICT, api -> api.commitImport(importId, 2)))
                    .isEmpty();
            SimulatedNode holder =
                    cluster.listNodes(node -> holdsEditFile(node, importId)).getFirst();
            holder.getMachine().cutPower();
            client.sleep(Duration.ofSeconds(10));
            assertThat(holdsEditFile(holder, importId)).isTrue();
            Runnable restoreLog = cluster.backUpLog();
            scenario.deletePersons("p2");
            scenario.forceRecovery(restoreLog, List.of());

            scenario.recoverDeletions(true);

            assertThat(cluster.getCommittedCatalog().resolveFeatureLevel()).isEqualTo(FeatureLevels.INITIAL_LEVEL);
            scenario.checkPersons("p1", "p2");
        });
    }

    /** Returns whether {@code node} has the file of an edit that began after import {@code importId}. */
    private static boolean holdsEditFile(SimulatedNode node, long importId) {
        return node.getMachine().getDisk().getFiles().keySet().stream()
                .anyMatch(name -> BlobNames.isBlobName(name)
                        && BlobKind.EDIT.matchesName(name)
                        && BlobNames.getOwnerId(name) > importId);
    }

    /** Stops the coordinators once the edit file of an import that replaces p1 is on a worker, and returns its holders. */
    private List<SimulatedNode> interruptReplacement() {
        long importId = scenario.uploadFile("enrolment", 50, 1, "person");
        Predicate<SimulatedNode> holdsAttempt = node -> holdsEditFile(node, importId);
        client.startTask(() -> assertThatThrownBy(
                        () -> client.callNode(cluster.getNode("coordinator-0"), api -> api.commitImport(importId, 1)))
                .isInstanceOf(ApiException.class));
        while (cluster.listNodes(holdsAttempt).isEmpty()) {
            client.sleep(Duration.ofNanos(100_000));
        }
        cluster.listNodes(node -> !node.isWorker())
                .forEach(node -> node.getMachine().cutPower());
        client.sleep(Duration.ofSeconds(5));
        assertThat(cluster.getCommittedCatalog().requireImport(importId).state())
                .isEqualTo(Import.State.OPEN);
        return cluster.listNodes(holdsAttempt);
    }

    private boolean areAllNodesAlive() {
        return client.callWithRetries("nodes", ClusterApi::getClusterStatus).nodes().stream()
                .allMatch(ClusterStatus.Node::alive);
    }
}
