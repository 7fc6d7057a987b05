package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster whose reduce tree is deep, so that levels are pushed. Every tree is compared with a local build. */
class ValueBroadcastTest implements ClusterListener {
    private static final int WORKER_COUNT = 20;
    private static final String PUSH_METHOD = "build.value-push";
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            WORKER_COUNT,
            1L << 30,
            1 << 20,
            16 << 10,
            1 << 10,
            4,
            Duration.ofMinutes(5),
            Duration.ofHours(1));

    private final ScriptedCluster scripted = new ScriptedCluster(
            NodeFactory.PRODUCTION,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS));
    private final Map<String, Long> sentBytes = new TreeMap<>();
    private final Map<String, Long> receivedBytes = new TreeMap<>();
    private long pushedPieceCount;
    private long fetchedBytes;

    private long lastResultNanoTime;

    /** From the last result of the training until the first call of the pass, or -1. */
    private long passDelayNanos = -1;

    @BeforeEach
    void addListener() {
        scripted.cluster.addListener(this);
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        long nanoTime = scripted.cluster.getLoop().getNowNanos();
        if (reply && target.getName().equals("coordinator-0") && method.matches("build\\.(train|reduce).*")) {
            lastResultNanoTime = nanoTime;
        } else if (!reply && method.startsWith("build.run.") && passDelayNanos < 0) {
            passDelayNanos = nanoTime - lastResultNanoTime;
        }
        if (method.equals(PUSH_METHOD) && !reply) {
            pushedPieceCount++;
            sentBytes.merge(source.getName(), (long) size, Long::sum);
            receivedBytes.merge(target.getName(), (long) size, Long::sum);
        } else if (method.equals("build.value") && reply) {
            fetchedBytes += size;
        }
    }

    @Test
    void noNodeSendsTwoCopies() {
        scripted.runScenario(this::runBuild);

        assertThat(receivedBytes).hasSize(WORKER_COUNT);
        assertThat(Collections.max(sentBytes.values())).isLessThan(2 * Collections.min(receivedBytes.values()));
    }

    @Test
    void workersFetchWhatAStalledPeerDoesNotForward() {
        scripted.runScenario(() -> {
            runBuild();
            long undisturbedBytes = fetchedBytes;
            scripted.cluster.getNetwork().delayCalls("worker-3"::equals, PUSH_METHOD, Duration.ofMinutes(5));

            assertThat(runBuild().elapsedSeconds()).isLessThan(60);
            assertThat(fetchedBytes - undisturbedBytes).isGreaterThan(2 * undisturbedBytes);
        });
    }

    @Test
    void workersFetchOnlyThePiecesThatTheyHaveMissed() {
        scripted.runScenario(() -> {
            runBuild();
            long undisturbedBytes = fetchedBytes;
            long pushedBytes = pushedPieceCount * (SETTINGS.transferBytes() / 16);
            scripted.cluster.getNetwork().delayCalls("worker-3"::equals, PUSH_METHOD, Duration.ofMinutes(5));

            runBuild();

            assertThat(fetchedBytes - 2 * undisturbedBytes).isLessThan(pushedBytes / 3);
        });
    }

    @Test
    void leaderStartsThePassWithoutWaitingForAStalledReceiver() {
        scripted.runScenario(() -> {
            runBuild();
            scripted.cluster.getNetwork().delayCalls("worker-3"::equals, PUSH_METHOD, Duration.ofMinutes(5));
            passDelayNanos = -1;
            runBuild();
            assertThat(passDelayNanos).isBetween(0L, Duration.ofMillis(100).toNanos());
        });
    }

    private BuildStatus runBuild() {
        if (scripted.dataset.getAcknowledgedRowCount() == 0) {
            scripted.importer.uploadDistinctRows(20_000);
        }
        long buildId = scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 32));
        BuildStatus build = scripted.builds.awaitBuild(buildId);
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        return build;
    }
}
