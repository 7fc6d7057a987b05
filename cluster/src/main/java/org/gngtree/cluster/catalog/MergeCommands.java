package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The commands that merge small files into one chunk and one record, and split such a chunk again. No row changes. See journal/merged-files.md. */
public final class MergeCommands {
    private MergeCommands() {}

    /** Returns the error of a request that needs file {@code fileId} on its own. */
    static ApiException createMergedError(long fileId) {
        return new ApiException(
                ErrorCode.UNAVAILABLE, "file " + fileId + " has just been merged with others; repeat the request");
    }

    /**
     * The next {@code fileCount} files, and the chunk of their rows.
     *
     * @param chunk null if they have no row
     * @param blobs the files of {@code chunk}
     */
    public record Piece(int fileCount, @Nullable Chunk chunk, List<Blob> blobs) {}

    /** Consecutive {@link InputFile}s from {@code firstFileId} on, whose chunks are {@code replaced}, and the same files divided anew. */
    public record Regrouping(long firstFileId, List<Chunk> replaced, List<Piece> pieces) {}

    /**
     * Applies regroupings, returns their number, and closes the import that owns the new files. It skips one whose files have changed since they
     * were read. While a build runs it applies only splits, and keeps the replaced chunks for that build.
     */
    public record RegroupFiles(long ownerId, String dataset, List<Regrouping> regroupings) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Import owner = catalog.requireOpenImport(ownerId);
            Dataset current = catalog.requireDataset(dataset);
            InputReaders readers = new InputReaders(catalog, current);
            DatasetInput input = current.input();
            int appliedCount = 0;
            for (Regrouping regrouping : regroupings) {
                List<InputFile> files = findFiles(input, regrouping);
                boolean isAllowed = files.size() == 1
                        ? input.edits().exports().isEmpty()
                        : readers.allowsMerging()
                                && IntStream.range(1, files.size())
                                        .allMatch(index -> readers.canMerge(files.get(index - 1), files.get(index)));
                if (!files.isEmpty() && isAllowed && hasReplicas(catalog, regrouping)) {
                    input = regroupFiles(editor, readers, input, files, regrouping);
                    appliedCount++;
                }
            }
            editor.putImport(appliedCount == 0 ? owner.closeAsAborted(null) : owner.closeAsCommitted(0, List.of()));
            editor.putCompactedDataset(current.withInput(input));
            return appliedCount;
        }

        /** Returns nothing unless the files are present, and have exactly the replaced chunks. */
        private static List<InputFile> findFiles(DatasetInput input, Regrouping regrouping) {
            long endFileId = regrouping.firstFileId
                    + regrouping.pieces.stream().mapToInt(Piece::fileCount).sum();
            List<InputFile> files = input.streamPresentFiles()
                    .filter(file -> file.id() >= regrouping.firstFileId && file.id() < endFileId)
                    .toList();
            boolean isUnchanged = files.stream()
                            .flatMap(file -> file.chunks().stream())
                            .toList()
                            .equals(regrouping.replaced)
                    && files.stream().mapToInt(InputFile::countFiles).sum() == endFileId - regrouping.firstFileId;
            return isUnchanged ? files : List.of();
        }

        private static boolean hasReplicas(Catalog catalog, Regrouping regrouping) {
            return regrouping.pieces.stream()
                    .flatMap(piece -> piece.blobs.stream())
                    .allMatch(blob -> catalog.members().keySet().containsAll(blob.replicas()));
        }

        private static DatasetInput regroupFiles(
                CatalogEditor editor,
                InputReaders readers,
                DatasetInput input,
                List<InputFile> files,
                Regrouping regrouping) {
            List<MergedFile> members = files.stream()
                    .flatMap(file -> input.listMergedFiles(file).stream())
                    .toList();
            DatasetEdits edits =
                    input.edits().removeFiles(files.stream().map(InputFile::id).toList());
            List<InputFile> created = new ArrayList<>();
            int start = 0;
            for (Piece piece : regrouping.pieces) {
                List<MergedFile> pieceFiles = members.subList(start, start + piece.fileCount);
                start += piece.fileCount;
                piece.blobs.forEach(editor::putBlob);
                Chunk chunk = piece.chunk;
                if (chunk == null) {
                    edits = edits.putEmptiedFiles(pieceFiles, EditedFile.keepsPathDigests(editor.getBase()));
                    continue;
                }
                created.add(InputFile.fromMergedFiles(
                        pieceFiles, chunk, files.getFirst().firstBuildId()));
                if (piece.fileCount == 1
                        && (chunk.hasEdits()
                                || chunk.countLiveRows()
                                        < pieceFiles.getFirst().identity().countRows())) {
                    edits = edits.putFile(pieceFiles.getFirst().toEditedFile());
                }
            }
            DatasetInput changed =
                    input.replaceFiles(files.getFirst().id(), files.getLast().id(), created);
            List<Build> running = readers.listRunningBuilds();
            if (!running.isEmpty()) {
                return changed.withEdits(edits)
                        .addSupersededFile(new SupersededFile(
                                files.getFirst(), running.getLast().id()));
            }
            regrouping.replaced.forEach(chunk -> chunk.listBlobNames().forEach(editor::removeBlob));
            return changed.withEdits(edits.countCompaction());
        }
    }

    /**
     * Removes all files of the merged chunk {@code chunkName} without reading it. See journal/K727-lost-merged-chunk.md.
     *
     * @param fileId one of those files
     * @param editedStates by id, those that are not {@link FileState#PRESENT} at {@code baseRevision}
     */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record RemoveMergedFiles(
            String key,
            String dataset,
            long fileId,
            String chunkName,
            long baseRevision,
            SortedMap<Long, FileState> editedStates)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("remove/" + dataset + "/" + key, "a file removal", () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                InputFile owner = current.input().listMergedOwners(Set.of(fileId)).stream()
                        .filter(file -> file.chunks().getFirst().blobName().equals(chunkName))
                        .findFirst()
                        .orElseThrow(() -> new ApiException(
                                ErrorCode.CONFLICT,
                                "file " + fileId + " does not share chunk " + chunkName
                                        + " with other files; omit lost_chunk"));
                DatasetEdits edits = current.input().edits();
                if (edits.findLastRevision() > baseRevision || !edits.exports().isEmpty()) {
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "dataset '" + dataset + "' is being edited or exported; repeat the request");
                }
                editor.putDataset(current.withInput(removeFiles(current.input(), owner, editor.getNextId())));
                return 0;
            });
        }

        /** The chunk stays listed for the versions that have it, as that of the first file. */
        private DatasetInput removeFiles(DatasetInput input, InputFile owner, long endBuildId) {
            List<MergedFile> members = owner.decodeMergedFiles();
            DatasetEdits edits = input.edits();
            List<FileIdentity> removedFiles = new ArrayList<>();
            for (MergedFile member : members) {
                FileIdentity file = member.identity();
                FileState state = editedStates.get(file.id());
                if (MergedFiles.isAnonymous(file)) {
                    continue;
                }
                if (state == null) {
                    removedFiles.add(new FileIdentity(
                            file.id(),
                            file.name(),
                            true,
                            file.fingerprint(),
                            file.chunks(),
                            file.vectorDigest(),
                            file.columnDigest()));
                } else {
                    edits = edits.putFile(
                                    file.hasErasedName()
                                            ? member.toEditedFile()
                                            : member.toEditedFile().dropName())
                            .withRecordedState(
                                    file.id(),
                                    state == FileState.CORRECTED ? FileState.REMOVED_AFTER_CORRECTION : null);
                }
            }
            InputFile removed = InputFile.fromMergedFiles(
                            members.subList(0, 1), owner.chunks().getFirst(), owner.firstBuildId())
                    .withEndBuildId(endBuildId);
            return input.replaceFiles(owner.id(), owner.id(), List.of(removed))
                    .withEdits(edits)
                    .appendRemovalRecords(removedFiles);
        }
    }

    /** A merged file that was split while build {@code lastBuildId} ran. That build and earlier ones still read its chunk. */
    public record SupersededFile(InputFile file, long lastBuildId) {}

    /** Drops the {@link SupersededFile}s of a dataset, unless a build is running. */
    public record DropSupersededFiles(String dataset) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Dataset current = editor.getBase().requireDataset(dataset);
            if (new InputReaders(editor.getBase(), current).listRunningBuilds().isEmpty()) {
                DatasetInput input = current.input();
                input.supersededFiles().forEach(superseded -> editor.removeFileBlobs(superseded.file));
                editor.putCompactedDataset(current.withInput(input.withSupersededFiles(List.of())
                        .withEdits(input.edits().countCompaction())));
            }
            return 0;
        }
    }
}
