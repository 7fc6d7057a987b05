package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The machine worker-5 runs the replacement of worker-4, whose old process is still running. */
class DuplicateNameTest {
    private final Map<String, ClusterNode> nodesByAddress = new HashMap<>();
    private final ScriptedCluster scripted = new ScriptedCluster(this::startNode);

    @Test
    void replacedWorkerIsToldToEndAndDoesNotRegisterAgain() {
        scripted.runUnchecked(() -> {
            scripted.cluster.addWorker("zone-0");
            scripted.client.sleep(Duration.ofSeconds(10));
            long revision = scripted.cluster.getCommittedCatalog().revision();
            scripted.client.sleep(Duration.ofSeconds(10));

            assertThat(scripted.cluster.getCommittedCatalog().revision()).isEqualTo(revision);
            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireMember("worker-4")
                            .descriptor()
                            .address())
                    .isEqualTo("worker-5");
            assertThat(nodesByAddress.get("worker-4").getReplacementNotice().getNow(""))
                    .contains("worker-4 has been replaced");
            assertThat(nodesByAddress.get("worker-5").getReplacementNotice()).isNotDone();
        });
    }

    private ClusterApi startNode(
            NodeDescriptor machine, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        NodeDescriptor descriptor = machine.name().equals("worker-5")
                ? new NodeDescriptor(
                        "worker-4", machine.role(), machine.zone(), machine.address(), machine.endpoint(), 1L)
                : machine;
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
        nodesByAddress.put(descriptor.address(), node);
        node.start();
        return node.getApi();
    }
}
