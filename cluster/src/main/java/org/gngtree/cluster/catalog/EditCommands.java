package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The commands that delete and correct rows. See journal/deletion.md and journal/corrections.md. */
public final class EditCommands {
    private EditCommands() {}

    /** Returns the command that opens an import without chunks. It keeps the files of an edit or a compaction until their commit. */
    public static Command createOwner(Dataset dataset, long randomKey) {
        return createOwner(dataset, dataset.getSchema(), randomKey);
    }

    /** Like {@link #createOwner(Dataset, long)}, for an import whose commit merges {@code schema} into that of the dataset. */
    public static Command createOwner(Dataset dataset, DatasetSchema schema, long randomKey) {
        return new ImportCommands.BeginImport(
                "edit/" + Long.toHexString(randomKey),
                "an edit",
                dataset.name(),
                dataset.dimension(),
                Integer.MAX_VALUE,
                Import.SourceFiles.NONE,
                new Import.Options(0, false, schema, null));
    }

    private static <T> List<T> append(List<T> elements, T last) {
        return Stream.concat(elements.stream(), Stream.of(last)).toList();
    }

    static boolean isImportOpen(Catalog catalog, long importId) {
        return importId <= catalog.lastId() && catalog.isOwnerActive(importId);
    }

    /**
     * The rows of one chunk that an edit matches. The other fields are those of {@link ChunkDeletion}; a correction uses only {@code rowCount}.
     *
     * @param previousLiveCount the live rows of the chunk when they were matched
     */
    public record MatchedRows(
            String chunkName,
            int previousLiveCount,
            int rowCount,
            long contentHash,
            long firstLiveId,
            long lastLiveId) {
        Chunk applyTo(Chunk chunk, Edit edit) {
            return edit.corrected() == null
                    ? chunk.withEdits(
                            append(
                                    chunk.deletions(),
                                    new ChunkDeletion(
                                            edit.revision(),
                                            edit.fileName(),
                                            rowCount,
                                            contentHash,
                                            firstLiveId,
                                            lastLiveId)),
                            chunk.corrections())
                    : chunk.withEdits(
                            chunk.deletions(),
                            append(
                                    chunk.corrections(),
                                    new ChunkCorrection(edit.revision(), edit.fileName(), rowCount)));
        }
    }

