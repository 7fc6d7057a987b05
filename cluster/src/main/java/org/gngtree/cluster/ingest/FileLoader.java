package org.gngtree.cluster.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.gngtree.cluster.catalog.SourceRevision;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.column.ColumnEncoder;
import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.column.ColumnUpload;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/**
 * Reads input files on the workers. A task is one chunk of a format with random access, or else a whole file. Workers
 * record each chunk themselves, so a repeated task or request continues with the missing ones.
 */
public final class FileLoader {
    private static final RpcMethod<Task, Boolean> LOAD = RpcMethod.define(
            "chunk.load", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Task.class, Boolean.class);

    /** The previous range of an S3 object, and the next one while it is received. */
    private static final int READ_BUFFER_BYTES = 24 << 20;

    /** The strings, the buffer that encodes them, and its result. */
    private static final int LABEL_COPY_COUNT = 3;

    private final NodeContext node;
    private final ImportService imports;
    private final SourceReader sources;
    private final LoadSchemas schemas;
    private final ChunkWriter chunkWriter;
    private final ColumnFileStore columnStore;

    FileLoader(
            NodeContext node,
            ImportService imports,
            SourceReader sources,
            ChunkWriter chunkWriter,
            ColumnFileStore columnStore) {
        this.node = node;
        this.imports = imports;
        this.sources = sources;
        this.chunkWriter = chunkWriter;
        this.columnStore = columnStore;
        // Limits the open files and the threads that parse them.
        Semaphore permits = new Semaphore(node.getTaskSlotCount(), true);

        node.rpc().registerHandler(LOAD, task -> Tasks.runWithPermit(permits, () -> runTask(task)));
        schemas = new LoadSchemas(node, sources, permits);
        WorkerLossLimit.registerProbe(node);
    }

    /** Has the workers store the chunks that the import lacks. Runs on the node that receives the request. */
    public void loadFiles(ClientRequest clientRequest, long importId, LoadRequest request) {
        imports.runRecordingRefusal(clientRequest, () -> {
            dispatchTasks(clientRequest, importId, request);
            return true;
        });
    }

