package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A coordinator that serves queries without a leader keeps a replay of its log, which is a further copy of the catalog. */
class QuorumReadMemoryTest {
    private final Map<String, MemoryBudget> budgets = new HashMap<>();
    private final ScriptedCluster scripted = new ScriptedCluster((descriptor, settings, runtime, log) -> {
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
        budgets.put(descriptor.name(), node.getMemoryBudget());
        node.start();
        return node.getApi();
    });

    @Test
    @ExpectedToFail("K123: the replay of the log is in no memory pool, so it can exhaust a coordinator's heap")
    void replayIsCounted() {
        scripted.runUnchecked(() -> {
            SimulatedCluster cluster = scripted.cluster;
            scripted.importer.uploadDistinctRows(200);
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.listNodes(node -> !node.getName().equals("coordinator-0")).forEach(cluster::startNode);
            scripted.client.sleep(Duration.ofMinutes(1));
            assertThat(scripted.client
                            .callNode(cluster.getNode("coordinator-1"), api -> api.getNodeStatus())
                            .ready())
                    .isTrue();

            assertThat(budgets.get("coordinator-1").listUsage()).anyMatch(usage -> usage.reservedBytes() > 0);
        });
    }
}
