package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileState;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What a dataset records about its edits, beside the {@link Chunk#deletions}.
 *
 * @param edits in revision order
 * @param acknowledgedRevision no node answers any longer without the edits up to this revision
 * @param editedFiles the imported files that have deleted or corrected rows, by id, as they were imported. They outlive their chunks, so that no
 *     repeated import restores the rows
 * @param compactionCount changes whenever chunks or edit files are replaced
 * @param recoveredOwnerId the operator has decided about the orphaned edit files up to this owner id
 * @param exports the open exports, by the id of the import that stands for each
 * @param recordedStates by file id, the states that {@link FileStates} cannot derive: {@link FileState#REMOVED_AFTER_CORRECTION}, {@link FileState#REMOVED_BEFORE_EDIT}, and
 *     {@link FileState#CORRECTED} for a correction before an export. Empty at feature level 1
 * @param decidedOwnerIds the further owners of decided edit files, the origins of their corrections, and the owners of the repetitions. Null
 *     until a decision at feature level 2
 * @param correctedDigests by file id, the column digest of the values with which a file in {@link FileState#REMOVED_AFTER_CORRECTION} was removed
 * @param lostContentHashes identify the files and chunks of lost imports that have edited rows. Null until a decision or an edit at feature level 2 finds one
 */
public record DatasetEdits(
        List<Edit> edits,
        long acknowledgedRevision,
        SortedMap<Long, EditedFile> editedFiles,
        long compactionCount,
        long recoveredOwnerId,
        SortedMap<Long, ExportPin> exports,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<Long, FileState> recordedStates,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedSet<Long> decidedOwnerIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<Long, String> correctedDigests,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedSet<Long> lostContentHashes) {
    static final DatasetEdits NONE = new DatasetEdits(
            List.of(), 0, TreePMap.empty(), 0, 0, TreePMap.empty(), TreePMap.empty(), null, TreePMap.empty(), null);

    public DatasetEdits {
        editedFiles = TreePMap.fromSortedMap(editedFiles);
        exports = TreePMap.fromSortedMap(Objects.requireNonNullElse(exports, TreePMap.empty()));
        recordedStates = TreePMap.fromSortedMap(Objects.requireNonNullElse(recordedStates, TreePMap.empty()));
        correctedDigests = TreePMap.fromSortedMap(Objects.requireNonNullElse(correctedDigests, TreePMap.empty()));
    }

    /** Returns the revision of the last edit, or {@link SnapshotKey#NO_EDIT}. */
    public long findLastRevision() {
        return edits.isEmpty() ? SnapshotKey.NO_EDIT : edits.getLast().revision();
    }

    /** Returns the edits above {@code excludedRevision} up to {@code lastRevision}. */
    public List<Edit> listEdits(long excludedRevision, long lastRevision) {
        return edits.reversed().stream()
                .dropWhile(edit -> edit.revision() > lastRevision)
                .takeWhile(edit -> edit.revision() > excludedRevision)
                .toList()
                .reversed();
    }

    /** Like {@link #listEdits}, but throws a retryable error if no listed edit has {@code lastRevision}, which may not have arrived or been merged. */
    public List<Edit> requireEdits(long excludedRevision, long lastRevision) {
        List<Edit> listed = listEdits(excludedRevision, lastRevision);
        if (lastRevision > excludedRevision
                && (listed.isEmpty() || listed.getLast().revision() != lastRevision)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the search needs the edit of revision " + lastRevision + ", which the worker's catalog lacks");
        }
        return listed;
    }

    /** Returns the edit that has created {@code revision}, or into which that revision was merged. */
    public Optional<Edit> findEdit(long revision) {
        return listEdits(revision - 1, Long.MAX_VALUE).stream()
                .findFirst()
                .filter(edit -> edit.resolveFirstRevision() <= revision);
    }

    /** Returns whether the edit of {@code revision} is known to be listed. A merged edit of several epochs also spans their lost revisions. */
    public boolean listsRevision(long revision) {
        return findEdit(revision)
                .filter(edit ->
                        DatasetRevisions.computeEpoch(edit.revision()) == DatasetRevisions.computeEpoch(revision))
                .isPresent();
    }

    /** Returns whether an edit after {@code revision} may have changed what a filter matches. */
    boolean hasCorrectionAfter(long revision) {
        return listEdits(revision, Long.MAX_VALUE).stream().anyMatch(edit -> edit.corrected() != null);
    }

    /** Returns whether a node may still answer without an edit up to {@code revision}. */
    public boolean hasPendingEdit(long revision) {
        return !listEdits(acknowledgedRevision, revision).isEmpty();
    }

    DatasetEdits withEdits(List<Edit> newEdits) {
        return new DatasetEdits(
                newEdits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    DatasetEdits withAcknowledgement(long revision) {
        return new DatasetEdits(
                edits,
                Math.max(acknowledgedRevision, revision),
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    /** Sets the corrected digest of the file {@code fileId}, or removes it if {@code digest} is null. */
    DatasetEdits withCorrectedDigest(long fileId, @Nullable String digest) {
        TreePMap<Long, String> digests = TreePMap.fromSortedMap(correctedDigests);
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                digest == null ? digests.minus(fileId) : digests.plus(fileId, digest),
                lostContentHashes);
    }

    DatasetEdits addLostContents(@Nullable SortedSet<Long> hashes) {
        if (hashes == null || hashes.isEmpty()) {
            return this;
        }
        SortedSet<Long> allHashes = new TreeSet<>(hashes);
        allHashes.addAll(Objects.requireNonNullElse(lostContentHashes, List.of()));
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                allHashes);
    }

    DatasetEdits countCompaction() {
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount + 1,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    /** Returns whether the operator has decided about the orphaned edit file of {@code ownerId}. */
    public boolean isDecided(long ownerId) {
        return ownerId <= recoveredOwnerId || (decidedOwnerIds != null && decidedOwnerIds.contains(ownerId));
    }

    DatasetEdits withRecovery(long ownerId, @Nullable SortedSet<Long> ownerIds) {
        SortedSet<Long> decidedIds = decidedOwnerIds;
        if (ownerIds != null) {
            decidedIds = new TreeSet<>(ownerIds);
            decidedIds.addAll(Objects.requireNonNullElse(decidedOwnerIds, Set.of()));
        }
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                Math.max(recoveredOwnerId, ownerId),
                exports,
                recordedStates,
                decidedIds,
                correctedDigests,
                lostContentHashes);
    }

    /** Adds the export {@code id}, or removes it if {@code pin} is null. */
    DatasetEdits withExport(long id, @Nullable ExportPin pin) {
        TreePMap<Long, ExportPin> pins = TreePMap.fromSortedMap(exports);
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                pin == null ? pins.minus(id) : pins.plus(id, pin),
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    /** Sets the recorded state of the file {@code fileId}, or removes it if {@code state} is null. */
    DatasetEdits withRecordedState(long fileId, @Nullable FileState state) {
        TreePMap<Long, FileState> states = TreePMap.fromSortedMap(recordedStates);
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                editedFiles,
                compactionCount,
                recoveredOwnerId,
                exports,
                state == null ? states.minus(fileId) : states.plus(fileId, state),
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    /** Like {@link #withEditedFile}, for a file that has lost rows. */
    DatasetEdits withDeletedRows(InputFile file) {
        return file.merged() != null ? this : withEditedFile(file).withRecordedState(file.id(), null);
    }

    /** Records {@code file} unless it has earlier deletions, or is merged and so has its own records. */
    DatasetEdits withEditedFile(InputFile file) {
        return editedFiles.containsKey(file.id()) || file.merged() != null ? this : putFile(EditedFile.fromFile(file));
    }

    /** Keeps those of {@code files} held that an import could repeat. They have no row. */
    DatasetEdits putEmptiedFiles(List<MergedFile> files, boolean keepsPathDigests) {
        DatasetEdits changed = this;
        for (MergedFile file : files) {
            if (!MergedFiles.isAnonymous(file.identity())) {
                changed = changed.putFile(file.toEditedFile().eraseName(keepsPathDigests));
            }
        }
        return changed;
    }

    DatasetEdits removeFiles(List<Long> fileIds) {
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                TreePMap.fromSortedMap(editedFiles).minusAll(fileIds),
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }

    DatasetEdits dropFileName(long fileId) {
        EditedFile file = editedFiles.get(fileId);
        return file == null ? this : putFile(file.dropName());
    }

    DatasetEdits putFile(EditedFile file) {
        return new DatasetEdits(
                edits,
                acknowledgedRevision,
                TreePMap.fromSortedMap(editedFiles).plus(file.identity().id(), file),
                compactionCount,
                recoveredOwnerId,
                exports,
                recordedStates,
                decidedOwnerIds,
                correctedDigests,
                lostContentHashes);
    }
}
