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
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.RecordCommit;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void coordinatorThatCannotOpenItsLogCountsAsMissing() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            cutPower();
            cluster.getLogGroup().blockStart(coordinators.getFirst().getName());

            startNodesExcept(List.of());

            assertThat(scripted.queries.sendQuery(workers.getFirst(), QUERY, false, 1))
                    .isEmpty();
        });
    }

    /** Nodes ask coordinator 0 first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void coordinatorWhoseLogReadsHangIsNotAwaited(int index) {
        assertVersionIsServedAfterFault(
                () -> cluster.getLogGroup().blockReads(coordinators.get(index).getName()));
    }

    @Test
    void coordinatorWhoseWholeDiskHangsIsNotAwaited() {
        assertVersionIsServedAfterFault(() -> {
            cluster.getLogGroup().blockReads(coordinators.getFirst().getName());
            coordinators.getFirst().getMachine().hangDisk();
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
            cutPowerAt(Command.class, /* isCommitted= */ true);

            startNodesExcept(List.of(coordinators.getFirst()));

            assertThat(queryVersion(workers.getFirst())).isEqualTo(1);
        });
    }

    @Test
    void versionThatOnlyTheLogsHaveDoesNotBlockQueries() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            cutPowerAt(BuildCommands.PublishVersion.class, /* isCommitted= */ true);

            startNodesExcept(List.of(coordinators.getFirst()));

            assertThat(queryVersion(workers.getFirst())).isBetween(1L, 2L);
        });
    }

    /** The nodes' records are lost, so only the logs show that version 2 has answered. */
    @Test
    void versionThatHasAnsweredIsServedWithoutAnyRecordOfIt() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            Runnable restoreMarkers = backUpMarkers(cluster.getNodes());
            buildVersion();
            assertThat(queryVersion(workers.getFirst())).isEqualTo(2);
            cutPower();
            restoreMarkers.run();

            startNodesExcept(List.of(coordinators.getFirst()));

            assertThat(queryVersion(workers.getFirst())).isEqualTo(2);
        });
    }

    /** Only the leader's log proves version 2. It serves the first read, and misses the second. */
    @Test
    void versionOfOneReadIsServedByTheNextOneOnOtherCoordinators() {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            SimulatedNode leader = cutPowerAt(RecordCommit.class, /* isCommitted= */ false);
            List<SimulatedNode> followers =
                    coordinators.stream().filter(node -> !node.equals(leader)).toList();
            Runnable restoreMarkers = backUpMarkers(workers);
            cluster.listNodes(node -> !node.equals(followers.getFirst())).forEach(cluster::startNode);
            client.sleep(Duration.ofSeconds(5));
            // A record that the follower writes in the background is then lost.
            followers.getLast().getMachine().setDiskSlowdown(1000);
            scripted.convergence.runWithDeadline("first-quorum-read", () -> {
                while (!client.callNode(workers.getFirst(), api -> api.getNodeStatus())
                        .ready()) {
                    client.sleep(Duration.ofMillis(10));
                }
            });
            assertThat(queryVersion(workers.getFirst())).isEqualTo(2);
            cutPower();
            followers.getLast().getMachine().setDiskSlowdown(1);
            restoreMarkers.run();

            startNodesExcept(List.of(leader));

            assertThat(queryVersion(workers.getFirst())).isEqualTo(2);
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

            // Only the stopped workers have the files of version 2.
            for (SimulatedNode node : List.of(coordinators.get(1), laggards.getLast())) {
                assertThatThrownBy(() -> queryVersion(node)).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            }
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

    private void assertVersionIsServedAfterFault(Runnable fault) {
        scripted.runUnchecked(() -> {
            buildFirstVersion();
            buildVersion();
            cutPower();
            fault.run();

            startNodesExcept(List.of());

            workers.forEach(worker -> assertThat(queryVersion(worker)).isEqualTo(2));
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

    /** Returns an action that resets the applied revisions of the stopped {@code nodes} to the present ones. */
    private Runnable backUpMarkers(List<SimulatedNode> nodes) {
        List<SortedMap<String, SimulatedFile>> oldFiles = nodes.stream()
                .map(node -> node.getMachine().getDisk().copyFiles())
                .toList();
        return () -> nodes.forEach(node -> {
            SortedMap<String, SimulatedFile> markers = oldFiles.get(nodes.indexOf(node));
            markers.keySet().removeIf(name -> !HistoryMarker.isMarkerName(name));
            SortedMap<String, SimulatedFile> files = node.getMachine().getDisk().copyFiles();
            files.keySet().removeIf(HistoryMarker::isMarkerName);
            files.putAll(markers);
            node.getMachine().getDisk().replaceFiles(files);
        });
    }

    /** Submits a build, cuts the power at the first commit or proposal of a command of {@code type}, and returns the leader. */
    private SimulatedNode cutPowerAt(Class<? extends Command> type, boolean isCommitted) {
        CompletableFuture<SimulatedNode> outage = new CompletableFuture<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed == isCommitted && type.isInstance(command) && !outage.isDone()) {
                    cutPower();
                    outage.complete(leader);
                }
            }
        });
        client.startTask(() -> Tasks.tryAction("Submitting a build", () -> submitBuild(workers.getLast())));
        scripted.convergence.runWithDeadline("command-" + type.getSimpleName(), outage::join);
        return outage.join();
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
