package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.fault.Faults;
import org.junit.jupiter.api.Test;

/** Scripted scenarios for the limits that protect the receiving node. Row {@code id} is the vector {@code [id]}. */
class QueryLimitsTest {

    private final QueryScenario scenario = new QueryScenario(1);
    private final Client client = scenario.client;

    @Test
    void overlappingAnswersOfABatchHaveTheirOwnLabels() {
        runScenario(1000, 8, () -> {
            List<Answer> answers = runBatch(
                    QueryRequest.createKnn(new float[] {500.2f}, 20),
                    createRange(490, 505),
                    createRange(-2, -1),
                    createRange(0, 999));

            assertThat(answers).extracting(answer -> answer.ids().length).containsExactly(20, 16, 0, 1000);
            for (Answer answer : answers) {
                assertThat(answer.labels())
                        .isEqualTo(Arrays.stream(answer.ids())
                                .mapToObj(id -> createLabel(id, 8))
                                .toList());
            }
        });
    }

    /** The labels take 40 MB, and the answer's order alternates between both sides of its centre. */
    @Test
    void streamedLabelsAreRightUntilTheirFileIsLostAndThenFail() {
        runScenario(
                40_000,
                1024,
                () -> scenario.callApi(api -> {
                    Scheduler scheduler =
                            scenario.cluster.getNode("worker-0").getMachine().getProcess();
                    try (RequestMemory memory =
                            new RequestMemory(new MemoryBudget(scheduler, 1L << 30), MemoryPool.SMALL_REQUESTS)) {
                        memory.runAsCurrent(() -> {
                            Answer answer =
                                    api.runQuery(DATASET, QueryRequest.createRadius(new float[] {20_000.25f}, 1e6));
                            assertThat(answer.labels())
                                    .hasSize(40_000)
                                    .isEqualTo(Arrays.stream(answer.ids())
                                            .mapToObj(id -> createLabel(id, 1024))
                                            .toList());
                            assertThat(memory.getReservedBytes()).isLessThan(16 << 20);

                            new Faults(scenario.cluster)
                                    .destroyFile(scenario.cluster
                                            .getCommittedCatalog()
                                            .requireDataset(DATASET)
                                            .input()
                                            .findChunk(20_000)
                                            .labelBlobName());

                            assertThatThrownBy(() -> answer.labels().getFirst())
                                    .hasMessageContaining("missing or damaged");
                        });
                    }
                    return true;
                }));
    }

    /** Each half of the rows has labels of 69 million characters, and the limit is 134 million. */
    @Test
    void labelLimitAppliesToAWholeBatch() {
        runScenario(134_000, 1024, () -> {
            QueryRequest lowerHalf = createRange(0, 66_999);
            assertThat(runBatch(lowerHalf).getFirst().labels().size()).isEqualTo(67_000);

            assertThatThrownBy(() -> runBatch(lowerHalf, createRange(67_000, 133_999)))
                    .hasMessageContaining("send fewer queries at once")
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.TOO_MANY_HITS));
        });
    }

    private static QueryRequest createRange(int firstId, int lastId) {
        return QueryRequest.createBox(new float[] {firstId}, new float[] {lastId});
    }

    private static String createLabel(long id, int length) {
        String digits = Long.toString(id);
        return "0".repeat(length - digits.length()) + digits;
    }

    private List<Answer> runBatch(QueryRequest... queries) {
        return scenario.callApi(api -> api.runQueryBatch(DATASET, QueryBatchRequest.create(List.of(queries))));
    }

    private void importRows(int rowCount, int labelLength) {
        ImportRequest request = new ImportRequest(1, rowCount, true, null, null);
        ImportSession session = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, "import"));
        int chunkCount = Math.ceilDiv(rowCount, session.maxChunkRowCount());
        for (int chunkIndex : IntStream.range(0, chunkCount).toArray()) {
            int firstId = chunkIndex * session.maxChunkRowCount();
            int endId = Math.min(rowCount, firstId + session.maxChunkRowCount());
            ByteBuffer rows =
                    ByteBuffer.allocate((endId - firstId) * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            List<String> labels = new ArrayList<>();
            for (int id = firstId; id < endId; id++) {
                rows.putFloat(id);
                labels.add(createLabel(id, labelLength));
            }
            client.runWithRetries("rows", api -> api.uploadChunk(session.id(), chunkIndex, null, rows.array()));
            client.runWithRetries("labels", api -> api.uploadLabels(session.id(), chunkIndex, labels));
        }
        client.callWithRetries("commit", api -> api.commitImport(session.id(), chunkCount));
    }

    private void runScenario(int rowCount, int labelLength, Runnable checks) {
        scenario.runChecks(() -> importRows(rowCount, labelLength), checks);
    }
}
