package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.client.FakeNode.Reply;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class DatasetImportTest {
    private static final int CHUNK_ROW_COUNT = 3;
    private static final ImportSession SESSION = new ImportSession(9, CHUNK_ROW_COUNT, true, List.of(), List.of());
    private static final ImportRequest REQUEST = new ImportRequest(2, 0);
    private static final Reply STORED = new Reply(200, "");

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    private final List<String> controlRequests = new CopyOnWriteArrayList<>();

    /** No upload is answered until four are in flight, so a sequential import would time out. */
    @Test
    void uploadsChunksInParallelThroughSeveralNodes() throws IOException {
        CountDownLatch inFlight = new CountDownLatch(4);
        SortedMap<String, byte[]> chunks = new ConcurrentSkipListMap<>();
        FakeNode.Handler uploadHandler = request -> {
            inFlight.countDown();
            inFlight.await();
            chunks.put(request.line(), request.body());
            return STORED;
        };
        addNode(uploadHandler);
        FakeNode secondNode = addNode(uploadHandler);
        ByteBuffer expectedBytes = ByteBuffer.allocate(20 * 2 * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);

        try (DatasetImport upload = DatasetImport.begin(cluster.createClient(), "prints", REQUEST)) {
            for (int rowCount : new int[] {1, 0, 11, 8}) {
                float[] values = new float[rowCount * 2 + 1];
                for (int index = 0; index < rowCount * 2; index++) {
                    values[index] = expectedBytes.position();
                    expectedBytes.putFloat(values[index]);
                }
                upload.addRows(values, rowCount);
            }
            upload.commitRows();
        }

        ByteArrayOutputStream uploadedBytes = new ByteArrayOutputStream();
        chunks.values().forEach(uploadedBytes::writeBytes);
        assertThat(uploadedBytes.toByteArray()).isEqualTo(expectedBytes.array());
        assertThat(secondNode.getRequests()).isNotEmpty();
        assertThat(controlRequests)
                .containsExactly("POST /v1/datasets/prints/imports", "POST /v1/imports/9/commit?chunk_count=7");
    }

    /**
     * The chunks outnumber the reused buffers, differ in size, and are large enough to be streamed. The first attempt of
     * each fails, so a retry must still find its rows in the buffer.
     */
    @Test
    void retriesSendTheSameRowsFromReusedBuffers() throws IOException {
        Map<String, byte[]> expectedChunks = new HashMap<>();
        Set<String> attemptedChunks = ConcurrentHashMap.newKeySet();
        FakeNode node = addNode(request ->
                attemptedChunks.add(request.line()) ? Reply.createError(ErrorCode.UNAVAILABLE, "busy") : STORED);
        SplittableRandom random = new SplittableRandom(1);

        try (ChunkUploader uploader =
                new ChunkUploader(cluster.createClient(), SESSION, ImportSession.MAX_CHUNK_BYTES / CHUNK_ROW_COUNT)) {
            for (int index = 0; index < 24; index++) {
                ByteBuffer rows = ByteBuffer.allocate(random.nextInt(1, 100_000) * Float.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN);
                while (rows.hasRemaining()) {
                    rows.putFloat(random.nextFloat());
                }
                expectedChunks.put("PUT /v1/imports/9/chunks/" + index, rows.array());
                uploader.startUpload(index, null, rows.flip().asFloatBuffer(), null);
            }
            uploader.finishUploads();
        }

        assertThat(attemptedChunks).isEqualTo(expectedChunks.keySet());
        assertThat(node.getRequests())
                .hasSize(2 * expectedChunks.size())
                .allSatisfy(request -> assertThat(request.body()).isEqualTo(expectedChunks.get(request.line())));
    }

    @Test
    void abortsAfterNonFiniteValue() throws IOException {
        addNode(request -> STORED);

        try (DatasetImport upload = DatasetImport.begin(cluster.createClient(), "prints", REQUEST)) {
            upload.addRows(new float[8], 4);
            assertThatThrownBy(() -> upload.addRows(new float[] {0, 0, 0, Float.NaN}, 2))
                    .hasMessageContaining("row 5");
            assertThatThrownBy(upload::commitRows).hasMessageContaining("row 5");
        }

        assertThat(controlRequests).containsExactly("POST /v1/datasets/prints/imports", "DELETE /v1/imports/9");
    }

    @Test
    void abortsAfterRefusedChunk() throws IOException {
        addNode(request -> request.line().endsWith("/1") ? Reply.createError(ErrorCode.CONFLICT, "expired") : STORED);

        try (DatasetImport upload = DatasetImport.begin(cluster.createClient(), "prints", REQUEST)) {
            upload.addRows(new float[8], 4);
            assertThatThrownBy(upload::commitRows).hasMessage("expired");
        }

        assertThat(controlRequests).containsExactly("POST /v1/datasets/prints/imports", "DELETE /v1/imports/9");
    }

    @Test
    void refusalCountsRowsFromTheStartOfTheImport() throws IOException {
        addNode(request -> request.line().endsWith("/1/labels")
                ? Reply.createError(ErrorCode.INVALID_REQUEST, "label 2 of chunk 1 has 1025 bytes")
                : STORED);

        try (DatasetImport upload = DatasetImport.begin(cluster.createClient(), "prints", REQUEST)) {
            assertThatThrownBy(() -> {
                        upload.addRows(
                                new float[12],
                                6,
                                new ChunkColumns(List.of("a", "b", "c", "d", "e", "f".repeat(1025)), null));
                        upload.commitRows();
                    })
                    .hasMessage("label 5 of the import has 1025 bytes");
        }
    }

    private FakeNode addNode(FakeNode.Handler uploadHandler) throws IOException {
        return cluster.addNode(request -> {
            if (request.line().startsWith("PUT")) {
                return uploadHandler.handleRequest(request);
            }
            controlRequests.add(request.line());
            return Reply.createSuccess(
                    request.line().endsWith("/imports")
                            ? SESSION
                            : new DatasetStatus("prints", 2, 0, 2, List.of(), false, List.of(), 1, 1));
        });
    }
}