    private void dispatchTasks(ClientRequest clientRequest, long importId, LoadRequest request) {
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireImport(importId));
        Import openImport = catalog.requireOpenImport(importId);
        checkFiles(openImport, request);
        boolean isNormalized = openImport.getSchema().normalized();
        if (isNormalized != Boolean.TRUE.equals(request.normalize())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "normalize must be " + isNormalized + ", because import " + importId
                            + " was opened with normalized: " + isNormalized);
        }
        ReadOptions options = schemas.declareSchema(clientRequest, catalog, openImport, request);
        List<Task> tasks = createTasks(clientRequest, node.getCatalog().revision(), openImport, request, options);
        WorkerLossLimit.runTasks(
                node, importId, LOAD, tasks, task -> task.file().location());
    }

    private static void checkFiles(Import openImport, LoadRequest request) {
        Arguments.checkRange(
                "the file count",
                Arguments.checkPresent("files", request.files()).size(),
                1,
                ImportRequest.MAX_FILE_COUNT);
        long chunkCount = 0;
        for (LoadRequest.SourceFile file : request.files()) {
            ImportLimits.checkFileName(
                    Arguments.checkPresent("each of files", file).name());
            Arguments.checkPresent("location", file.location());
            Arguments.checkRange(
                    "row_count",
                    file.rowCount(),
                    0,
                    (ImportLimits.MAX_CHUNK_COUNT - chunkCount) * openImport.maxChunkRowCount());
            chunkCount += Math.ceilDiv(file.rowCount(), openImport.maxChunkRowCount());
        }
        ImportLimits.reserveTaskMemory(chunkCount);
    }

    private static List<Task> createTasks(
            ClientRequest clientRequest, long revision, Import openImport, LoadRequest request, ReadOptions options) {
        S3Access s3Access = SourceReader.convertSettings(request.s3());
        List<FileChunks> plan = FileChunks.planChunks(
                request.files().stream().map(LoadRequest.SourceFile::rowCount).toList(), openImport.maxChunkRowCount());

        ReadOptions laterOptions = options.toBuilder().setIsFirstFile(false).build();
        List<Task> tasks = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < plan.size(); fileIndex++) {
            LoadRequest.SourceFile file = request.files().get(fileIndex);
            FileChunks chunks = plan.get(fileIndex);
            List<Integer> missingIndexes =
                    chunks.listMissingIndexes(openImport.chunks().keySet());
            checkStoredChunks(openImport, file, chunks);
            for (List<Integer> indexes : groupIndexes(file, chunks, missingIndexes)) {
                tasks.add(new Task(
                        clientRequest,
                        revision,
                        openImport.id(),
                        file,
                        fileIndex == 0 ? options : laterOptions,
                        s3Access,
                        chunks,
                        indexes));
            }
        }
        return tasks;
    }

    /** Returns the chunk indexes of each task of {@code file}. A task without indexes only verifies the row count. */
    private static List<List<Integer>> groupIndexes(
            LoadRequest.SourceFile file, FileChunks chunks, List<Integer> missingIndexes) {
        // The task that stored a short last chunk has verified the count, whereas further rows can follow a full one.
        boolean needsVerification =
                file.rowCount() % chunks.chunkRowCount() == 0 && !missingIndexes.contains(chunks.getEndIndex() - 1);
        List<List<Integer>> groups = new ArrayList<>(needsVerification ? List.of(List.of()) : List.of());
        missingIndexes.stream()
                .gather(Gatherers.windowFixed(hasRandomAccess(file) ? 1 : Math.max(1, missingIndexes.size())))
                .forEach(groups::add);
        return groups;
    }

    /** Refuses a repeated load that cuts the files differently, since it would keep the chunks of the earlier one. */
    private static void checkStoredChunks(Import openImport, LoadRequest.SourceFile file, FileChunks chunks) {
        for (int index = chunks.firstIndex(); index < chunks.getEndIndex(); index++) {
            Import.Part stored = openImport.chunks().get(index);
            if (stored != null
                    && (stored.rowCount() != chunks.getRowCount(index)
                            || !file.name().equals(stored.fileName()))) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "chunk " + index + " of import " + openImport.id()
                                + " is already stored for another name or row_count than that of " + file.name()
                                + "; abort the import");
            }
        }
    }

    private static boolean hasRandomAccess(LoadRequest.SourceFile file) {
        return VectorFormat.findFormat(file.location())
                .filter(VectorFormat::hasRandomAccess)
                .isPresent();
    }

    private boolean runTask(Task task) {
        int dimension = node.catalogClient()
                .awaitRevision(task.revision())
                .requireOpenImport(task.importId())
                .dimension();
        LoadRequest.SourceFile file = task.file();
        InputFile input = sources.describeFile(file.location(), file.revision(), task.s3Access());
        DecoderLimit limit = sources.createDecoderLimit();
        long decoderBytes = sources.estimateDecoderBytes(input, task.options(), limit);
        VectorFile vectorFile = new VectorFile(input, task.options(), file.rowCount(), List.of());
        long maxChunkBytes = task.chunkIndexes().stream()
                .mapToLong(index ->
                        estimateChunkBytes(task.chunks().getRowCount(index), dimension, /* hasColumns= */ true))
                .max()
                .orElse(0);
        try (MemoryBudget.Reservation reservation =
                        node.memory().reserveTaskBytes(MemoryPool.DECODERS, decoderBytes, maxChunkBytes);
                VectorFile.RowCursor cursor = sources.runRead(
                        () -> vectorFile.openCursor(limit.withReserver(reservation::tryGrowWithinTotal)))) {
            if (task.chunkIndexes().isEmpty()) {
                checkRowCount(cursor);
            }
            for (int index : task.chunkIndexes()) {
                Import openImport = node.getCatalog().requireOpenImport(task.importId());
                if (!openImport.chunks().containsKey(index)) {
                    loadChunk(task, cursor, index, dimension);
                } else if (index == task.chunks().getEndIndex() - 1) {
                    // Another load has stored the chunk, unknown to the node that planned this one.
                    checkStoredChunks(openImport, file, task.chunks());
                    checkRowCount(cursor);
                }
            }
            return true;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void checkRowCount(VectorFile.RowCursor cursor) {
        sources.runRead(() -> {
            cursor.checkRowCount();
            return true;
        });
    }

    private void loadChunk(Task task, VectorFile.RowCursor cursor, int index, int dimension) {
        int rowCount = task.chunks().getRowCount(index);
        long rowBytes = (long) rowCount * dimension * Float.BYTES;
        DatasetSchema schema = cursor.getFile().getSchema();
        boolean hasColumns =
                schema.labelColumn() != null || !schema.attributeColumns().isEmpty();
        try (MemoryBudget.Reservation reservation =
                node.memory().reserveBytes(MemoryPool.IMPORTS, estimateChunkBytes(rowCount, dimension, hasColumns))) {
            FileChunks.Chunk chunk = sources.runRead(() -> readChunk(task, cursor, index));
            reservation.forceResize(rowBytes
                    + LABEL_COPY_COUNT
                            * (chunk.labels().stream().mapToLong(String::length).sum()
                                    + chunk.attributes().stream()
                                            .mapToLong(AttributeColumn::countBytes)
                                            .sum()));
            storeChunk(task, cursor.getFile(), index, chunk, rowCount);
        }
    }

    private static long estimateChunkBytes(long rowCount, int dimension, boolean hasColumns) {
        long maxColumnBytes =
                hasColumns ? Math.min(rowCount * ChunkColumns.MAX_LABEL_BYTES, ImportSession.MAX_CHUNK_BYTES) : 0;
        return READ_BUFFER_BYTES + rowCount * dimension * Float.BYTES + LABEL_COPY_COUNT * maxColumnBytes;
    }

    /** The client may not have inspected the file, so its last chunk is not stored before its end is checked. */
    private static FileChunks.Chunk readChunk(Task task, VectorFile.RowCursor cursor, int index) throws IOException {
        if (hasRandomAccess(task.file())) {
            cursor.checkRowCount();
        }
        FileChunks.Chunk chunk = task.chunks().readChunk(cursor, index, ChunkColumns.MAX_LABEL_BYTES);
        if (index == task.chunks().getEndIndex() - 1) {
            cursor.checkRowCount();
        }
        return chunk;
    }

    private static ColumnSet encodeColumns(DatasetSchema schema, int index, FileChunks.Chunk chunk) {
        ColumnEncoder encoder = new ColumnEncoder(index);
        if (!chunk.labels().isEmpty()) {
            encoder.addLabels(chunk.labels());
        }
        for (int column = 0; column < chunk.attributes().size(); column++) {
            encoder.addAttribute(
                    schema.attributeColumns().get(column), chunk.attributes().get(column));
        }
        return encoder.buildColumns();
    }

    /** Each task opens its file anew, so without the client's revision only the commit can tell that all have read the same one. */
    private @Nullable SourceRevision findSourceRevision(Task task, InputFile input) {
        return task.file().revision() == null && node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                ? new SourceRevision(task.file().location(), input.getPortableRevision())
                : null;
    }

    private void storeChunk(Task task, VectorFile source, int index, FileChunks.Chunk chunk, int rowCount) {
        DatasetSchema schema = source.getSchema();
        List<StoredChunk> stored = new ArrayList<>();
        if (!chunk.labels().isEmpty() || !chunk.attributes().isEmpty()) {
            ColumnSet columns =
                    node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> encodeColumns(schema, index, chunk));
            ColumnUpload upload = node.scheduler()
                    .runWork(
                            Scheduler.WorkClass.BACKGROUND,
                            () -> ColumnUpload.encodeFile(task.importId(), index, columns));
            stored.add(columnStore
                    .storeColumns(task.revision(), upload)
                    .withDigest(node.scheduler()
                            .runWork(Scheduler.WorkClass.BACKGROUND, () -> SequenceDigest.digestColumns(columns))));
        }
        ChunkWriter.Target target = new ChunkWriter.Target(task.revision(), task.importId(), index, rowCount);
        stored.add(chunkWriter
                .storeChunk(target, chunk::values)
                .withFileName(task.file().name())
                .withSourceRevision(findSourceRevision(task, source.input()))
                .withDigest(chunkWriter.digestRows(target, chunk.values())));
        node.catalogClient()
                .submitCommand(task.clientRequest().wrapCommand(new ImportCommands.AddChunks(task.importId(), stored)));
    }

    /**
     * The chunks {@code chunkIndexes} of one file, for an import that is open at catalog revision {@code revision}.
     */
    record Task(
            ClientRequest clientRequest,
            long revision,
            long importId,
            LoadRequest.SourceFile file,
            ReadOptions options,
            @Nullable S3Access s3Access,
            FileChunks chunks,
            List<Integer> chunkIndexes) {}
}
