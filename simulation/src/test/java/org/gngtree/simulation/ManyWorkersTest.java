package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Every worker has a full page for each query of a batch, and the receiving node must not hold them all. */
class ManyWorkersTest {
    private static final int WORKER_COUNT = 16;
    private static final int CHUNK_ROW_COUNT = 2000;
    private static final int ROW_COUNT = 2 * WORKER_COUNT * CHUNK_ROW_COUNT;
    private static final int LIMIT = 2000;
    private static final QueryRequest PAGE =
            QueryRequest.createBox(new float[] {0}, new float[] {ROW_COUNT}).withPage(null, LIMIT);

    private final QueryScenario scenario = new QueryScenario(WORKER_COUNT);
    private long replyBytes;
    private int callCount;
    private int runningCallCount;
    private int maxRunningCallCount;

    @Test
    void scanTransfersFewPagesPerQuery() {
        runScenario("query.scan", () -> {
            List<QueryRequest> queries = new ArrayList<>(Collections.nCopies(254, PAGE));
            queries.add(PAGE.withPage(ROW_COUNT - 11L, LIMIT));
            queries.add(QueryRequest.createKnn(new float[] {40_000.25f}, 2));

            List<Answer> answers = scenario.client.callNode(
                    scenario.cluster.getNode("coordinator-0"),
                    api -> api.runScanBatch(DATASET, QueryBatchRequest.create(queries)));

            assertFirstPages(answers.subList(0, 254));
            assertThat(answers.get(254).ids())
                    .isEqualTo(LongStream.range(ROW_COUNT - 10, ROW_COUNT).toArray());
            assertThat(answers.get(255).ids()).containsExactly(40_000, 40_001);
            assertThat(replyBytes).isLessThan(5L * queries.size() * LIMIT * Long.BYTES);
        });
    }

    @Test
    void batchOfRangeQueriesLimitsItsCallsInFlight() {
        runScenario("query.search", () -> {
            assertFirstPages(scenario.client.callNode(
                    scenario.cluster.getNode("coordinator-0"),
                    api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(Collections.nCopies(256, PAGE)))));

            assertThat(maxRunningCallCount).isLessThanOrEqualTo(8);
        });
    }

    /** Each worker has more hits than a reply to a batch may hold. */
    @Test
    void batchFetchesTheLargePagesOfItsQueriesTogether() {
        runScenario("query.search-large", () -> {
            List<QueryRequest> queries = LongStream.range(0, 64)
                    .mapToObj(afterId -> PAGE.withPage(afterId, 3000))
                    .toList();

            List<Answer> answers = scenario.client.callNode(
                    scenario.cluster.getNode("coordinator-0"),
                    api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(queries)));

            for (int index = 0; index < queries.size(); index++) {
                assertThat(answers.get(index).ids())
                        .isEqualTo(
                                LongStream.rangeClosed(index + 1, index + 3000).toArray());
            }
            assertThat(callCount).isBetween(1, 2 * WORKER_COUNT);
        });
    }

    private static void assertFirstPages(List<Answer> answers) {
        long[] expectedIds = LongStream.range(0, LIMIT).toArray();
        assertThat(answers)
                .isNotEmpty()
                .allSatisfy(answer -> assertThat(answer.ids()).isEqualTo(expectedIds));
    }

    private void runScenario(String observedMethod, Runnable checks) {
        scenario.runChecks(() -> scenario.importLine(ROW_COUNT / CHUNK_ROW_COUNT, CHUNK_ROW_COUNT), () -> {
            scenario.cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (method.equals(observedMethod)
                            && (reply ? target : source).getName().equals("coordinator-0")) {
                        replyBytes += reply ? size : 0;
                        callCount += reply ? 0 : 1;
                        runningCallCount += reply ? -1 : 1;
                        maxRunningCallCount = Math.max(maxRunningCallCount, runningCallCount);
                    }
                }
            });
            checks.run();
        });
    }
}
