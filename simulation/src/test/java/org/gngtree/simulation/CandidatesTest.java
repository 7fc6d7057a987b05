package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.data.Buffers;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranks the groups of eight rows, where row {@code id} is the vector {@code [id]}, so that each vote is evident. */
class CandidatesTest {
    private static final String DATASET = QueryScenario.DATASET;
    private static final long LARGE = 1L << 60;

    /** By code point, U+FF21 precedes U+1F50E, which UTF-16 puts first. */
    private static final List<Object> PERSONS = Arrays.asList("b", "b", "a", "a", null, null, "\uD83D\uDD0E", "\uFF21");

    private static final List<Object> CASES = Arrays.asList(LARGE + 1, LARGE, 10L, null, 9L, null, -1L, -1L);
    private static final List<String> LABELS = List.of("x", "y", "y", "", "", "", "z", "z");
    private static final float[][] ALL_ROWS =
            IntStream.range(0, 8).mapToObj(id -> new float[] {id}).toArray(float[][]::new);

    private QueryScenario scenario = new QueryScenario(3);

    @Test
    void ranksByScoreAndThenByValue() {
        scenario.runChecks(this::importRows, () -> {
            assertThat(findCandidates(groupBy("person")))
                    .extracting(Candidate::value, Candidate::score)
                    .containsExactly(tuple("a", 2), tuple("b", 2), tuple("\uFF21", 1), tuple("\uD83D\uDD0E", 1));
            assertThat(findCandidates(groupBy("Case")))
                    .extracting(Candidate::value)
                    .containsExactly(-1L, 9L, 10L, LARGE, LARGE + 1);
            assertThat(findCandidates(groupBy("label").setLimit(2)))
                    .extracting(Candidate::value)
                    .containsExactly("y", "z");
            assertThat(findCandidates(groupBy("name"))).isEqualTo(findCandidates(groupBy("label")));
            assertThat(findCandidates(groupBy("").setGroupBy(GroupBy.fromColumns(List.of("label", "case")))))
                    .extracting(Candidate::value)
                    .containsExactly(
                            List.of("z", -1L),
                            Arrays.asList(null, 9L),
                            List.of("x", LARGE + 1),
                            List.of("y", 10L),
                            List.of("y", LARGE));
        });
    }

    @Test
    void vectorVotesOncePerGroupWithinTheDistance() {
        scenario.runChecks(this::importRows, () -> {
            CandidatesRequest.Builder request = groupBy("person")
                    .setVectors(new float[][] {{1}, {100}, {0.5f}})
                    .setK(3)
                    .setMaxDistance(1.0)
                    .setIncludeMatches(true);
            assertThat(findCandidates(request))
                    .extracting(Candidate::value, Candidate::score, Candidate::matches)
                    .containsExactly(
                            tuple("b", 2, new long[][] {{0, 1}, {0, 0}, {2, 0}, {2, 1}}), tuple("a", 1, new long[][] {
                                {0, 2}
                            }));
            assertThat(findCandidates(request.setMaxDistance(Math.nextDown(1.0))))
                    .extracting(Candidate::value)
                    .containsExactly("b");
            assertThat(findCandidates(request.setVectors(new float[][] {{100}})))
                    .isEmpty();
        });
    }

    @Test
    void countsEachVectorOfTheLargestRequestOnce() {
        float[][] vectors = new float[CandidatesRequest.MAX_VECTOR_COUNT][];
        Arrays.setAll(vectors, index -> new float[] {index % 4});
        scenario.runChecks(this::importRows, () -> {
            List<Candidate> candidates =
                    findCandidates(groupBy("person").setVectors(vectors).setIncludeMatches(true));
            assertThat(candidates).extracting(Candidate::score).containsExactly(5000, 5000);
            assertThat(candidates.getFirst().matches())
                    .isDeepEqualTo(IntStream.range(0, vectors.length)
                            .filter(index -> index % 4 >= 2)
                            .mapToObj(index -> new long[] {index, index % 4})
                            .toArray(long[][]::new));
        });
    }

    /** Other nodes count most batches, so their values and the filter pass through messages. 65 workers use relays. */
    @ParameterizedTest
    @ValueSource(ints = {3, 65})
    void votesOfOtherNodesAddUpAlsoWhileOneIsPaused(int workerCount) {
        scenario = new QueryScenario(workerCount);
        float[][] vectors = new float[1600][];
        Arrays.setAll(vectors, index -> ALL_ROWS[index % ALL_ROWS.length]);
        CandidatesRequest.Builder request = groupBy("case")
                .setVectors(vectors)
                .setMaxDistance(0.0)
                .setFilter(Filter.fromJson("{\"case\": {\"not_in\": [10, %d]}}".formatted(LARGE)));
        List<Candidate> expected = List.of(
                new Candidate(-1L, 400, null), new Candidate(9L, 200, null), new Candidate(LARGE + 1, 200, null));
        scenario.runChecks(this::importRows, () -> {
            SimulatedNode receiver = scenario.cluster.getNode("coordinator-0");
            Set<String> calledMethods = new HashSet<>();
            scenario.cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (source.equals(receiver)) {
                        calledMethods.add(method);
                    }
                }
            });
            CandidateList delegated =
                    scenario.client.callNode(receiver, api -> api.findCandidates(DATASET, request.build()));
            assertThat(delegated.candidates()).isEqualTo(expected);
            assertThat(calledMethods).contains("candidates.count").doesNotContain("query.search", "query.relay");

