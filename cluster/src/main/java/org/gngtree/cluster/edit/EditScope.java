package org.gngtree.cluster.edit;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.PartDigests;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.config.FeatureLevels;

/**
 * What the ids of an edit do not tell a restored catalog about the imported files. See journal/K1041-rows-that-a-lost-edit-lacks.md.
 *
 * @param missedFileIds the files that were removed and dropped before the edit, so that it could not examine them
 * @param contentHashes the {@link #listHashes} of the files with an edited row
 */
public record EditScope(IdSet missedFileIds, SortedSet<Long> contentHashes) {
    public static final EditScope NONE = new EditScope(IdSet.fromIds(), Collections.emptySortedSet());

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
                        .flatMap(file -> listHashes(file.identity()).stream())
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    public static EditScope uniteScopes(List<EditSection> sections) {
        return new EditScope(
                IdSet.uniteSets(sections.stream()
                        .map(section -> section.scope().missedFileIds)
                        .toList()),
                sections.stream()
                        .flatMap(section -> section.scope().contentHashes.stream())
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    public EditScope addHashes(Set<Long> hashes) {
        SortedSet<Long> allHashes = new TreeSet<>(contentHashes);
        allHashes.addAll(hashes);
        return new EditScope(missedFileIds, allHashes);
    }

    /** Returns the hashes of the bytes and of the vectors of {@code file}, as far as they are known. A re-encoded copy shares the second. */
    public static List<Long> listHashes(FileIdentity file) {
        return Stream.concat(Stream.ofNullable(file.fingerprint()), Stream.ofNullable(file.vectorDigest()))
                .map(EditScope::hashContents)
                .toList();
    }

    /** Returns 64 bits of the SHA-256 of {@code fingerprint} without its read options. */
    public static long hashContents(String fingerprint) {
        byte[] bytes = FileIdentity.getContentPrefix(fingerprint).getBytes(StandardCharsets.UTF_8);
        return Long.parseUnsignedLong(PartDigests.computeDigest(bytes, 0).substring(0, 2 * Long.BYTES), 16);
    }

    boolean isEmpty() {
        return missedFileIds.isEmpty() && contentHashes.isEmpty();
    }
}
