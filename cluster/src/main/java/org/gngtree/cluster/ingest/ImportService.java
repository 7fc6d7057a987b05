package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.DatasetCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.label.LabelList;
import org.gngtree.cluster.label.LabelStore;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.TaskDispatcher;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.Distribution;
import org.jspecify.annotations.Nullable;

/** Runs imports on the node that receives them. An import becomes visible through one catalog command. */
public final class ImportService {
    private static final int DEFAULT_DIMENSION = 64;
    private static final int CHUNKS_PER_WORKER = 8;
    private static final int MIN_CHUNK_SIZE_DIVISOR = 32;
    private static final int MAX_CHUNK_COUNT = 1 << 20;
    /** So many labels of the maximum size fit one request. */
    private static final int MAX_LABELLED_ROW_COUNT = 32_000;

    private static final int MAX_FINGERPRINT_LENGTH = 128;
    private static final int CHUNKS_PER_COMMAND = 256;
    private static final int UPLOAD_TARGET_COUNT = 4;
    private static final HedgePolicy UPLOAD_HEDGE = new HedgePolicy(Duration.ofSeconds(20), 1, Duration.ofSeconds(20));

    private final NodeContext node;
    private final CatalogClient catalogClient;

    public ImportService(NodeContext node) {
        this.node = node;
        this.catalogClient = node.catalogClient();
    }

    /** Opens an import, or describes the one that {@code key} has opened. */
    public ImportSession beginImport(String dataset, ImportRequest request, String key) {
        String parameters = "an import of dimension " + request.dimension();
        Import opened = openImport(dataset, request, key, parameters);
        return new ImportSession(
                opened.id(),
                opened.maxChunkRowCount(),
                opened.state() == Import.State.OPEN,
                opened.state() == Import.State.COMMITTED,
                List.copyOf(opened.chunks().keySet()));
    }

