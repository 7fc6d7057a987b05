package org.gngtree.cluster.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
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
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.column.ColumnUpload;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.ParquetFooter;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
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
        ReadOptions options = createReadOptions(
                request,
                new DatasetSchema(
                        openImport.dimension(),
                        openImport.computeDatasetSchema(catalog).vectorColumns(),
                        openImport.getSchema().labelColumn() == null
                                ? request.labelColumn()
                                : openImport.getSchema().labelColumn(),
                        openImport.getSchema().attributeColumns(),
                        isNormalized));
        List<Task> tasks = createTasks(clientRequest, catalog.revision(), openImport, request, options);
        Map<Integer, WorkerLossLimit> limits = new ConcurrentHashMap<>();
        Function<Integer, WorkerLossLimit> createLimit =
                index -> new WorkerLossLimit(node, tasks.get(index).file().location(), tasks.size() == 1);
        Runnable checkOpen = () -> node.getCatalog().requireOpenImport(openImport.id());
        try {
            new TaskDispatcher<Boolean>(
                            node,
                            /* allowsStealing= */ true,
                            (worker, index) -> limits.computeIfAbsent(index, createLimit)
                                    .callWorker(worker, LOAD, tasks.get(index), checkOpen),
                            (index, _) -> limits.remove(index))
                    .runTasks(IntStream.range(0, tasks.size()).boxed().toList(), checkOpen);
        } catch (ApiException error) {
            // The dispatcher reports the last failure, which can be a retryable one of a concurrent attempt.
            limits.values().forEach(WorkerLossLimit::checkNotRefused);
            throw error;
        }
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
    }

    private static List<Task> createTasks(
            ClientRequest clientRequest, long revision, Import openImport, LoadRequest request, ReadOptions options) {
        S3Access s3Access = SourceReader.convertSettings(request.s3());
        List<FileChunks> plan = FileChunks.planChunks(
                request.files().stream().map(LoadRequest.SourceFile::rowCount).toList(), openImport.maxChunkRowCount());
        ImportLimits.reserveTaskMemory(plan.getLast().getEndIndex());
        LoadRequest.SourceFile firstTable = findFirstTable(request, options);
        List<Task> tasks = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < plan.size(); fileIndex++) {
            LoadRequest.SourceFile file = request.files().get(fileIndex);
            FileChunks chunks = plan.get(fileIndex);
            List<Integer> missingIndexes =
                    chunks.listMissingIndexes(openImport.chunks().keySet());
            LoadRequest.SourceFile orderSource = hasRandomAccess(file) || file.equals(firstTable) ? null : firstTable;
            checkStoredChunks(openImport, file, chunks);
            for (List<Integer> indexes : groupIndexes(file, chunks, missingIndexes)) {
                tasks.add(new Task(
                        clientRequest,
                        revision,
                        openImport.id(),
                        file,
                        options,
                        orderSource,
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

    /** Returns the first file that can have column names, if neither the request nor the catalog gives their order. */
    private static LoadRequest.@Nullable SourceFile findFirstTable(LoadRequest request, ReadOptions options) {
        if (!options.listStoredNames().isEmpty() || !options.vectorColumns().isEmpty()) {
            return null;
        }
        return request.files().stream()
                .filter(file -> file.rowCount() > 0 && !hasRandomAccess(file))
                .findFirst()
                .orElse(null);
    }

    private static ReadOptions createReadOptions(LoadRequest request, DatasetSchema schema) {
        Map<String, String> columnMap = Objects.requireNonNullElse(request.columnMap(), Map.of());
        ImportLimits.validateList("column_map", new ArrayList<>(columnMap.values()));
        return ReadOptions.DEFAULT.toBuilder()
                .setVectorColumns(ImportLimits.validateList("vector_columns", request.vectorColumns()))
                .setIgnoredColumns(ImportLimits.validateList("ignored_columns", request.ignoredColumns()))
                .setLabelColumn(request.labelColumn())
                .setColumnMap(columnMap)
                .setSeparator(request.separator())
                .setHasHeader(request.header())
                .setHasDecimalComma(request.decimalComma())
                .setHasQuotes(request.quotes())
                .setHasUnitsRow(Boolean.TRUE.equals(request.unitsRow()))
                .setNormalizes(request.normalize())
                .setAllowsRounding(Boolean.TRUE.equals(request.allowRounding()))
                .setSchema(schema)
                .build();
    }

    private boolean runTask(Task task) {
        int dimension = node.catalogClient()
                .awaitRevision(task.revision())
                .requireOpenImport(task.importId())
                .dimension();
        LoadRequest.SourceFile file = task.file();
        InputFile input = sources.describeFile(file.location(), file.revision(), task.s3Access());
        DecoderLimit limit = createDecoderLimit();
        long decoderBytes = estimateDecoderBytes(input, task.options(), limit);
        VectorFile vectorFile = new VectorFile(input, resolveOptions(task, limit), file.rowCount());
        if (task.chunkIndexes().isEmpty()) {
            try (var _ = node.memory().reserveBytes(MemoryPool.DECODERS, decoderBytes)) {
                long rowCount = sources.runRead(() ->
                        VectorFile.inspectFile(input, vectorFile.options()).rowCount());
                if (rowCount != file.rowCount()) {
                    throw new ApiException(
                            ErrorCode.INVALID_REQUEST,
                            file.location() + ": has " + rowCount + " rows, but row_count is " + file.rowCount());
                }
                return true;
            }
        }
        try (var _ = node.memory().reserveBytes(MemoryPool.DECODERS, decoderBytes);
                VectorFile.RowCursor cursor = sources.runRead(() -> vectorFile.openCursor(limit))) {
            for (int index : task.chunkIndexes()) {
                Import openImport = node.getCatalog().requireOpenImport(task.importId());
                if (!openImport.chunks().containsKey(index)) {
                    loadChunk(task, cursor, index, dimension);
                }
            }
            return true;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private ReadOptions resolveOptions(Task task, DecoderLimit limit) {
        LoadRequest.SourceFile source = task.orderSource();
        if (source == null) {
            return task.options();
        }
        InputFile input = sources.describeFile(source.location(), source.revision(), task.s3Access());
        try (var _ =
                node.memory().reserveBytes(MemoryPool.DECODERS, estimateDecoderBytes(input, task.options(), limit))) {
            ReadOptions firstOptions = task.options().toBuilder()
                    .setSchema(null)
                    .setAllowsIntegerColumns(true)
                    .build();
            List<String> names = sources.runRead(() -> {
                try {
                    return VectorFiles.proposeSchema(List.of(input), firstOptions, limit)
                            .map(DatasetSchema::vectorColumns)
                            .orElse(List.of());
                } catch (InvalidVectorFileException _) {
                    // The task of that file reports the refusal, unless the import's schema resolves it.
                    return List.<String>of();
                }
            });
            DatasetSchema schema = Objects.requireNonNull(task.options().schema());
            return task.options()
                    .withSchema(new DatasetSchema(
                            schema.dimension(),
                            names,
                            schema.labelColumn(),
                            schema.attributeColumns(),
                            schema.normalized()));
        }
    }

    /** The estimate parses a Parquet footer, which several tasks could otherwise do at once beyond the heap. */
    private long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit) {
        long footerBytes = sources.runRead(() -> ParquetFooter.estimateBytes(input, limit));
        try (var _ = node.memory().reserveBytes(MemoryPool.DECODERS, footerBytes)) {
            return sources.runRead(() -> VectorFile.estimateDecoderBytes(input, options, limit));
        }
    }

    private DecoderLimit createDecoderLimit() {
        long maxBytes = node.memory().getLimitBytes(MemoryPool.DECODERS);
        return new DecoderLimit(
                maxBytes,
                "the heap of " + node.getName() + " allows " + (maxBytes >> 20)
                        + " MiB; import it without --on-workers, give the workers larger heaps");
    }

    private void loadChunk(Task task, VectorFile.RowCursor cursor, int index, int dimension) {
        int rowCount = task.chunks().getRowCount(index);
        long rowBytes = (long) rowCount * dimension * Float.BYTES;
        long maxLabelBytes = Objects.requireNonNull(task.options().schema()).labelColumn() == null
                ? 0
                : Math.min((long) rowCount * ChunkColumns.MAX_LABEL_BYTES, ImportSession.MAX_CHUNK_BYTES);
        try (MemoryBudget.Reservation reservation = node.memory()
                .reserveBytes(MemoryPool.IMPORTS, READ_BUFFER_BYTES + rowBytes + LABEL_COPY_COUNT * maxLabelBytes)) {
            FileChunks.Chunk chunk = sources.runRead(() -> readChunk(task, cursor, index));
            reservation.forceResize(rowBytes
                    + LABEL_COPY_COUNT
                            * chunk.labels().stream().mapToLong(String::length).sum());
            storeChunk(task, index, chunk, rowCount);
        }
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

    private void storeChunk(Task task, int index, FileChunks.Chunk chunk, int rowCount) {
        List<StoredChunk> stored = new ArrayList<>();
        if (!chunk.labels().isEmpty()) {
            ColumnSet columns = ColumnSet.fromColumns(
                    Map.of(ColumnSet.LABEL_NAME, AttributeColumn.copyValues(AttributeType.STRING, chunk.labels())));
            ColumnUpload upload = ColumnUpload.encodeFile(task.importId(), index, columns);
            stored.add(columnStore
                    .storeColumns(task.revision(), upload)
                    .withDigest(node.scheduler()
                            .runWork(Scheduler.WorkClass.BACKGROUND, () -> SequenceDigest.digestColumns(columns))));
        }
        ChunkWriter.Target target = new ChunkWriter.Target(task.revision(), task.importId(), index, rowCount);
        stored.add(chunkWriter
                .storeChunk(target, chunk::values)
                .withFileName(task.file().name())
                .withDigest(chunkWriter.digestRows(target, chunk.values())));
        node.catalogClient()
                .submitCommand(task.clientRequest().wrapCommand(new ImportCommands.AddChunks(task.importId(), stored)));
    }

    /**
     * The chunks {@code chunkIndexes} of one file, for an import that is open at catalog revision {@code revision}.
     *
     * @param orderSource if not null, the file whose header gives the column order
     */
    record Task(
            ClientRequest clientRequest,
            long revision,
            long importId,
            LoadRequest.SourceFile file,
            ReadOptions options,
            LoadRequest.@Nullable SourceFile orderSource,
            @Nullable S3Access s3Access,
            FileChunks chunks,
            List<Integer> chunkIndexes) {}
}
