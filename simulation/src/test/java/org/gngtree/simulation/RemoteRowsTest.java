package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Queries that read their rows from the input chunks. The scenario compares every answer with a scan of the imported rows. */
class RemoteRowsTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @ParameterizedTest
    @EnumSource
    void planDeterminesWhetherSearchesCallOtherWorkers(ExecutionPlan.RowFiles rowFiles) {
        scenario.runChecks(rowFiles, () -> {
            scripted.client.sleep(RowFileScenario.REFILL_TIMEOUT);
            scenario.requireAnswers();

            boolean hasRowFiles = rowFiles == ExecutionPlan.RowFiles.ON_BUILDER;
            assertThat(scenario.listRowFiles())
                    .hasSize(hasRowFiles ? scenario.getVersion().shardCount() : 0);
            assertThat(scenario.takeCallCount("rows.measure") == 0).isEqualTo(hasRowFiles);
            assertThat(scenario.takeCallCount("rows.read")).isZero();
        });
    }

    @ParameterizedTest
    @CsvSource({"ON_BUILDER, true", "ON_BUILDER, false", "NONE, true", "NONE, false"})
    void noQueryFailsIfTwoWorkersDieAtTheCommit(ExecutionPlan.RowFiles rowFiles, boolean hasHeartbeatTimedOut) {
        scenario.runChecks(rowFiles, () -> {
            List<SimulatedNode> replicas = scripted.listHolders(scenario.getIndexBlob(0));
            queryDuringOutage(replicas.subList(0, 2), hasHeartbeatTimedOut);
        });
    }

    @ParameterizedTest
    @CsvSource({"ON_BUILDER, true", "ON_BUILDER, false", "NONE, true", "NONE, false"})
    void noQueryFailsIfAZoneDiesAtTheCommit(ExecutionPlan.RowFiles rowFiles, boolean hasHeartbeatTimedOut) {
        scenario.runChecks(rowFiles, () -> {
            String zone = scripted.listHolders(scenario.getIndexBlob(0))
                    .getFirst()
                    .getDescriptor()
                    .zone();
            queryDuringOutage(
                    cluster.listNodes(node -> node.getDescriptor().zone().equals(zone)), hasHeartbeatTimedOut);
        });
    }

    /** The files are open when they are damaged, so the error occurs in the middle of a search. */
    @Test
    void damagedRowFilesAreBypassedAndRefilled() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.requireAnswers();
            checkRefill(() -> scenario.listRowFiles().values().forEach(file -> file.invertByte(file.getSize() / 2)));
        });
    }

    @Test
    void deletedRowFilesAreBypassedAndRefilled() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.ON_BUILDER,
                () -> checkRefill(() -> scenario.listRowFiles().keySet().forEach(scenario::destroyFile)));
    }

    @Test
    void lostChunkFailsTheQueriesThatNeedIt() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            Blob chunk = scripted.findFirstChunk();
            scenario.destroyFile(chunk.name());

            assertThat(requireFailure().getMessage()).contains("input chunk " + chunk.name());
            QueryRequest lastRows = scripted.queries.createFullQuery().withPage(RowFileScenario.ROW_COUNT - 5L, 10);
            scenario.requireAnswer(cluster.getNode("worker-0"), lastRows);
        });
    }

    /** The receiving node still suspects the builder, so it first calls a replica without the row file. */
    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "RELAY"})
    void suspectedBuilderAnswersIfAChunkIsLost(QueryPlan.FanOut fanOut) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode receiver = cluster.getNode("coordinator-0");
            QueryPlan plan = new QueryPlan(fanOut, null);
            Set<String> builder = Set.of(scenario.getIndexBlob(0).replicas().getFirst());
            Runnable recovery = cluster.getNetwork().addDegradation(new SimulatedNetwork.Degradation(builder, 1, 0));
            scenario.requireAnswer(receiver, scripted.queries.createFullQuery().withPlan(plan));
            recovery.run();
            scenario.destroyFile(scripted.findFirstChunk().name());

            scenario.requireAnswer(
                    receiver, scripted.queries.createFullRadiusQuery().withPlan(plan));

            assertThat(scenario.takeCallCount("query.search-without-deferral")).isPositive();
        });
    }

    /** The first replica of some shards is among the dead workers, which must not hide the cause. */
    @Test
    void errorNamesTheChunkIfWorkersAreDownToo() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            Blob chunk = scripted.findFirstChunk();
            List<SimulatedNode> holders = scripted.listHolders(chunk);
            holders.subList(0, 2).forEach(node -> node.getMachine().killProcess());
            holders.getLast().getMachine().getDisk().destroyFile(chunk.name());

            assertThat(requireFailure().getMessage()).contains("input chunk " + chunk.name());
        });
    }

    /** The receiving node is cut off from the coordinators, so it serves a version whose input the workers no longer list. */
    @Test
    void retiredVersionWithRemovedInputStillAnswers() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            String name = scripted.dataset.getName();
            Blob chunk = scripted.findFirstChunk();
            scripted.client.runWithRetries("retain", api -> api.setRetention(name, 1, null));
            scripted.importer.uploadFiles(100, /* labelled= */ false);
            scripted.importer.removeFile(scripted.client
                    .callWithRetries("list", api -> api.listFiles(name))
                    .getFirst());
            SimulatedNode receiver = scenario.addIsolatedReceiver();

            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            assertThat(cluster.getCommittedCatalog().blobs()).doesNotContainKey(chunk.name());

            Answer answer =
                    scripted.client.callNode(receiver, api -> api.runQuery(name, scripted.queries.createFullQuery()));
            assertThat(answer.version()).isEqualTo(1);
            assertThat(answer.ids())
                    .isEqualTo(LongStream.range(0, RowFileScenario.ROW_COUNT).toArray());
        });
    }

    @Test
    void workersThatMissedThePublicationAnswerWithoutACoordinator() {
        scripted.runScenario(() -> {
            SimulatedNode receiver = cluster.getNode("worker-0");
            List<SimulatedNode> others = cluster.listNodes(node -> node.isWorker() && !node.equals(receiver));
            CompletableFuture<Runnable> recovery = new CompletableFuture<>();
            long buildId = publishFirstVersion(() -> recovery.complete(scenario.isolateFromCoordinators(others)));

            QueryRequest request = scripted.queries.createFullRadiusQuery().withMinVersion(1L);
            scenario.requireAnswer(receiver, request);

            // The others can learn of the version only from a peer, and have not asked one yet.
            assertThat(scenario.takeCallCount("catalog.fetch")).isZero();
            others.forEach(node -> scenario.requireAnswer(node, request));
            recovery.join().run();
            scripted.builds.awaitBuild(buildId);
        });
    }

    @Test
    void onlyFirstReplicasLoadTheirIndexBeforeThePublication() {
        scripted.runScenario(() -> {
            AtomicLong firstReplicaBytes = new AtomicLong();
            long buildId = publishFirstVersion(() -> firstReplicaBytes.set(scenario.sumResidentBytes()));

            scripted.builds.awaitBuild(buildId);
            scripted.client.sleep(Duration.ofSeconds(3));

            assertThat(scenario.sumResidentBytes()).isPositive().isEqualTo(3 * firstReplicaBytes.get());
        });
    }

    /** The workers reach the receiving coordinator, but not each other. The batch has more candidates than they may defer. */
    @Test
    void deadlineEndsAQueryWhoseWorkersWaitForRows() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.NONE,
                () -> checkDeadline(
                        40,
                        (source, target) -> cluster.getNode(source).isWorker()
                                && cluster.getNode(target).isWorker()));
    }

    /** The receiving coordinator loses the workers when it first asks for rows. */
    @Test
    void deadlineEndsAQueryWhoseReceiverWaitsForRows() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.NONE,
                () -> checkDeadline(
                        1,
                        (source, target) -> scenario.getCallCount("rows.measure") > 0
                                && source.equals("coordinator-0")
                                && cluster.getNode(target).isWorker()));
    }

    @Test
    void largeQueryMeasuresAtLowPriority() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(40_000);
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            QueryRequest large = scripted.queries.createFullRadiusQuery();
            List<QueryRequest> requests =
                    new ArrayList<>(Collections.nCopies(40, QueryRequest.createKnn(new float[2], 1000)));
            requests.add(large);

            List<Answer> answers = scripted.client.callNode(
                    cluster.getNode("worker-0"),
                    api -> api.runQueryBatch(scripted.dataset.getName(), QueryBatchRequest.create(requests)));

            scripted.dataset.recordAnswer("batch", requests.getFirst(), answers.get(39), 1);
            scripted.dataset.recordAnswer("batch", large, answers.getLast(), 1);
            assertThat(scenario.takeCallCount("rows.measure-large")).isPositive();
        });
    }

    /** Returns the id of a build without row files. {@code atCommit} runs before any node has applied its publication. */
    private long publishFirstVersion(Runnable atCommit) {
        scripted.importer.uploadFiles(RowFileScenario.ROW_COUNT, /* labelled= */ false);
        CompletableFuture<Boolean> publication = new CompletableFuture<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof BuildCommands.PublishVersion) {
                    atCommit.run();
                    publication.complete(true);
                }
            }
        });
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.NONE);
        publication.join();
        return buildId;
    }

    private void checkDeadline(int queryCount, SimulatedNetwork.Partition partition) {
        Runnable recovery = cluster.getNetwork().addPartition(partition);
        QueryBatchRequest request = new QueryBatchRequest(
                Collections.nCopies(queryCount, scripted.queries.createFullRadiusQuery()), null, null, 0.5);

        assertThatThrownBy(() -> scripted.client.callNode(
                        cluster.getNode("coordinator-0"),
                        api -> api.runQueryBatch(scripted.dataset.getName(), request)))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED));

        scripted.client.sleep(Duration.ofMillis(100));
        assertThat(takeMeasurementCount()).isPositive();
        scripted.client.sleep(Duration.ofSeconds(10));
        assertThat(takeMeasurementCount()).isZero();
        recovery.run();
    }

    private int takeMeasurementCount() {
        return scenario.takeCallCount("rows.measure") + scenario.takeCallCount("rows.measure-large");
    }

    private void queryDuringOutage(List<SimulatedNode> victims, boolean hasHeartbeatTimedOut) {
        victims.stream()
                .map(SimulatedNode::getMachine)
                .forEach(hasHeartbeatTimedOut ? Machine::cutPower : Machine::killProcess);
        scenario.requireAnswers();
        scripted.client.sleep(Duration.ofSeconds(10));
        scenario.requireAnswers();
        assertThat(scenario.takeCallCount("rows.measure")).isPositive();
    }

    private void checkRefill(Runnable fault) {
        Set<String> names = scenario.listRowFiles().keySet();
        fault.run();
        scenario.requireAnswers();
        assertThat(scenario.takeCallCount("rows.measure")).isPositive();
        assertThat(scenario.takeCallCount("rows.read")).isZero();

        scripted.client.sleep(RowFileScenario.REFILL_TIMEOUT);
        assertThat(scenario.listRowFiles()).containsOnlyKeys(names);
        assertThat(scenario.listRowFiles().values()).noneMatch(SimulatedFile::isDamaged);
        scenario.requireAnswers();
        assertThat(scenario.takeCallCount("rows.measure")).isZero();
    }

    private ApiException requireFailure() {
        ApiException error = scripted.queries
                .sendQuery(cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery(), false, 1)
                .orElseThrow();
        assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        return error;
    }
}
