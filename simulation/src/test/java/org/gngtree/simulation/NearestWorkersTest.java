package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.Explanation;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.junit.jupiter.api.Test;

/** The nearest of about 400 shards holds few of a query's neighbours, so its bound leaves most of the 40 workers. */
class NearestWorkersTest {
    private static final int DIMENSION = 6;
    private static final int SHARD_BYTES = 40 * DIMENSION * Float.BYTES;

    private final QueryScenario scenario = new QueryScenario(new ClusterSettings(
            List.of("coordinator-0"),
            40,
            1L << 30,
            1 << 20,
            SHARD_BYTES,
            1 << 20,
            8,
            Duration.ofMinutes(5),
            Duration.ofHours(6)));

    private final Map<Integer, long[]> scannedIdsByQuery = new HashMap<>();

    @Test
    void knnQueriesMakeFewerCallsDuringABuild() {
        GenerateRequest rows = new GenerateRequest(16_000L, "uniform", 1L, DIMENSION, false);
        BuildRequest build = new BuildRequest(null, null, 8);
        scenario.runChecks(
                () -> scenario.client.callWithRetries(
                        "generate", api -> api.generateDataset(DATASET, rows, "generate")),
                build,
                () -> {
                    int idleCallCount = countCalls();
                    scenario.cluster
                            .getNodes()
                            .forEach(node -> node.getMachine().setBackgroundSlowdown(10_000));
                    scenario.callApi(api -> api.submitBuild(DATASET, build, null));
                    scenario.client.sleep(Duration.ofSeconds(3));

                    assertThat(countCalls()).isLessThan(idleCallCount * 9 / 10);
                });
    }

    /** Sends the same 20 queries each time, and compares their answers with a scan. */
    private int countCalls() {
        SplittableRandom random = new SplittableRandom(1);
        int callCount = 0;
        for (int index = 0; index < 20; index++) {
            float[] vector = new float[DIMENSION];
            for (int axis = 0; axis < DIMENSION; axis++) {
                vector[axis] = random.nextFloat(-0.7f, 0.7f);
            }
            QueryRequest request = QueryRequest.createKnn(vector, 30);
            Answer answer = scenario.callApi(api -> api.runQuery(DATASET, request.withExplain()));
            assertThat(answer.ids())
                    .isEqualTo(scannedIdsByQuery.computeIfAbsent(
                            index,
                            _ -> scenario.callApi(api -> api.runScan(DATASET, request))
                                    .ids()));
            callCount += answer.explain().steps().stream()
                    .mapToInt(Explanation.Step::callCount)
                    .sum();
        }
        return callCount;
    }
}
