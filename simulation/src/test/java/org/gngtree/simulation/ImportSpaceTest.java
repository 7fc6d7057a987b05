package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.OpenImport;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports into five workers with 6 MB of usable space each, which hold 10 MB with three replicas. A row takes 1 kB. */
class ImportSpaceTest {
    private static final int DIMENSION = 250;
    private static final int CHUNK_ROW_COUNT = 500;
    private static final byte[] CHUNK = new byte[CHUNK_ROW_COUNT * DIMENSION * Float.BYTES];

    private ScriptedCluster scripted = new ScriptedCluster();
    private Client client = scripted.client;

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

    @ParameterizedTest
    @ValueSource(ints = {0, 500_000, 1_039_000, 2_500_000})
    void generationThatLosesItsSpaceIsAbortedAndNotRestarted(int usableBytes) {
        runScenario(() -> {
            // The leader admits the import on the reports from before this change.
            setUsableBytes(_ -> true, usableBytes);
            assertRefused(() -> generateRows("generated", 6000), ErrorCode.CONFLICT, "ran out of disk space");

            setUsableBytes(_ -> true, 6_000_000);
            client.sleep(Duration.ofSeconds(10));
            assertRefused(() -> generateRows("generated", 6000), ErrorCode.CONFLICT, "ran out of disk space");
            assertThat(listFileNames("generated")).isEmpty();
            assertThat(generateRows("other", 6000).rowCount()).isEqualTo(6000);
        });
    }

    @Test
    void generationThatIsAbortedDuringAPauseOfItsNodeStartsAgain() {
        runScenario(() -> {
            SimulatedNode receiver = scripted.cluster.getNode("worker-0");
            CompletableFuture<Void> generation = client.startTask(() -> {
                try {
                    client.callNode(receiver, api -> api.generateDataset("generated", createGeneration(3000), "key"));
                } catch (ApiException error) {
                    assertThat(error.getCode().isRetryable())
                            .as(error.getMessage())
                            .isTrue();
                }
            });
            while (listFileNames("generated").isEmpty()) {
                client.sleep(Duration.ofMillis(1));
            }
            receiver.getMachine().getProcess().pauseProcess();
            client.sleep(Duration.ofSeconds(130));
            receiver.getMachine().getProcess().resumeProcess();
            generation.join();

            assertThat(generateRows("generated", 3000).rowCount()).isEqualTo(3000);
        });
    }

    @Test
    void overlappingRepetitionsOfAGenerationStoreNoSurplusReplicas() {
        runScenario(() -> {
            setUsableBytes(_ -> true, 100_000_000);
            IntStream.range(0, 3)
                    .mapToObj(_ -> client.startTask(() -> generateRows("generated", 5000)))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(listFileNames("generated")).hasSize(5 * 3);
        });
    }

    @Test
    void importIsAbortedIfOnlyOneZoneHasSpace() {
        createCluster(6, 2);
        runScenario(() -> {
            long importId = beginImport("zoned", 3000, true).id();
            uploadChunks(importId, 3);
            setUsableBytes(index -> index % 2 == 0, 0);
            assertRefused(() -> uploadChunks(importId, 6), ErrorCode.CONFLICT, "ran out of disk space");
        });
    }

