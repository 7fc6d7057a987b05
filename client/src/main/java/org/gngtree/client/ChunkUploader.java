package org.gngtree.client;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the chunks of an open import, four to sixteen at a time, each through another endpoint if there are several.
 * Closing it cancels the uploads and leaves the import open. Not thread-safe.
 */
public final class ChunkUploader implements AutoCloseable {
    private static final int MIN_UPLOAD_COUNT = 4;
    private static final int MAX_UPLOAD_COUNT = 16;

    private final long importId;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final BlockingQueue<Slot> idleSlots = new ArrayBlockingQueue<>(MAX_UPLOAD_COUNT);
    private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();

    /** The endpoint and the buffer of one upload. A new buffer per chunk would make the heap grow to its limit. */
    private static final class Slot {
        private final GngTreeClient client;
        private byte[] buffer = new byte[0];

        Slot(GngTreeClient client) {
            this.client = client;
        }

        /** Stores {@code values} at the start of the buffer, and returns their size in bytes. */
        int encodeValues(FloatBuffer values) {
            int byteCount = values.remaining() * Float.BYTES;
            if (buffer.length < byteCount) {
                buffer = new byte[byteCount];
            }
            ByteBuffer.wrap(buffer)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .put(values);
            return byteCount;
        }
    }

    public ChunkUploader(GngTreeClient client, long importId) {
        this.importId = importId;
        // An endpoint sends each chunk on to its replicas, so the rate grows with the endpoints. Chunks take at most a
        // quarter of the heap.
        long affordableCount = Runtime.getRuntime().maxMemory() / 4 / ImportSession.MAX_CHUNK_BYTES;
        int uploadCount =
                Math.clamp(Math.min(client.getEndpointCount(), affordableCount), MIN_UPLOAD_COUNT, MAX_UPLOAD_COUNT);
        for (int index = 0; index < uploadCount; index++) {
            idleSlots.add(new Slot(client.createView(index)));
        }
    }

    /**
     * Copies {@code values} and starts their upload, after waiting for a free connection. The labels, unless empty, are
     * stored first, so a chunk that the import lists as stored has them.
     *
     * @throws ApiException if an earlier upload failed
     */
    public void startUpload(int chunkIndex, @Nullable String fileName, FloatBuffer values, List<String> labels) {
        Slot slot = takeSlot();
        int byteCount = slot.encodeValues(values);
        executor.execute(() -> {
            try {
                if (!labels.isEmpty()) {
                    slot.client.uploadLabels(importId, chunkIndex, labels);
                }
                slot.client.uploadChunk(importId, chunkIndex, fileName, slot.buffer, byteCount);
            } catch (RuntimeException exception) {
                recordFailure(exception);
            } catch (Error error) {
                recordFailure(
                        new IllegalStateException("the upload of chunk " + chunkIndex + " failed: " + error, error));
            } finally {
                // A cancelled attempt may still read the buffer. It is overwritten only if no failure was recorded, and
                // then the chunk is stored, so the cluster refuses other contents for its index.
                idleSlots.add(slot);
            }
        });
    }

    /** Waits for all uploads and throws the first failure. No upload can start afterwards. */
    public void finishUploads() {
        executor.close();
        throwFirstFailure();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    void recordFailure(RuntimeException failure) {
        firstFailure.compareAndSet(null, failure);
    }

    void throwFirstFailure() {
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    private Slot takeSlot() {
        try {
            throwFirstFailure();
            Slot slot = idleSlots.take();
            throwFirstFailure();
            return slot;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            ApiException failure = new ApiException(ErrorCode.UNAVAILABLE, "the import was interrupted", exception);
            recordFailure(failure);
            throw failure;
        }
    }
}
