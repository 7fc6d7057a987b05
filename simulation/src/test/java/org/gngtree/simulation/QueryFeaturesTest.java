package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.search.Query;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Scripted scenarios for batches, deadlines, row lookup and answers that exceed the interactive limits. */
class QueryFeaturesTest {

    private static final float[] PROBE = {0.25f, 0.5f};
    private static final QueryRequest FULL_BOX = QueryRequest.createBox(new float[] {-9, -9}, new float[] {9, 9});

    private final QueryScenario scenario = new QueryScenario(4);
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @Test
    void batchEqualsTheScanWithAndWithoutAWorker() {
        List<QueryRequest> queries = List.of(
                QueryRequest.createKnn(PROBE, 10).withExplain(),
                QueryRequest.createKnn(new float[] {5, -5}, 10_000),
                QueryRequest.createRadius(PROBE, 0.05),
                QueryRequest.createRadius(new float[] {50, 50}, 1),
                QueryRequest.createRadius(PROBE, 0.9).withPage(1000L, 60_000),
                FULL_BOX);
        runScenario(100_000, () -> {
            List<Answer> expected = queries.stream()
                    .map(query -> scenario.callApi(api -> api.runScan(DATASET, query)))
                    .toList();
            QueryPlan relayPlan = new QueryPlan(QueryPlan.FanOut.RELAY, QueryPlan.Seeds.ALL_REPLICAS);
            for (int attempt = 0; attempt < 4; attempt++) {
                QueryPlan plan = attempt % 2 == 0 ? QueryPlan.DEFAULT : relayPlan;
                QueryBatchRequest batch = QueryBatchRequest.create(
                        queries.stream().map(query -> query.withPlan(plan)).toList());
                List<Answer> answers = scenario.callApi(api -> api.runQueryBatch(DATASET, batch));
                assertThat(answers)
                        .extracting(Answer::ids)
                        .containsExactlyElementsOf(
                                expected.stream().map(Answer::ids).toList());
                assertThat(answers)
                        .extracting(Answer::squaredDistances)
                        .containsExactlyElementsOf(
                                expected.stream().map(Answer::squaredDistances).toList());
                Explanation explanation = answers.getFirst().explain();
                assertThat(explanation.prunedRowCount() + explanation.filteredRowCount())
                        .isEqualTo(100_000);
                assertThat(explanation.comparedRowCount()).isBetween(10L, explanation.filteredRowCount());
                assertThat(explanation.workerCount()).isBetween(1, explanation.shardCount());
                assertThat(answers.getLast().explain()).isNull();

                long id = answers.getFirst().ids()[0];
                float[] row = scenario.callApi(api -> api.getRow(DATASET, id)).vector();
                assertThat(ReferenceDistance.computeSquaredDistance(PROBE, row, 0))
                        .isEqualTo(answers.getFirst().squaredDistances()[0]);
                if (attempt == 1) {
                    cluster.getNode("worker-1").getMachine().cutPower();
                }
            }
        });
    }

    /** The probes share a seed shard, so the plans spread them over its replicas, of which one fails meanwhile. */
    @Test
    void everyPlanOfABurstEqualsOneScan() {
        List<QueryRequest> burst = IntStream.range(0, 40)
                .mapToObj(index -> QueryRequest.createKnn(new float[] {0.25f + index * 1e-4f, 0.5f}, 100))
                .toList();
        runScenario(50_000, () -> {
            List<long[]> expected =
                    scenario.callApi(api -> api.runScanBatch(DATASET, QueryBatchRequest.create(burst))).stream()
                            .map(Answer::ids)
                            .toList();
            for (int attempt = 0; attempt < 2; attempt++) {
                for (QueryPlan.FanOut fanOut : QueryPlan.FanOut.values()) {
                    QueryPlan plan = new QueryPlan(fanOut, QueryPlan.Seeds.ALL_REPLICAS);
                    QueryBatchRequest batch = QueryBatchRequest.create(
                            burst.stream().map(query -> query.withPlan(plan)).toList());
                    List<Answer> answers = scenario.callApi(api -> api.runQueryBatch(DATASET, batch));
                    assertThat(answers).extracting(Answer::ids).containsExactlyElementsOf(expected);
                }
                cluster.getNode("worker-2").getMachine().cutPower();
            }
            assertError(
                    api -> api.runScanBatch(DATASET, QueryBatchRequest.create(Collections.nCopies(21, FULL_BOX))),
                    ErrorCode.TOO_MANY_HITS,
                    "queries[0] has more than its share of 47619");
        });
    }

