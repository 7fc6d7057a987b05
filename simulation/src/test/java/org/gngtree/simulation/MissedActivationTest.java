package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Version 2 replaces the only retained version while some workers are paused. Two of three coordinators are killed as
 * soon as the other workers have activated it, so the paused ones can learn of it only from their peers.
 */
class MissedActivationTest {
    private static final String DATASET = "prints";
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[4], 3000);
    private static final int OUTAGE_SECONDS = 70;

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;
    private final List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);

    /** The outage outlasts the deletion delay, so only the builders, which wait for a leader, keep files of version 1. */
    @ParameterizedTest(name = "worker-0 is paused for {0} s")
    @ValueSource(ints = {0, OUTAGE_SECONDS})
    void everyWorkerAnswersAfterTheDeletionDelay(int pauseSeconds) {
        scripted.runUnchecked(() -> {
            Answer expected = loseMajorityDuringActivation(1);
            client.sleep(Duration.ofSeconds(pauseSeconds));
            resumeWorkers();
            client.sleep(Duration.ofSeconds(OUTAGE_SECONDS - pauseSeconds));

            assertWorkersAnswerFromVersion2(QUERY, expected);
        });
    }

    /** Here the majority is lost later, when no other worker can serve version 1 to the paused one. */
    @Test
    void firstQueryAfterThePauseSucceedsWithoutTheOldFiles() {
        scripted.runUnchecked(() -> {
            Answer expected = buildFirstVersion();
            List<String> oldIndexNames = cluster.getCommittedCatalog().blobs().keySet().stream()
                    .filter(BlobKind.INDEX::matchesName)
                    .toList();
            workers.getFirst().getMachine().getProcess().pauseProcess();
            awaitCommit(submitBuild(2));
            client.sleep(Duration.ofSeconds(2 * OUTAGE_SECONDS));
            for (SimulatedNode worker : workers.subList(1, workers.size())) {
                assertThat(worker.getMachine().getDisk().getFiles().keySet())
                        .doesNotContainAnyElementsOf(oldIndexNames);
            }

            cluster.listNodes(node -> !node.isWorker())
                    .subList(0, 2)
                    .forEach(node -> node.getMachine().killProcess());
            resumeWorkers();

            assertWorkersAnswerFromVersion2(QUERY, expected);
        });
    }

    @ParameterizedTest
    @EnumSource
    void queryThatRequiresTheNewVersionWaitsOnlyForThePeers(QueryPlan.FanOut fanOut) {
        scripted.runUnchecked(() -> {
            Answer expected = loseMajorityDuringActivation(workers.size() - 1);
            resumeWorkers();

            assertWorkersAnswerFromVersion2(
                    QUERY.withMinVersion(2L).withTimeout(6.0).withPlan(new QueryPlan(fanOut, null)), expected);
        });
    }

    /** A peer may itself be out of date, so it cannot tell a restarted node that it has caught up. */
    @Test
    void restartedWorkerStillWaitsForALeader() {
        scripted.runUnchecked(() -> {
            loseMajorityDuringActivation(workers.size() - 1);
            resumeWorkers();
            workers.getFirst().getMachine().killProcess();
            cluster.startNode(workers.getFirst());
            client.sleep(Duration.ofSeconds(20));

            assertThatThrownBy(() -> client.callNode(workers.getFirst(), api -> api.runQuery(DATASET, QUERY)))
                    .hasMessageContaining("no leader");
        });
    }

    private void assertWorkersAnswerFromVersion2(QueryRequest query, Answer expected) {
        workers.stream()
                .map(worker -> client.startTask(() -> {
                    Answer answer = client.callNode(worker, api -> api.runQuery(DATASET, query));
                    assertThat(answer.version()).isEqualTo(2);
                    assertThat(answer.ids()).isEqualTo(expected.ids());
                }))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Returns the answer of version 1, which has the same rows. The first {@code pausedCount} workers remain paused. */
    private Answer loseMajorityDuringActivation(int pausedCount) {
        Answer answer = buildFirstVersion();

        List<SimulatedNode> pendingWorkers = new ArrayList<>(workers.subList(pausedCount, workers.size()));
        CompletableFuture<Boolean> outage = new CompletableFuture<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof BuildCommands.PublishVersion) {
                    workers.subList(0, pausedCount)
                            .forEach(worker -> worker.getMachine().getProcess().pauseProcess());
                }
            }

            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode leader, String method, boolean reply, int size) {
                if (reply
                        && method.equals("version.activate")
                        && pendingWorkers.remove(source)
                        && pendingWorkers.isEmpty()) {
                    SimulatedNode follower = cluster.listNodes(node -> !node.isWorker() && !node.equals(leader))
                            .getFirst();
                    leader.getMachine().killProcess();
                    follower.getMachine().killProcess();
                    outage.complete(true);
                }
            }
        });
        submitBuild(2);
        outage.join();
        return answer;
    }

    private Answer buildFirstVersion() {
        GenerateRequest rows = new GenerateRequest(3000, "uniform", 1L, 4, null);
        client.callWithRetries("generate", api -> api.generateDataset(DATASET, rows, "rows"));
        client.callWithRetries("retain", api -> api.setRetention(DATASET, 1, "retention"));
        awaitCommit(submitBuild(1));
        return client.callWithRetries("query", api -> api.runQuery(DATASET, QUERY));
    }

    private void awaitCommit(long buildId) {
        while (client.callWithRetries("poll", api -> api.getBuild(buildId)).state() != BuildState.COMMITTED) {
            client.sleep(Duration.ofMillis(100));
        }
    }

    /** Makes one attempt, because a retry could follow the outage and would then never end. */
    private long submitBuild(long seed) {
        BuildRequest request = new BuildRequest(seed, null, 64);
        return client.callNode(workers.getLast(), api -> api.submitBuild(DATASET, request, null))
                .id();
    }

    private void resumeWorkers() {
        workers.forEach(node -> node.getMachine().getProcess().resumeProcess());
    }
}
