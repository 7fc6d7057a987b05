package org.gngtree.client;

import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the chunks of an open import, 4 to 64 at a time. A chunk goes to the worker that stores it if that is one of
 * the client's endpoints, and otherwise through any endpoint, which forwards it. See journal/input-formats.md.
 *
 * <p>Closing it cancels the uploads and leaves the import open. Not thread-safe.
 */
public final class ChunkUploader implements AutoCloseable {
    private static final int MIN_FULL_CHUNK_COUNT = 4;
    private static final int MAX_FULL_CHUNK_COUNT = 16;
    private static final int MAX_UPLOADS_PER_FULL_CHUNK = 4;

    private final long importId;
    private final UnaryOperator<ApiException> errorMapper;
    private final List<String> chunkEndpoints;

    /** One view per endpoint. After a failure it stays with another endpoint, so a paused worker costs one timeout. */
    private final Map<String, GngTreeClient> endpointClients = new HashMap<>();

    private final ExecutorService executor = Executors.newCachedThreadPool(ChunkUploader::createUploadThread);
    private final BlockingQueue<Slot> idleSlots = new LinkedBlockingQueue<>();
    private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();

    /** The default endpoint and the buffer of one upload. A new buffer per chunk would make the heap grow to its limit. */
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

    /** Creates an uploader for {@code session}. {@code maxRowBytes} limits the size of a row's values, label and attributes. */
    public ChunkUploader(GngTreeClient client, ImportSession session, int maxRowBytes) {
        this(client, session, maxRowBytes, UnaryOperator.identity());
    }

    /** Like the public constructor. The error of a refused upload passes through {@code errorMapper}. */
    ChunkUploader(
            GngTreeClient client, ImportSession session, int maxRowBytes, UnaryOperator<ApiException> errorMapper) {
        this.errorMapper = errorMapper;
        importId = session.id();
        chunkEndpoints = session.chunkEndpoints().stream()
                .map(ChunkUploader::normalizeEndpoint)
                .toList();
        List<URI> endpoints = client.getEndpoints();
        for (int index = 0; index < endpoints.size(); index++) {
            endpointClients.put(normalizeEndpoint(endpoints.get(index).toString()), client.createView(index));
        }
        long maxChunkBytes = (long) session.maxChunkRowCount() * maxRowBytes;
        int uploadCount = computeUploadCount(
                endpoints.size(), maxChunkBytes, Runtime.getRuntime().maxMemory());
        for (int index = 0; index < uploadCount; index++) {
            idleSlots.add(new Slot(client.createView(index)));
        }
    }

    /**
     * Returns the number of concurrent uploads. An upload spends most of its time waiting for the replicas, so the rate
     * grows with this number. The chunks take 32 MiB per endpoint, which every node admits, and a quarter of the heap at
     * most, but 128 to 512 MiB in any case.
     */
    static int computeUploadCount(int endpointCount, long maxChunkBytes, long heapBytes) {
        long affordableCount = heapBytes / 4 / ImportSession.MAX_CHUNK_BYTES;
        int fullChunkCount =
                clampCount(Math.min(endpointCount, affordableCount), MIN_FULL_CHUNK_COUNT, MAX_FULL_CHUNK_COUNT);
        return fullChunkCount
                * clampCount(ImportSession.MAX_CHUNK_BYTES / maxChunkBytes, 1, MAX_UPLOADS_PER_FULL_CHUNK);
    }

    private static int clampCount(long count, int min, int max) {
        return (int) Math.max(min, Math.min(count, max));
    }

    /**
     * Copies {@code values} and starts their upload, after waiting for a free connection. The columns, unless null, are
     * stored first, so a chunk that the import lists as stored has them.
     *
     * @throws ApiException if an earlier upload failed
     */
    public void startUpload(
            int chunkIndex, @Nullable String fileName, FloatBuffer values, @Nullable ChunkColumns columns) {
        Slot slot = takeSlot();
        int byteCount = slot.encodeValues(values);
        GngTreeClient client = selectClient(chunkIndex, slot);
        executor.execute(() -> {
            try {
                if (columns != null) {
                    client.uploadColumns(importId, chunkIndex, columns);
                }
                client.getConnection().uploadChunk(importId, chunkIndex, fileName, slot.buffer, byteCount);
            } catch (ApiException error) {
                recordFailure(errorMapper.apply(error));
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
        awaitUploads();
        throwFirstFailure();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        awaitUploads();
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

    static Thread createUploadThread(Runnable task) {
        Thread thread = new Thread(task, "gngtree-upload");
        thread.setDaemon(true);
        return thread;
    }

    /** An interrupt cancels the uploads and is recorded as their failure. */
    private void awaitUploads() {
        executor.shutdown();
        try {
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            executor.shutdownNow();
            recordInterrupt(exception);
        }
    }

    private ApiException recordInterrupt(InterruptedException exception) {
        Thread.currentThread().interrupt();
        ApiException failure = new ApiException(ErrorCode.UNAVAILABLE, "the import was interrupted", exception);
        recordFailure(failure);
        return failure;
    }

    private GngTreeClient selectClient(int chunkIndex, Slot slot) {
        if (chunkEndpoints.isEmpty()) {
            return slot.client;
        }
        String endpoint = chunkEndpoints.get(ImportSession.selectWorkerIndex(chunkIndex, chunkEndpoints.size()));
        return endpointClients.getOrDefault(endpoint, slot.client);
    }

    private static String normalizeEndpoint(String endpoint) {
        return endpoint.toLowerCase(Locale.ROOT);
    }

    private Slot takeSlot() {
        try {
            throwFirstFailure();
            Slot slot = idleSlots.take();
            throwFirstFailure();
            return slot;
        } catch (InterruptedException exception) {
            throw recordInterrupt(exception);
        }
    }
}
