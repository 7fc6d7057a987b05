package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Nothing that depends on the values of a restored dataset runs before the decision about its lost edits. */
class UndecidedDatasetTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @Test
    void deletionsAndReplacementsDoNotMatchOldValues() {
        scenario.runWithVersion(() -> {
            loseCorrection(cluster.backUpLog());
            long importId = scenario.uploadFile("enrolment", 50, 1, "person");

            for (boolean isDryRun : List.of(true, false)) {
                assertUndecided(api -> api.submitDeletion(
                        DATASET, new DeletionRequest(DeletionScenario.selectPersons("p1"), isDryRun), null));
            }
            assertUndecided(api -> api.commitImport(importId, 1));

            scenario.recoverDeletions(true);
            DatasetStatus status = client.callWithRetries("commit", api -> api.commitImport(importId, 1));
            assertThat(status.deletedRowCount()).isPositive();
            scenario.client.sleep(Duration.ofSeconds(3));
            assertThat(client.callWithRetries(
                                    "query",
                                    api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("corrected")))
                            .ids())
                    .hasSize(48);
        });
    }

    @Test
    void noBuildIsQueuedBeforeTheDecision() {
        scenario.runWithVersion(() -> {
            client.callWithRetries(
                    "schedule",
                    api -> api.setSchedule(DATASET, new ScheduleRequest("*/2 * * * *", null, null, null), "schedule"));
            loseCorrection(cluster.backUpLog());
            int buildCount = cluster.getCommittedCatalog().builds().size();

            assertUndecided(api -> api.submitBuild(DATASET, new BuildRequest(1L, 3, 16), null));
            client.sleep(Duration.ofMinutes(5));
            assertThat(cluster.getCommittedCatalog().builds()).hasSize(buildCount);

            scenario.recoverDeletions(true);
            scenario.scripted.convergence.waitUntilResolved(
                    "due build", () -> scenario.getStatus().versions().size() == 2 ? null : "pending");
        });
    }

    @Test
    void buildOfTheBackupWaitsForTheDecision() {
        scenario.runWithVersion(() -> {
            long buildId = client.callNode(
                            client.drawNode(), api -> api.submitBuild(DATASET, new BuildRequest(1L, 3, 16), null))
                    .id();
            assertThat(cluster.getCommittedCatalog().requireBuild(buildId).version())
                    .isNull();
            loseCorrection(cluster.backUpLog());
            client.sleep(Duration.ofMinutes(5));

            assertThat(client.callWithRetries("build", api -> api.getBuild(buildId))
                            .waitingReason())
                    .contains("recover-deletions");
            scenario.recoverDeletions(true);
            scenario.awaitBuild(buildId);
        });
    }

    private void loseCorrection(Runnable restoreLog) {
        scenario.updatePerson("p1", "corrected", null);
        scenario.forceRecovery(restoreLog, List.of());
        client.sleep(Duration.ofSeconds(30));
    }

    private void assertUndecided(Function<ClusterApi, ?> request) {
        assertThatThrownBy(() -> client.callNode(client.drawNode(), request)).hasMessageContaining("recover-deletions");
    }
}
