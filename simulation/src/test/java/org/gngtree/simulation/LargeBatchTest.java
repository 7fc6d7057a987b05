package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.Explanation;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.junit.jupiter.api.Test;

/** Sends concurrent large batches to a version with many shards, so that they refine their seeds and share the workers' passes. */
class LargeBatchTest {
    private static final int QUERY_COUNT = 64;
    /** Gives about 150 shards. */
    private static final int SHARD_BYTES = 40 * 3 * Float.BYTES;

    private final QueryScenario scenario = new QueryScenario(new ClusterSettings(
            List.of("coordinator-0"),
            3,
            1L << 30,
            1 << 20,
            SHARD_BYTES,
            1 << 20,
            8,
            Duration.ofMinutes(5),
            Duration.ofHours(6)));
    private final SplittableRandom random = new SplittableRandom(1);
    private int checkedBatchCount;

    @Test
    void concurrentBatchesEqualTheScanWithAndWithoutAWorker() {
        GenerateRequest rows = new GenerateRequest(6000L, "uniform", 1L, 3, false);
        scenario.runChecks(
                () -> scenario.client.callWithRetries(
                        "generate", api -> api.generateDataset(DATASET, rows, "generate")),
                new BuildRequest(null, null, 8),
                () -> {
                    checkConcurrentBatches();
                    scenario.cluster.getNode("worker-1").getMachine().cutPower();
                    checkConcurrentBatches();
                });

        assertThat(checkedBatchCount).isEqualTo(8);
    }

    private void checkConcurrentBatches() {
        List<CompletableFuture<Void>> tasks = Stream.of(
                        QueryPlan.FanOut.DIRECT,
                        QueryPlan.FanOut.DIRECT,
                        QueryPlan.FanOut.RELAY,
                        QueryPlan.FanOut.RELAY)
                .map(fanOut -> scenario.client.startTask(() -> checkBatch(new QueryPlan(fanOut, null))))
                .toList();
        while (!tasks.stream().allMatch(CompletableFuture::isDone)) {
            scenario.client.sleep(Duration.ofMillis(100));
        }
    }

    private void checkBatch(QueryPlan plan) {
        List<QueryRequest> queries = Stream.generate(() -> new float[] {random.nextFloat(), random.nextFloat(), 0})
                .map(vector -> QueryRequest.createKnn(vector, 10))
                .limit(QUERY_COUNT)
                .toList();
        QueryBatchRequest batch = QueryBatchRequest.create(queries.stream()
                .map(query -> query.withPlan(plan).withExplain())
                .toList());

        List<Answer> answers = scenario.callApi(api -> api.runQueryBatch(DATASET, batch));

        assertThat(answers)
                .extracting(Answer::ids)
                .containsExactlyElementsOf(
                        scenario.callApi(api -> api.runScanBatch(DATASET, QueryBatchRequest.create(queries))).stream()
                                .map(Answer::ids)
                                .toList());
        assertThat(answers.getFirst().explain().steps())
                .extracting(Explanation.Step::name)
                .startsWith("seed", "seed");
        checkedBatchCount++;
    }
}
