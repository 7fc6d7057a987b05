package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A build that a recovery repeats plans other shards than the lost history did, whose files the running workers still have. */
class RestoredBuildTest {
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario = new DeletionScenario(
            new ScriptedCluster(NodeFactory.createWithLevels(() -> featureLevels), ScriptedCluster.createShape(4, 1)));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuedBuildCommitsUnderOtherFileNames(boolean usesLevel1) {
        featureLevels = usesLevel1 ? FeatureLevels.INITIAL : FeatureLevels.SUPPORTED;
        scenario.scripted.runUnchecked(() -> checkCommit(repeatBuild(BuildState.QUEUED)));
    }

    @Test
    void runningBuildCommitsUnderOtherFileNames() {
        scenario.scripted.runUnchecked(() -> checkCommit(repeatBuild(BuildState.RUNNING)));
    }

    @Test
    void plannedBuildStartsOverWithoutItsCodebookFiles() {
        scenario.runWithVersion(() -> {
            scenario.buildVersion();
            long buildId = client.callNode(
                            cluster.getNode("worker-0"),
                            api -> api.submitBuild(DeletionScenario.DATASET, new BuildRequest(1L, null, 16), null))
                    .id();
            while (!cluster.getCommittedCatalog().shardLayouts().containsKey(buildId)) {
                client.sleep(Duration.ofMillis(1));
            }
            Catalog saved = cluster.getCommittedCatalog();
            assertThat(saved.requireBuild(buildId).version()).isNull();
            assertThat(saved.blobs().keySet()).anyMatch(BlobKind.CODEBOOKS::matchesName);
            Runnable restoreLog = cluster.backUpLog();
            waitForState(buildId, BuildState.COMMITTED);
            Stream.concat(saved.blobs().keySet().stream(), cluster.getCommittedCatalog().blobs().keySet().stream())
                    .filter(name -> BlobKind.CODEBOOKS.matchesName(name) || BlobKind.INDEX.matchesName(name))
                    .forEach(scenario::destroyFile);
            scenario.forceRecovery(restoreLog, List.of());

            BuildStatus build = scenario.scripted.builds.awaitBuild(buildId);
            assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
            assertThat(cluster.getCommittedCatalog().getBuildKey(buildId)).isNotEqualTo(saved.getBuildKey(buildId));
            scenario.model.checkDigest(build);
            assertThat(client.callWithRetries(
                                    "verify", api -> api.verifyVersion(DeletionScenario.DATASET, build.version()))
                            .problems())
                    .isEmpty();
        });
    }

    @Test
    void runningBuildGetsASuccessorAfterAForcedRecoveryAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        scenario.scripted.runUnchecked(() -> {
            long buildId = repeatBuild(BuildState.RUNNING).id();
            waitForState(buildId, BuildState.FAILED);
            BuildStatus build = client.callWithRetries("build", api -> api.getBuild(buildId));
            long successorId = cluster.getCommittedCatalog().builds().lastKey();
            assertThat(build.error()).contains("build " + successorId + " replaces it");
            checkVersion(scenario.awaitBuild(successorId));
        });
    }

    @Test
    @ExpectedToFail("K1020: at feature level 1, a forced recovery continues a running build under another id")
    void runningBuildKeepsItsIdAfterAForcedRecoveryAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        scenario.scripted.runUnchecked(() -> checkCommit(repeatBuild(BuildState.RUNNING)));
    }

    /** Returns the key with which the lost history has committed the build, which has {@code savedState} in the recovered catalog. */
    private BuildKey repeatBuild(BuildState savedState) {
        scenario.importFile("base.csv", 10, row -> "p" + row / 50);
        SimulatedNode absentWorker = cluster.getNode("worker-3");
        absentWorker.getMachine().cutPower();
        client.sleep(Duration.ofSeconds(15));
        scenario.submitBuild();
        long buildId = client.callNode(
                        cluster.getNode("worker-0"),
                        api -> api.submitBuild(DeletionScenario.DATASET, new BuildRequest(7L, null, 16), null))
                .id();
        while (cluster.getCommittedCatalog().requireBuild(buildId).state() == BuildState.QUEUED
                && savedState == BuildState.RUNNING) {
            client.sleep(Duration.ofMillis(1));
        }
        Catalog saved = cluster.getCommittedCatalog();
        assertThat(saved.requireBuild(buildId).state()).isEqualTo(savedState);
        assertThat(saved.shardLayouts()).doesNotContainKey(buildId);
        Runnable restoreLog = cluster.backUpLog();
        waitForState(buildId, BuildState.COMMITTED);
        BuildKey lostKey = cluster.getCommittedCatalog().getBuildKey(buildId);
        cluster.startNode(absentWorker);
        scenario.scripted.convergence.awaitNodes();
        client.callWithRetries("query", api -> api.runQuery(DeletionScenario.DATASET, DeletionScenario.ALL_ROWS));

        List<SimulatedNode> coordinators =
                cluster.listNodes(node -> node.getName().startsWith("coordinator"));
        coordinators.forEach(node -> node.getMachine().cutPower());
        restoreLog.run();
        cluster.getLogGroup().forceRecovery();
        coordinators.forEach(cluster::startNode);
        scenario.scripted.adoptCluster();
        return lostKey;
    }

    /** Bypasses the history of build statuses, which knows no recovery. */
    private void waitForState(long buildId, BuildState state) {
        scenario.scripted.convergence.waitUntilResolved(
                "build " + buildId,
                () -> cluster.getCommittedCatalog().requireBuild(buildId).state() == state ? null : "not " + state);
    }

    private void checkCommit(BuildKey lostKey) {
        assertThat(scenario.scripted.builds.awaitBuild(lostKey.id()).state()).isEqualTo(BuildState.COMMITTED);
        checkVersion(scenario.awaitBuild(lostKey.id()));
        assertThat(cluster.getCommittedCatalog().getBuildKey(lostKey.id())).isNotEqualTo(lostKey);
    }

    private void checkVersion(BuildStatus build) {
        scenario.model.checkDigest(build);
        scenario.verifyVersions();
        scenario.checkAnswer(
                DeletionScenario.ALL_ROWS,
                client.callWithRetries(
                        "query",
                        api -> api.runQuery(
                                DeletionScenario.DATASET, DeletionScenario.ALL_ROWS.withVersion(build.version()))));
    }
}