    @Test
    void importIsAbortedIfItsRowsFitButNotItsLabels() {
        runScenario(() -> {
            long importId = client.callWithRetries(
                            "begin", api -> api.beginImport("labelled", new ImportRequest(1, 60_000), "key"))
                    .id();
            List<String> labels =
                    IntStream.range(0, 2000).mapToObj("%01000d"::formatted).toList();
            assertRefused(
                    () -> IntStream.range(0, 30)
                            .forEach(index ->
                                    client.runWithRetries("labels", api -> api.uploadLabels(importId, index, labels))),
                    ErrorCode.CONFLICT,
                    "ran out of disk space");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void smallImportIsAbortedBeforeItsClientStopsRetrying(int expectedRowCount) {
        runScenario(() -> {
            long idleId = beginImport("idle", 500, true).id();
            long importId = beginImport("small", expectedRowCount, true).id();
            setUsableBytes(_ -> true, 0);

            assertRefusedInTime(() -> uploadChunks(importId, 1), ErrorCode.CONFLICT, "ran out of disk space");

            assertThat(listImports()).extracting(OpenImport::id).containsExactly(idleId);
            assertRefusedInTime(() -> beginImport("later", 500, true), ErrorCode.INSUFFICIENT_SPACE, "0 are available");
        });
    }

    @Test
    @ExpectedToFail("K606: the final answer takes 90 s, and the clients retry for 60 s by default")
    void smallImportIsAbortedWithinTheDefaultRetryTimeout() {
        runScenario(() -> {
            long importId = beginImport("small", CHUNK_ROW_COUNT, true).id();
            setUsableBytes(_ -> true, 0);
            CompletableFuture<Void> timeout =
                    scripted.cluster.getClientProcess().startTimer(Duration.ofMinutes(1));

            assertRefused(() -> uploadChunks(importId, 1), ErrorCode.CONFLICT, "ran out of disk space");

            assertThat(timeout).isNotDone();
        });
    }

    @Test
    void smallGenerationIsAbortedBeforeItsClientStopsRetrying() {
        runScenario(() -> {
            setUsableBytes(_ -> true, 0);
            assertRefusedInTime(() -> generateRows("generated", 500), ErrorCode.CONFLICT, "ran out of disk space");
        });
    }

    @Test
    void importIsAbortedIfItsFirstLabelFileDoesNotFit() {
        runScenario(() -> {
            long importId = beginImport("labelled", CHUNK_ROW_COUNT, true).id();
            uploadChunks(importId, 1);
            setUsableBytes(index -> index >= 2, 100_000);
            List<String> labels = IntStream.range(0, CHUNK_ROW_COUNT)
                    .mapToObj("%01000d"::formatted)
                    .toList();

            assertRefusedInTime(
                    () -> client.runWithRetries("labels", api -> api.uploadLabels(importId, 0, labels)),
                    ErrorCode.CONFLICT,
                    "ran out of disk space");
        });
    }

    @Test
    void smallImportSurvivesDisksThatAreFullForAMinute() {
        runScenario(() -> {
            long importId = beginImport("small", CHUNK_ROW_COUNT, true).id();
            setUsableBytes(_ -> true, 0);
            CompletableFuture<Void> upload = client.startTask(() -> uploadChunks(importId, 1));
            client.sleep(Duration.ofMinutes(1));
            setUsableBytes(_ -> true, 6_000_000);

            upload.join();

            assertThat(listImports()).extracting(OpenImport::storedRowCount).containsExactly(500L);
        });
    }

    @Test
    void importsFindTheFewWorkersThatHaveSpace() {
        createCluster(12, 1);
        runScenario(() -> {
            setUsableBytes(index -> index < 7 || index > 9, 0);
            long importId = beginImport("uploaded", 2000, true).id();
            uploadChunks(importId, 4);
            assertThat(client.callWithRetries("commit", api -> api.commitImport(importId, 4))
                            .rowCount())
                    .isEqualTo(2000);
            assertThat(generateRows("generated", 1000).rowCount()).isEqualTo(1000);
        });
    }

    private void createCluster(int workerCount, int zoneCount) {
        scripted = new ScriptedCluster(workerCount, zoneCount);
        client = scripted.client;
    }

    private void runScenario(Runnable scenario) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(10, false);
            setUsableBytes(_ -> true, 6_000_000);
            client.sleep(Duration.ofSeconds(3));
            scripted.convergence.runWithDeadline("requests-end", scenario);
        });
    }

    private void setUsableBytes(IntPredicate workerIndexFilter, long usableBytes) {
        ClusterShape shape = scripted.cluster.getShape();
        IntStream.range(0, shape.workerCount())
                .filter(workerIndexFilter)
                .mapToObj(index ->
                        scripted.cluster.getNode("worker-" + index).getMachine().getDisk())
                .forEach(disk -> disk.fillSpace(shape.settings().maxSubtreeBytes() + usableBytes));
    }

    /** Returns one element for each copy of a file of the imports into {@code dataset}. */
    private List<String> listFileNames(String dataset) {
        List<String> prefixes = scripted.cluster.getCommittedCatalog().imports().values().stream()
                .filter(owner -> owner.dataset().equals(dataset))
                .map(owner -> owner.id() + "-")
                .toList();
        return scripted.cluster.getNodes().stream()
                .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                .filter(name -> prefixes.stream().anyMatch(name::startsWith))
                .toList();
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

    /** A client with twice the default retry timeout gets the answer. */
    private void assertRefusedInTime(Runnable request, ErrorCode expectedCode, String expectedMessagePart) {
        CompletableFuture<Void> timeout = scripted.cluster.getClientProcess().startTimer(Duration.ofMinutes(2));
        assertRefused(request, expectedCode, expectedMessagePart);
        assertThat(timeout).isNotDone();
    }

    private static void assertRefused(Runnable request, ErrorCode expectedCode, String expectedMessagePart) {
        assertThatThrownBy(request::run)
                .hasMessageContaining(expectedMessagePart)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