    @Test
    void tooManyHitsAreRefusedAndCanBePaged() {
        int rowCount = Query.MAX_HIT_COUNT + 1;
        runScenario(rowCount, () -> {
            assertError(api -> api.runQuery(DATASET, FULL_BOX), ErrorCode.TOO_MANY_HITS, "after_id");
            QueryRequest half = FULL_BOX.withPage(null, 600_000);
            assertError(
                    api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(List.of(half, half))),
                    ErrorCode.TOO_MANY_HITS,
                    "the batch");
            long[] first = scenario.callApi(api -> api.runQuery(DATASET, half)).ids();
            long[] second = scenario.callApi(api -> api.runQuery(DATASET, half.withPage(599_999L, 600_000)))
                    .ids();
            assertThat(Arrays.equals(first, LongStream.range(0, 600_000).toArray()))
                    .isTrue();
            assertThat(Arrays.equals(second, LongStream.range(600_000, rowCount).toArray()))
                    .isTrue();
        });
    }

    /** Each box holds almost the largest answer in a few shards, so that some workers exceed their first quota. */
    @Test
    void largeAnswerIsCompleteWhenWorkersExceedTheirQuota() {
        runScenario(4_000_000, () -> {
            long maxRoundCount = 0;
            for (float lower : new float[] {-1, -0.5f, 0}) {
                QueryRequest query =
                        QueryRequest.createBox(new float[] {lower, lower}, new float[] {lower + 0.99f, lower + 0.99f});
                Answer answer = scenario.callApi(api -> api.runQuery(DATASET, query.withExplain()));
                assertThat(Arrays.equals(
                                answer.ids(),
                                scenario.callApi(api -> api.runScan(DATASET, query))
                                        .ids()))
                        .isTrue();
                maxRoundCount = Math.max(
                        maxRoundCount,
                        answer.explain().steps().stream()
                                .filter(step -> step.name().equals("large"))
                                .count());
            }
            assertThat(maxRoundCount).isGreaterThan(1);
        });
    }

    /** In sorted input the smallest ids are in few shards, whose workers must supply several pages. */
    @Test
    void pageOfSortedInputEqualsTheScan() {
        runScenario(new GenerateRequest(200_000L, "skewed", 1L, 2, true), () -> {
            QueryRequest page = QueryRequest.createRadius(PROBE, 100).withPage(10L, 40_000);
            assertThat(scenario.callApi(api -> api.runQuery(DATASET, page)).ids())
                    .isEqualTo(
                            scenario.callApi(api -> api.runScan(DATASET, page)).ids());
        });
    }

    @Test
    void invalidRequestsAndTimeoutsHaveTheirOwnErrors() {
        QueryRequest valid = QueryRequest.createKnn(PROBE, 1);
        runScenario(1000, () -> {
            assertError(
                    api -> api.runQuery(DATASET, valid.withTimeout(1e-4)), ErrorCode.DEADLINE_EXCEEDED, "timed out");
            assertThat(scenario.callApi(api -> api.runQuery(DATASET, valid.withTimeout(10.0)))
                            .ids())
                    .hasSize(1);
            assertError(
                    api -> api.runQuery(DATASET, valid.withTimeout(0.0)), ErrorCode.INVALID_REQUEST, "timeout_seconds");
            assertError(api -> api.getRow(DATASET, 1000), ErrorCode.NOT_FOUND, "no row 1000");
            assertError(api -> api.getRow(DATASET, -1), ErrorCode.NOT_FOUND, "no row -1");
            assertInvalidBatch(List.of(), "length of 'queries'");
            assertInvalidBatch(List.of(valid, valid.withVersion(1L)), "queries[1]: 'version'");
            assertInvalidBatch(List.of(valid, QueryRequest.createKnn(PROBE, 0)), "queries[1]: k must");
            assertInvalidBatch(List.of(valid, QueryRequest.createKnn(new float[3], 1)), "queries[1] has dimension 3");
            assertInvalidBatch(Collections.nCopies(11, QueryRequest.createKnn(PROBE, 10_000)), "the sum of k");
        });
    }

    private void assertInvalidBatch(List<QueryRequest> queries, String expectedMessage) {
        assertError(
                api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(queries)),
                ErrorCode.INVALID_REQUEST,
                expectedMessage);
    }

    private void assertError(Function<ClusterApi, Object> call, ErrorCode expectedCode, String expectedMessage) {
        assertThatThrownBy(() -> scenario.callApi(call))
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    private void runScenario(long rowCount, Runnable checks) {
        runScenario(new GenerateRequest(rowCount, "uniform", 1L, 2, false), checks);
    }

    private void runScenario(GenerateRequest rows, Runnable checks) {
        scenario.runChecks(
                () -> client.callWithRetries("generate", api -> api.generateDataset(DATASET, rows, "generate")),
                checks);
    }
}
