package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.OpenImport;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.LogEntry;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.deletion.ReplacingImports;
import org.gngtree.cluster.erasure.FileRegrouper;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.storage.ImportChecker;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Opens and commits imports. In between, {@link UploadService}, {@link FileLoader} or {@link DatasetGenerator} stores
 * the chunks, which become visible together through one catalog command.
 */
public final class ImportService {
    private static final int MIN_CHUNKS_PER_WORKER = 8;
    private static final int MIN_CHUNK_SIZE_DIVISOR = 32;

    private static final int MAX_FINGERPRINT_LENGTH = 128;

    /** Leaves a margin below the largest entry of the replicated log. */
    private static final int MAX_COMPRESSED_REQUEST_BYTES = 3 << 20;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final ImportChecker checker;
    private final AdmissionService admission;
    private final FileComparer comparer;
    private final ReplacingImports replacements;

    ImportService(
            NodeContext node,
            ImportChecker checker,
            AdmissionService admission,
            FileComparer comparer,
            ReplacingImports replacements) {
        this.comparer = comparer;
        this.admission = admission;
        this.replacements = replacements;
        this.checker = checker;
        this.node = node;
        this.catalogClient = node.catalogClient();
    }

    /** Opens an import, or describes the one that {@code key} has opened. */
    public ImportSession beginImport(String dataset, ImportRequest request, String key, String requestId) {
        String parameters = "an import of dimension " + request.dimension();
        ImportCommands.BeginImport command = createCommand(dataset, request, key, parameters);
        int compressedBytes = new LogEntry(0, null, command).toBytes().length;
        if (compressedBytes > MAX_COMPRESSED_REQUEST_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the file names and fingerprints take " + compressedBytes + " bytes when compressed; the limit is "
                            + MAX_COMPRESSED_REQUEST_BYTES + ", so import fewer files at a time");
        }
        if (!command.files().fingerprints().isEmpty()) {
            Catalog catalog = catalogClient.readLatest();
            if (command.findImport(catalog).isEmpty()) {
                AdmissionService.checkEditedFiles(catalog, command.createImport(0));
            }
        }
        Import opened = abortIfReadersChanged(openImport(
                ClientRequest.create(requestId, listParameters(request, command).toArray()), command));
        // A key of catalog format 4 or older has no digest of these parameters.
        if (opened.state() == Import.State.OPEN
                && opened.options().declaredSchema() == null
                && !opened.getSchema().equals(request.getSchema().withColumnLengths(null))) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "the idempotency key was already used with other values of column_names or normalized");
        }
        if (opened.state() == Import.State.OPEN
                && !opened.files().fingerprints().equals(command.files().fingerprints())) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "the idempotency key was already used with other file names in fingerprints, as after a symbolic link has"
                            + " changed; run 'gngtree import abort " + opened.id() + "' to start over");
        }
        return new ImportSession(
                opened.id(),
                opened.maxChunkRowCount(),
                opened.state() == Import.State.OPEN,
                List.copyOf(opened.chunks().keySet()),
                listChunkEndpoints(opened.id()));
    }

    /** Returns the values of the parameter digest. The fields since release 0.5.0 count only if they are set, so that earlier keys stay valid. */
    private static List<Object> listParameters(ImportRequest request, ImportCommands.BeginImport command) {
        DatasetSchema schema = request.getSchema();
        Import.SourceFiles files = command.files();
        List<Object> parameters = new ArrayList<>(List.of(
                "import",
                command.dataset(),
                request.dimension(),
                request.expectedRowCount(),
                Boolean.TRUE.equals(request.labelled()),
                // The names depend on the targets of symbolic links, which a repetition may see differently.
                files.fingerprints().values().stream().sorted().toList(),
                files.allowsDuplicates(),
                schema.vectorColumns(),
                schema.normalized(),
                command.options().resumable()));
        if (schema.labelColumn() != null
                || !schema.attributeColumns().isEmpty()
                || Boolean.TRUE.equals(files.replacesFiles())
                || !Objects.equals(files.skipsRemoved(), !files.fingerprints().isEmpty())) {
            parameters.add(Arrays.asList(
                    schema.labelColumn(), schema.attributeColumns(), files.replacesFiles(), files.skipsRemoved()));
        }
        if (request.replaceBy() != null) {
            parameters.add(request.replaceBy());
        }
        return parameters;
    }

    /**
     * Aborts {@code stored} if it is an open import of files whose chunks the workers of another release may have read.
     * Returns its resulting state.
     */
    private Import abortIfReadersChanged(Import stored) {
        // Since release 0.5.0, which declares a schema, the workers digest each chunk that they read.
        boolean hasFiles = !stored.files().fingerprints().isEmpty()
                || stored.chunks().values().stream()
                        .anyMatch(chunk -> chunk.fileName() != null
                                && (chunk.digest() != null || stored.options().declaredSchema() == null));
        if (stored.state() != Import.State.OPEN
                || !hasFiles
                || Objects.equals(stored.options().workerReaderVersion(), getWorkerReaderVersion())) {
            return stored;
        }
        catalogClient.submitCommand(new ImportCommands.AbortImport(
                stored.id(),
                "it was opened before an upgrade that changed the file readers, so its chunks may be misread;"
                        + " import the files again"));
        return catalogClient.getCatalog().requireImport(stored.id());
    }

    /** Returns the open imports. The read barrier keeps a deposed leader from answering. */
    public List<OpenImport> listImports() {
        catalogClient.readLatest();
        return List.of(catalogClient.callLeader(ImportSupervisor.LIST, true));
    }

    /**
     * Commits an import and returns its dataset. If chunks are lost, it drops them from the import and is refused. See {@link
     * CommitRequest} for {@code skippedFileIds} and {@code generation}.
     */
    public DatasetStatus commitImport(
            ClientRequest request, long importId, int chunkCount, Set<Long> skippedFileIds, @Nullable Long generation) {
        int lostFileCount = runRecordingRefusal(request, () -> {
            int droppedFileCount = checker.dropLostChunks(importId);
            // The check has read the latest catalog.
            abortIfReadersChanged(catalogClient.getCatalog().requireImport(importId));
            return droppedFileCount;
        });
        try {
            new FileRegrouper(node)
                    .isolateReplacedFiles(catalogClient.getCatalog().requireImport(importId));
            submitCommit(request, importId, chunkCount, skippedFileIds, generation);
        } catch (ApiException error) {
            if (lostFileCount == 0 || error.getCode() != ErrorCode.CONFLICT) {
                throw error;
            }
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "all replicas of " + lostFileCount + " files were lost before the commit, and their chunks must be"
                            + " sent again: " + error.getMessage(),
                    error);
        }
        Long deletedRowCount = replacements.awaitReplacement(importId).orElse(null);
        return describeDataset(importId)
                .withCommitResult(admission.listMatchedFiles(catalogClient.getCatalog(), importId), deletedRowCount);
    }

    private void submitCommit(
            ClientRequest request, long importId, int chunkCount, Set<Long> skippedFileIds, @Nullable Long generation) {
        Catalog catalog = catalogClient.getCatalog();
        var commit = new ImportCommands.CommitImport(
                importId, chunkCount, catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2 ? generation : null);
        Import source = catalog.requireImport(commit.importId());
        boolean isUndecided = source.state() == Import.State.OPEN
                && request.findRefusal(catalog).isEmpty();
        try {
            if (isUndecided) {
                runRecordingRefusal(request, () -> {
                    source.checkGeneration(catalog, generation);
                    if (source.chunks().size() == chunkCount) {
                        comparer.compareFiles(catalog, source);
                    }
                    Catalog compared = catalogClient.getCatalog();
                    admission.checkFiles(compared, compared.requireImport(importId), chunkCount);
                    return true;
                });
            }
            if (source.options().replaceBy() == null) {
                catalogClient.submitCommand(request.wrapCommand(commit));
            } else {
                runRecordingRefusal(request, () -> {
                    replacements.commitImport(request, commit, skippedFileIds);
                    return true;
                });
            }
        } catch (ApiException error) {
            // A concurrent attempt may have passed the checks outside the catalog before their refusal was recorded.
            Integer committedCount =
                    catalogClient.getCatalog().requireImport(source.id()).committedChunkCount();
            if (!isUndecided || !Refusal.isDefinite(error) || !Objects.equals(committedCount, commit.chunkCount())) {
                throw error;
            }
        }
    }

    /** Runs {@code action}, which can refuse {@code request} without a command, and records such a refusal. */
    <T> T runRecordingRefusal(ClientRequest request, Supplier<T> action) {
        try {
            return action.get();
        } catch (ApiException error) {
            if (Refusal.isDefinite(error)) {
                catalogClient.submitCommand(request.createRefusalCommand(Refusal.fromError(error)));
            }
            throw error;
        }
    }

    DatasetStatus describeDataset(long importId) {
        Catalog catalog = catalogClient.getCatalog();
        return catalog.describeDataset(catalog.requireImport(importId).dataset());
    }

    /** Opens an import, or returns the one that the key of {@code command} has opened for the same parameters. */
    public Import openImport(ClientRequest request, ImportCommands.BeginImport command) {
        long importId = catalogClient.submitCommand(
                ImportSupervisor.BEGIN, new ImportSupervisor.BeginRequest(request, command));
        return catalogClient.getCatalog().requireImport(importId);
    }

    /** Validates {@code request}. */
    public ImportCommands.BeginImport createCommand(
            String dataset, ImportRequest request, String key, String parameters) {
        Arguments.checkName("dataset", dataset);
        return new ImportCommands.BeginImport(
                key,
                parameters,
                dataset,
                request.dimension(),
                chooseChunkRowCount(request),
                validateFiles(request),
                validateOptions(request));
    }

    private List<String> listChunkEndpoints(long importId) {
        Map<String, Member> members = catalogClient.getCatalog().members();
        return ChunkWorkers.listWorkers(node, importId, 0).stream()
                .map(members::get)
                .filter(Objects::nonNull)
                .map(member -> member.descriptor().endpoint())
                .toList();
    }

    /** Returns a chunk size that gives every worker the same number of chunks. */
    private int chooseChunkRowCount(ImportRequest request) {
        int dimension = request.dimension();
        long expectedRowCount = request.expectedRowCount();
        Arguments.checkRange("dimension", dimension, 1, RowBlock.MAX_DIMENSION);
        int maxRowCount = node.settings()
                .computeMaxChunkRowCount(
                        dimension,
                        Boolean.TRUE.equals(request.labelled())
                                || (request.attributeColumns() != null
                                        && !request.attributeColumns().isEmpty()));
        Arguments.checkRange("the row count", expectedRowCount, 0, (long) maxRowCount * ImportLimits.MAX_CHUNK_COUNT);
        if (expectedRowCount == 0) {
            // The count is unknown. Small chunks would slow a large import, whereas a small one needs no parallelism.
            return maxRowCount;
        }
        long workerCount = Math.max(
                node.settings().initialWorkerCount(),
                node.peers().listAvailableWorkers().size());
        long chunksPerWorker =
                Math.max(MIN_CHUNKS_PER_WORKER, Math.ceilDiv(expectedRowCount, workerCount * maxRowCount));
        return Math.clamp(
                Math.ceilDiv(expectedRowCount, workerCount * chunksPerWorker),
                Math.ceilDiv(maxRowCount, MIN_CHUNK_SIZE_DIVISOR),
                maxRowCount);
    }

    /**
     * Raise this when a release's workers read any file differently, so that it commits no chunk of earlier ones. It follows the
     * feature level, or the nodes of two releases would abort each other's imports.
     */
    private int getWorkerReaderVersion() {
        return hasLevel2(catalogClient) ? 3 : 2;
    }

    /** A lagging replica can have too low a level. */
    private static boolean hasLevel2(CatalogClient client) {
        return client.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                || client.readLatest().resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    /** Omits the column lengths of {@code schema} at feature level 1, where some nodes could not decode them. */
    static DatasetSchema adaptToFeatureLevel(CatalogClient client, DatasetSchema schema) {
        return schema.columnLengths() == null || hasLevel2(client) ? schema : schema.withColumnLengths(null);
    }

    private Import.Options validateOptions(ImportRequest request) {
        ImportLimits.validateList("column_names", request.columnNames());
        ImportLimits.validateList("column_lengths", request.columnLengths());
        for (AttributeDefinition column : ImportLimits.validateList("attribute_columns", request.attributeColumns())) {
            Arguments.checkPresent("the name of each of attribute_columns", column.name());
            Arguments.checkPresent("the type of each of attribute_columns", column.type());
        }
        request.getSchema().checkNames();
        if (request.replaceBy() != null) {
            ReplacingImports.resolveColumn(request.replaceBy(), request.getSchema());
        }
        return new Import.Options(
                        request.expectedRowCount(),
                        !Boolean.FALSE.equals(request.resumable()),
                        adaptToFeatureLevel(catalogClient, request.getSchema()),
                        getWorkerReaderVersion())
                .withReplaceBy(request.replaceBy());
    }

    private static Import.SourceFiles validateFiles(ImportRequest request) {
        Map<String, String> fingerprints = Objects.requireNonNullElse(request.fingerprints(), Map.of());
        Arguments.checkRange("the number of fingerprints", fingerprints.size(), 0, ImportRequest.MAX_FILE_COUNT);
        fingerprints.forEach((name, fingerprint) -> {
            ImportLimits.checkFileName(name);
            Arguments.checkRange(
                    "the length of a fingerprint",
                    Arguments.checkPresent("each fingerprint", fingerprint).length(),
                    1,
                    MAX_FINGERPRINT_LENGTH);
        });
        return new Import.SourceFiles(
                new TreeMap<>(fingerprints),
                Boolean.TRUE.equals(request.allowDuplicates()),
                Boolean.TRUE.equals(request.replace()),
                Objects.requireNonNullElse(request.skipRemoved(), !fingerprints.isEmpty()));
    }
}
