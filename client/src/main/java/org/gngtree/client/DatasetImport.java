package org.gngtree.client;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;

/**
 * Streams rows into a dataset: all of them at {@link #commitRows}, or none. Closing an uncommitted import aborts it.
 * Not thread-safe.
 *
 * <p>Up to four chunks of at most 32 MiB are uploaded at a time, each through another endpoint if there are several.
 *
 * {@snippet :
 * try (DatasetImport rows = DatasetImport.begin(client, "prints", new ImportRequest(64, rowCount))) {
 *     rows.addRows(values, rowCount);
 *     DatasetStatus status = rows.commitRows();
 * }
 * }
 */
public final class DatasetImport implements AutoCloseable {
    private static final int PARALLEL_UPLOAD_COUNT = 4;

    private final ClusterApi client;
    private final ImportSession session;
    private final int dimension;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final BlockingQueue<ClusterApi> idleUploaders = new ArrayBlockingQueue<>(PARALLEL_UPLOAD_COUNT);
    private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
    private final ByteBuffer chunk;
    private long addedRowCount;
    private int chunkCount;
    private boolean committed;

    private DatasetImport(GngTreeClient client, ImportSession session, int dimension) {
        this.client = client;
        this.session = session;
        this.dimension = dimension;
        chunk = ByteBuffer.allocate(session.maxChunkRowCount() * dimension * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < PARALLEL_UPLOAD_COUNT; index++) {
            idleUploaders.add(client.withFirstEndpoint(index));
        }
    }

    /** Opens an import that creates {@code dataset} or appends to it. */
    public static DatasetImport begin(GngTreeClient client, String dataset, ImportRequest request) {
        return new DatasetImport(client, client.beginImport(dataset, request, null), request.dimension());
    }

    /**
     * Copies the first {@code rowCount} rows of the row-major array {@code values}, and blocks while all uploaders are
     * busy.
     *
     * @throws ApiException if a value is not finite, or an earlier upload failed
     */
    public void addRows(float[] values, int rowCount) {
        int valueCount = Math.multiplyExact(rowCount, dimension);
        checkValues(values, valueCount);
        int offset = 0;
        while (offset < valueCount) {
            int copiedCount = Math.min(valueCount - offset, chunk.remaining() / Float.BYTES);
            chunk.asFloatBuffer().put(values, offset, copiedCount);
            chunk.position(chunk.position() + copiedCount * Float.BYTES);
            offset += copiedCount;
            if (!chunk.hasRemaining()) {
                startUpload();
            }
        }
        addedRowCount += rowCount;
    }

    /** Waits for the uploads and appends all rows to the dataset atomically. */
    public DatasetStatus commitRows() {
        if (chunk.position() > 0) {
            startUpload();
        }
        executor.close();
        throwFirstFailure();
        DatasetStatus status = client.commitImport(session.id(), chunkCount);
        committed = true;
        return status;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        if (!committed) {
            client.abortImport(session.id());
        }
    }

    private void checkValues(float[] values, int valueCount) {
        for (int index = 0; index < valueCount; index++) {
            if (!Float.isFinite(values[index])) {
                firstFailure.compareAndSet(
                        null,
                        new ApiException(
                                ErrorCode.INVALID_REQUEST,
                                "row " + (addedRowCount + index / dimension) + " of the import has the value "
                                        + values[index] + "; every value must be finite"));
                break;
            }
        }
        throwFirstFailure();
    }

    private void startUpload() {
        ClusterApi uploader = takeUploader();
        byte[] rows = Arrays.copyOf(chunk.array(), chunk.position());
        chunk.clear();
        int chunkIndex = chunkCount++;
        executor.execute(() -> {
            try {
                uploader.uploadChunk(session.id(), chunkIndex, null, rows);
            } catch (RuntimeException exception) {
                firstFailure.compareAndSet(null, exception);
            } finally {
                idleUploaders.add(uploader);
            }
        });
    }

    private ClusterApi takeUploader() {
        try {
            ClusterApi uploader = idleUploaders.take();
            throwFirstFailure();
            return uploader;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            ApiException failure = new ApiException(ErrorCode.UNAVAILABLE, "the import was interrupted", exception);
            firstFailure.compareAndSet(null, failure);
            throw failure;
        }
    }

    private void throwFirstFailure() {
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }
}
