package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The commands that move an import through its life cycle. */
public final class ImportCommands {
    private ImportCommands() {}

    private static void checkColumns(Import openImport) {
        boolean hasLabels = openImport.hasLabels();
        if (openImport.labels().isEmpty()
                && openImport.getSchema().attributeColumns().isEmpty()) {
            return;
        }
        SortedSet<Integer> indexes = new TreeSet<>(openImport.chunks().keySet());
        indexes.addAll(openImport.labels().keySet());
        for (int index : indexes) {
            int rowCount = countRows(openImport.chunks().get(index));
            Import.Part columns = openImport.labels().get(index);
            int valueCount = hasLabels && columns != null && columns.omitsLabels() != null ? 0 : countRows(columns);
            if (rowCount != valueCount) {
                String noun = hasLabels ? "labels" : "attribute values";
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "chunk " + index + " of import " + openImport.id() + " has " + rowCount + " rows and "
                                + valueCount + " " + noun + "; an import with " + noun + " needs one for every row");
            }
        }
    }

    /** Covers the workers that were removed after the files had been read. A retry finds the chunk lost, and drops it. */
    private static void checkReplicas(Catalog catalog, Import openImport) {
        for (Import.Part part : openImport.listParts()) {
            if (catalog.requireBlob(part.blobName()).replicas().isEmpty()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "all workers that held chunk " + part.index() + " of import " + openImport.id()
                                + " were removed");
            }
        }
    }

    private static int countRows(Import.@Nullable Part part) {
        return part == null ? 0 : part.rowCount();
    }

    /** Opens an import and returns its id. {@code parameters} describes the request that {@code key} stands for. */
    public record BeginImport(
            String key,
            String parameters,
            String dataset,
            int dimension,
            int maxChunkRowCount,
            Import.SourceFiles files,
            Import.Options options)
            implements Command {
        /** Catalog format 2 has no options. */
        public BeginImport {
            options = Objects.requireNonNullElse(options, Import.Options.DEFAULT);
        }

        public BeginImport(
                String key,
                String parameters,
                String dataset,
                int dimension,
                int maxChunkRowCount,
                Import.SourceFiles files) {
            this(
                    key,
                    parameters,
                    dataset,
                    dimension,
                    maxChunkRowCount,
                    files,
                    new Import.Options(0, true, DatasetSchema.createUnnamed(dimension), null));
        }

        /** Returns the import that an earlier command with this key has opened. */
        public Optional<Import> findImport(Catalog catalog) {
            return Optional.ofNullable(catalog.idempotentResults().get(qualifyKey()))
                    .map(result -> catalog.requireImport(result.value()));
        }

        public Import createImport(long id) {
            return Import.createOpen(id, dataset, dimension, maxChunkRowCount, files, options);
        }

        private String qualifyKey() {
            return "import/" + dataset + "/" + key;
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            boolean isLegacy = options.declaredSchema() == null;
            long importId = editor.applyOnce(qualifyKey(), parameters, () -> {
                Import opened = createImport(editor.allocateId());
                if (isLegacy) {
                    LegacyImportRules.checkSchema(editor.getBase(), opened);
                } else if (options.restoration() != null) {
                    Restoration.checkAbsent(editor.getBase(), dataset);
                } else {
                    opened.computeDatasetSchema(editor.getBase());
                }
                editor.putImport(opened);
                return opened.id();
            });
            if (isLegacy) {
                LegacyImportRules.abortEarlierImports(editor, createImport(importId));
            }
            return importId;
        }
    }

    /** Adds the column names with which the workers read an open import's files to its schema. */
    public record DeclareImportSchema(long importId, DatasetSchema schema) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import openImport = editor.getBase().requireOpenImport(importId);
            Import declared = openImport.withSchema(openImport.getSchema().mergeWith(schema, openImport.dataset()));
            declared.computeDatasetSchema(editor.getBase());
            editor.putImport(declared);
            return 0;
        }
    }

    /**
     * Records, by file name, the checksums that a file of an open import has at the chunk boundaries of a known file with its vectors and without a digest.
     * {@link FileAdmission} compares these instead of those of its own chunks.
     */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record RecordChecksums(long importId, SortedMap<String, List<FileIdentity.ChunkChecksums>> checksums)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import stored = editor.getBase().requireImport(importId);
            if (stored.state() == Import.State.OPEN) {
                editor.putImport(stored.withOptions(stored.options().withComparedChecksums(checksums)));
            }
            return 0;
        }
    }

    /** Records rows and labels of an open import. */
    public record AddChunks(long importId, List<StoredChunk> chunks) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import openImport = editor.getBase().requireOpenImport(importId);
            Restoration restoration = openImport.options().restoration();
            for (StoredChunk chunk : chunks) {
                if (restoration != null) {
                    restoration.checkChunk(importId, chunk);
                }
                Import.Part part = new Import.Part(
                        chunk.index(),
                        chunk.blob().name(),
                        chunk.rowCount(),
                        chunk.fileName(),
                        chunk.digest(),
                        chunk.absentIdCount(),
                        chunk.omitsLabels(),
                        chunk.sourceRevision());
                Import.Part previous = openImport.selectParts(part.blobName()).get(part.index());
                if (previous == null) {
                    openImport = openImport.withPart(part);
                    editor.putBlob(chunk.blob());
                } else if (!previous.blobName().equals(part.blobName())
                        || previous.rowCount() != part.rowCount()
                        || !Objects.equals(previous.fileName(), part.fileName())) {
                    throw new ApiException(
                            ErrorCode.CONFLICT,
                            "chunk " + chunk.index() + " of import " + importId + " is already stored with other "
                                    + (BlobKind.LABELS.matchesName(part.blobName())
                                            ? "labels or attributes"
                                            : "rows or another file name"));
                }
            }
            editor.putImport(openImport);
            return 0;
        }
    }

    /**
     * Removes the rows and the labels of each chunk with a file among {@code lostBlobs} from an import that is still open,
     * so that they can be stored again. A file that has gained a replica since it was found lost stays.
     */
    public record DropChunks(long importId, List<Blob> lostBlobs) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Import stored = catalog.requireImport(importId);
            Map<String, Long> lostRevisions =
                    lostBlobs.stream().collect(Collectors.toMap(Blob::name, Blob::findLastReplicaRevision));
            Set<Integer> lostIndexes = stored.listParts().stream()
                    .filter(part -> Objects.equals(
                            lostRevisions.get(part.blobName()),
                            catalog.requireBlob(part.blobName()).findLastReplicaRevision()))
                    .map(Import.Part::index)
                    .collect(Collectors.toSet());
            for (Import.Part part : stored.listParts()) {
                if (lostIndexes.contains(part.index())) {
                    editor.removeBlob(part.blobName());
                    stored = stored.withoutChunk(part.index());
                }
            }
            editor.putImport(stored);
            return 0;
        }
    }

    /**
     * Appends chunks 0 to {@code chunkCount - 1} to the dataset, which it creates if necessary.
     *
     * @param checksFileNames null up to catalog format 3, which appends a changed file beside its earlier rows
     * @param checksChunks null up to catalog format 4, which appends a chunk without replicas, and accepts a repetition
     *     with another {@code chunkCount}
     * @param lastFileId used in catalog format 5 only
     * @param admitsFiles whether the schema and {@link FileAdmission} decide; null up to catalog format 5, where
     *     {@link LegacyImportRules} do
     * @param generation see {@link org.gngtree.api.CommitRequest}
     */
    public record CommitImport(
            long importId,
            int chunkCount,
            @Nullable Boolean checksFileNames,
            @Nullable Boolean checksChunks,
            @Nullable Long lastFileId,
            @Nullable Boolean admitsFiles,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Long generation)
            implements Command {
        public CommitImport(long importId, int chunkCount) {
            this(importId, chunkCount, null);
        }

        public CommitImport(long importId, int chunkCount, @Nullable Long generation) {
            this(importId, chunkCount, true, true, null, true, generation);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Import stored = catalog.requireImport(importId);
            if (stored.state().isCommitted()) {
                Integer committedCount = stored.committedChunkCount();
                if (committedCount != null && committedCount != chunkCount) {
                    throw new ApiException(
                            ErrorCode.CONFLICT,
                            "chunk_count is " + chunkCount + ", but import " + importId + " is already committed with "
                                    + committedCount + " chunks");
                }
                return 0;
            }
            Import openImport = catalog.requireOpenImport(importId);
            openImport.checkGeneration(catalog, generation);
            SortedMap<Integer, Import.Part> chunks = openImport.chunks();
            if (chunks.size() != chunkCount || (chunkCount > 0 && chunks.lastKey() != chunkCount - 1)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "chunk_count is " + chunkCount + ", but import " + importId + " has " + chunks.size()
                                + " chunks" + (chunks.isEmpty() ? "" : " with indexes up to " + chunks.lastKey()));
            }
            Restoration restoration = openImport.options().restoration();
            if (restoration != null) {
                checkReplicas(catalog, openImport);
                restoration.createDataset(editor, openImport);
                editor.putImport(openImport.closeAsCommitted(chunkCount, null));
                return 0;
            }
            checkColumns(openImport);
            SourceRevision.checkChunks(openImport);
            boolean isChecked = Boolean.TRUE.equals(checksChunks);
            if (isChecked) {
                checkReplicas(catalog, openImport);
            }
            String name = openImport.dataset();
            Dataset dataset = Objects.requireNonNullElseGet(
                    catalog.datasets().get(name), () -> editor.createDataset(name, openImport.dimension()));
            if (admitsFiles == null) {
                LegacyImportRules.checkSchema(catalog, openImport);
                editor.putDataset(dataset.withInput(
                        LegacyImportRules.appendImport(dataset.input(), openImport, this, editor.getNextId())));
                editor.putImport(openImport.closeAsCommitted(isChecked ? chunkCount : null, null));
                return 0;
            }
            DatasetSchema schema = openImport.computeDatasetSchema(catalog);
            FileAdmission admission = new FileAdmission(
                    new FileStates(dataset.input(), null),
                    openImport,
                    catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2);
            editor.putDataset(dataset.withInput(admission.applyTo(editor).withSchemas(List.of(), schema)));
            editor.putImport(openImport.closeAsCommitted(chunkCount, admission.getMatchedFiles()));
            return 0;
        }
    }

    /** Occurs in the logs of catalog formats 3 to 5, and has no effect. */
    record AcknowledgeImport(long importId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return 0;
        }
    }

    /** Discards an open import. Only the cluster gives a {@code reason}. See {@link Import#listEditedContents} for the last parameter. */
    public record AbortImport(
            long importId,
            @Nullable String reason,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable List<String> editedContents)
            implements Command {
        public AbortImport(long importId) {
            this(importId, null);
        }

        public AbortImport(long importId, @Nullable String reason) {
            this(importId, reason, null);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            if (editor.getBase().requireImport(importId).state() != Import.State.ABORTED) {
                Import openImport = editor.getBase().requireOpenImport(importId);
                openImport.chunks().values().forEach(chunk -> editor.removeBlob(chunk.blobName()));
                openImport.labels().values().forEach(labels -> editor.removeBlob(labels.blobName()));
                editor.putImport(
                        openImport.closeAsAborted(reason, Objects.requireNonNullElse(editedContents, List.of())));
            }
            return 0;
        }
    }
}