    /** Validates {@code rows}, stores them on all replicas and records the chunk. */
    public void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        if (fileName != null) {
            checkFileName(fileName);
        }
        Catalog catalog = lookUpImport(importId);
        Import openImport = DatasetCommands.requireOpenImport(catalog, importId);
        int rowCount =
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> validateRows(openImport, chunkIndex, rows));
        ChunkWriter.UploadRequest request = new ChunkWriter.UploadRequest(
                new ChunkWriter.Target(catalog.revision(), importId, chunkIndex, rowCount), rows);
        storeOnWorker(
                importId,
                chunkIndex,
                worker -> node.peers()
                        .callNode(worker, ChunkWriter.UPLOAD, request)
                        .withFileName(fileName));
    }

    /** Validates the {@code labels} of a chunk, stores them on all replicas and records them. */
    public void uploadLabels(long importId, int chunkIndex, List<String> labels) {
        Catalog catalog = lookUpImport(importId);
        Import openImport = DatasetCommands.requireOpenImport(catalog, importId);
        Arguments.checkRange("the chunk index", chunkIndex, 0, MAX_CHUNK_COUNT - 1);
        Arguments.checkRange(
                "the label count", Arguments.checkPresent("labels", labels).size(), 1, openImport.maxChunkRowCount());
        LabelList encoded =
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> LabelList.encodeLabels(chunkIndex, labels));
        LabelStore.UploadRequest request =
                new LabelStore.UploadRequest(catalog.revision(), importId, chunkIndex, encoded);
        storeOnWorker(importId, chunkIndex, worker -> node.peers().callNode(worker, LabelStore.UPLOAD, request));
    }

    /** Returns a catalog that knows import {@code importId}. */
    private Catalog lookUpImport(long importId) {
        return catalogClient.lookUp(candidate -> {
            candidate.requireImport(importId);
            return candidate;
        });
    }

    private void storeOnWorker(long importId, int chunkIndex, Function<String, DatasetCommands.StoredChunk> upload) {
        List<String> workers = new ArrayList<>(node.peers().listAvailableWorkers());
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        Collections.rotate(workers, -(int) ((importId + chunkIndex) % workers.size()));
        Scatter<Integer, DatasetCommands.StoredChunk> scatter = new Scatter<>(
                node.scheduler(),
                UPLOAD_HEDGE,
                index -> workers.subList(0, Math.min(workers.size(), UPLOAD_TARGET_COUNT)),
                (worker, indexes) -> upload.apply(worker));
        catalogClient.submitCommand(
                new DatasetCommands.AddChunks(importId, scatter.collectReplies(List.of(chunkIndex))));
    }

    /** Has the workers read the files of {@code request} and store the chunks that the import lacks. */
    public void loadFiles(long importId, LoadRequest request) {
        Catalog catalog = lookUpImport(importId);
        Import openImport = DatasetCommands.requireOpenImport(catalog, importId);
        Arguments.checkRange(
                "the file count",
                Arguments.checkPresent("files", request.files()).size(),
                1,
                ImportRequest.MAX_FILE_COUNT);
        long chunkCount = 0;
        for (LoadRequest.SourceFile file : request.files()) {
            checkFileName(Arguments.checkPresent("each of files", file).name());
            Arguments.checkPresent("location", file.location());
            Arguments.checkRange(
                    "row_count", file.rowCount(), 0, (MAX_CHUNK_COUNT - chunkCount) * openImport.maxChunkRowCount());
            chunkCount += Math.ceilDiv(file.rowCount(), openImport.maxChunkRowCount());
        }
        FileLoader.dispatchTasks(node, catalog.revision(), openImport, request);
    }

    /** Commits an import and returns its dataset. */
    public DatasetStatus commitImport(long importId, int chunkCount) {
        catalogClient.submitCommand(new DatasetCommands.CommitImport(importId, chunkCount));
        Catalog catalog = catalogClient.getCatalog();
        return catalog.describeDataset(catalog.requireImport(importId).dataset());
    }

    /** Generates and commits rows. A repetition with the same {@code key} resumes with the chunks that are missing. */
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, String key) {
        ChunkWriter.SyntheticRows rows = validateGeneration(request);
        Import opened = openImport(dataset, new ImportRequest(rows.dimension(), rows.rowCount()), key, rows.toString());
        int chunkRowCount = opened.maxChunkRowCount();
        int chunkCount = (int) Math.ceilDiv(rows.rowCount(), chunkRowCount);
        if (opened.state() == Import.State.OPEN) {
            try {
                generateChunks(opened, rows, chunkCount);
            } catch (ApiException error) {
                // A concurrent repetition of the request may have committed the import.
                if (!catalogClient
                        .readLatest()
                        .requireImport(opened.id())
                        .state()
                        .isCommitted()) {
                    throw error;
                }
            }
        }
        return commitImport(opened.id(), chunkCount);
    }

    private void generateChunks(Import opened, ChunkWriter.SyntheticRows rows, int chunkCount) {
        long revision = catalogClient.getCatalog().revision();
        List<DatasetCommands.StoredChunk> unrecorded = new ArrayList<>();
        Runnable recordChunks = () -> {
            catalogClient.submitCommand(new DatasetCommands.AddChunks(opened.id(), List.copyOf(unrecorded)));
            unrecorded.clear();
        };
        TaskDispatcher<DatasetCommands.StoredChunk> dispatcher = new TaskDispatcher<>(
                node,
                /* allowsStealing= */ false,
                (worker, index) -> {
                    long firstRow = (long) index * opened.maxChunkRowCount();
                    int rowCount = (int) Math.min(opened.maxChunkRowCount(), rows.rowCount() - firstRow);
                    ChunkWriter.Target target = new ChunkWriter.Target(revision, opened.id(), index, rowCount);
                    return node.peers()
                            .callNode(
                                    worker,
                                    ChunkWriter.GENERATE,
                                    new ChunkWriter.GenerationRequest(target, rows, firstRow));
                },
                (index, chunk) -> {
                    unrecorded.add(chunk);
                    if (unrecorded.size() == CHUNKS_PER_COMMAND) {
                        recordChunks.run();
                    }
                });
        dispatcher.runTasks(
                IntStream.range(0, chunkCount)
                        .filter(index -> !opened.chunks().containsKey(index))
                        .boxed()
                        .toList(),
                () -> DatasetCommands.requireOpenImport(catalogClient.getCatalog(), opened.id()));
        recordChunks.run();
    }

    private Import openImport(String dataset, ImportRequest request, String key, String parameters) {
        int dimension = request.dimension();
        long expectedRowCount = request.expectedRowCount();
        Arguments.checkRange("dimension", dimension, 1, RowBlock.MAX_DIMENSION);
        // A chunk must still fit one message when the shuffle adds an id and a label to each row.
        int maxRowCount =
                Math.max(1, node.settings().maxChunkBytes() / (dimension * Float.BYTES + Long.BYTES + Integer.BYTES));
        if (Boolean.TRUE.equals(request.labelled())) {
            maxRowCount = Math.min(maxRowCount, MAX_LABELLED_ROW_COUNT);
        }
        Arguments.checkRange("the row count", expectedRowCount, 0, (long) maxRowCount * MAX_CHUNK_COUNT);
        long workerCount = Math.max(
                node.settings().initialWorkerCount(),
                node.peers().listAvailableWorkers().size());
        long roundCount = Math.max(CHUNKS_PER_WORKER, Math.ceilDiv(expectedRowCount, workerCount * maxRowCount));
        int chunkRowCount = Math.clamp(
                Math.ceilDiv(expectedRowCount, workerCount * roundCount),
                Math.ceilDiv(maxRowCount, MIN_CHUNK_SIZE_DIVISOR),
                maxRowCount);
        long importId = catalogClient.submitCommand(new DatasetCommands.BeginImport(
                key, parameters, dataset, dimension, chunkRowCount, validateFiles(request)));
        return catalogClient.getCatalog().requireImport(importId);
    }

    private static Import.SourceFiles validateFiles(ImportRequest request) {
        Map<String, String> fingerprints = Objects.requireNonNullElse(request.fingerprints(), Map.of());
        Arguments.checkRange("the number of fingerprints", fingerprints.size(), 0, ImportRequest.MAX_FILE_COUNT);
        fingerprints.forEach((name, fingerprint) -> {
            checkFileName(name);
            Arguments.checkRange(
                    "the length of a fingerprint",
                    Arguments.checkPresent("each fingerprint", fingerprint).length(),
                    1,
                    MAX_FINGERPRINT_LENGTH);
        });
        return new Import.SourceFiles(new TreeMap<>(fingerprints), Boolean.TRUE.equals(request.allowDuplicates()));
    }

    private static void checkFileName(String name) {
        Arguments.checkRange(
                "the length of the file name",
                Arguments.checkPresent("name", name).length(),
                1,
                ImportedFile.MAX_NAME_LENGTH);
    }

    private static ChunkWriter.SyntheticRows validateGeneration(GenerateRequest request) {
        Arguments.checkPresent("distribution", request.distribution());
        Arguments.translateErrors(() -> Distribution.parse(request.distribution()));
        return new ChunkWriter.SyntheticRows(
                request.distribution(),
                request.seed(),
                request.count(),
                Objects.requireNonNullElse(request.dimension(), DEFAULT_DIMENSION),
                Boolean.TRUE.equals(request.sorted()));
    }

    private static int validateRows(Import openImport, int chunkIndex, byte[] rows) {
        Arguments.checkRange("the chunk index", chunkIndex, 0, MAX_CHUNK_COUNT - 1);
        int rowBytes = openImport.dimension() * Float.BYTES;
        if (rows.length % rowBytes != 0) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "chunk " + chunkIndex + " has " + rows.length + " bytes, which is not a multiple of the row size "
                            + rowBytes);
        }
        Arguments.checkRange("the chunk's row count", rows.length / rowBytes, 1, openImport.maxChunkRowCount());
        ByteBuffer buffer = ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < rows.length; offset += Float.BYTES) {
            if (!Float.isFinite(buffer.getFloat(offset))) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "row " + offset / rowBytes + " of chunk " + chunkIndex + " contains " + buffer.getFloat(offset)
                                + "; every value must be finite");
            }
        }
        return rows.length / rowBytes;
    }
}
