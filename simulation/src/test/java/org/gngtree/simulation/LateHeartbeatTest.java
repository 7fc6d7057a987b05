package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds back the heartbeats of running workers, as the queues of an overloaded worker or leader do. */
class LateHeartbeatTest {
    private final ScriptedCluster scripted = new ScriptedCluster();

    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "worker-.*"})
    void overloadedWorkerIsNotDeclaredDown(String namePattern) {
        scripted.runUnchecked(() -> {
            delayHeartbeats(namePattern, Duration.ofSeconds(30));

            for (int second = 0; second < 300; second++) {
                assertThat(listDownNodesAfter(Duration.ofSeconds(1))).isEmpty();
            }
        });
    }

    @Test
    void pauseOfAnOverloadedWorkerIsDetectedAfterTheNormalTimeout() {
        scripted.runUnchecked(() -> {
            delayHeartbeats("worker-0", Duration.ofSeconds(30));
            assertThat(listDownNodesAfter(Duration.ofSeconds(20))).isEmpty();

            scripted.cluster.getNode("worker-0").getMachine().getProcess().pauseProcess();

            assertThat(listDownNodesAfter(Duration.ofSeconds(6))).containsExactly("worker-0");
        });
    }

    @Test
    void workerThatOnlyAnswersPollsIsDeclaredDownAfterTwoMinutes() {
        scripted.runUnchecked(() -> {
            delayHeartbeats("worker-0", Duration.ofHours(1));

            assertThat(listDownNodesAfter(Duration.ofSeconds(115))).isEmpty();
            assertThat(listDownNodesAfter(Duration.ofSeconds(15))).containsExactly("worker-0");
        });
    }

    private void delayHeartbeats(String namePattern, Duration delay) {
        scripted.cluster.getNetwork().delayCalls(name -> name.matches(namePattern), "leader.sync", delay);
    }

    private List<String> listDownNodesAfter(Duration delay) {
        scripted.client.sleep(delay);
        return scripted
                .client
                .callNode(scripted.cluster.getNode("coordinator-0"), ClusterApi::getClusterStatus)
                .nodes()
                .stream()
                .filter(node -> !node.alive())
                .map(ClusterStatus.Node::name)
                .toList();
    }
}