    /**
     * Deletes or corrects rows, and returns the new revision. If another command has changed one of their chunks or any value since they were matched, it returns
     * {@link #OUTDATED} and leaves the key unused. Either way it closes the import that owns {@code file}.
     *
     * @param datasetKey see {@link Catalog#computeDatasetKey}
     * @param file null if no row matches
     * @param baseRevision the revision of the dataset at which the rows were matched
     * @param corrected null for a deletion
     */
    public record CommitEdit(
            String key,
            String dataset,
            String datasetKey,
            long baseRevision,
            @Nullable Blob file,
            List<MatchedRows> matches,
            Edit.@Nullable Corrected corrected)
            implements Command {
        public static final long OUTDATED = 0;

        public static CommitEdit createWithoutRows(Catalog catalog, String dataset, String key) {
            return new CommitEdit(
                    key,
                    dataset,
                    catalog.computeDatasetKey(dataset),
                    catalog.getDatasetRevision(dataset),
                    null,
                    List.of(),
                    null);
        }

        public CommitEdit withRows(Blob newFile, List<MatchedRows> newMatches, Edit.@Nullable Corrected newCorrected) {
            return new CommitEdit(key, dataset, datasetKey, baseRevision, newFile, newMatches, newCorrected);
        }

        /** Returns the revision that an earlier command with this key has created. */
        public Optional<Long> findRevision(Catalog catalog) {
            return Optional.ofNullable(catalog.idempotentResults().get(qualifyKey()))
                    .map(Catalog.IdempotentResult::value);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            closeOwner(editor);
            return findRevision(catalog).isPresent() || isCurrentIn(catalog)
                    ? editor.applyOnce(qualifyKey(), "an edit of rows", () -> editRows(editor))
                    : OUTDATED;
        }

        private void closeOwner(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            if (file != null && isImportOpen(catalog, BlobNames.getOwnerId(file.name()))) {
                editor.putImport(
                        catalog.requireImport(BlobNames.getOwnerId(file.name())).closeAsAborted(null));
            }
        }

        private String qualifyKey() {
            return "edit-rows/" + dataset + "/" + key;
        }

        private boolean isCurrentIn(Catalog catalog) {
            Dataset current = catalog.datasets().get(dataset);
            if (!catalog.computeDatasetKey(dataset).equals(datasetKey)
                    || (current != null && current.input().edits().hasCorrectionAfter(baseRevision))) {
                return false;
            }
            if (file == null) {
                return true;
            }
            Map<String, Integer> liveCounts = catalog.requireDataset(dataset).input().files().stream()
                    .flatMap(inputFile -> inputFile.chunks().stream())
                    .collect(Collectors.toMap(Chunk::blobName, Chunk::countLiveRows));
            return isImportOpen(catalog, BlobNames.getOwnerId(file.name()))
                    && file.replicas().stream()
                            .anyMatch(name -> catalog.members().containsKey(name))
                    && matches.stream()
                            .allMatch(match -> liveCounts.getOrDefault(match.chunkName, 0) == match.previousLiveCount);
        }

        private void recordMissedFiles(CatalogEditor editor) {
            Dataset examined = editor.getBase().datasets().get(dataset);
            if (examined != null && editor.getBase().resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                Dataset current = editor.requireChangedDataset(dataset);
                editor.putCompactedDataset(current.withInput(current.input().recordMissedFiles(examined.input())));
            }
        }

        private long editRows(CatalogEditor editor) {
            recordMissedFiles(editor);
            Dataset current = editor.requireChangedDataset(dataset);
            long revision = editor.advanceDatasetRevision(dataset);
            if (file == null) {
                return revision;
            }
            Map<String, MatchedRows> matchesByChunk =
                    matches.stream().collect(Collectors.toMap(MatchedRows::chunkName, match -> match));
            Edit edit = new Edit(
                    revision,
                    file.name(),
                    matches.stream().mapToLong(MatchedRows::rowCount).sum(),
                    null,
                    false,
                    corrected,
                    null);
            DatasetEdits edits = current.input().edits();
            edits = edits.withEdits(append(edits.edits(), edit));
            List<InputFile> files = new ArrayList<>();
            for (InputFile inputFile : current.input().files()) {
                if (!hasAnyChunk(inputFile, matchesByChunk.keySet())) {
                    files.add(inputFile);
                    continue;
                }
                edits = corrected == null ? edits.withDeletedRows(inputFile) : edits.withEditedFile(inputFile);
                edits = edits.withCorrectedDigest(inputFile.id(), null);
                files.add(inputFile.withChunks(inputFile.chunks().stream()
                        .map(chunk -> Optional.ofNullable(matchesByChunk.get(chunk.blobName()))
                                .map(match -> match.applyTo(chunk, edit))
                                .orElse(chunk))
                        .toList()));
            }
            // The import of a CommitReplacement has already dropped the replaced files that no build reads.
            for (InputFile baseFile :
                    editor.getBase().requireDataset(dataset).input().files()) {
                if (hasAnyChunk(baseFile, matchesByChunk.keySet())
                        && !edits.editedFiles().containsKey(baseFile.id())) {
                    edits = edits.withEditedFile(baseFile).dropFileName(baseFile.id());
                }
            }
            editor.putBlob(file);
            editor.putDataset(current.withInput(
                    current.input().withFiles(List.copyOf(files)).withEdits(edits)));
            editor.putImport(editor.getBase()
                    .requireImport(BlobNames.getOwnerId(file.name()))
                    .closeAsCommitted(0, List.of()));
            return revision;
        }

        private static boolean hasAnyChunk(InputFile inputFile, Set<String> chunkNames) {
            return inputFile.chunks().stream().map(Chunk::blobName).anyMatch(chunkNames::contains);
        }
    }

    /** Records that no node answers any longer without the edits up to each of {@code revisions}, by dataset. */
    public record AcknowledgeEdits(SortedMap<String, Long> revisions) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            revisions.forEach((name, revision) -> {
                editor.updateTombstoneEdits(name, edits -> edits.withAcknowledgement(revision));
                Dataset dataset = editor.getBase().datasets().get(name);
                if (dataset != null) {
                    editor.putDataset(dataset.withInput(
                            dataset.input().withEdits(dataset.input().edits().withAcknowledgement(revision))));
                }
            });
            return 0;
        }
    }

    /** Records the operator's decision about the orphaned edit files of the dataset with {@code datasetKey}: those up to {@code ownerId}, and those of {@code ownerIds}. */
    public record ResolveLostEdits(
            String dataset,
            String datasetKey,
            long ownerId,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable SortedSet<Long> ownerIds,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable SortedSet<Long> lostContentHashes)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Dataset current = editor.getBase().requireDataset(dataset);
            if (editor.getBase().computeDatasetKey(dataset).equals(datasetKey)) {
                editor.putDataset(current.withInput(current.input()
                        .withEdits(current.input()
                                .edits()
                                .withRecovery(ownerId, ownerIds)
                                .addLostContents(lostContentHashes))));
            }
            return 0;
        }
    }

    /**
     * Commits an import and deletes the rows that it replaces, in one revision, which it returns. Unless the dataset is still at {@code
     * baseRevision}, it returns {@link CommitEdit#OUTDATED}, because a concurrent import may have added such a row.
     *
     * @param columnFileNames the appended files, whose values have selected the rows
     */
    public record CommitReplacement(
            ImportCommands.CommitImport commit, long baseRevision, List<String> columnFileNames, CommitEdit deletion)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Import source = catalog.requireImport(commit.importId());
            if (source.state() != Import.State.OPEN
                    || catalog.getDatasetRevision(source.dataset()) != baseRevision
                    || !source.listAppendedColumnFiles(catalog).equals(columnFileNames)
                    || !deletion.isCurrentIn(catalog)) {
                deletion.closeOwner(editor);
                return CommitEdit.OUTDATED;
            }
            commit.applyTo(editor);
            return deletion.applyTo(editor);
        }
    }
}
