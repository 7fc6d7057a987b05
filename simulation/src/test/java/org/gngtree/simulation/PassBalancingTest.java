package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of six workers computes more slowly, and delegates partitions. Every tree is compared with a local build. */
class PassBalancingTest {
    private static final int WORKER_COUNT = 6;
    private static final String SLOW_WORKER = "worker-2";
    private static final String DELEGATE_COUNT = "build.delegate.CountChildren";
    private static final String DELEGATE_SORT = "build.delegate.SortBySubtree";

    private final ScriptedCluster scripted = new ScriptedCluster(NodeFactory.PRODUCTION, createShape());
    private final Map<String, Long> shuffleBytesBySource = new TreeMap<>();

    @Test
    void slowWorkerSendsFewerRows() {
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (reply && method.equals("build.pull-shard")) {
                    shuffleBytesBySource.merge(source.getName(), (long) size, Long::sum);
                }
            }
        });

        scripted.runScenario(this::runBuild);

        long meanBytes = shuffleBytesBySource.values().stream()
                        .mapToLong(Long::longValue)
                        .sum()
                / WORKER_COUNT;
        assertThat(shuffleBytesBySource.get(SLOW_WORKER)).isLessThan(meanBytes * 2 / 3);
        assertThat(shuffleBytesBySource.values()).allMatch(byteCount -> byteCount < meanBytes * 1.6);
    }

    @Test
    void helperThatDoesNotReplyIsNotAwaited() {
        scripted.runScenario(() -> {
            for (String method : List.of(DELEGATE_COUNT, DELEGATE_SORT)) {
                scripted.cluster.getNetwork().delayCalls(_ -> true, method, Duration.ofMinutes(5));
            }

            assertThat(runBuild().elapsedSeconds()).isLessThan(60);
        });
    }

    @ParameterizedTest
    @CsvSource({DELEGATE_COUNT + ",false", DELEGATE_COUNT + ",true", DELEGATE_SORT + ",false", DELEGATE_SORT + ",true"})
    void buildSurvivesTheLossOfAHelper(String fatalMethod, boolean isLostAfterReply) {
        AtomicBoolean isLost = new AtomicBoolean();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (method.equals("build.run.SortBySubtree")) {
                    // The earlier passes have balanced the partitions, so the sort delegates only after another change
                    // of speed.
                    scripted.cluster.getNode("worker-4").getMachine().setBackgroundSlowdown(3);
                }
                if (method.equals(fatalMethod) && reply == isLostAfterReply && !isLost.getAndSet(true)) {
                    scripted.cluster
                            .getClientProcess()
                            .scheduleEvent(
                                    Duration.ofMillis(20).toNanos(),
                                    (reply ? source : target).getMachine()::killProcess);
                }
            }
        });

        scripted.runScenario(this::runBuild);

        assertThat(isLost).isTrue();
    }

    private BuildStatus runBuild() {

        scripted.importer.uploadDistinctRows(24_000);
        scripted.cluster.getNode(SLOW_WORKER).getMachine().setBackgroundSlowdown(3);
        BuildStatus build = scripted.builds.awaitBuild(
                scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, 144, 64, null)));
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        return build;
    }

    /** A transfer is smaller than a partition, and a sorted run holds three. */
    private static ClusterShape createShape() {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0"),
                WORKER_COUNT,
                1L << 30,
                1 << 20,
                4 << 10,
                1 << 10,
                3,
                Duration.ofMinutes(5),
                Duration.ofHours(1));
        return new ClusterShape(
                1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 40_000_000, 1_000_000), settings);
    }
}
