package org.gngtree.cluster.deletion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ContentHashes;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.MergedFile;
import org.gngtree.cluster.edit.EditScope;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;

/**
 * The files whose rows the lost edits may concern, although they lack their ids: those that they have missed, and the
 * sources of lost imports. See journal/K1041-rows-that-a-lost-edit-lacks.md.
 */
final class UnexaminedFiles {
    /** Half of what one deletion takes. */
    private static final long MAX_BATCH_ID_COUNT = 8_000_000;

    private static final int MAX_NAMED_FILE_COUNT = 50;

    private final EditRecovery recovery;
    private final EditScope scope;

    /** The earliest epoch in which a lost edit has matched a file, by content hash. */
    private final Map<Long, Long> editEpochs = new HashMap<>();

    UnexaminedFiles(EditRecovery recovery, List<EditSection> lostSections) {
        this.recovery = recovery;
        this.scope = EditScope.uniteScopes(lostSections);
        for (EditSection section : lostSections) {
            for (long hash : section.scope().contentHashes()) {
                editEpochs.merge(hash, Epoch.computeNumber(section.originId()), Math::min);
            }
        }
    }

    /** Returns the hashes of the edited files that the dataset does not know, or only from a repeated import. */
    SortedSet<Long> listLostContents() {
        NavigableSet<Long> hashes = new TreeSet<>(scope.contentHashes());
        if (!hashes.isEmpty()) {
            recovery.node().getCatalog().requireDataset(recovery.dataset()).input().listIdentities().stream()
                    .filter(file -> !isRepeatedImport(file))
                    .flatMap(file -> ContentHashes.listHashes(file).stream())
                    .forEach(hashes::remove);
        }
        return hashes;
    }

    private boolean isRepeatedImport(FileIdentity file) {
        return !editEpochs.isEmpty()
                && ContentHashes.listHashes(file).stream()
                        .anyMatch(
                                hash -> editEpochs.getOrDefault(hash, Long.MAX_VALUE) < Epoch.computeNumber(file.id()));
    }

    private boolean isUnexamined(FileIdentity file) {
        return scope.missedFileIds().containsId(file.id()) || scope.hasInGap(file.id()) || isRepeatedImport(file);
    }

    private String formatCause(FileIdentity file) {
        if (scope.missedFileIds().containsId(file.id())) {
            return "removed before a lost edit";
        }
        return isRepeatedImport(file)
                ? "imported again since the restore"
                : "absent from the backup that preceded a lost edit";
    }

    /** Deletes the live rows of the listed ones, apart from {@code deletedIds}. Throws instead, unless {@code acceptsLoss}. */
    void deleteRows(IdSet deletedIds, boolean acceptsLoss, String key) {
        int editIndex = 0;
        for (List<Range> batch : listBatches(recovery.node().catalogClient().readLatest())) {
            IdSet ids =
                    IdSet.uniteSets(batch.stream().map(Range::toIds).toList()).subtractSet(deletedIds);
            Function<Catalog, EditCommitter.Plan> planner = catalog -> EditCommitter.Plan.createDeletion(
                    recovery.committer().findMatches(catalog, recovery.dataset(), ids));
            // A key that an earlier attempt has used commits nothing.
            while (!planner.apply(recovery.node().catalogClient().readLatest())
                    .uniteIds()
                    .isEmpty()) {
                if (!acceptsLoss) {
                    throw new ApiException(
                            ErrorCode.CONFLICT,
                            "a lost edit may concern rows of dataset '" + recovery.dataset()
                                    + "' that it does not name");
                }
                recovery.committer()
                        .commitEdit(recovery.dataset(), formatKey(editIndex, key), recovery.request(), planner);
                editIndex++;
            }
        }
    }

    /** Returns the number of rows that {@link #deleteRows} has deleted in all attempts with {@code key}. */
    long countDeletedRows(String key) {
        Catalog catalog = recovery.node().getCatalog();
        return Stream.iterate(0, editIndex -> editIndex + 1)
                .map(editIndex -> EditCommitter.findRevision(catalog, recovery.dataset(), formatKey(editIndex, key)))
                .takeWhile(Optional::isPresent)
                .mapToLong(revision ->
                        recovery.committer().countRows(catalog, recovery.dataset(), revision.orElseThrow(), false))
                .sum();
    }

    /** No key of a client has a control character. */
    private static String formatKey(int editIndex, String key) {
        return "\0unexamined-" + editIndex + "-" + key;
    }

    /** Appends to {@code refusal} the files that {@link #deleteRows} would empty, because one option accepts all losses of a decision. */
    ApiException extendRefusal(ApiException refusal, IdSet deletedIds) {
        List<String> files = listBatches(recovery.node().getCatalog()).stream()
                .flatMap(List::stream)
                .filter(range -> !range.toIds().subtractSet(deletedIds).isEmpty())
                .map(range -> "file %d%s, which was %s"
                        .formatted(
                                range.file.id(),
                                range.file.hasErasedName() ? "" : " (" + range.file.name() + ")",
                                formatCause(range.file)))
                .distinct()
                .toList();
        if (files.isEmpty()) {
            return refusal;
        }
        return new ApiException(
                refusal.getCode(),
                refusal.getMessage()
                        + ". --accept-missing-rows (accept_missing_rows=true) deletes all rows of these files, also from the versions that have them: "
                        + files.stream().limit(MAX_NAMED_FILE_COUNT).collect(Collectors.joining("; "))
                        + (files.size() > MAX_NAMED_FILE_COUNT
                                ? "; and " + (files.size() - MAX_NAMED_FILE_COUNT) + " more"
                                : "")
                        + ". To keep them, use --discard, and repeat all deletions and corrections since the backup",
                refusal);
    }

    /** Returns the id ranges of the listed files. */
    private List<List<Range>> listBatches(Catalog catalog) {
        Dataset dataset = catalog.requireDataset(recovery.dataset());
        List<List<Range>> batches = new ArrayList<>();
        long idCount = 0;
        List<InputFile> files = dataset.input().files().stream()
                .filter(file -> scope.missedFileIds().intersectsRange(file.id(), file.id() + file.countFiles() - 1)
                        || scope.hasInGap(file.id() + file.countFiles() - 1)
                        || (!editEpochs.isEmpty() && Epoch.computeNumber(file.id()) > 0))
                .toList();
        for (InputFile file : files) {
            for (Range range : listRanges(dataset, file)) {
                idCount += range.lastId + 1 - range.firstId;
                if (batches.isEmpty() || idCount > MAX_BATCH_ID_COUNT) {
                    batches.add(new ArrayList<>());
                    idCount = range.lastId + 1 - range.firstId;
                }
                batches.getLast().add(range);
            }
        }
        return batches;
    }

    private List<Range> listRanges(Dataset dataset, InputFile file) {
        List<Range> ranges = new ArrayList<>();
        for (MergedFile member : dataset.input().listMergedFiles(file)) {
            FileIdentity identity = member.identity();
            if (isUnexamined(identity)) {
                for (Chunk chunk : file.chunks()) {
                    ranges.add(new Range(
                            identity,
                            Math.max(chunk.firstId(), member.firstRowId()),
                            Math.min(chunk.getLastId(), member.findEndRowId() - 1)));
                }
            }
        }
        ranges.removeIf(range -> range.firstId > range.lastId);
        return ranges;
    }

    private record Range(FileIdentity file, long firstId, long lastId) {
        IdSet toIds() {
            return IdSet.fromIds(LongStream.rangeClosed(firstId, lastId).toArray());
        }
    }
}
