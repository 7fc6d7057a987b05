package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Builds whose upper tree takes several waves of stable training. Each scenario compares the digest with a single-threaded build's. */
class StableTrainingTest {
    private static final int ROW_COUNT = 12_000;
    private static final BuildRequest REQUEST = new BuildRequest(1L, null, 32);

    private final List<MemoryBudget> budgets = new ArrayList<>();
    private final ScriptedCluster scripted = new ScriptedCluster(this::startNode, createShape());
    private final SimulatedCluster cluster = scripted.cluster;
    private final List<String> sentMethods = new ArrayList<>();
    /** Gets the method and the destination of each request. */
    private BiConsumer<String, String> requestListener = (_, _) -> {};

    @Test
    void rowsAreReadInOnePass() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            BuildStatus build = runBuild();

            assertThat(Objects.requireNonNull(cluster.getCommittedCatalog()
                            .requireBuild(build.id())
                            .trainingVariant()))
                    .isEqualTo(TrainingVariant.STABLE_MINIATURE);
            assertThat(sentMethods)
                    .contains("build.train", "build.sample")
                    .doesNotContain("build.reduce.CountChildren");
        });
    }

    @Test
    void workersRetainTheSampleForTheNextBuildUntilItsChunksAreGone() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            runBuild();
            long firstBytes = sumRetainedBytes();
            runBuild();
            assertThat(sumRetainedBytes()).isPositive().isEqualTo(firstBytes);

            scripted.importer.uploadDistinctRows(ROW_COUNT / 10);
            runBuild();
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, new BuildRequest(2L, null, 32)));
            assertThat(sumRetainedBytes()).isGreaterThan(2 * firstBytes);
        });
        scripted.runUnchecked(() -> {
            scripted.client.runWithRetries("delete", api -> api.deleteDataset(scripted.dataset.getName(), "delete"));
            scripted.convergence.waitUntilResolved(
                    "samples-are-freed", () -> sumRetainedBytes() == 0 ? null : "a sample is retained");
        });
    }

    private long sumRetainedBytes() {
        return budgets.stream()
                .flatMap(budget -> budget.listUsage().stream())
                .filter(usage -> usage.poolName().equals("sample_cache"))
                .mapToLong(usage -> usage.reservedBytes())
                .sum();
    }

    /** The first call of each method belongs to the root's wave, and the later one to the wave of its children. */
    @ParameterizedTest
    @CsvSource({
        "build.train, 1, DESTINATION_DIES",
        "build.train, 3, DESTINATION_DIES",
        "build.train, 1, DESTINATION_PAUSES",
        "build.sample, 2, DESTINATION_DIES",
        "build.sample, 30, DESTINATION_DIES",
        "build.sample, 30, DESTINATION_PAUSES",
        "build.sample, 2, DESTINATION_DISK_HANGS",
        "build.train, 1, LEADER_DIES",
        "build.sample, 30, LEADER_DIES"
    })
    void faultCostsOnlyTime(String method, int callNumber, Fault fault) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            CompletableFuture<Runnable> undo = new CompletableFuture<>();
            requestListener = (sentMethod, destination) -> {
                if (sentMethod.equals(method)
                        && sentMethods.stream().filter(method::equals).count() == callNumber) {
                    cluster.getLoop().scheduleEvent(0, () -> undo.complete(injectFault(fault, destination)));
                }
            };

            runBuild();

            assertThat(undo).isCompleted();
            undo.join().run();
            scripted.convergence.awaitNodes();
        });
    }

    /** The nodes start later builds with another variant than the one that the repaired version records. */
    @ParameterizedTest
    @EnumSource
    void manifestAndIndexAreRecomputedWithTheVariantOfTheirBuild(TrainingVariant variant) {
        scripted.runUnchecked(() -> {
            cluster.rewriteProposals(command -> command instanceof BuildCommands.StartBuild start
                    ? new BuildCommands.StartBuild(
                            start.buildId(),
                            start.subtreeRowLimit(),
                            start.contentHash(),
                            start.rowFileFormat(),
                            start.featureLevel(),
                            variant == TrainingVariant.BATCHED ? null : variant)
                    : command);
            scripted.importer.uploadDistinctRows(ROW_COUNT / 3);
            long buildId = runBuild().id();
            scripted.convergence.awaitStorage();
            BuildKey key = cluster.getCommittedCatalog().getBuildKey(buildId);
            for (SimulatedNode node : cluster.getNodes()) {
                node.getMachine().cutPower();
                node.getMachine().getDisk().destroyFile(key.getManifestName());
                node.getMachine().getDisk().destroyFile(key.getIndexName(0));
            }
            cluster.getNodes().forEach(cluster::startNode);
            scripted.convergence.awaitNodes();

            scripted.convergence.awaitStorage();

            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null))
                            .valid())
                    .isTrue();
        });
    }

    private BuildStatus runBuild() {
        BuildStatus build = scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, REQUEST));
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        return build;
    }

    /** Returns the action that ends the fault. */
    private Runnable injectFault(Fault fault, String destination) {
        SimulatedNode node = cluster.getNode(
                fault == Fault.LEADER_DIES
                        ? Objects.requireNonNull(cluster.getLogGroup().findLeader())
                                .getName()
                        : destination);
        Machine machine = node.getMachine();
        return switch (fault) {
            case DESTINATION_DIES, LEADER_DIES -> {
                machine.killProcess();
                yield () -> cluster.startNode(node);
            }
            case DESTINATION_PAUSES -> {
                machine.getProcess().pauseProcess();
                yield () -> machine.getProcess().resumeProcess();
            }
            case DESTINATION_DISK_HANGS -> machine.hangDisk();
        };
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        Transport transport = new Transport() {
            @Override
            public CompletableFuture<byte[]> sendRequest(
                    String address, TrafficClass trafficClass, String method, byte[] request) {
                sentMethods.add(Rpc.removeDestination(method));
                requestListener.accept(sentMethods.getLast(), address);
                return runtime.transport().sendRequest(address, trafficClass, method, request);
            }

            @Override
            public void startListening(Handler handler) {
                runtime.transport().startListening(handler);
            }
        };
        ClusterNode node = new ClusterNode(
                descriptor, settings, new NodeRuntime(runtime.scheduler(), transport, runtime.disk()), log);
        budgets.add(node.getMemoryBudget());
        node.start();
        return node.getApi();
    }

    /** A subtree has at most 400 rows, and a reply 256. */
    private static ClusterShape createShape() {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0", "coordinator-1", "coordinator-2"),
                5,
                1L << 30,
                16 << 10,
                400 * 43,
                4 << 10,
                8,
                Duration.ofSeconds(60),
                Duration.ofSeconds(60),
                TrainingVariant.STABLE_MINIATURE,
                List.of());
        return new ClusterShape(3, 5, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
    }

    enum Fault {
        DESTINATION_DIES,
        DESTINATION_PAUSES,
        DESTINATION_DISK_HANGS,
        LEADER_DIES
    }
}
