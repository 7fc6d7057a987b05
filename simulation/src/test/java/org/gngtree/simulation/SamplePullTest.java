package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The load of the root's trainer in a large cluster. Every tree is compared with a local build. */
class SamplePullTest implements ClusterListener {
    private static final int WORKER_COUNT = 20;
    private static final int DIMENSION = 64;
    private static final int ROW_COUNT = 8000;
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            WORKER_COUNT,
            1L << 30,
            16 << 20,
            1 << 20,
            64 << 10,
            4,
            Duration.ofMinutes(5),
            Duration.ofHours(1));

    private final ScriptedCluster scripted = new ScriptedCluster(
            NodeFactory.PRODUCTION,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS),
            DIMENSION);
    private final List<String> trainers = new ArrayList<>();
    /** The source and the target of each call that only opens a connection. */
    private final List<String> connectingNodes = new ArrayList<>();

    @BeforeEach
    void addListener() {
        scripted.cluster.addListener(this);
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (!reply && method.equals("build.train")) {
            trainers.add(target.getName());
        } else if (!reply && method.equals("build.connect")) {
            connectingNodes.addAll(List.of(source.getName(), target.getName()));
        }
    }

    @Test
    void theTrainerOfTheRootIsSparedTheCallsThatOpenConnections() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            long buildId = scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 32));
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        });

        assertThat(connectingNodes).isNotEmpty().doesNotContain(trainers.getFirst());
    }
}
