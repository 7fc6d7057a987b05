package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.UpgradeStatus;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultInjector;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator restarts each zone as soon as the upgrade status allows it. The programs differ only in their levels. */
class RollingUpgradeTest {
    private static final FeatureLevels PREVIOUS = new FeatureLevels(1, 1);
    private static final FeatureLevels NEXT = new FeatureLevels(1, 2);
    private static final List<String> ZONES = List.of("zone-0", "zone-1", "zone-2");

    private final Map<String, FeatureLevels> installedLevelsByZone = new HashMap<>();
    private final Map<String, ClusterNode> nodesByName = new HashMap<>();
    private ScriptedCluster scripted;
    private SimulatedCluster cluster;
    private boolean isLoadActive = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void failsNoQueryOnARunningNode(long seed) {
        createCluster(seed, 3);
        scripted.runScenario(() -> {
            buildFirstVersion();
            List<CompletableFuture<Void>> clients = List.of(startBuilds(), startLoad(this::requireAnswer));

            upgradeRevertAndUpgrade();

            finishLoad(clients);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void losesNoBuildAndGivesNoWrongAnswerUnderFaults(long seed) {
        createCluster(seed, 3);
        FaultInjector injector = new FaultInjector(
                cluster,
                new Faults(cluster),
                List.of(
                        FaultKind.KILL,
                        FaultKind.POWER_LOSS,
                        FaultKind.POWER_LOSS_EVERYWHERE,
                        FaultKind.PAUSE,
                        FaultKind.ONE_WAY_PARTITION,
                        FaultKind.ELECTION,
                        FaultKind.OLD_DISK));
        cluster.addListener(injector);
        scripted.runScenario(() -> {
            buildFirstVersion();
            List<CompletableFuture<Void>> clients = List.of(
                    startBuilds(),
                    startLoad(() -> scripted.queries.sendQuery(
                            scripted.client.drawNode(), scripted.queries.drawQuery(), false, 0)));
            injector.startInjection();

            // Faults can keep the status from allowing any stop, so this operator does not wait for it.
            for (FeatureLevels levels : List.of(NEXT, PREVIOUS, NEXT)) {
                for (String zone : ZONES) {
                    scripted.client.sleepBetween(Duration.ofSeconds(2), Duration.ofSeconds(30));
                    restartZone(zone, levels);
                }
            }
            CompletableFuture<Void> finalization = scripted.client.startTask(this::finalizeOnceAccepted);
            scripted.client.sleep(Duration.ofSeconds(30));
            injector.stopInjection();
            finalization.join();
            scripted.convergence.waitUntilResolved("faults-end", () -> injector.hasActiveFault() ? "a fault" : null);

            scripted.convergence.awaitNodes();
            finishLoad(clients);
            assertThat(cluster.getTrace().getCounters().get("faults")).isPositive();
        });
    }

    @Test
    void allowsNoOtherStopFromTheMomentThatANodeEnds() {
        createCluster(1, 3);
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            // A new file is an obstacle from its first confirmed replica until its second.
            scripted.convergence.awaitStorage();
            ZONES.forEach(this::awaitZone);
            assertThat(getStatus().nodes()).allMatch(node -> node.ready() && node.canStop());

            cluster.getNode("worker-0").getMachine().cutPower();
            UpgradeStatus status = scripted.client.callNode(cluster.getNode("worker-1"), ClusterApi::getUpgradeStatus);

            List<String> obstacles = List.of("not ready: worker-0");
            assertThat(status.zones())
                    .containsExactly(
                            new UpgradeStatus.Zone("zone-0", true, List.of()),
                            new UpgradeStatus.Zone("zone-1", false, obstacles),
                            new UpgradeStatus.Zone("zone-2", false, obstacles));
            assertThat(status.nodes())
                    .filteredOn(UpgradeStatus.Node::canStop)
                    .extracting(UpgradeStatus.Node::name)
                    .containsExactly("worker-0");
        });
    }

    @Test
    void allowsOnlySingleNodesToStopInOneZone() {
        createCluster(1, 1);
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            scripted.convergence.awaitStorage();

            UpgradeStatus status = getStatus();

            assertThat(status.nodes()).allMatch(UpgradeStatus.Node::canStop);
            assertThat(status.zones().getFirst().obstacles())
                    .satisfiesExactly(
                            first -> assertThat(first).isEqualTo("only 0 of 3 voters would remain"),
                            second -> assertThat(second).endsWith("files have no confirmed replica in another zone"));
        });
    }

    private void upgradeRevertAndUpgrade() {
        for (FeatureLevels levels : List.of(NEXT, PREVIOUS, NEXT)) {
            for (String zone : ZONES) {
                awaitZone(zone);
                restartZone(zone, levels);
            }
        }
        finalizeOnceAccepted();
    }

    private void awaitZone(String name) {
        scripted.convergence.waitUntilResolved(
                "zone-can-stop",
                () -> getStatus().zones().stream()
                        .filter(zone -> zone.name().equals(name) && !zone.canStop())
                        .findFirst()
                        .map(UpgradeStatus.Zone::toString)
                        .orElse(null));
    }

    private void restartZone(String zone, FeatureLevels levels) {
        installedLevelsByZone.put(zone, levels);
        for (SimulatedNode node :
                cluster.listNodes(member -> member.getDescriptor().zone().equals(zone))) {
            node.getMachine().cutPower();
            cluster.startNode(node);
        }
    }

    private void finalizeOnceAccepted() {
        for (int attempt = 0; cluster.getCommittedCatalog().resolveFeatureLevel() < NEXT.max(); attempt++) {
            String key = "finalize-" + attempt;
            scripted.client.tryWithRetries("finalize", ErrorCode.CONFLICT, api -> api.finalizeUpgrade(key));
            scripted.client.sleep(Duration.ofSeconds(1));
        }
    }

    /** A query may fail only because its own node was stopped, or is not ready yet. */
    private void requireAnswer() {
        SimulatedNode node = scripted.client.drawNode();
        ClusterApi api = node.findApi();
        if (api != null && api.getNodeStatus().ready()) {
            scripted.queries
                    .sendQuery(node, scripted.queries.createFullRadiusQuery(), false, 0)
                    .filter(_ -> node.findApi() == api)
                    .ifPresent(error -> cluster.getTrace().reportViolation("availability", error.toString()));
        }
    }

    private CompletableFuture<Void> startBuilds() {
        return startLoad(() -> {
            scripted.importer.appendRows(20);
            scripted.builds.awaitBuild(scripted.builds.repeatBuild(scripted.dataset));
        });
    }

    private CompletableFuture<Void> startLoad(Runnable operation) {
        return scripted.client.startTask(() -> {
            while (isLoadActive) {
                operation.run();
                scripted.client.sleepBetween(Duration.ofMillis(20), Duration.ofSeconds(2));
            }
        });
    }

    private void finishLoad(List<CompletableFuture<Void>> clients) {
        isLoadActive = false;
        clients.forEach(CompletableFuture::join);
        long lastBuildId = scripted.builds.repeatBuild(scripted.dataset);
        scripted.builds.awaitBuild(lastBuildId);
        assertThat(scripted.builds.listBuilds())
                .hasSizeGreaterThan(2)
                .extracting(BuildStatus::state)
                .containsOnly(BuildState.COMMITTED);
        assertThat(cluster.getCommittedCatalog().requireBuild(lastBuildId).featureLevel())
                .isEqualTo(NEXT.max());
        assertThat(nodesByName.values())
                .noneMatch(node -> node.getReplacementNotice().isDone());
    }

    private void buildFirstVersion() {
        scripted.importer.uploadDistinctRows(500);
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
    }

    private UpgradeStatus getStatus() {
        return scripted.client.callWithRetries("upgrade status", ClusterApi::getUpgradeStatus);
    }

    private void createCluster(long seed, int zoneCount) {
        scripted = new ScriptedCluster(
                new EventLoop(seed, null), this::startNode, ScriptedCluster.createShape(6, zoneCount), 2);
        cluster = scripted.cluster;
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        FeatureLevels levels = installedLevelsByZone.getOrDefault(descriptor.zone(), PREVIOUS);
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log, levels);
        nodesByName.put(descriptor.name(), node);
        node.start();
        return node.getApi();
    }
}
