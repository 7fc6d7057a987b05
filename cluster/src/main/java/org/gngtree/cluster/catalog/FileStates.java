package org.gngtree.cluster.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link FileState} of each imported file. The catalog records edits by chunk, so only the edit files tell which of the files in
 * a merged chunk they concern. Not thread-safe. See journal/file-state.md.
 */
public final class FileStates {
    private final DatasetInput input;
    private final @Nullable EditedRows editedRows;

    /** The ids in a dataset's edit files. */
    public interface EditedRows {
        /** Returns the ascending ids of the {@link Chunk#deletions}, or nothing if they cannot be read. */
        Optional<long[]> findDeletedIds(Chunk chunk);

        /** Returns false if no row from {@code firstId} to {@code lastId} was ever corrected. */
        boolean hasCorrection(long firstId, long lastId);
    }

    /** A file that the next build would read, whose stored rows have ids from {@code firstRowId} to {@code lastRowId}. */
    public record PresentFile(FileIdentity identity, long firstRowId, long lastRowId) {}

    /** Without {@code editedRows}, as in a command, a file that is or was merged can appear {@link FileState#PRESENT} despite an edit. */
    public FileStates(DatasetInput input, @Nullable EditedRows editedRows) {
        this.input = input;
        this.editedRows = editedRows;
    }

    DatasetInput getInput() {
        return input;
    }

    /** Returns the present and the removed files in id order, without the merged rows that have no file name, which no import can repeat. */
    public List<FileIdentity> listRepeatableIdentities() {
        return listIdentities(merged -> merged.keyHashes().length > 0).stream()
                .filter(file -> !MergedFiles.lacksChecksums(file))
                .toList();
    }

    /** Returns the files in id order with their states, but decodes only the merged files that pass {@code filter}. */
    List<FileIdentity> listIdentities(Predicate<MergedFiles> filter) {
        Map<Long, FileState> presentStates = new HashMap<>();
        input.streamPresentFiles()
                .filter(file -> file.merged() == null || filter.test(file.merged()))
                .flatMap(file -> describeFiles(file).stream())
                .forEach(file -> presentStates.put(file.identity.id(), file.identity.resolveState()));
        return input.listIdentities(filter).stream()
                .map(file -> file.withState(presentStates.getOrDefault(file.id(), findAbsentState(file))))
                .toList();
    }

    /** Returns the present ones among the files whose ids pass {@code filter}. */
    public List<PresentFile> listPresentFiles(Predicate<Long> filter) {
        return input.streamPresentFiles()
                .filter(file -> LongStream.range(file.id(), file.id() + file.countFiles())
                        .anyMatch(filter::test))
                .flatMap(file -> describeFiles(file).stream())
                .filter(file -> filter.test(file.identity.id()))
                .toList();
    }

    /** Returns whether a row of the file {@code fileId}, which has ids from {@code firstRowId} to {@code lastRowId}, was corrected. */
    boolean hasCorrection(long fileId, long firstRowId, long lastRowId) {
        return input.edits().recordedStates().containsKey(fileId)
                || (editedRows != null && editedRows.hasCorrection(firstRowId, lastRowId));
    }

    private FileState findAbsentState(FileIdentity file) {
        if (file.removed()) {
            return input.edits().recordedStates().get(file.id()) == FileState.REMOVED_BEFORE_EDIT
                    ? FileState.REMOVED_BEFORE_EDIT
                    : FileState.REMOVED;
        }
        return input.edits().recordedStates().get(file.id()) == FileState.REMOVED_AFTER_CORRECTION
                ? FileState.REMOVED_AFTER_CORRECTION
                : FileState.DELETED;
    }

    private List<PresentFile> describeFiles(InputFile file) {
        return file.merged() == null ? List.of(describeFile(file)) : describeMergedFiles(file);
    }

    private PresentFile describeFile(InputFile file) {
        EditedFile edited = input.edits().editedFiles().get(file.id());
        FileIdentity identity = edited == null ? file.toIdentity() : edited.identity();
        long firstRowId = file.chunks().getFirst().firstId();
        long lastRowId = file.chunks().getLast().getLastId();
        FileState state = selectState(
                identity, file.countLiveRows(), edited != null || hasCorrection(file.id(), firstRowId, lastRowId));
        return new PresentFile(identity.withState(state), firstRowId, lastRowId);
    }

    private List<PresentFile> describeMergedFiles(InputFile file) {
        Optional<long[]> deletedIds = editedRows == null
                ? Optional.empty()
                : editedRows.findDeletedIds(file.chunks().getFirst());
        // Any of the files may have a row of an unreadable deletion, which no import must restore.
        boolean hasUnknownDeletions = editedRows != null && deletedIds.isEmpty();
        return file.decodeMergedFiles().stream()
                .map(member -> {
                    FileIdentity identity = member.identity();
                    long lastRowId = member.findEndRowId() - 1;
                    // A command leaves a file with remaining rows to the split, which records its deletions.
                    long liveRowCount = deletedIds
                            .map(ids -> (long) member.countLiveRows(ids))
                            .orElse(member.storedRowCount() == 0 ? 0 : identity.countRows());
                    FileState state = selectState(
                            identity,
                            liveRowCount,
                            hasUnknownDeletions || hasCorrection(identity.id(), member.firstRowId(), lastRowId));
                    return new PresentFile(identity.withState(state), member.firstRowId(), lastRowId);
                })
                .toList();
    }

    private static FileState selectState(FileIdentity imported, long liveRowCount, boolean isEdited) {
        if (liveRowCount < imported.countRows()) {
            return liveRowCount == 0 ? FileState.DELETED : FileState.PARTLY_DELETED;
        }
        return isEdited ? FileState.CORRECTED : FileState.PRESENT;
    }
}
