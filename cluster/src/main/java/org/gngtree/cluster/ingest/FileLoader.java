package org.gngtree.cluster.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.label.LabelList;
import org.gngtree.cluster.label.LabelStore;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.InvalidVectorFileException;
import org.gngtree.formats.ReadOptions;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/**
 * Reads input files on the workers. A task is one chunk of a format with random access, or else a whole file. Workers
 * record each chunk themselves, so a repeated task or request continues with the missing ones.
 */
public final class FileLoader {
    private static final RpcMethod<Task, Boolean> LOAD = RpcMethod.define(
            "chunk.load", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Task.class, Boolean.class);

    private final NodeContext node;
    private final AllowedSources allowedSources;
    private final ChunkWriter chunkWriter;
    private final LabelStore labelStore;
    private final Semaphore memoryPermits;

    FileLoader(NodeContext node, AllowedSources allowedSources, ChunkWriter chunkWriter, LabelStore labelStore) {
        this.node = node;
        this.allowedSources = allowedSources;
        this.chunkWriter = chunkWriter;
        this.labelStore = labelStore;
        this.memoryPermits = new Semaphore(node.getTaskSlotCount(), true);

        node.rpc().registerHandler(LOAD, task -> Tasks.runWithPermit(memoryPermits, () -> runTask(task)));
    }

    /** Has the workers store the chunks that the import lacks. Runs on the node that receives the request. */
    public void loadFiles(long importId, LoadRequest request) {
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireImport(importId));
        Import openImport = catalog.requireOpenImport(importId);
        checkFiles(openImport, request);
        List<Task> tasks = createTasks(catalog.revision(), openImport, request);
        new TaskDispatcher<Boolean>(
                        node,
                        /* allowsStealing= */ true,
                        (worker, index) -> node.peers().callNode(worker, LOAD, tasks.get(index)),
                        (_, _) -> {})
                .runTasks(
                        IntStream.range(0, tasks.size()).boxed().toList(),
                        () -> node.getCatalog().requireOpenImport(openImport.id()));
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

