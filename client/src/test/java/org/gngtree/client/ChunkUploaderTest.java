package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ImportSession;
import org.gngtree.client.FakeNode.Reply;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(50)
class ChunkUploaderTest {
    private static final Reply STORED = new Reply(200, "");

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void sendsEachChunkToTheWorkerThatStoresIt() throws IOException {
        FakeNode coordinator = cluster.addNode(request -> STORED);
        FakeNode first = cluster.addNode(request -> STORED);
        FakeNode second = cluster.addNode(request -> STORED);

        uploadChunks(createSession(second, first), 6);

        assertThat(listChunkIndexes(coordinator)).isEmpty();
        assertThat(listChunkIndexes(first)).containsExactly(1, 2, 5);
        assertThat(listChunkIndexes(second)).containsExactly(0, 3, 4);
    }

    @Test
    void contactsOnlyTheConfiguredEndpoints() throws IOException {
        FakeNode configured = cluster.addNode(request -> STORED);
        try (FakeNode other = new FakeNode(request -> STORED)) {
            uploadChunks(createSession(other, configured), 4);

            assertThat(listChunkIndexes(configured)).containsExactly(0, 1, 2, 3);
            assertThat(other.getRequests()).isEmpty();
        }
    }

    /** Only the 16 uploads that start before the first timeout may go to the paused worker. */
    @Test
    void stopsSendingToAPausedWorker() throws IOException {
        FakeNode paused = cluster.addNode(request -> STORED);
        FakeNode healthy = cluster.addNode(request -> STORED);
        paused.pauseReplies();

        uploadChunks(createSession(paused), 50);

        assertThat(listChunkIndexes(healthy))
                .isEqualTo(IntStream.range(0, 50).boxed().toList());
        assertThat(paused.getRequests()).hasSizeBetween(1, 16);
    }

    /** No upload is answered until 16 are in flight, so the 4 uploads of full chunks would time out. */
    @Test
    void uploadsMoreChunksConcurrentlyIfTheyAreSmall() throws IOException {
        CountDownLatch inFlight = new CountDownLatch(16);
        FakeNode node = cluster.addNode(request -> {
            inFlight.countDown();
            inFlight.await();
            return STORED;
        });

        uploadChunks(createSession(), 16);

        assertThat(node.getRequests()).hasSize(16);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 32, 8192, 4",
        "1, 1, 8192, 16",
        "8, 32, 8192, 8",
        "400, 40, 8192, 16",
        "400, 17, 8192, 16",
        "400, 16, 8192, 32",
        "400, 1, 8192, 64",
        "400, 32, 256, 4",
        "400, 16, 1024, 16"
    })
    void limitsTheBytesInFlight(int endpointCount, long chunkMebibytes, long heapMebibytes, int expectedCount) {
        assertThat(ChunkUploader.computeUploadCount(endpointCount, chunkMebibytes << 20, heapMebibytes << 20))
                .isEqualTo(expectedCount);
    }

    private void uploadChunks(ImportSession session, int chunkCount) {
        try (ChunkUploader uploader = new ChunkUploader(cluster.createClient(), session, Float.BYTES)) {
            for (int index = 0; index < chunkCount; index++) {
                uploader.startUpload(index, null, FloatBuffer.allocate(1), null);
            }
            uploader.finishUploads();
        }
    }

    private static ImportSession createSession(FakeNode... workers) {
        return new ImportSession(
                9,
                1,
                true,
                List.of(),
                Stream.of(workers).map(FakeNode::getEndpoint).toList());
    }

    private static List<Integer> listChunkIndexes(FakeNode node) {
        return node.getRequests().stream()
                .map(request -> Integer.valueOf(request.line().replace("PUT /v1/imports/9/chunks/", "")))
                .sorted()
                .toList();
    }
}
