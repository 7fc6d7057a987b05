package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.ImportedFile;
import org.jspecify.annotations.Nullable;

/**
 * The imported files of a dataset in id order, including the removed ones that a build or a version still pins.
 *
 * @param nextRowId the id of the next imported row; row ids and file ids are never reused
 * @param schemas up to catalog format 5, the distinct schemas of the imports, oldest first, without {@link RowSchema#NONE}
 * @param removedFiles outlives the chunks of the removed files, so that a repeated import does not restore them
 * @param declaredSchema replaces {@code schemas} at the first commit in catalog format 6; see {@link Dataset#getSchema}
 * @param supersededFiles in the order of their splits
 */
public record DatasetInput(
        List<InputFile> files,
        long nextRowId,
        long lastFileId,
        List<RowSchema> schemas,
        List<FileIdentity> removedFiles,
        @Nullable DatasetSchema declaredSchema,
        DatasetEdits edits,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<MergeCommands.SupersededFile> supersededFiles) {
    /** Catalog format 2 has neither {@code schemas} nor {@code removedFiles}, and format 5 no {@code edits}. */
    public DatasetInput {
        schemas = Objects.requireNonNullElse(schemas, List.of());
        removedFiles = Objects.requireNonNullElse(removedFiles, List.of());
        edits = Objects.requireNonNullElse(edits, DatasetEdits.NONE);
        supersededFiles = Objects.requireNonNullElse(supersededFiles, List.of());
    }

    /** Creates an input without superseded files. */
    public DatasetInput(
            List<InputFile> files,
            long nextRowId,
            long lastFileId,
            List<RowSchema> schemas,
            List<FileIdentity> removedFiles,
            @Nullable DatasetSchema declaredSchema,
            DatasetEdits edits) {
        this(files, nextRowId, lastFileId, schemas, removedFiles, declaredSchema, edits, List.of());
    }

    /** Returns the present and the removed files in id order. One with deleted rows never counts as removed. */
    public List<FileIdentity> listIdentities() {
        return listIdentities(_ -> true);
    }

    /** Returns the content prefixes of the files whose copies a commit skips or refuses. */
    public Set<String> listHeldContents() {
        return listIdentities().stream()
                .filter(file -> !file.removed())
                .flatMap(file -> Stream.ofNullable(file.fingerprint()))
                .map(FileIdentity::getContentPrefix)
                .collect(Collectors.toSet());
    }

    /** Like {@link #listIdentities()}, but decodes only the merged files that pass {@code filter}. */
    List<FileIdentity> listIdentities(Predicate<MergedFiles> filter) {
        SortedMap<Long, FileIdentity> identities = new TreeMap<>();
        for (InputFile file : files) {
            if (file.merged() == null) {
                identities.put(file.id(), file.toIdentity());
            } else if (filter.test(file.merged())) {
                file.decodeMergedFiles()
                        .forEach(member -> identities.put(member.identity().id(), member.identity()));
            }
        }
        removedFiles.forEach(file -> identities.put(file.id(), file));
        edits.editedFiles().forEach((id, file) -> identities.put(id, file.identity()));
        return List.copyOf(identities.values());
    }

    /** Returns the public view of {@link #files}. {@code deletedIdLoader} returns the ascending ids of a chunk's deletions. */
    public List<ImportedFile> describeFiles(Function<Chunk, long[]> deletedIdLoader) {
        List<ImportedFile> described = new ArrayList<>();
        for (InputFile file : files) {
            if (file.merged() == null) {
                described.add(file.toStatus(edits.editedFiles().get(file.id())));
            } else {
                long[] deletedIds = deletedIdLoader.apply(file.chunks().getFirst());
                file.decodeMergedFiles().stream()
                        .filter(member -> member.storedRowCount() > 0)
                        .forEach(member -> described.add(member.toStatus(file.hasLabels(), deletedIds)));
            }
        }
        return described;
    }

    /** Returns the imported files that {@code file} stands for. */
    public List<MergedFile> listMergedFiles(InputFile file) {
        return file.merged() != null ? file.decodeMergedFiles() : List.of(toMergedFile(file));
    }

    private MergedFile toMergedFile(InputFile file) {
        EditedFile imported =
                Objects.requireNonNullElseGet(edits.editedFiles().get(file.id()), () -> EditedFile.fromFile(file));
        return new MergedFile(imported.identity(), imported.firstRowId(), Math.toIntExact(file.countRows()));
    }

    /** Returns the first id of each imported file in {@code chunk}, and an id after its last row. */
    public long[] listFileBoundaries(Chunk chunk) {
        List<MergedFile> members = findFile(chunk.firstId()).orElseThrow().decodeMergedFiles();
        return members.isEmpty()
                ? new long[] {chunk.firstId(), chunk.getLastId() + 1}
                : LongStream.concat(
                                members.stream().mapToLong(MergedFile::firstRowId),
                                LongStream.of(members.getLast().findEndRowId()))
                        .toArray();
    }

    /** Returns whether no row id lies between the imported rows of {@code first} and {@code second}. */
    boolean areAdjacent(InputFile first, InputFile second) {
        return first.id() + first.countFiles() == second.id()
                && (first.merged() != null
                                ? first.merged().endRowId()
                                : toMergedFile(first).findEndRowId())
                        == (second.merged() != null
                                ? second.merged().firstRowId()
                                : toMergedFile(second).firstRowId());
    }

    /** Returns the records in which a file of {@code fileIds} with a stored row shares its chunk, in id order. Decodes each record once. */
    public List<InputFile> listMergedOwners(Set<Long> fileIds) {
        SortedMap<Long, InputFile> owners = new TreeMap<>();
        for (long fileId : files.isEmpty() ? Set.<Long>of() : fileIds) {
            InputFile file = findFloor(files, InputFile::id, fileId);
            if (file.merged() != null && file.merged().containsFile(fileId)) {
                owners.put(file.id(), file);
            }
        }
        return owners.values().stream()
                .filter(owner -> owner.decodeMergedFiles().stream()
                        .anyMatch(member -> member.storedRowCount() > 0
                                && fileIds.contains(member.identity().id())))
                .toList();
    }

    /** Returns this input with {@code created} in place of the records from {@code firstFileId} to {@code lastReplacedId}. */
    DatasetInput replaceFiles(long firstFileId, long lastReplacedId, List<InputFile> created) {
        return withFiles(Stream.of(
                        files.stream().takeWhile(file -> file.id() < firstFileId),
                        created.stream(),
                        files.stream().dropWhile(file -> file.id() <= lastReplacedId))
                .flatMap(Function.identity())
                .toList());
    }

    /** Returns this input with the chunks that build {@code buildId} has begun with. They lack the edits since they were superseded. */
    DatasetInput selectLayout(long buildId) {
        DatasetInput layout = this;
        for (MergeCommands.SupersededFile superseded : supersededFiles.reversed()) {
            InputFile file = superseded.file();
            if (buildId <= superseded.lastBuildId()) {
                layout = layout.replaceFiles(file.id(), file.id() + file.countFiles() - 1, List.of(file));
            }
        }
        return layout;
    }

    DatasetInput addSupersededFile(MergeCommands.SupersededFile file) {
        return withSupersededFiles(
                Stream.concat(supersededFiles.stream(), Stream.of(file)).toList());
    }

    DatasetInput withSupersededFiles(List<MergeCommands.SupersededFile> newFiles) {
        return new DatasetInput(files, nextRowId, lastFileId, schemas, removedFiles, declaredSchema, edits, newFiles);
    }

    /** Returns the chunks of the files that build {@code buildId} reads, or would read if it were submitted next, with all deletions. */
    public List<Chunk> listChunks(long buildId) {
        return files.stream()
                .filter(file -> file.isInputOf(buildId))
                .flatMap(file -> file.chunks().stream())
                .toList();
    }

    /** Returns the chunk that holds the existing row {@code rowId}, in logarithmic time. */
    public Chunk findChunk(long rowId) {
        return findChunk(findFile(rowId).orElseThrow(), rowId);
    }

    /** Returns the only file that can hold {@code rowId}, unless there are no files. */
    Optional<InputFile> findFile(long rowId) {
        return files.isEmpty()
                ? Optional.empty()
                : Optional.of(findFloor(files, file -> file.chunks().getFirst().firstId(), rowId));
    }

    /** Returns the only chunk of {@code file} that can hold {@code rowId}. */
    static Chunk findChunk(InputFile file, long rowId) {
        return findFloor(file.chunks(), Chunk::firstId, rowId);
    }

    /** Returns the number of live rows in the files that are not removed. */
    long countRows() {
        return streamPresentFiles().mapToLong(InputFile::countLiveRows).sum();
    }

    /** Returns whether a file that is not removed has labels. */
    boolean hasLabels() {
        return streamPresentFiles().anyMatch(InputFile::hasLabels);
    }

    DatasetInput appendFiles(List<PendingFile> newFiles, long firstBuildId) {
        List<InputFile> allFiles = new ArrayList<>(files);
        long rowId = nextRowId;
        long fileId = lastFileId;
        for (PendingFile file : newFiles) {
            allFiles.add(file.toInputFile(++fileId, rowId, firstBuildId));
            rowId += allFiles.getLast().countRows();
        }
        return new DatasetInput(
                List.copyOf(allFiles), rowId, fileId, schemas, removedFiles, declaredSchema, edits, supersededFiles);
    }

    /** Hides those of {@code fileIds} that are not removed already from the builds from {@code endBuildId} on. */
    DatasetInput removeFiles(Set<Long> fileIds, long endBuildId) {
        DatasetEdits changed = edits;
        boolean hasMergedFile = !listMergedOwners(fileIds).isEmpty();
        for (long fileId : fileIds) {
            if (hasMergedFile && !listMergedOwners(Set.of(fileId)).isEmpty()) {
                throw MergeCommands.createMergedError(fileId);
            }
            changed = changed.dropFileName(fileId);
        }
        return withEdits(changed)
                .withFiles(files.stream()
                        .map(file -> fileIds.contains(file.id()) && file.endBuildId() == null && file.merged() == null
                                ? file.withEndBuildId(endBuildId)
                                : file)
                        .toList());
    }

    /** Prepares the removal of the file {@code fileId}, which has corrected rows, so that no import restores their old values. */
    DatasetInput recordCorrectedRemoval(long fileId, DatasetCommands.@Nullable CorrectedDigest corrected) {
        String digest =
                corrected == null || edits.hasCorrectionAfter(corrected.baseRevision()) ? null : corrected.digest();
        return streamPresentFiles()
                .filter(file -> file.id() == fileId && file.merged() == null)
                .findFirst()
                .map(file -> {
                    DatasetEdits changed = edits.withEditedFile(file);
                    long importedRowCount = Objects.requireNonNull(
                                    changed.editedFiles().get(fileId))
                            .identity()
                            .countRows();
                    return withEdits(
                            file.countLiveRows() == importedRowCount
                                    ? changed.withRecordedState(fileId, FileState.REMOVED_AFTER_CORRECTION)
                                            .withCorrectedDigest(fileId, digest)
                                    : changed.withRecordedState(fileId, null));
                })
                .orElse(this);
    }

    DatasetInput recordRemovals(Set<Long> fileIds) {
        return appendRemovalRecords(files.stream()
                .filter(file -> fileIds.contains(file.id()) && file.merged() == null)
                .map(InputFile::toRemovalRecord)
                .toList());
    }

    DatasetInput appendRemovalRecords(List<FileIdentity> removed) {
        return new DatasetInput(
                files,
                nextRowId,
                lastFileId,
                schemas,
                Stream.concat(removedFiles.stream(), removed.stream())
                        .distinct()
                        .toList(),
                declaredSchema,
                edits,
                supersededFiles);
    }

    /** Returns the ascending ids of the files that no edit can examine, because their chunks are gone. */
    public long[] listDroppedFileIds() {
        return Stream.concat(removedFiles.stream().map(FileIdentity::id), edits.editedFiles().keySet().stream())
                .filter(fileId -> {
                    InputFile file = files.isEmpty() ? null : findFloor(files, InputFile::id, fileId);
                    return file == null || fileId < file.id() || fileId >= file.id() + file.countFiles();
                })
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray();
    }

    /** Records that an edit, which has examined the files of {@code examined}, has missed its other removed ones. */
    DatasetInput recordMissedFiles(DatasetInput examined) {
        Set<Long> examinedIds = examined.files.stream().map(InputFile::id).collect(Collectors.toSet());
        DatasetEdits changed = edits;
        for (FileIdentity file : examined.removedFiles) {
            if (!examinedIds.contains(file.id()) && !edits.editedFiles().containsKey(file.id())) {
                changed = changed.withRecordedState(file.id(), FileState.REMOVED_BEFORE_EDIT);
            }
        }
        // Without its recorded state, a file counts as deleted, and accepts no corrected version.
        for (Map.Entry<Long, FileState> file : examined.edits.recordedStates().entrySet()) {
            if (file.getValue() == FileState.REMOVED_AFTER_CORRECTION && !examinedIds.contains(file.getKey())) {
                changed = changed.withRecordedState(file.getKey(), null).withCorrectedDigest(file.getKey(), null);
            }
        }
        return withEdits(changed);
    }

    /** Returns whether {@code fileId} names a present or removed file. The ids up to {@code numberFloor} have a gap. */
    boolean wasFileIdIssued(long fileId, long numberFloor) {
        return fileId <= lastFileId
                && (fileId > numberFloor
                        || listIdentities(merged -> merged.containsFile(fileId)).stream()
                                .anyMatch(file -> file.id() == fileId));
    }

    /** Continues the row ids at {@code minRowId} or later, and the file ids above {@code fileIdFloor}. */
    DatasetInput skipIds(long minRowId, long fileIdFloor) {
        return new DatasetInput(
                files,
                Math.max(nextRowId, minRowId),
                Math.max(lastFileId, fileIdFloor),
                schemas,
                removedFiles,
                declaredSchema,
                edits,
                supersededFiles);
    }

    /** Forgets the names of the files with deleted rows that have no chunk any longer. */
    DatasetInput dropErasedNames(boolean keepsPathDigests) {
        Set<Long> erasedIds = new TreeSet<>(edits.editedFiles().keySet());
        files.forEach(file -> erasedIds.remove(file.id()));
        DatasetEdits changed = edits;
        for (long fileId : erasedIds) {
            EditedFile file = Objects.requireNonNull(edits.editedFiles().get(fileId));
            changed = changed.putFile(file.eraseName(keepsPathDigests));
        }
        return new DatasetInput(
                files,
                nextRowId,
                lastFileId,
                schemas,
                removedFiles.stream()
                        .filter(file -> !erasedIds.contains(file.id()))
                        .toList(),
                declaredSchema,
                changed,
                supersededFiles);
    }

    DatasetInput withEdits(DatasetEdits newEdits) {
        return new DatasetInput(
                files, nextRowId, lastFileId, schemas, removedFiles, declaredSchema, newEdits, supersededFiles);
    }

    DatasetInput withFiles(List<InputFile> newFiles) {
        return new DatasetInput(
                newFiles, nextRowId, lastFileId, schemas, removedFiles, declaredSchema, edits, supersededFiles);
    }

    DatasetInput withSchemas(List<RowSchema> newSchemas, @Nullable DatasetSchema newDeclaredSchema) {
        return new DatasetInput(
                files, nextRowId, lastFileId, newSchemas, removedFiles, newDeclaredSchema, edits, supersededFiles);
    }

    Stream<InputFile> streamPresentFiles() {
        return files.stream().filter(file -> file.endBuildId() == null);
    }

    /** Returns the last of the ascending {@code elements} whose key is at most {@code key}. */
    private static <T> T findFloor(List<T> elements, ToLongFunction<T> keyFunction, long key) {
        int low = 0;
        for (int high = elements.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (keyFunction.applyAsLong(elements.get(middle)) <= key) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return elements.get(low);
    }
}