    private static List<Task> createTasks(long revision, Import openImport, LoadRequest request) {
        ReadOptions options = new ReadOptions(
                Objects.requireNonNullElse(request.vectorColumns(), List.of()),
                Objects.requireNonNullElse(request.ignoredColumns(), List.of()),
                request.labelColumn(),
                request.header(),
                request.decimalComma());
        options.vectorColumns().forEach(name -> Arguments.checkPresent("each of vector_columns", name));
        options.ignoredColumns().forEach(name -> Arguments.checkPresent("each of ignored_columns", name));
        S3Access s3Access = convertSettings(request.s3());
        List<FileChunks> plan = FileChunks.planChunks(
                request.files().stream().map(LoadRequest.SourceFile::rowCount).toList(), openImport.maxChunkRowCount());
        List<Task> tasks = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < plan.size(); fileIndex++) {
            LoadRequest.SourceFile file = request.files().get(fileIndex);
            FileChunks chunks = plan.get(fileIndex);
            List<Integer> missingIndexes =
                    chunks.listMissingIndexes(openImport.chunks().keySet());
            boolean hasRandomAccess = VectorFormat.findFormat(file.location())
                    .filter(VectorFormat::hasRandomAccess)
                    .isPresent();
            int taskSize = hasRandomAccess ? 1 : missingIndexes.size();
            for (int offset = 0; offset < missingIndexes.size(); offset += taskSize) {
                List<Integer> indexes = missingIndexes.subList(offset, offset + taskSize);
                tasks.add(new Task(revision, openImport.id(), file, options, s3Access, chunks, indexes));
            }
        }
        return tasks;
    }

    private static @Nullable S3Access convertSettings(LoadRequest.@Nullable S3Settings s3) {
        if (s3 == null) {
            return null;
        }
        return Arguments.translateErrors(() -> new S3Access(
                URI.create(Arguments.checkPresent("endpoint", s3.endpoint())),
                Arguments.checkPresent("region", s3.region()),
                Arguments.checkPresent("access_key_id", s3.accessKeyId()),
                Arguments.checkPresent("secret_access_key", s3.secretAccessKey())));
    }

    private boolean runTask(Task task) {
        int dimension = node.catalogClient()
                .awaitRevision(task.revision())
                .requireOpenImport(task.importId())
                .dimension();
        // Reads from S3 mostly wait, and must not occupy the threads that builds compute on.
        Scheduler.WorkClass workClass = InputLocations.isS3Location(task.file().location())
                ? Scheduler.WorkClass.DISK
                : Scheduler.WorkClass.BACKGROUND;
        try (VectorFile.RowCursor cursor = node.scheduler().runWork(workClass, () -> openFile(task, dimension))) {
            for (int index : task.chunkIndexes()) {
                Import openImport = node.getCatalog().requireOpenImport(task.importId());
                if (!openImport.chunks().containsKey(index)) {
                    FileChunks.Chunk chunk = node.scheduler()
                            .runWork(
                                    workClass,
                                    () -> task.chunks().readChunk(cursor, index, ChunkLabels.MAX_LABEL_BYTES));
                    storeChunk(task, index, chunk, chunk.values().length / dimension);
                }
            }
            return true;
        } catch (IOException error) {
            throw translateFailure(error);
        } catch (UncheckedIOException error) {
            throw translateFailure(Objects.requireNonNull(error.getCause()));
        }
    }

    private VectorFile.RowCursor openFile(Task task, int dimension) throws IOException {
        LoadRequest.SourceFile file = task.file();
        InputFile input = allowedSources.describeFile(file.location(), task.s3Access());
        if (file.revision() != null && !file.revision().equals(input.getRevision())) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    file.location() + " has " + input.getRevision() + " on " + node.getName() + ", but the client saw "
                            + file.revision());
        }
        return new VectorFile(input, task.options(), dimension, file.rowCount(), List.of()).openCursor();
    }

    private void storeChunk(Task task, int index, FileChunks.Chunk chunk, int rowCount) {
        List<StoredChunk> stored = new ArrayList<>();
        if (!chunk.labels().isEmpty()) {
            LabelList labels = node.scheduler()
                    .runWork(Scheduler.WorkClass.BACKGROUND, () -> LabelList.encodeLabels(index, chunk.labels()));
            stored.add(labelStore.storeLabels(
                    new LabelStore.UploadRequest(task.revision(), task.importId(), index, labels)));
        }
        ChunkWriter.Target target = new ChunkWriter.Target(task.revision(), task.importId(), index, rowCount);
        stored.add(chunkWriter
                .storeChunk(target, chunk::values)
                .withFileName(task.file().name()));
        node.catalogClient().submitCommand(new ImportCommands.AddChunks(task.importId(), stored));
    }

    private ApiException translateFailure(IOException error) {
        String reporter = node.getName() + ": ";
        return switch (error) {
            case InvalidVectorFileException _ ->
                new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()));
            case AccessDeniedException denial ->
                new ApiException(
                        ErrorCode.FORBIDDEN,
                        reporter + denial.getFile() + " "
                                + Objects.requireNonNullElse(denial.getReason(), "is not readable"));
            case NoSuchFileException missing ->
                new ApiException(ErrorCode.NOT_FOUND, reporter + missing.getFile() + " does not exist");
            default -> new ApiException(ErrorCode.UNAVAILABLE, reporter + error.getMessage());
        };
    }

    /** The chunks {@code chunkIndexes} of one file, for an import that is open at catalog revision {@code revision}. */
    record Task(
            long revision,
            long importId,
            LoadRequest.SourceFile file,
            ReadOptions options,
            @Nullable S3Access s3Access,
            FileChunks chunks,
            List<Integer> chunkIndexes) {}
}
