package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.UpgradeStatus;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Restarts the nodes with a previous program, which has level 1, and a new one, which has levels 1 and 2. */
class FeatureLevelTest {
    private static final FeatureLevels PREVIOUS = new FeatureLevels(1, 1);
    private static final FeatureLevels NEW = new FeatureLevels(1, 2);

    private final Map<String, ClusterNode> nodesByName = new HashMap<>();
    private final ScriptedCluster scripted = new ScriptedCluster(this::startNode);
    private final SimulatedCluster cluster = scripted.cluster;
    private FeatureLevels installedLevels = PREVIOUS;

    @Test
    void newClusterStartsAtTheHighestLevel() {
        installedLevels = NEW;
        scripted.runUnchecked(() -> {
            assertThat(getStatus().featureLevel()).isEqualTo(2);
            assertThat(finalizeUpgrade("key").featureLevel()).isEqualTo(2);
        });
    }

    @Test
    void levelRisesOnlyWhenEveryMemberSupportsIt() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(500);
            assertThat(finalizeUpgrade("before").featureLevel()).isEqualTo(1);
            SimulatedNode last = cluster.getNode("worker-4");
            cluster.listNodes(node -> !node.equals(last)).forEach(node -> restartNode(node, NEW));
            assertThatThrownBy(() -> finalizeUpgrade("early"))
                    .hasMessageContaining("feature level 2 is not supported by worker-4;");
            long mixedBuildId = commitBuild();

            restartNode(last, NEW);
            // Delayed duplicates of the earlier requests change nothing.
            assertThat(finalizeUpgrade("before").featureLevel()).isEqualTo(1);
            assertThatThrownBy(() -> finalizeUpgrade("early")).hasMessageContaining("worker-4");

            restartNode(last, PREVIOUS);
            last.getMachine().cutPower();
            assertThatThrownBy(() -> finalizeUpgrade("reverted")).hasMessageContaining("worker-4");

            restartNode(last, NEW);
            assertThat(finalizeUpgrade("final").featureLevel()).isEqualTo(2);
            long laterBuildId = commitBuild();

            assertThat(cluster.getCommittedCatalog().requireBuild(mixedBuildId).featureLevel())
                    .isEqualTo(1);
            assertThat(cluster.getCommittedCatalog().requireBuild(laterBuildId).featureLevel())
                    .isEqualTo(2);
            assertThat(nodesByName.values())
                    .extracting(ClusterNode::getFeatureLevel)
                    .containsOnly(2);
        });
    }

    @Test
    void indexHasAxisErrorsOnlyFromLevelTwo() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(500);
            cluster.getNodes().forEach(node -> restartNode(node, NEW));
            BuildRequest request = new BuildRequest(
                    null, null, null, new ExecutionPlan(null, null, null, ExecutionPlan.StandbyFilter.CODES));
            assertThatThrownBy(() -> scripted.client.callWithRetries(
                            "submit", api -> api.submitBuild(scripted.dataset.getName(), request, "key")))
                    .hasMessageContaining("plan.standby_filter needs feature level 2");
            ScheduleRequest schedule = new ScheduleRequest("@daily", null, request, null);
            assertThatThrownBy(() -> scripted.client.callWithRetries(
                            "schedule", api -> api.setSchedule(scripted.dataset.getName(), schedule, "key")))
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
                    .hasMessageContaining("needs feature level 2");

            long earlierBuildId = commitBuild();
            finalizeUpgrade("final");
            long laterBuildId = commitBuild();

            assertThat(cluster.getCommittedCatalog()
                            .requireBuild(earlierBuildId)
                            .resolveIndexFormat())
                    .isEqualTo(IndexFormat.RELOCATABLE);
            assertThat(cluster.getCommittedCatalog().requireBuild(laterBuildId).resolveIndexFormat())
                    .isEqualTo(IndexFormat.AXIS_ERRORS);
        });
    }

    @Test
    void previousProgramEndsOnceTheLevelIsRaised() {
        installedLevels = NEW;
        checkProgramEnds(PREVIOUS, "worker-0 supports feature level 1, but the cluster has feature level 2");
    }

    @Test
    void programEndsIfTheLevelIsTooLowForIt() {
        checkProgramEnds(
                new FeatureLevels(2, 3),
                "worker-0 supports feature levels 2 to 3, but the cluster has feature level 1");
    }

    private void checkProgramEnds(FeatureLevels levels, String expectedReason) {
        scripted.runUnchecked(() -> {
            int expectedLevel = getStatus().featureLevel();
            Map<String, FeatureLevels> expectedLevels = getRegisteredLevels();
            startProgram(cluster.getNode("worker-0"), levels);
            scripted.convergence.waitUntilResolved(
                    "node-ends", () -> findEndReason("worker-0").isEmpty() ? "it runs" : null);

            assertThat(findEndReason("worker-0")).startsWith(expectedReason);
            assertThat(getStatus().featureLevel()).isEqualTo(expectedLevel);
            assertThat(getRegisteredLevels()).isEqualTo(expectedLevels);
        });
    }

    private String findEndReason(String name) {
        return Objects.requireNonNull(nodesByName.get(name))
                .getReplacementNotice()
                .getNow("");
    }

    private long commitBuild() {
        long buildId = scripted.builds.submitBuild(scripted.dataset);
        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        return buildId;
    }

    private void startProgram(SimulatedNode node, FeatureLevels levels) {
        installedLevels = levels;
        node.getMachine().cutPower();
        cluster.startNode(node);
    }

    private void restartNode(SimulatedNode node, FeatureLevels levels) {
        startProgram(node, levels);
        scripted.convergence.waitUntilResolved(
                "levels-are-registered",
                () -> levels.equals(getRegisteredLevels().get(node.getName())) ? null : node.getName());
    }

    private Map<String, FeatureLevels> getRegisteredLevels() {
        return getStatus().nodes().stream()
                .collect(Collectors.toMap(
                        UpgradeStatus.Node::name,
                        node -> new FeatureLevels(node.minFeatureLevel(), node.maxFeatureLevel())));
    }

    private UpgradeStatus getStatus() {
        return scripted.client.callWithRetries("upgrade status", ClusterApi::getUpgradeStatus);
    }

    private UpgradeStatus finalizeUpgrade(String key) {
        return scripted.client.callWithRetries("finalize", api -> api.finalizeUpgrade(key));
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log, installedLevels);
        nodesByName.put(descriptor.name(), node);
        node.start();
        return node.getApi();
    }
}
