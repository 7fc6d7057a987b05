package org.gngtree.client;

import java.nio.FloatBuffer;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;

/**
 * Streams rows into a dataset: all of them at {@link #commitRows}, or none. Closing an uncommitted import aborts it.
 * If this process ends first, its keepalives stop and the cluster aborts the import. Not thread-safe.
 *
 * <p>Up to 512 MiB of chunks are uploaded at a time: see {@link ChunkUploader}.
 *
 * {@snippet :
 * try (DatasetImport rows = DatasetImport.begin(client, "prints", new ImportRequest(64, rowCount))) {
 *     rows.addRows(values, rowCount);
 *     DatasetStatus status = rows.commitRows();
 * }
 * }
 */
public final class DatasetImport implements AutoCloseable {
    private static final Pattern CHUNK_ROW = Pattern.compile("(\\d{1,9}) of chunk (\\d{1,9})\\b");

    private final GngTreeClient client;
    private final ImportSession session;
    private final int dimension;
    private final ChunkUploader uploader;
    private final FloatBuffer chunk;
    private final ColumnBuffer chunkColumns;
    private final ScheduledExecutorService keepaliveTimer =
            Executors.newSingleThreadScheduledExecutor(ChunkUploader::createUploadThread);

    private long addedRowCount;
    private int chunkCount;
    private boolean isFinished;
    private boolean committed;

    private DatasetImport(GngTreeClient client, ImportSession session, DatasetSchema schema) {
        this.client = client;
        this.session = session;
        dimension = schema.dimension();
        chunkColumns = new ColumnBuffer(schema);
        int maxColumnBytes =
                schema.labelColumn() == null && schema.attributeColumns().isEmpty() ? 0 : ChunkColumns.MAX_LABEL_BYTES;
        uploader = new ChunkUploader(
                client,
                session,
                dimension * Float.BYTES + maxColumnBytes,
                error -> renumberRow(error, session.maxChunkRowCount()));
        chunk = FloatBuffer.allocate(session.maxChunkRowCount() * dimension);
    }

    /** Opens an import that creates {@code dataset} or appends to it. */
    public static DatasetImport begin(GngTreeClient client, String dataset, ImportRequest request) {
        String key = UUID.randomUUID().toString();
        Supplier<ImportSession> sendRequest = () -> client.beginImport(dataset, request.withResumable(false), key);
        DatasetImport rows = new DatasetImport(client, sendRequest.get(), request.getSchema());
        rows.scheduleKeepalive(sendRequest);
        return rows;
    }

    /**
     * Copies the first {@code rowCount} rows of the row-major array {@code values}, and blocks while all uploaders are
     * busy.
     *
     * @throws ApiException if a value is not finite, or an earlier upload failed
     * @throws IllegalStateException after {@link #commitRows} or {@link #close}
     */
    public void addRows(float[] values, int rowCount) {
        addRows(values, rowCount, new ChunkColumns(null, null));
    }

    /** Like {@link #addRows(float[], int)}, with the rows' labels, if any, and every attribute column of the import's schema. */
    public void addRows(float[] values, int rowCount, ChunkColumns columns) {
        if (isFinished) {
            throw new IllegalStateException("import " + session.id() + " takes no rows after commitRows or close");
        }
        int valueCount = Math.multiplyExact(rowCount, dimension);
        ChunkColumns converted = chunkColumns.convertColumns(columns, rowCount);
        checkValues(values, valueCount);
        int offset = 0;
        while (offset < valueCount) {
            int copiedCount = Math.min(valueCount - offset, chunk.remaining());
            chunk.put(values, offset, copiedCount);
            chunkColumns.addRows(converted, offset / dimension, (offset + copiedCount) / dimension);
            offset += copiedCount;
            if (!chunk.hasRemaining()) {
                startUpload();
            }
        }
        addedRowCount += rowCount;
    }

    /** Waits for the uploads and appends all rows to the dataset atomically. With {@link ImportRequest#replaceBy}, no later request sees the replaced ones. */
    public DatasetStatus commitRows() {
        isFinished = true;
        if (chunk.position() > 0) {
            startUpload();
        }
        uploader.finishUploads();
        DatasetStatus status = client.commitImport(session.id(), chunkCount);
        committed = true;
        keepaliveTimer.shutdownNow();
        client.awaitReplacement(status);
        return status;
    }

    @Override
    public void close() {
        isFinished = true;
        keepaliveTimer.shutdownNow();
        uploader.close();
        if (!committed) {
            client.abortImport(session.id());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure that persists fails the next upload or the commit.
    private void scheduleKeepalive(Supplier<ImportSession> sendRequest) {
        keepaliveTimer.schedule(
                () -> {
                    scheduleKeepalive(sendRequest);
                    return sendRequest.get();
                },
                ImportRequest.KEEPALIVE_INTERVAL.toSeconds(),
                TimeUnit.SECONDS);
    }

    private void checkValues(float[] values, int valueCount) {
        for (int index = 0; index < valueCount; index++) {
            if (!Float.isFinite(values[index])) {
                uploader.recordFailure(new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "row " + (addedRowCount + index / dimension) + " of the import has the value " + values[index]
                                + "; every value must be finite"));
                break;
            }
        }
        uploader.throwFirstFailure();
    }

    /** The cluster counts rows from the start of their chunk, which the caller does not know. */
    private static ApiException renumberRow(ApiException error, int chunkRowCount) {
        Matcher matcher = CHUNK_ROW.matcher(String.valueOf(error.getMessage()));
        if (error.getCode() != ErrorCode.INVALID_REQUEST || !matcher.find()) {
            return error;
        }
        long row = Long.parseLong(matcher.group(2)) * chunkRowCount + Long.parseLong(matcher.group(1));
        return new ApiException(error.getCode(), matcher.replaceFirst(row + " of the import"), error);
    }

    private void startUpload() {
        uploader.startUpload(chunkCount++, null, chunk.flip(), chunkColumns.takeColumns());
        chunk.clear();
    }
}
