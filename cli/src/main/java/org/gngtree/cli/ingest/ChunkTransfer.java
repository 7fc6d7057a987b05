package org.gngtree.cli.ingest;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ProgressBar;
import org.gngtree.client.ChunkUploader;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/** Stores the chunks that an open import lacks. Both ways cut the files alike, so one can resume the other. */
final class ChunkTransfer {
    /** An import shorter than this shows no progress. */
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    private final GngTreeClient client;
    private final Console console;
    private final ImportSession session;
    private final List<VectorFile> files;
    private final List<String> names;
    private final List<FileChunks> plan;

    ChunkTransfer(
            GngTreeClient client, Console console, ImportSession session, List<VectorFile> files, List<String> names) {
        this.client = client;
        this.console = console;
        this.session = session;
        this.files = files;
        this.names = names;
        plan = FileChunks.planChunks(files.stream().map(VectorFile::rowCount).toList(), session.maxChunkRowCount());
    }

    int getChunkCount() {
        return plan.getLast().getEndIndex();
    }

    /** Returns null if {@code chunk} has neither labels nor attributes. */
    private static @Nullable ChunkColumns viewColumns(DatasetSchema schema, FileChunks.Chunk chunk) {
        if (chunk.labels().isEmpty() && chunk.attributes().isEmpty()) {
            return null;
        }
        Map<String, List<@Nullable Object>> attributes = new LinkedHashMap<>();
        for (AttributeColumn column : chunk.attributes()) {
            attributes.put(schema.attributeColumns().get(attributes.size()).name(), column.viewValues());
        }
        return new ChunkColumns(
                chunk.labels().isEmpty() ? null : chunk.labels(), attributes.isEmpty() ? null : attributes);
    }

    /** Reads the files in this process. */
    void uploadChunks() throws IOException {
        Set<Integer> storedIndexes = Set.copyOf(session.storedChunkIndexes());
        int dimension = files.getFirst().dimension();
        long maxFileRowCount =
                files.stream().mapToLong(VectorFile::rowCount).max().orElseThrow();
        float[] values = new float[(int) Math.min(maxFileRowCount, session.maxChunkRowCount()) * dimension];
        DatasetSchema schema = files.getFirst().getSchema();
        boolean hasColumns =
                schema.labelColumn() != null || !schema.attributeColumns().isEmpty();
        int maxRowBytes = dimension * Float.BYTES + (hasColumns ? ChunkColumns.MAX_LABEL_BYTES : 0);

        long startNanos = System.nanoTime();
        try (ChunkUploader uploader = new ChunkUploader(client, session, maxRowBytes);
                ProgressBar progressBar = console.startProgressBar("import")) {
            for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
                FileChunks chunks = plan.get(fileIndex);
                try (VectorFile.RowCursor cursor = files.get(fileIndex).openCursor()) {
                    for (int index : chunks.listMissingIndexes(storedIndexes)) {
                        FileChunks.Chunk chunk = chunks.readChunk(cursor, index, ChunkColumns.MAX_LABEL_BYTES, values);
                        FloatBuffer rows = FloatBuffer.wrap(values, 0, chunks.getRowCount(index) * dimension);
                        uploader.startUpload(index, names.get(fileIndex), rows, viewColumns(schema, chunk));
                        if (System.nanoTime() - startNanos > PROGRESS_INTERVAL.toNanos()) {
                            reportProgress(progressBar, index);
                        }
                    }
                }
            }
            uploader.finishUploads();
        }
    }

    /** Has the workers read the files. {@code readSession} returns the current state of the import. */
    void loadOnWorkers(LoadRequest.@Nullable S3Settings s3, Supplier<ImportSession> readSession) throws IOException {
        LoadRequest request = createLoadRequest(s3);
        CompletableFuture<Void> load =
                CompletableFuture.runAsync(() -> client.loadFiles(session.id(), request), Thread::startVirtualThread);
        try (ProgressBar progressBar = console.startProgressBar("import")) {
            while (!awaitLoad(load)) {
                reportProgress(
                        progressBar, readSession.get().storedChunkIndexes().size());
            }
        }
    }

    private LoadRequest createLoadRequest(LoadRequest.@Nullable S3Settings s3) {
        ReadOptions options = files.getFirst().options();
        List<LoadRequest.SourceFile> sources = new ArrayList<>();
        for (int index = 0; index < files.size(); index++) {
            InputFile input = files.get(index).input();
            sources.add(new LoadRequest.SourceFile(
                    names.get(index),
                    input.getAbsoluteLocation(),
                    input.getRevision(),
                    files.get(index).rowCount()));
        }
        return new LoadRequest(
                sources,
                options.vectorColumns(),
                options.ignoredColumns(),
                options.labelColumn(),
                options.hasHeader(),
                options.hasDecimalComma(),
                s3,
                options.hasQuotes(),
                options.normalizes(),
                options.allowsRounding(),
                options.columnMap(),
                options.separator(),
                options.hasUnitsRow(),
                options.allowsIntegerColumns(),
                options.attributeColumns(),
                options.parsesValues());
    }

    private static boolean awaitLoad(CompletableFuture<Void> load) throws IOException {
        try {
            load.get(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException exception) {
            return false;
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof ApiException failure ? failure : new IllegalStateException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the import was interrupted");
        }
    }

    private void reportProgress(ProgressBar progressBar, int finishedCount) {
        progressBar.updateProgress((double) finishedCount / getChunkCount(), getChunkCount() + " chunks");
    }
}
