package org.gngtree.cluster.edit;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ContentHashes;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ReplicatedLog;

/**
 * What the ids of an edit do not tell a restored catalog about the imported files. See journal/K1041-rows-that-a-lost-edit-lacks.md.
 *
 * @param missedFileIds the files that were removed and dropped before the edit, so that it could not examine them
 * @param contentHashes the {@link ContentHashes#listHashes} of the files with an edited row
 * @param gapStartIds per earlier epoch, the id after the last file that the catalog of the edit had
 */
public record EditScope(IdSet missedFileIds, SortedSet<Long> contentHashes, IdSet gapStartIds) {
    public static final EditScope NONE = new EditScope(IdSet.fromIds(), Collections.emptySortedSet(), IdSet.fromIds());

    /** Describes an edit of the rows {@code ids} of {@code input}. Feature level 1 has no such record. */
    public static EditScope fromEdit(Catalog catalog, DatasetInput input, IdSet ids) {
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return NONE;
        }
        return new EditScope(
                IdSet.fromIds(input.listDroppedFileIds()),
                input.files().stream()
                        .filter(file -> ids.intersectsRange(
                                file.chunks().getFirst().firstId(),
                                file.chunks().getLast().getLastId()))
                        .flatMap(file -> input.listMergedFiles(file).stream())
                        .filter(file -> ids.intersectsRange(file.firstRowId(), file.findEndRowId() - 1))
                        .flatMap(file -> ContentHashes.listHashes(file.identity()).stream())
                        .collect(Collectors.toCollection(TreeSet::new)),
                findGapStarts(catalog, input));
    }

    public static EditScope uniteScopes(List<EditSection> sections) {
        return new EditScope(
                IdSet.uniteSets(sections.stream()
                        .map(section -> section.scope().missedFileIds)
                        .toList()),
                sections.stream()
                        .flatMap(section -> section.scope().contentHashes.stream())
                        .collect(Collectors.toCollection(TreeSet::new)),
                IdSet.uniteSets(sections.stream()
                        .map(section -> section.scope().gapStartIds)
                        .toList()));
    }

    public EditScope addHashes(Set<Long> hashes) {
        SortedSet<Long> allHashes = new TreeSet<>(contentHashes);
        allHashes.addAll(hashes);
        return new EditScope(missedFileIds, allHashes, gapStartIds);
    }

    /** Returns whether the catalog of the edit has lacked the file {@code fileId}, because it was restored from an earlier backup. */
    public boolean hasInGap(long fileId) {
        return gapStartIds.intersectsRange(Epoch.computeNumber(fileId) * ReplicatedLog.TERMS_PER_EPOCH + 1, fileId);
    }

    /** Returns whether this scope has the dropped files and the gaps of {@code other}. */
    public boolean coversMissedFiles(EditScope other) {
        return other.missedFileIds.subtractSet(missedFileIds).isEmpty()
                && other.gapStartIds.subtractSet(gapStartIds).isEmpty();
    }

    private static IdSet findGapStarts(Catalog catalog, DatasetInput input) {
        long[] startIds = LongStream.range(0, catalog.findEpoch().number())
                .map(epoch -> epoch * ReplicatedLog.TERMS_PER_EPOCH + 1)
                .toArray();
        LongStream.concat(
                        input.files().stream().mapToLong(file -> file.id() + file.countFiles() - 1),
                        Arrays.stream(input.listDroppedFileIds()))
                .filter(fileId -> Epoch.computeNumber(fileId) < startIds.length)
                .forEach(fileId -> {
                    int epoch = Math.toIntExact(Epoch.computeNumber(fileId));
                    startIds[epoch] = Math.max(startIds[epoch], fileId + 1);
                });
        return IdSet.fromIds(startIds);
    }

    boolean isEmpty() {
        return missedFileIds.isEmpty() && contentHashes.isEmpty() && gapStartIds.isEmpty();
    }
}
