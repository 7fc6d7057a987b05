package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands that delete rows. See journal/deletion.md. */
public final class EditCommands {
    private EditCommands() {}

    /** Returns the command that opens an import without chunks. It keeps the files of an edit or a compaction until their commit. */
    public static Command createOwner(Dataset dataset, long randomKey) {
        return new ImportCommands.BeginImport(
                "edit/" + Long.toHexString(randomKey),
                "an edit",
                dataset.name(),
                dataset.dimension(),
                Integer.MAX_VALUE,
                Import.SourceFiles.NONE,
                new Import.Options(0, false, dataset.getSchema(), null));
    }

    static boolean isImportOpen(Catalog catalog, long importId) {
        return importId <= catalog.lastId() && catalog.isOwnerActive(importId);
    }

    /**
     * The rows of one chunk that a deletion matches. The other fields are those of {@link ChunkDeletion}.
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
        ChunkDeletion toDeletion(long revision, String editFileName) {
            return new ChunkDeletion(revision, editFileName, rowCount, contentHash, firstLiveId, lastLiveId);
        }
    }

    /**
     * Deletes rows and returns the new revision. If another command has changed one of their chunks since they were matched, it returns
     * {@link #OUTDATED} and leaves the key unused. Either way it closes the import that owns {@code file}.
     *
     * @param datasetKey see {@link Catalog#computeDatasetKey}
     * @param file null if no row matches
     */
    public record CommitDeletion(
            String key,
            String dataset,
            String datasetKey,
            @Nullable Blob file,
            List<MatchedRows> matches) implements Command {
        public static final long OUTDATED = 0;

        public static CommitDeletion createWithoutRows(Catalog catalog, String dataset, String key) {
            return new CommitDeletion(key, dataset, catalog.computeDatasetKey(dataset), null, List.of());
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
                    ? editor.applyOnce(qualifyKey(), "a deletion of rows", () -> deleteRows(editor))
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
            return "delete-rows/" + dataset + "/" + key;
        }

        private boolean isCurrentIn(Catalog catalog) {
            if (!catalog.computeDatasetKey(dataset).equals(datasetKey) || file == null) {
                return catalog.computeDatasetKey(dataset).equals(datasetKey);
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

        private long deleteRows(CatalogEditor editor) {
            Dataset current = editor.requireChangedDataset(dataset);
            long revision = editor.advanceDatasetRevision(dataset);
            if (file == null) {
                return revision;
            }
            Map<String, ChunkDeletion> deletions = matches.stream()
                    .collect(
                            Collectors.toMap(MatchedRows::chunkName, match -> match.toDeletion(revision, file.name())));
            Edit edit = new Edit(
                    revision,
                    file.name(),
                    matches.stream().mapToLong(MatchedRows::rowCount).sum(),
                    null,
                    false);
            DatasetEdits edits = current.input().edits();
            edits = edits.withEdits(
                    Stream.concat(edits.edits().stream(), Stream.of(edit)).toList());
            List<InputFile> files = new ArrayList<>();
            for (InputFile inputFile : current.input().files()) {
                if (!hasAnyChunk(inputFile, deletions.keySet())) {
                    files.add(inputFile);
                    continue;
                }
                edits = edits.withEditedFile(inputFile);
                files.add(inputFile.withChunks(inputFile.chunks().stream()
                        .map(chunk -> chunk.withDeletions(Stream.concat(
                                        chunk.deletions().stream(), Stream.ofNullable(deletions.get(chunk.blobName())))
                                .toList()))
                        .toList()));
            }
            // The import of a CommitReplacement has already dropped the replaced files that no build reads.
            for (InputFile baseFile :
                    editor.getBase().requireDataset(dataset).input().files()) {
                if (hasAnyChunk(baseFile, deletions.keySet())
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
                Dataset dataset = editor.getBase().datasets().get(name);
                if (dataset != null) {
                    editor.putDataset(dataset.withInput(
                            dataset.input().withEdits(dataset.input().edits().withAcknowledgement(revision))));
                }
            });
            return 0;
        }
    }

    /** Records the operator's decision about the orphaned edit files of the dataset with {@code datasetKey}, up to {@code ownerId}. */
    public record ResolveLostEdits(String dataset, String datasetKey, long ownerId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Dataset current = editor.getBase().requireDataset(dataset);
            if (editor.getBase().computeDatasetKey(dataset).equals(datasetKey)) {
                editor.putDataset(current.withInput(
                        current.input().withEdits(current.input().edits().withRecovery(ownerId))));
            }
            return 0;
        }
    }

    /**
     * Commits an import and deletes the rows that it replaces, in one revision, which it returns. Unless the dataset is still at {@code
     * baseRevision}, it returns {@link CommitDeletion#OUTDATED}, because a concurrent import may have added such a row.
     *
     * @param columnFileNames the appended files, whose values have selected the rows
     */
    public record CommitReplacement(
            ImportCommands.CommitImport commit,
            long baseRevision,
            List<String> columnFileNames,
            CommitDeletion deletion)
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
                return CommitDeletion.OUTDATED;
            }
            commit.applyTo(editor);
            return deletion.applyTo(editor);
        }
    }
}
