package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes lose power, and one of the three coordinators does not return, so that no leader can be elected. */
class QuorumReadTest {
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[2], 50);
    private static final Duration CATCH_UP_DURATION = Duration.ofMinutes(1);

    private final ScriptedCluster scripted = new ScriptedCluster(7, 1);
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;
    private final List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    private final List<SimulatedNode> coordinators = cluster.listNodes(node -> !node.isWorker());

    @Test
    void everyNodeAnswersFromTheLatestVersionEvenWithAnOldOrEmptyDisk() {
        scripted.runScenario(() -> {
            buildFirstVersion();
            SortedMap<String, SimulatedFile> oldFiles =
                    workers.get(0).getMachine().getDisk().copyFiles();
            buildVersion();
            cutPower();
            workers.get(0).getMachine().getDisk().replaceFiles(oldFiles);
            workers.get(1).getMachine().getDisk().replaceFiles(Collections.emptySortedMap());

            startNodesExcept(List.of(coordinators.getFirst()));

            for (SimulatedNode node : cluster.listNodes(node -> !node.equals(coordinators.getFirst()))) {
                assertThat(scripted.queries.sendQuery(node, QUERY, false, 2)).isEmpty();
                assertThat(client.callNode(node, api -> api.getNodeStatus()).ready())
                        .isTrue();
            }
            assertThatThrownBy(() -> submitBuild(workers.getLast())).hasMessageContaining("no leader");
            cluster.startNode(coordinators.getFirst());
            buildVersion();
            assertThat(queryVersion(workers.getFirst())).isEqualTo(3);
        });
    }

    /** The configuration still lists five coordinators. */
    @Test
    void majorityIsThatOfTheVoters() {
        ClusterSettings settings = ClusterSettings.createDefault(
                IntStream.range(0, 5).mapToObj(index -> "coordinator-" + index).toList(), 3, 1L << 30);
        ScriptedCluster shrunk = new ScriptedCluster(
                NodeFactory.PRODUCTION,
                new ClusterShape(5, 3, 1, 1_000_000, cluster.getShape().hardware(), settings));
        shrunk.runUnchecked(() -> {
            for (String name : List.of("coordinator-3", "coordinator-4")) {
                shrunk.cluster.retireNode(shrunk.cluster.getNode(name));
                shrunk.client.sleep(Duration.ofSeconds(20));
                shrunk.client.runWithRetries("remove", api -> api.removeNode(name, name));
            }
            shrunk.cluster.getNodes().forEach(node -> node.getMachine().cutPower());

            shrunk.cluster
                    .listNodes(node -> !node.getName().equals("coordinator-0"))
                    .forEach(shrunk.cluster::startNode);
            shrunk.client.sleep(CATCH_UP_DURATION);

            assertThat(shrunk.client
                            .callNode(shrunk.cluster.getNode("worker-0"), api -> api.getNodeStatus())
                            .ready())
                    .isTrue();
        });
    }

    /** The cut precedes every node's record of the command, so only the logs have it. */
    @Test
    void commandThatChangesNoVersionDoesNotBlockQueries() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            cutPowerAtCommit(Command.class);

            startNodesExcept(List.of(coordinators.getFirst()));

            assertThat(queryVersion(workers.getFirst())).isEqualTo(1);
        });
    }

    @Test
    @ExpectedToFail(
            "K15: queries wait for a leader if the power fails before any node has recorded a committed version")
    void versionThatOnlyTheLogsHaveDoesNotBlockQueries() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            cutPowerAtCommit(BuildCommands.PublishVersion.class);

            startNodesExcept(List.of(coordinators.getFirst()));

            assertThat(queryVersion(workers.getFirst())).isBetween(1L, 2L);
        });
    }

    /** The running nodes are a majority, and all of them have missed version 2. */
    @Test
    void nodeDoesNotReturnToTheVersionThatAMajorityOfTheNodesHas() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            List<SimulatedNode> holders = scripted.listHolders(scripted.findFirstChunk());
            List<SimulatedNode> laggards = Stream.concat(
                            Stream.of(coordinators.get(2)),
                            workers.stream().filter(worker -> !holders.contains(worker)))
                    .toList();
            laggards.forEach(node -> node.getMachine().cutPower());
            client.sleep(Duration.ofSeconds(15));
            buildVersion();
            assertThat(queryVersion(coordinators.get(1))).isEqualTo(2);
            cutPower();
            // The record of the applied revision is written in the background, so a power cut can lose it.
            coordinators.get(1).getMachine().getDisk().replaceFiles(Collections.emptySortedMap());

            startNodesExcept(Stream.concat(Stream.of(coordinators.getFirst()), holders.stream())
                    .toList());

            assertNoCatalog(coordinators.get(1));
            assertNoCatalog(laggards.getLast());
            holders.forEach(cluster::startNode);
            client.sleep(CATCH_UP_DURATION);
            assertThat(queryVersion(laggards.getLast())).isEqualTo(2);
        });
    }

    @Test
    void oldCopiesOfTheLogAreServedNeitherBeforeNorAfterAMajorityOfTheNodesRuns() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            Runnable restoreLog = cluster.backUpLog();
            List<SortedMap<String, SimulatedFile>> oldFiles = coordinators.stream()
                    .map(node -> node.getMachine().getDisk().copyFiles())
                    .toList();
            buildVersion();
            cutPower();
            restoreLog.run();
            coordinators.forEach(
                    node -> node.getMachine().getDisk().replaceFiles(oldFiles.get(coordinators.indexOf(node))));

            startNodesExcept(Stream.concat(Stream.of(coordinators.getFirst()), workers.stream())
                    .toList());
            assertNoCatalog(coordinators.get(1));

            startNodesExcept(List.of(coordinators.getFirst()));
            assertNoCatalog(coordinators.get(1));
        });
    }

    private void buildFirstVersion() {
        scripted.importer.uploadDistinctRows(200);
        buildVersion();
    }

    private void buildVersion() {
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
    }

    private void submitBuild(SimulatedNode node) {
        client.callNode(
                node, api -> api.submitBuild(scripted.dataset.getName(), new BuildRequest(null, null, null), null));
    }

    private void cutPower() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    }

    /** Submits a build, and cuts the power at the first commit of a command of {@code type}. */
    private void cutPowerAtCommit(Class<? extends Command> type) {
        CompletableFuture<Boolean> outage = new CompletableFuture<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && type.isInstance(command) && !outage.isDone()) {
                    cutPower();
                    outage.complete(true);
                }
            }
        });
        client.startTask(() -> Tasks.tryAction("Submitting a build", () -> submitBuild(workers.getLast())));
        outage.join();
    }

    private void startNodesExcept(List<SimulatedNode> deadNodes) {
        cluster.listNodes(node -> !deadNodes.contains(node)).forEach(cluster::startNode);
        client.sleep(CATCH_UP_DURATION);
    }

    private long queryVersion(SimulatedNode node) {
        return client.callNode(node, api -> api.runQuery(scripted.dataset.getName(), QUERY))
                .version();
    }

    private void assertNoCatalog(SimulatedNode node) {
        assertThat(client.callNode(node, api -> api.getNodeStatus()).ready()).isFalse();
        assertThatThrownBy(() -> queryVersion(node)).hasMessageContaining("no leader");
    }
}
