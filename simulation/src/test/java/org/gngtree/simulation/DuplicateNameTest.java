package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The machine worker-5 runs the replacement or a copy of worker-4. */
class DuplicateNameTest {
    private final Map<String, ClusterNode> nodesByAddress = new HashMap<>();
    private @Nullable Long generation = 1L;
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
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

    @Test
    void copyOfARunningWorkerIsToldToEnd() {
        generation = null;
        scripted.runUnchecked(() -> {
            scripted.cluster.addWorker("zone-0");

            awaitNotice("worker-5", "worker-4 already runs at worker-4");

            assertThat(getRegisteredAddress()).isEqualTo("worker-4");
            assertThat(nodesByAddress.get("worker-4").getReplacementNotice()).isNotDone();
        });
    }

    @Test
    @ExpectedToFail("K121: at feature level 1, two workers with one name and generation register in turn")
    void copyOfARunningWorkerIsToldToEndAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        copyOfARunningWorkerIsToldToEnd();
    }

    @Test
    void copyKeepsTheNameOfAStoppedWorker() {
        generation = null;
        scripted.runUnchecked(() -> {
            scripted.cluster.getNode("worker-4").getMachine().cutPower();
            scripted.cluster.addWorker("zone-0");
            scripted.convergence.waitUntilResolved(
                    "registration", () -> getRegisteredAddress().equals("worker-5") ? null : "pending");

            scripted.cluster.startNode(scripted.cluster.getNode("worker-4"));

            awaitNotice("worker-4", "worker-4 already runs at worker-5");
            assertThat(getRegisteredAddress()).isEqualTo("worker-5");
            assertThat(nodesByAddress.get("worker-5").getReplacementNotice()).isNotDone();
        });
    }

    private void awaitNotice(String address, String expectedText) {
        scripted.convergence.waitUntilResolved(
                "notice",
                () -> nodesByAddress.containsKey(address)
                                && nodesByAddress
                                        .get(address)
                                        .getReplacementNotice()
                                        .getNow("")
                                        .contains(expectedText)
                        ? null
                        : "pending");
    }

    private String getRegisteredAddress() {
        return scripted.cluster
                .getCommittedCatalog()
                .requireMember("worker-4")
                .descriptor()
                .address();
    }

    private ClusterApi startNode(
            NodeDescriptor machine, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        NodeDescriptor descriptor = machine.name().equals("worker-5")
                ? new NodeDescriptor(
                        "worker-4", machine.role(), machine.zone(), machine.address(), machine.endpoint(), generation)
                : machine;
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log, featureLevels);
        nodesByAddress.put(descriptor.address(), node);
        node.start();
        return node.getApi();
    }
}
