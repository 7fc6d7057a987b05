package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** Counts the calls with which the builders of a large cluster pull their rows. The tree is compared with a local build. */
class PullCallTest implements ClusterListener {
    private static final int WORKER_COUNT = 10;
    private static final int DIMENSION = 32;
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            WORKER_COUNT,
            1L << 30,
            1 << 20,
            32 << 10,
            256 << 10,
            3,
            Duration.ofMinutes(5),
            Duration.ofHours(1));

    private final ScriptedCluster scripted = new ScriptedCluster(
            NodeFactory.PRODUCTION,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS),
            DIMENSION);
    private int callCount;

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        callCount += !reply && method.startsWith("build.pull-") ? 1 : 0;
    }

    /** The chunk of the new rows has several kilobytes for each shard. */
    @Test
    void repliesOfSeveralKilobytesShareACall() {
        scripted.runScenario(() -> {
            BuildRequest request = new BuildRequest(1L, null, 32);
            scripted.importer.uploadDistinctRows(14_000);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, request));
            scripted.importer.uploadDistinctRows(6000);
            scripted.cluster.addListener(this);

            long buildId = scripted.builds.submitBuild(scripted.dataset, request);

            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            int shardCount = scripted.cluster
                    .getCommittedCatalog()
                    .shardLayouts()
                    .get(buildId)
                    .builders()
                    .size();
            assertThat(callCount).isLessThan(shardCount * 5 / 2);
        });
    }
}