            scenario.cluster.getNode("worker-1").getMachine().getProcess().pauseProcess();
            assertThat(findCandidates(request.setTimeoutSeconds(20.0))).isEqualTo(expected);
        });
    }

    /** The timeout of a candidate list is 100 s, but G2 bounds this failure by 30 s. */
    @ParameterizedTest
    @ValueSource(ints = {8, 1600})
    void failsWithinThirtySecondsWithoutAReachableReplica(int vectorCount) {
        float[][] vectors = new float[vectorCount][];
        Arrays.setAll(vectors, index -> ALL_ROWS[index % ALL_ROWS.length]);
        CandidatesRequest request = groupBy("case").setVectors(vectors).build();
        scenario.runChecks(this::importRows, () -> {
            scenario.cluster
                    .listNodes(SimulatedNode::isWorker)
                    .forEach(worker -> worker.getMachine().getProcess().pauseProcess());
            long startNanos = scenario.cluster.getLoop().getNowNanos();

            assertThatThrownBy(() -> scenario.client.callNode(
                            scenario.cluster.getNode("coordinator-0"), api -> api.findCandidates(DATASET, request)))
                    .extracting("code")
                    .isEqualTo(ErrorCode.UNAVAILABLE);

            assertThat(Duration.ofNanos(scenario.cluster.getLoop().getNowNanos() - startNanos))
                    .isLessThanOrEqualTo(Duration.ofMillis(30_100));
        });
    }

    @Test
    void laggingNodeAcceptsTheColumnOfAnAcknowledgedImport() {
        scenario.runChecks(this::importRows, () -> {
            for (String method : List.of("leader.sync", "catalog.fetch")) {
                scenario.cluster.getNetwork().delayCalls("worker-0"::equals, method, Duration.ofSeconds(3));
            }
            addColumn("site");
            addColumn("finger");
            assertThat(findCandidates(groupBy("finger"))).isEmpty();

            addColumn("hand");
            addColumn("year");
            QueryRequest query = QueryRequest.createKnn(new float[] {0}, 1).withAttributes(List.of("year"));
            assertThat(scenario.callApi(api -> api.runQuery(DATASET, query)).attributes())
                    .containsOnlyKeys("year");
        });
    }

    @Test
    void invalidRequestsNameTheirField() {
        scenario.runChecks(
                this::importRows,
                () -> Map.of(
                                "group_by: attribute 'finger' is unknown", groupBy("finger"),
                                "'group_by' is required", groupBy("").setGroupBy(null),
                                "'name' twice", groupBy("").setGroupBy(GroupBy.fromColumns(List.of("label", "name"))),
                                "vectors[1] has dimension 2", groupBy("person").setVectors(new float[][] {{1}, {1, 2}}),
                                "vectors[1]: vector[0] must be a finite",
                                        groupBy("person").setVectors(new float[][] {{1}, {Float.NaN}}),
                                "length of 'vectors' must be 1 to",
                                        groupBy("person").setVectors(new float[0][]),
                                "k times the number",
                                        groupBy("person")
                                                .setVectors(new float[101][1])
                                                .setK(10_000),
                                "limit must be", groupBy("person").setLimit(0),
                                "max_distance must be", groupBy("person").setMaxDistance(-1.0),
                                "not both", groupBy("person").setVersion(1L).setMinVersion(1L))
                        .forEach((expectedText, request) -> assertThatThrownBy(() -> findCandidates(request))
                                .hasMessageContaining(expectedText)
                                .isInstanceOfSatisfying(
                                        ApiException.class,
                                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))));
    }

    private static CandidatesRequest.Builder groupBy(String column) {
        return CandidatesRequest.createBuilder(ALL_ROWS, GroupBy.fromColumn(column));
    }

    private List<Candidate> findCandidates(CandidatesRequest.Builder request) {
        return scenario.callApi(api -> api.findCandidates(DATASET, request.build()))
                .candidates();
    }

    /** Imports one row with the integer attribute {@code name} through the coordinator. */
    private void addColumn(String name) {
        DatasetSchema schema = new DatasetSchema(
                1, List.of(), null, List.of(new AttributeDefinition(name, AttributeDefinition.Type.INTEGER)), false);
        scenario.client.callNode(scenario.cluster.getNode("coordinator-0"), api -> {
            long importId = api.beginImport(DATASET, new ImportRequest(1, 0).withSchema(schema), name)
                    .id();
            api.uploadChunk(importId, 0, null, Buffers.encode(Float.BYTES, buffer -> buffer.putFloat(name.hashCode())));
            api.uploadColumns(importId, 0, new ChunkColumns(null, Map.of(name, List.of(1L))));
            return api.commitImport(importId, 1);
        });
    }

    private void importRows() {
        List<AttributeDefinition> columns = List.of(
                new AttributeDefinition("person", AttributeDefinition.Type.STRING),
                new AttributeDefinition("case", AttributeDefinition.Type.INTEGER));
        ImportRequest request =
                new ImportRequest(1, 0).withSchema(new DatasetSchema(1, List.of(), "name", columns, false));
        long importId = scenario.client
                .callWithRetries("begin", api -> api.beginImport(DATASET, request, "import"))
                .id();
        byte[] rows = Buffers.encode(
                ALL_ROWS.length * Float.BYTES,
                buffer -> Arrays.stream(ALL_ROWS).forEach(row -> buffer.putFloat(row[0])));
        ChunkColumns values = new ChunkColumns(LABELS, Map.of("person", PERSONS, "case", CASES));
        scenario.client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, null, rows));
        scenario.client.runWithRetries("columns", api -> api.uploadColumns(importId, 0, values));
        scenario.client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }
}
