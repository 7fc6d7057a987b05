package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The dataset has one version of revision 1. */
class RevisionTest {
    private static final String DATASET = "dataset";
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[2], 50);
    private static final QueryBatchRequest BATCH = QueryBatchRequest.create(List.of(QUERY));

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;
    private final SimulatedNode worker = cluster.getNode("worker-4");
    private final SimulatedNode coordinator = cluster.getNode("coordinator-0");

    @Test
    void everyReadReachesItsMinRevisionOrFails() {
        runScenario(() -> {
            long revision = 1;
            for (BiFunction<ClusterApi, Long, Answer> read : List.<BiFunction<ClusterApi, Long, Answer>>of(
                    (api, min) -> api.runQuery(DATASET, QUERY.withMinRevision(min)),
                    (api, min) -> api.runScan(DATASET, QUERY.withVersion(1L).withMinRevision(min)),
                    (api, min) -> api.runQueryBatch(DATASET, BATCH.withMinRevision(min))
                            .getFirst(),
                    (api, min) -> api.runScanBatch(DATASET, BATCH.withMinRevision(min))
                            .getFirst())) {
                long expected = ++revision;
                scripted.importer.uploadDistinctRows(10);
                assertThat(client.callNode(worker, api -> read.apply(api, expected))
                                .revision())
                        .isEqualTo(expected);
                assertThatThrownBy(() -> client.callNode(worker, api -> read.apply(api, expected + 1)))
                        .hasMessageContaining(
                                "min_revision is " + (expected + 1) + ", but the latest revision is " + expected);
            }
        });
    }

    @Test
    void minRevisionOfAnotherClusterIsIgnored() {
        runScenario(() -> {
            String clusterId =
                    runQuery(worker, QUERY.withMinRevision(9L, "another")).clusterId();

            assertThat(clusterId).isNotNull();
            assertThatThrownBy(() -> runQuery(worker, QUERY.withMinRevision(9L, clusterId)))
                    .hasMessageContaining("min_revision is 9");
        });
    }

    @Test
    void workersThatHaveMissedARevisionStillSearch() {
        runScenario(() -> {
            scripted.importer.uploadDistinctRows(10);
            List<Runnable> healings = Stream.of("leader.sync", "catalog.fetch")
                    .map(method -> cluster.getNetwork()
                            .delayCalls(name -> name.startsWith("worker"), method, Duration.ofSeconds(30)))
                    .toList();
            ImportedFile file = scripted.dataset.getInput().getFiles().getLast();
            client.callNode(coordinator, api -> api.removeFile(DATASET, file.id()));

            Answer answer = runQuery(coordinator, QUERY.withMinRevision(3L).withTimeout(1.0));

            Answer lagging = runQuery(worker, QUERY);
            assertThat(lagging.revision()).isLessThan(3);
            assertThat(answer.revision()).isEqualTo(3);
            assertThat(answer.ids()).isEqualTo(lagging.ids());
            healings.forEach(Runnable::run);
        });
    }

    @Test
    void revisionThatACoordinatorHasAnsweredOutlivesAllCoordinators() {
        runScenario(() -> {
            scripted.importer.uploadDistinctRows(10);
            awaitPauseBetweenHeartbeats();
            checkLossOfTheCoordinatorsAfterACommit();
        });
    }

    /** The delay stands for the two round trips in which the workers fetch a new revision. */
    @Test
    @ExpectedToFail("K613: a coordinator answers with a revision that no worker has fetched yet")
    void revisionOutlivesCoordinatorsThatFailBeforeAWorkerHasFetchedIt() {
        runScenario(() -> {
            scripted.importer.uploadDistinctRows(10);
            Stream.of("leader.sync", "catalog.fetch")
                    .forEach(method -> cluster.getNetwork()
                            .delayCalls(name -> name.startsWith("worker"), method, Duration.ofSeconds(1)));
            checkLossOfTheCoordinatorsAfterACommit();
        });
    }

    @Test
    void restartWithoutALeaderKeepsTheAcknowledgedRevision() {
        runScenario(() -> {
            scripted.importer.uploadDistinctRows(10);
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.listNodes(node -> !node.equals(coordinator)).forEach(cluster::startNode);

            assertThat(client.callWithRetries("query", api -> api.runQuery(DATASET, QUERY))
                            .revision())
                    .isEqualTo(2);
        });
    }

    private void checkLossOfTheCoordinatorsAfterACommit() {
        long fileId = scripted.dataset.getInput().getFiles().getLast().id();
        client.callNode(coordinator, api -> api.removeFile(DATASET, fileId));
        assertThat(runQuery(coordinator, QUERY).revision()).isEqualTo(3);
        cluster.listNodes(node -> !node.isWorker())
                .forEach(node -> node.getMachine().cutPower());

        assertThat(runQuery(worker, QUERY.withMinRevision(3L)).revision()).isEqualTo(3);
    }

    /** Returns at the start of the longest interval in which no worker sends a heartbeat. */
    private void awaitPauseBetweenHeartbeats() {
        List<Long> nanoTimes = new ArrayList<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (source.isWorker() && method.equals("leader.sync")) {
                    nanoTimes.add(cluster.getLoop().getNowNanos());
                }
            }
        });
        int workerCount = cluster.getShape().workerCount();
        client.sleep(Duration.ofSeconds(1));
        nanoTimes.clear();
        awaitSize(nanoTimes, workerCount + 1);
        int index = IntStream.range(0, workerCount)
                .boxed()
                .max(Comparator.comparing(candidate -> nanoTimes.get(candidate + 1) - nanoTimes.get(candidate)))
                .orElseThrow();
        awaitSize(nanoTimes, 2 * workerCount + index + 1);
    }

    private void awaitSize(List<Long> list, int size) {
        while (list.size() < size) {
            client.sleep(Duration.ofMillis(5));
        }
    }

    private Answer runQuery(SimulatedNode node, QueryRequest request) {
        return client.callNode(node, api -> api.runQuery(DATASET, request));
    }

    private void runScenario(Runnable scenario) {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(500);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            scenario.run();
        });
    }
}
