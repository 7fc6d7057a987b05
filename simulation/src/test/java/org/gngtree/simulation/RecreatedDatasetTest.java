package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.junit.jupiter.api.Test;

/**
 * Deletes and recreates a dataset while one worker cannot learn of it, and sends that worker every read that it serves
 * from its catalog replica. Each value and label of a dataset is its row count, so every reply shows its origin.
 */
class RecreatedDatasetTest {
    private static final int OLD_ROW_COUNT = 10;
    private static final int NEW_ROW_COUNT = 20;
    private static final QueryRequest KNN = QueryRequest.createKnn(new float[] {0}, 1);

    private final QueryScenario scenario = new QueryScenario(4);
    private final Client client = scenario.client;
    private final SimulatedNode laggingNode = scenario.cluster.getNode("worker-3");

    @Test
    void pausedWorkerUpdatesItsCatalogBeforeItAnswers() {
        List<Long> results = new ArrayList<>();
        scenario.runChecks(() -> importRows(OLD_ROW_COUNT), () -> {
            SimulatedProcess process = laggingNode.getMachine().getProcess();
            process.pauseProcess();
            recreateDataset();
            List<CompletableFuture<Void>> reads = listReads(null).stream()
                    .map(read -> client.startTask(() -> results.add(client.callNode(laggingNode, read))))
                    .toList();
            client.sleep(Duration.ofMillis(100));
            process.resumeProcess();
            reads.forEach(CompletableFuture::join);
        });
        assertThat(results).hasSameSizeAs(listReads(null)).containsOnly((long) NEW_ROW_COUNT);
    }

    @Test
    void cutOffWorkerNamesItsGenerationAndRefusesALaterOne() {
        scenario.runChecks(() -> importRows(OLD_ROW_COUNT), () -> {
            long oldGeneration =
                    scenario.callApi(api -> api.getDataset(DATASET)).generation();
            String name = laggingNode.getName();
            Runnable healing = scenario.cluster
                    .getNetwork()
                    .addPartition(
                            (source, target) -> List.of(source, target).containsAll(List.of(name, "coordinator-0")));
            scenario.cluster.getNetwork().delayCalls(name::equals, "catalog.fetch", Duration.ofDays(1));
            long newGeneration = recreateDataset().generation();

            assertThat(newGeneration).isGreaterThan(oldGeneration);
            assertReads(oldGeneration, oldGeneration, OLD_ROW_COUNT);

            // Without a leader, a pause only delays the reads.
            laggingNode.getMachine().getProcess().pauseProcess();
            client.sleep(Duration.ofSeconds(10));
            laggingNode.getMachine().getProcess().resumeProcess();
            assertReads(oldGeneration, oldGeneration, OLD_ROW_COUNT);

            for (Function<ClusterApi, Long> read : listReads(newGeneration)) {
                assertThatThrownBy(() -> client.callNode(laggingNode, read))
                        .isInstanceOfSatisfying(
                                ApiException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
            }

            healing.run();
            assertReads(newGeneration, newGeneration, NEW_ROW_COUNT);
            assertReads(Long.MAX_VALUE, newGeneration, NEW_ROW_COUNT);
        });
    }

    /** See journal/K13-stale-reads-without-time-bound.md. */
    @Test
    void cutOffWorkerRefusesTheDeletedDatasetWithinTenMinutes() {
        scenario.runChecks(() -> importRows(OLD_ROW_COUNT), () -> {
            Catalog catalog = scenario.cluster.getCommittedCatalog();
            String name =
                    catalog
                            .requireBlob(catalog.requireDataset(DATASET)
                                    .input()
                                    .findChunk(7)
                                    .blobName())
                            .replicas()
                            .stream()
                            .filter(replica -> !replica.equals("worker-0"))
                            .findFirst()
                            .orElseThrow();
            scenario.cluster.getNetwork().addPartition((source, target) -> source.equals(name) != target.equals(name));
            recreateDataset();
            client.sleep(Duration.ofMinutes(10));

            assertThatThrownBy(() -> client.callNode(scenario.cluster.getNode(name), api -> api.getRow(DATASET, 7)))
                    .isInstanceOf(ApiException.class);
        });
    }

    private void assertReads(long knownGeneration, long expectedGeneration, long expectedValue) {
        for (Function<ClusterApi, Long> read : listReads(knownGeneration)) {
            assertThat(client.callNode(laggingNode, read)).isEqualTo(expectedValue);
        }
        assertThat(client.callNode(laggingNode, api -> api.getRow(DATASET, 7)).generation())
                .isEqualTo(expectedGeneration);
        assertThat(client.callNode(laggingNode, api -> api.runQuery(DATASET, KNN))
                        .generation())
                .isEqualTo(expectedGeneration);
    }

    private static List<Function<ClusterApi, Long>> listReads(Long knownGeneration) {
        QueryRequest query = KNN.withKnownGeneration(knownGeneration);
        QueryBatchRequest batch = QueryBatchRequest.create(List.of(KNN)).withKnownGeneration(knownGeneration);
        return List.of(
                api -> (long) api.getRow(DATASET, 7, knownGeneration).vector()[0],
                api -> api.getTreeNode(DATASET, null, null, knownGeneration).rowCount(),
                api -> readValue(api.runQuery(DATASET, query)),
                api -> readValue(api.runScan(DATASET, query)),
                api -> readValue(api.runQueryBatch(DATASET, batch).getFirst()),
                api -> readValue(api.runScanBatch(DATASET, batch).getFirst()));
    }

    private static long readValue(Answer answer) {
        long value = Long.parseLong(answer.labels().getFirst());
        assertThat(answer.squaredDistances()).containsExactly(value * value);
        return value;
    }

    private DatasetStatus recreateDataset() {
        client.sleep(Duration.ofSeconds(8));
        scenario.callApi(api -> {
            api.deleteDataset(DATASET, null);
            return true;
        });
        DatasetStatus status = importRows(NEW_ROW_COUNT);
        scenario.buildVersion();
        return status;
    }

    private DatasetStatus importRows(int rowCount) {
        ByteBuffer rows = ByteBuffer.allocate(rowCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        IntStream.range(0, rowCount).forEach(_ -> rows.putFloat(rowCount));
        ImportRequest request = new ImportRequest(1, rowCount);
        // The workers must have registered.
        client.sleep(Duration.ofSeconds(10));
        return scenario.callApi(api -> {
            long importId = api.beginImport(DATASET, request, null).id();
            api.uploadLabels(importId, 0, Collections.nCopies(rowCount, String.valueOf(rowCount)));
            api.uploadChunk(importId, 0, null, rows.array());
            return api.commitImport(importId, 1);
        });
    }
}
