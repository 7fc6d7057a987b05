package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.erasure.ChunkSuccessors.Range;

/** Finds the ids of a listed chunk for which neither a successor nor a deletion accounts. See journal/K1143-omitted-ids-count-as-lost.md. */
final class GapFinder {
    private final EditCache edits;
    private final List<Edit> listedEdits;
    private final ChunkSuccessors successors;
    private final List<EditSection> orphanedSections;
    private final IdSet listedDeletedIds;
    private final IdSet deletedIds;

    GapFinder(EditCache edits, Dataset dataset, ChunkSuccessors successors, List<EditSection> orphanedSections) {
        this.edits = edits;
        this.successors = successors;
        this.orphanedSections = orphanedSections;
        listedEdits = dataset.input().edits().edits();
        listedDeletedIds = edits.loadReadableIds(listedEdits);
        deletedIds = IdSet.uniteSets(List.of(EditFile.uniteDeletedIds(orphanedSections), listedDeletedIds));
    }

    /** Returns the id ranges of {@code chunk} that none of the ascending {@code ranges} spans, unless they are known to have no live row. */
    List<Gap> listGaps(Chunk chunk, Collection<Range> ranges) {
        List<Gap> gaps = new ArrayList<>();
        long nextId = chunk.firstId();
        for (Range range : ranges) {
            gaps.add(new Gap(nextId, range.firstId() - 1));
            nextId = range.lastId() + 1;
        }
        gaps.add(new Gap(nextId, chunk.getLastId()));
        gaps.removeIf(gap -> deletedIds.containsRange(gap.firstId, gap.lastId));
        long unexplainedIdCount = gaps.stream()
                .mapToLong(gap -> gap.lastId + 1 - gap.firstId - deletedIds.listIds(gap.firstId, gap.lastId).length)
                .sum();
        // No edit has deleted the ids that an export or an accepted loss has omitted from the chunk.
        long absentIdCount = chunk.getLastId() + 1 - chunk.firstId() - chunk.rowCount();
        return !gaps.isEmpty()
                        && unexplainedIdCount <= absentIdCount
                        && EditCache.tryRead(() -> countAccountedRows(chunk, ranges) == chunk.countLiveRows())
                                .orElse(false)
                ? List.of()
                : gaps;
    }

    /** Returns the ids of {@code chunk}, other than {@code ignoredIds}, that only an orphaned edit has deleted, and that neither {@code ranges} nor their gaps have. */
    IdSet findOmittedIds(Chunk chunk, Collection<Range> ranges, IdSet ignoredIds) {
        IdSet ids = deletedIds
                .selectChunks(List.of(chunk))
                .subtractSet(listedDeletedIds)
                .subtractSet(ignoredIds);
        if (ids.isEmpty()) {
            return ids;
        }
        IdSet gapIds = IdSet.uniteSets(listGaps(chunk, ranges).stream()
                .map(gap -> IdSet.fromIds(ids.listIds(gap.firstId, gap.lastId)))
                .toList());
        return successors.subtractRows(ids.subtractSet(gapIds), ranges);
    }

    /** Returns the number of live rows of {@code chunk} that {@code ranges} have, or that an orphaned edit has deleted. Throws if a file is unreadable. */
    private long countAccountedRows(Chunk chunk, Collection<Range> ranges) {
        // An older deletion can have ids that the chunk lacks.
        long ownerId = BlobNames.getOwnerId(chunk.blobName());
        IdSet laterDeletedIds = EditFile.uniteDeletedIds(orphanedSections.stream()
                .filter(section -> section.originId() > ownerId)
                .toList());
        return IdSet.uniteSets(Stream.concat(
                                Stream.of(laterDeletedIds.selectChunks(List.of(chunk))),
                                ranges.stream().map(successors::loadRowIds))
                        .toList())
                .subtractSet(
                        edits.loadIds(listedEdits.stream().map(Edit::fileName).toList()))
                .countIds();
    }

    record Gap(long firstId, long lastId) {}
}
