package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The lost history has folded a correction that the backup has too, so no build that follows the correction has read an old value. */
class RecoveredChunkReadersTest {
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario = new DeletionScenario(
            new ScriptedCluster(NodeFactory.createWithLevels(() -> featureLevels), ScriptedCluster.createShape(3, 1)));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void buildOfTheBackupCommits() {
        scenario.runWithVersion(this::checkBuildOfTheBackup);
    }

    @Test
    void versionThatPrecedesALateRecoveryIsRetained() {
        checkLateRecovery(2);
    }

    @Test
    void onlyVersionIsRetainedAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        checkLateRecovery(1);
    }

    @Test
    @ExpectedToFail(
            "K1022: at feature level 1, a recovery that retires a version with old values also retires a later one")
    void versionThatPrecedesALateRecoveryIsRetainedAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        checkLateRecovery(2);
    }

    private void checkLateRecovery(int retainedVersionCount) {
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p1", "corrected", null);
            Chunk corrected = scenario.listChunks().getFirst();
            Runnable restoreLog = cluster.backUpLog();
            scenario.setRetention(1);
            scenario.buildVersion();
            waitForReplacement(corrected);
            scenario.forceRecovery(restoreLog, List.of());
            scenario.recoverDeletions(true);
            BuildStatus build = scenario.buildVersion();

            scenario.destroyFile(corrected.labelBlobName());
            scenario.setRetention(retainedVersionCount);
            waitForReplacement(corrected);

            assertThat(scenario.getStatus().versions())
                    .singleElement()
                    .matches(version -> version.version() == build.version());
            checkCorrectedPersons();
        });
    }

    private void checkBuildOfTheBackup() {
        scenario.setRetention(1);
        scenario.updatePerson("p1", "corrected", null);
        Chunk corrected = scenario.listChunks().getFirst();
        long buildId = scenario.client
                .callNode(
                        scenario.client.drawNode(),
                        api -> api.submitBuild(DeletionScenario.DATASET, new BuildRequest(1L, 3, 16), null))
                .id();
        assertThat(cluster.getCommittedCatalog().requireBuild(buildId).version())
                .isNull();
        Runnable restoreLog = cluster.backUpLog();
        waitForReplacement(corrected);
        scenario.destroyFile(corrected.labelBlobName());
        scenario.forceRecovery(restoreLog, List.of());
        scenario.recoverDeletions(true);

        assertThat(scenario.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        // The build can commit before the column file is recovered.
        QueryRequest query = DeletionScenario.createPersonQuery("corrected");
        for (QueryRequest request : List.of(query, query.withIncludeUnindexed(true))) {
            checkAnswerOrRefusal(request, api -> api.runQuery(DeletionScenario.DATASET, request));
            checkAnswerOrRefusal(request, api -> api.runScan(DeletionScenario.DATASET, request));
        }
        waitForReplacement(corrected);
        assertThat(cluster.getCommittedCatalog()
                        .requireDataset(DeletionScenario.DATASET)
                        .versions())
                .anyMatch(version -> version.buildId() == buildId);
        checkCorrectedPersons();
    }

    /** A node that has not applied the replacement yet reads the destroyed column file, and replies with a retryable error. */
    private void checkCorrectedPersons() {
        long revision = cluster.getCommittedCatalog().revision();
        scenario.scripted.convergence.waitUntilResolved(
                "catalog revision",
                () -> cluster.getNodes().stream()
                        .filter(node -> scenario.client
                                        .callNode(node, ClusterApi::getNodeStatus)
                                        .catalogRevision()
                                < revision)
                        .findFirst()
                        .map(SimulatedNode::getName)
                        .orElse(null));
        scenario.checkPersons("corrected");
    }

    private void checkAnswerOrRefusal(QueryRequest request, Function<ClusterApi, Answer> call) {
        try {
            scenario.checkAnswer(request, scenario.client.callNode(scenario.client.drawNode(), call));
        } catch (ApiException error) {
            assertThat(error.getCode().isRetryable()).as(error.getMessage()).isTrue();
        }
    }

    private void waitForReplacement(Chunk chunk) {
        scenario.scripted.convergence.waitUntilResolved(
                "replacement", () -> scenario.listChunks().contains(chunk) ? "pending" : null);
    }
}
