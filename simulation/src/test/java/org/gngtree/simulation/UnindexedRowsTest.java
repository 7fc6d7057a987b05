package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.GroupBy;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches with {@code include_unindexed} after each kind of change, without a retry, and compares the answers with the model's scan. */
class UnindexedRowsTest {
    private static final QueryRequest ALL_CURRENT_ROWS = ALL_ROWS.withIncludeUnindexed(true);

    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;

    @Test
    void everyNodeAnswersEachChangeAtOnce() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 8, row -> "p" + row / 50);
            assertThat(runQuery(ALL_CURRENT_ROWS).version()).isZero();
            checkAllNodes();
            scenario.buildVersion();
            for (int index = 0; index < 4; index++) {
                String person = "new-" + index;
                scenario.importFile(person + ".csv", 3, row -> row < 150 ? person : "p1");
                checkAllNodes();
            }
            scenario.submitDeletion("new-0", "p1");
            checkAllNodes();
            scenario.removeFile(4);
            scenario.removeFile(1);
            checkAllNodes();
            scenario.replacePerson("new-1");
            checkAllNodes();
            long buildId = scenario.submitBuild();
            CompletableFuture<Void> build = client.startTask(() -> scenario.awaitBuild(buildId));
            scenario.importFile("late.csv", 1, _ -> "late");
            build.join();
            checkAllNodes();
            assertThat(scenario.tryRollBack(1)).isTrue();
            checkAllNodes();
            assertThat(runQuery(ALL_ROWS).ids()).hasSize(1550);
        });
    }

    @Test
    void pagesContinueAcrossABuild() {
        scenario.runWithVersion(() -> {
            scenario.importFile("new.csv", 3, _ -> "new");
            List<Long> ids = new ArrayList<>();
            for (int page = 0; page < 4; page++) {
                Arrays.stream(runQuery(ALL_CURRENT_ROWS.withPage(page == 0 ? null : ids.getLast(), 750))
                                .ids())
                        .sorted()
                        .forEach(ids::add);
                if (page == 2) {
                    scenario.buildVersion();
                }
            }
            assertThat(ids).isEqualTo(LongStream.range(0, 2600).boxed().toList());
        });
    }

    /** The queries of a full batch have pages of 256 hits. */
    @Test
    void rangeQueriesOfABatchExceedTheirFirstPage() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("new.csv", 4, _ -> "new");
            List<QueryRequest> queries = IntStream.range(0, 100)
                    .mapToObj(index -> ALL_ROWS.withPage((long) index, index % 2 == 0 ? null : 5 * index))
                    .toList();
            List<Answer> answers = client.callNode(
                    client.drawNode(),
                    api -> api.runQueryBatch(
                            DATASET, QueryBatchRequest.create(queries).withIncludeUnindexed(true)));
            for (int index = 0; index < queries.size(); index++) {
                scenario.checkAnswer(queries.get(index).withIncludeUnindexed(true), answers.get(index));
            }
        });
    }

    /** Other nodes count most of the votes, while the revision changes. Each vector is a row, which is its own nearest one from its revision on. */
    @Test
    void candidatesCoverTheRowsOfTheirRevision() {
        scenario.runWithVersion(() -> {
            CompletableFuture<Void> imports = client.startTask(() -> IntStream.range(0, 5)
                    .forEach(index -> scenario.importFile(index + ".csv", 1, _ -> "new-" + index)));

            do {
                long[] ids = LongStream.range(0, 1000)
                        .map(index -> scenario.model.countRows() - 1 - index % 400)
                        .toArray();
                float[][] vectors = Arrays.stream(ids)
                        .mapToObj(id -> scenario.model.getRow(id).vector())
                        .toArray(float[][]::new);
                CandidateList reply = client.callNode(
                        client.drawNode(),
                        api -> api.findCandidates(
                                DATASET,
                                CandidatesRequest.createBuilder(vectors, GroupBy.fromColumn("person"))
                                        .setK(1)
                                        .setLimit(100)
                                        .setIncludeMatches(true)
                                        .setIncludeUnindexed(true)
                                        .build()));

                assertThat(reply.candidates().stream().flatMap(candidate -> Arrays.stream(candidate.matches())))
                        .hasSize(vectors.length)
                        .allSatisfy(match -> assertThat(match[1] == ids[(int) match[0]])
                                .isEqualTo(scenario.model
                                                .getRow(ids[(int) match[0]])
                                                .revision()
                                        <= reply.revision()));
            } while (!imports.isDone());
        });
    }

    @Test
    void anotherWorkerTakesOverFromAFailedOne() {
        scenario.runWithVersion(() -> {
            scenario.importFile("new.csv", 3, _ -> "new");
            SimulatedNode coordinator = scenario.cluster.getNode("coordinator-0");
            for (SimulatedNode worker : scenario.cluster.listNodes(SimulatedNode::isWorker)) {
                checkNode(coordinator);
                worker.getMachine().killProcess();
                checkNode(coordinator);
                scenario.cluster.startNode(worker);
                scenario.scripted.convergence.awaitNodes();
            }
        });
    }

    /** Three workers with adjacent names own the segment, wherever it lies on the ring. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void successiveLossesOfAdjacentWorkersLeaveTheRowsSearchable(int firstIndex) {
        DeletionScenario losses = new DeletionScenario(new ScriptedCluster(6, 1));
        losses.scripted.runUnchecked(() -> {
            losses.importFile("new.csv", 1, _ -> "new");
            for (int index = firstIndex; index < firstIndex + 3; index++) {
                losses.cluster.getNode("worker-" + index % 6).getMachine().killProcess();
                losses.client.sleep(Duration.ofMinutes(2));
            }

            assertThat(losses.client
                            .callNode(
                                    losses.cluster.getNode("coordinator-0"),
                                    api -> api.runQuery(DATASET, ALL_CURRENT_ROWS))
                            .ids())
                    .hasSize(DeletionScenario.CHUNK_ROW_COUNT);
        });
    }

    /** The added workers of each zone have adjacent names. No failure is known before the query. */
    @ParameterizedTest
    @ValueSource(strings = {"zone-0", "zone-1"})
    void lossOfAZoneLeavesTheRowsSearchable(String zone) {
        DeletionScenario losses = new DeletionScenario(new ScriptedCluster(3, 3));
        losses.scripted.runUnchecked(() -> {
            List.of("zone-0", "zone-0", "zone-0", "zone-1", "zone-1", "zone-1").forEach(losses.cluster::addWorker);
            losses.scripted.convergence.awaitNodes();
            List<String> datasets =
                    IntStream.range(0, 20).mapToObj(index -> "d" + index).toList();
            datasets.forEach(dataset -> losses.client.callWithRetries(
                    "generate",
                    api -> api.generateDataset(dataset, new GenerateRequest(10, "uniform", 1, 2, false), "key")));
            losses.cluster
                    .listNodes(node ->
                            node.isWorker() && node.getDescriptor().zone().equals(zone))
                    .forEach(node -> node.getMachine().killProcess());

            QueryRequest query = QueryRequest.createKnn(new float[2], 10).withIncludeUnindexed(true);
            for (String dataset : datasets) {
                assertThat(losses.client
                                .callNode(losses.cluster.getNode("coordinator-0"), api -> api.runQuery(dataset, query))
                                .ids())
                        .hasSize(10);
            }
        });
    }

    @Test
    void cancelledBuildOfARemovedFileIsNotAwaited() {
        ScriptedCluster scripted = createSmallCluster();
        Client caller = scripted.client;
        QueryRequest query = QueryRequest.createKnn(new float[256], 1).withIncludeUnindexed(true);
        Consumer<ErrorCode> generateAndQuery = expectedCode -> {
            caller.callWithRetries(
                    "generate",
                    api -> api.generateDataset(
                            DATASET, new GenerateRequest(15_000L, "duplicates", 1L, 256, null), expectedCode.name()));
            assertThatThrownBy(() -> caller.callNode(caller.drawNode(), api -> api.runQuery(DATASET, query)))
                    .hasFieldOrPropertyWithValue("code", expectedCode);
        };
        scripted.runUnchecked(() -> {
            generateAndQuery.accept(ErrorCode.UNAVAILABLE);
            scripted.builds.cancelBuild(scripted.builds.listBuilds().getFirst().id());
            caller.callWithRetries("remove", api -> api.removeFile(DATASET, 1));

            generateAndQuery.accept(ErrorCode.CONFLICT);
        });
    }

    @Test
    void aNodeWithoutALeaderRefusesOnlyTheUnindexedRows() {
        scenario.runWithVersion(() -> {
            SimulatedNode worker = scenario.cluster.getNode("worker-0");
            scenario.cluster
                    .getNetwork()
                    .addPartition((source, target) -> source.equals("worker-0") && target.startsWith("coordinator"));
            assertThat(client.callNode(worker, api -> api.runQuery(DATASET, ALL_ROWS))
                            .ids())
                    .hasSize(2000);
            assertThatThrownBy(() -> client.callNode(worker, api -> api.runQuery(DATASET, ALL_CURRENT_ROWS)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void refusesAVersionAndAFieldWithinABatch() {
        scenario.runWithVersion(() -> {
            assertThatThrownBy(() -> runQuery(ALL_CURRENT_ROWS.withVersion(1L)))
                    .hasMessageContaining("either 'version' or 'include_unindexed'");
            assertThat(runQuery(ALL_ROWS.withVersion(1L).withIncludeUnindexed(false))
                            .ids())
                    .hasSize(2000);
            assertThatThrownBy(() -> client.callNode(
                            client.drawNode(),
                            api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(List.of(ALL_CURRENT_ROWS)))))
                    .hasMessage("queries[0]: 'include_unindexed' belongs to the batch");
        });
    }

    @Test
    void tooManyRowsQueueOneBuildButUndoNoRollback() {
        ScriptedCluster scripted = createSmallCluster();
        Client caller = scripted.client;
        QueryRequest query = QueryRequest.createKnn(new float[256], 1).withIncludeUnindexed(true);
        scripted.runUnchecked(() -> {
            generateRows(caller, 10);
            scripted.builds.awaitBuild(caller.callWithRetries(
                            "build", api -> api.submitBuild(DATASET, new BuildRequest(7L, null, 500), "first"))
                    .id());
            generateRows(caller, 15_000);
            assertThatThrownBy(() -> caller.callNode(caller.drawNode(), api -> api.runQuery(DATASET, query)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                    .hasMessageMatching(
                            "dataset 'persons' has 15000 unindexed rows, .* at most 14385 .*; retry when build \\d+ has committed");
            assertThat(caller.callWithRetries("query", api -> api.runQuery(DATASET, query))
                            .version())
                    .isEqualTo(2);

            caller.callWithRetries("rollback", api -> api.rollBackDataset(DATASET, 1, false, "rollback"));
            assertThatThrownBy(() -> caller.callNode(caller.drawNode(), api -> api.runQuery(DATASET, query)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                    .hasMessageEndingWith("submit a build");
            assertThat(scripted.builds.listBuilds())
                    .hasSize(2)
                    .allMatch(build -> build.seed() == 7 && build.leafSize() == 500);
        });
    }

    @ParameterizedTest(name = "feature level {0}")
    @ValueSource(ints = {1, 2})
    void queryRetiresNoVersion(int level) {
        ScriptedCluster scripted = createSmallCluster(NodeFactory.createWithLevels(() -> new FeatureLevels(1, level)));
        Client caller = scripted.client;
        QueryRequest query = QueryRequest.createKnn(new float[256], 1).withIncludeUnindexed(true);
        scripted.runUnchecked(() -> {
            generateRows(caller, 10);
            scripted.builds.awaitBuild(caller.callWithRetries(
                            "build", api -> api.submitBuild(DATASET, new BuildRequest(7L, null, 500), "first"))
                    .id());
            caller.callWithRetries("retention", api -> api.setRetention(DATASET, 1, null));
            generateRows(caller, 15_000);

            caller.tryWithRetries("query", ErrorCode.CONFLICT, api -> api.runQuery(DATASET, query));

            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireDataset(DATASET)
                            .versions())
                    .map(Version::number)
                    .isEqualTo(level == 1 ? List.of(1L) : List.of(1L, 2L));
        });
    }

    /** Each dataset is below the capacity of 18 MiB, and the three workers cache 24 MiB together. */
    @ParameterizedTest
    @CsvSource({"0, true", "10, false"})
    void unindexedRowsOfTwoDatasetsAreIndexedIfQueriesUseBoth(int idleMinutes, boolean expectsBuild) {
        ScriptedCluster scripted = createSmallCluster();
        Client caller = scripted.client;
        QueryRequest query = QueryRequest.createKnn(new float[256], 1).withIncludeUnindexed(true);
        scripted.runUnchecked(() -> {
            for (String dataset : List.of("first", "second")) {
                GenerateRequest request = new GenerateRequest(12_000L, "duplicates", 1L, 256, null);
                caller.callWithRetries("generate", api -> api.generateDataset(dataset, request, dataset));
                caller.tryWithRetries("query", ErrorCode.CONFLICT, api -> api.runQuery(dataset, query));
                caller.sleep(Duration.ofMinutes(idleMinutes).plusSeconds(5));
            }

            assertThat(!scripted.builds.listBuilds().isEmpty()).isEqualTo(expectsBuild);
        });
    }

    private static void generateRows(Client caller, long rowCount) {
        caller.callWithRetries(
                "generate",
                api -> api.generateDataset(
                        DATASET, new GenerateRequest(rowCount, "duplicates", rowCount, 256, null), "key-" + rowCount));
    }

    /** A token that may only query can send any number of such requests. */
    @Test
    void concurrentQueriesShareOneBuildAndDoNotRepeatACancelledOne() {
        ScriptedCluster scripted = createSmallCluster();
        Client caller = scripted.client;
        QueryRequest query = QueryRequest.createKnn(new float[256], 1).withIncludeUnindexed(true);
        Consumer<ErrorCode> queryAllNodes = expectedCode -> scripted.cluster.getNodes().stream()
                .flatMap(node -> Collections.nCopies(5, node).stream())
                .map(node -> caller.startTask(() -> assertThatThrownBy(
                                () -> caller.callNode(node, api -> api.runQuery(DATASET, query)))
                        .hasFieldOrPropertyWithValue("code", expectedCode)))
                .toList()
                .forEach(CompletableFuture::join);
        scripted.runUnchecked(() -> {
            caller.callWithRetries(
                    "generate",
                    api -> api.generateDataset(
                            DATASET, new GenerateRequest(15_000L, "duplicates", 1L, 256, null), "key"));

            queryAllNodes.accept(ErrorCode.UNAVAILABLE);
            assertThat(scripted.builds.listBuilds()).hasSize(1);
            scripted.builds.cancelBuild(scripted.builds.listBuilds().getFirst().id());
            queryAllNodes.accept(ErrorCode.CONFLICT);

            assertThat(scripted.builds.listBuilds()).hasSize(1);
        });
    }

    /** Three workers with subtrees of 4 MiB hold 18 MiB of unindexed rows. */
    private static ScriptedCluster createSmallCluster() {
        return createSmallCluster(NodeFactory.PRODUCTION);
    }

    private static ScriptedCluster createSmallCluster(NodeFactory nodeFactory) {
        ClusterSettings settings = ClusterSettings.createDefault(List.of("coordinator-0"), 3, 64 << 20);
        return new ScriptedCluster(
                nodeFactory,
                new ClusterShape(1, 3, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings));
    }

    private Answer runQuery(QueryRequest request) {
        return client.callNode(client.drawNode(), api -> api.runQuery(DATASET, request));
    }

    private void checkAllNodes() {
        scenario.cluster.getNodes().reversed().forEach(this::checkNode);
    }

    private void checkNode(SimulatedNode node) {
        float[] probe = scenario.model.getRow(scenario.model.countRows() - 60).vector();
        for (QueryRequest query : List.of(
                ALL_ROWS, QueryRequest.createKnn(probe, 20), QueryRequest.createBox(new float[DIMENSION], probe))) {
            QueryRequest request = query.withIncludeUnindexed(true);
            Answer answer = client.callNode(node, api -> api.runQuery(DATASET, request));
            assertThat(answer.revision()).isEqualTo(scenario.revision);
            scenario.checkAnswer(request, answer);
            scenario.checkAnswer(request, client.callNode(node, api -> api.runScan(DATASET, request)));
        }
        long[] ids = client.callNode(node, api -> api.runQuery(DATASET, ALL_CURRENT_ROWS))
                .ids();
        for (String person : List.of("p1", "new-1")) {
            QueryRequest request = ALL_CURRENT_ROWS
                    .withFilter(DeletionScenario.selectPersons(person))
                    .withAttributes(List.of("person"));
            Answer answer = client.callNode(node, api -> api.runQuery(DATASET, request));
            assertThat(answer.ids())
                    .containsExactly(Arrays.stream(ids)
                            .filter(id -> scenario.model.getRow(id).person().equals(person))
                            .toArray());
            assertThat(answer.attributes().get("person")).isEqualTo(Collections.nCopies(answer.ids().length, person));
        }
    }
}
