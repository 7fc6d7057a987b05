package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.OpenImport;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Imports into five workers with 6 MB of usable space each, which hold 10 MB with three replicas. A row takes 1 kB. */
class ImportSpaceTest {
    private static final int DIMENSION = 250;
    private static final int CHUNK_ROW_COUNT = 500;
    private static final byte[] CHUNK = new byte[CHUNK_ROW_COUNT * DIMENSION * Float.BYTES];

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final Client client = scripted.client;

    @Test
    void importThatDoesNotFitIsRefusedBeforeItsFirstChunk() {
        runScenario(() -> {
            assertRefused(
                    () -> beginImport("large", 11_000, true), ErrorCode.INSUFFICIENT_SPACE, "needs 11110000 bytes");
            assertRefused(() -> generateRows("large", 11_000), ErrorCode.INSUFFICIENT_SPACE, "needs 11110000 bytes");

            assertThat(listImports()).isEmpty();
            assertThat(generateRows("small", 5000).rowCount()).isEqualTo(5000);
        });
    }

    @Test
    void oneLargeDiskDoesNotHoldThreeReplicas() {
        runScenario(() -> {
            scripted.cluster.getNode("worker-0").getMachine().getDisk().freeSpace();
            client.sleep(Duration.ofSeconds(3));

            assertRefused(() -> beginImport("large", 12_500, true), ErrorCode.INSUFFICIENT_SPACE, "3 replicas");
            assertThat(beginImport("small", 11_500, true).open()).isTrue();
        });
    }

    @Test
    void simultaneousImportsShareTheSpaceUntilOneIsAborted() {
        runScenario(() -> {
            IntStream.range(0, 4)
                    .mapToObj(index -> client.startTask(() -> client.tryWithRetries(
                            "begin",
                            ErrorCode.INSUFFICIENT_SPACE,
                            api -> api.beginImport("d" + index, new ImportRequest(DIMENSION, 6000), "key"))))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(listImports()).extracting(OpenImport::reservedBytes).containsExactly(6_060_000L);
            long importId = listImports().getFirst().id();
            uploadChunks(importId, 10);
            assertThat(listImports()).extracting(OpenImport::storedRowCount).containsExactly(5000L);
            assertRefused(() -> beginImport("second", 6000, true), ErrorCode.INSUFFICIENT_SPACE, "'import abort'");

            client.runWithRetries("abort", api -> api.abortImport(importId));

            assertThat(beginImport("second", 6000, true).open()).isTrue();
        });
    }

    @Test
    void importThatFillsTheDisksIsAborted() {
        runScenario(() -> {
            long otherId = beginImport("other", 2000, true).id();
            long importId = beginImport("undeclared", 0, true).id();
            uploadChunks(otherId, 3);

            assertRefused(() -> uploadChunks(importId, 30), ErrorCode.CONFLICT, "the workers ran out of disk space");

            uploadChunks(otherId, 4);
            assertThat(client.callWithRetries("commit", api -> api.commitImport(otherId, 4))
                            .rowCount())
                    .isEqualTo(2000);
            assertThat(generateRows("later", 4000).rowCount()).isEqualTo(4000);
        });
    }

    @Test
    void idleResumableImportKeepsItsChunksButNotItsReservation() {
        runScenario(() -> {
            uploadChunks(beginImport("interrupted", 9000, true).id(), 2);
            client.sleep(Duration.ofMinutes(3));

            long otherId = beginImport("other", 6000, true).id();
            assertRefused(
                    () -> beginImport("interrupted", 9000, true), ErrorCode.INSUFFICIENT_SPACE, "needs 8080000 bytes");
            client.runWithRetries("abort", api -> api.abortImport(otherId));

            assertThat(beginImport("interrupted", 9000, true).storedChunkIndexes())
                    .containsExactly(0, 1);
        });
    }

    @Test
    void nonResumableImportEndsWithItsKeepalives() {
        runScenario(() -> {
            long importId = beginImport("stream", 2000, false).id();
            uploadChunks(importId, 1);
            for (int minute = 0; minute < 4; minute++) {
                client.sleep(Duration.ofMinutes(1));
                assertThat(beginImport("stream", 2000, false).open()).isTrue();
            }
            client.sleep(Duration.ofSeconds(130));

            assertRefused(() -> uploadChunks(importId, 1), ErrorCode.CONFLICT, "sent nothing for 2 minutes");
            assertThat(scripted.cluster.getNodes())
                    .flatExtracting(
                            node -> node.getMachine().getDisk().getFiles().keySet())
                    .noneMatch(name -> name.startsWith(importId + "-"));
        });
    }

    @Test
    void interruptedGenerationIsAbortedAndCanBeRepeated() {
        runScenario(() -> {
            SimulatedNode receiver = scripted.cluster.getNode("worker-0");
            ClusterApi api = Objects.requireNonNull(receiver.findApi());
            receiver.getMachine()
                    .getProcess()
                    .startThread(() -> api.generateDataset("generated", createGeneration(3000), "key"));
            while (scripted.cluster.getCommittedCatalog().imports().values().stream()
                    .noneMatch(opened -> opened.dataset().equals("generated"))) {
                client.sleep(Duration.ofNanos(100_000));
            }
            receiver.getMachine().cutPower();
            scripted.cluster.startNode(receiver);
            assertThat(listImports()).hasSize(1);
            client.sleep(Duration.ofSeconds(130));

            assertThat(listImports()).isEmpty();
            assertThat(generateRows("generated", 3000).rowCount()).isEqualTo(3000);
            assertThat(generateRows("generated", 3000).rowCount()).isEqualTo(3000);
        });
    }

    private void runScenario(Runnable scenario) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(10, false);
            long reservedBytes = scripted.cluster.getShape().settings().maxSubtreeBytes();
            scripted.cluster
                    .listNodes(SimulatedNode::isWorker)
                    .forEach(worker -> worker.getMachine().getDisk().fillSpace(reservedBytes + 6_000_000));
            client.sleep(Duration.ofSeconds(3));
            scenario.run();
        });
    }

    private ImportSession beginImport(String dataset, long rowCount, boolean isResumable) {
        ImportRequest request = new ImportRequest(DIMENSION, rowCount).withResumable(isResumable);
        return client.callWithRetries("begin", api -> api.beginImport(dataset, request, "key"));
    }

    private void uploadChunks(long importId, int chunkCount) {
        IntStream.range(0, chunkCount)
                .forEach(
                        index -> client.runWithRetries("upload", api -> api.uploadChunk(importId, index, null, CHUNK)));
    }

    private DatasetStatus generateRows(String dataset, long rowCount) {
        return client.callWithRetries(
                "generate", api -> api.generateDataset(dataset, createGeneration(rowCount), "key"));
    }

    private static GenerateRequest createGeneration(long rowCount) {
        return new GenerateRequest(rowCount, "uniform", 1, DIMENSION, false);
    }

    private List<OpenImport> listImports() {
        return client.callWithRetries("list", ClusterApi::listImports);
    }

    private static void assertRefused(Runnable request, ErrorCode expectedCode, String expectedMessagePart) {
        assertThatThrownBy(request::run)
                .hasMessageContaining(expectedMessagePart)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
