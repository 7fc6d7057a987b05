package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a catalog in which a worker is removed. Every cluster.json lists that worker with generation 0. */
class ReaddedWorkerRestoreTest {
    private static final String WORKER = "worker-3";

    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private boolean isReplaced;
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster(
            (descriptor, settings, runtime, log) -> NodeFactory.createWithLevels(() -> featureLevels)
                    .startNode(applyReplacement(descriptor), settings, runtime, log),
            ScriptedCluster.createShape(4, 1)));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest(name = "replaced: {0}")
    @ValueSource(booleans = {false, true})
    void erasureWaitsUntilTheReaddedWorkerIsRemovedAgain(boolean replacesWorker) {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = backUpAfterRemoval();
            readdWorker(replacesWorker);
            restoreAndDeletePerson(restoreLog);
            assertErasureWaits();

            assertThatThrownBy(() -> removeWorker(false)).hasMessageContaining("may hold orphaned files");
            removeWorker(true);
            scenario.awaitErasure();
        });
    }

    @Test
    @ExpectedToFail(
            value = "K1165: at feature level 1, an erasure omits a worker that was readmitted after the backup",
            withExceptions = AssertionError.class)
    void erasureWaitsForTheReaddedWorkerAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        erasureWaitsUntilTheReaddedWorkerIsRemovedAgain(false);
    }

    @Test
    void erasureCompletesWhenTheReaddedWorkerReturns() {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = backUpAfterRemoval();
            readdWorker(false);
            restoreAndDeletePerson(restoreLog);
            assertErasureWaits();

            readdWorker(false);
            scenario.purgeOrphans();
            scenario.awaitErasure();
        });
    }

    /** The lost history has more removals, at higher revisions, than the restored one. */
    @Test
    void oneRemovalSupersedesRepeatedReadmissions() {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = backUpAfterRemoval();
            for (int index = 0; index < 3; index++) {
                readdWorker(false);
                stopAndRemoveWorker();
            }
            readdWorker(false);
            restoreAndDeletePerson(restoreLog);
            assertErasureWaits();

            removeWorker(true);
            scenario.awaitErasure();
        });
    }

    @ParameterizedTest(name = "readmitted and removed after the backup: {0}")
    @ValueSource(booleans = {false, true})
    void erasureIgnoresARemovedWorker(boolean wasReadmitted) {
        scenario.scripted.runUnchecked(() -> {
            Runnable restoreLog = backUpAfterRemoval();
            if (wasReadmitted) {
                readdWorker(false);
                stopAndRemoveWorker();
            }
            restoreAndDeletePerson(restoreLog);

            scenario.awaitErasure();
            assertThatThrownBy(() -> removeWorker(true)).isInstanceOf(ApiException.class);
        });
    }

    @Test
    void erasureIgnoresARecordThatPrecedesTheLastRemoval() {
        scenario.scripted.runUnchecked(() -> {
            backUpAfterRemoval();
            readdWorker(false);
            cluster.getNode("worker-0").getMachine().cutPower();
            stopAndRemoveWorker();
            restoreAndDeletePerson(cluster.backUpLog());

            scenario.awaitErasure();
        });
    }

    @Test
    void erasureIgnoresAReadmissionWithoutARestore() {
        scenario.scripted.runUnchecked(() -> {
            backUpAfterRemoval();
            readdWorker(false);
            scenario.deletePersons("p0");

            scenario.awaitErasure();
        });
    }

    private Runnable backUpAfterRemoval() {
        stopAndRemoveWorker();
        scenario.importFile("base.csv", 1, row -> "p" + row / 50);
        return cluster.backUpLog();
    }

    private void stopAndRemoveWorker() {
        cluster.getNode(WORKER).getMachine().cutPower();
        client.sleep(Duration.ofSeconds(15));
        removeWorker(false);
        client.sleep(Duration.ofSeconds(20));
    }

    private void removeWorker(boolean abandonsFiles) {
        String key = scenario.createKey();
        client.runWithRetries("remove", api -> api.removeNode(WORKER, abandonsFiles, key));
    }

    private void readdWorker(boolean replacesWorker) {
        isReplaced = replacesWorker;
        if (!replacesWorker) {
            String key = scenario.createKey();
            client.runWithRetries("add", api -> api.addNode(WORKER, key));
        }
        cluster.startNode(cluster.getNode(WORKER));
        if (!cluster.getCommittedCatalog().findHistoryId().isEmpty()) {
            scenario.scripted.adoptCluster(cluster.getNode(WORKER));
        }
        scenario.scripted.convergence.waitUntilResolved(
                "registration", () -> cluster.getCommittedCatalog().members().containsKey(WORKER) ? null : "pending");
        client.sleep(Duration.ofSeconds(20));
    }

    private void restoreAndDeletePerson(Runnable restoreLog) {
        scenario.forceRecovery(restoreLog, List.of(WORKER));
        scenario.deletePersons("p0");
    }

    private void assertErasureWaits() {
        client.sleep(Duration.ofMinutes(4));
        assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(50);
        assertThat(scenario.getErasureStatus().unreachableNodes()).containsExactly(WORKER);
        assertThat(client.callWithRetries("list", api -> api.listOrphanedFiles())
                        .unreachableNodes())
                .containsExactly(WORKER);
    }

    private NodeDescriptor applyReplacement(NodeDescriptor node) {
        return isReplaced && node.name().equals(WORKER)
                ? new NodeDescriptor(WORKER, node.role(), node.zone(), node.address(), node.endpoint(), 1L)
                : node;
    }
}
