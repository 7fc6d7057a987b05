package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.core.data.ChunkIds;
import org.jspecify.annotations.Nullable;

/** The orphaned chunks that the lost compactions, merges and splits of one dataset have written. Immutable. */
final class ChunkSuccessors {
    private final NodeContext node;
    private final OrphanedEdits orphaned;
    private final List<Successor> successors;

    ChunkSuccessors(NodeContext node, OrphanedEdits orphaned) {
        this.node = node;
        this.orphaned = orphaned;
        successors = listSuccessors(orphaned);
    }

    boolean isEmpty() {
        return successors.isEmpty();
    }

    /** Returns whether the orphaned chunk {@code name} of the dataset of {@code chunk} is newer, and spans one of its ids. */
    static boolean canSucceed(String name, Chunk chunk) {
        return BlobNames.getOwnerId(name) > BlobNames.getOwnerId(chunk.blobName())
                && BlobNames.getFirstId(name) <= chunk.getLastId()
                && BlobNames.getLastId(name) >= chunk.firstId();
    }

    /** Returns the orphaned chunks, the newest first. */
    private static List<Successor> listSuccessors(OrphanedEdits orphaned) {
        Function<String, List<Number>> keyFunction =
                name -> List.of(BlobNames.getOwnerId(name), BlobNames.getIndex(name));
        Map<List<Number>, String> columnNames = orphaned.listNames(BlobKind.LABELS).stream()
                .collect(Collectors.toMap(keyFunction, name -> name, (first, _) -> first));
        return orphaned.listNames(BlobKind.CHUNK).stream()
                .map(name -> new Successor(
                        name,
                        columnNames.get(keyFunction.apply(name)),
                        BlobNames.getOwnerId(name),
                        BlobNames.getFirstId(name),
                        BlobNames.getLastId(name),
                        BlobNames.getFoldedRevision(name)))
                .sorted(Comparator.comparingLong(Successor::ownerId).reversed())
                .toList();
    }

    /** Takes each id of {@code chunk} from the newest successor that spans it. Several do if the lost history has split the chunk. */
    Collection<Range> selectRanges(Chunk chunk) {
        BitSet missingOffsets = new BitSet();
        missingOffsets.set(0, Math.toIntExact(chunk.getLastId() - chunk.firstId() + 1));
        SortedMap<Integer, Range> ranges = new TreeMap<>();
        long ownerId = BlobNames.getOwnerId(chunk.blobName());
        for (Successor successor : successors) {
            // An older file can have rows and values that were erased since.
            if (successor.ownerId <= ownerId) {
                break;
            }
            int start = Math.clamp(successor.firstId - chunk.firstId(), 0, missingOffsets.length());
            int end = Math.clamp(successor.lastId + 1 - chunk.firstId(), start, missingOffsets.length());
            // An interrupted compaction can lack its column file.
            if (successor.columnName != null || (chunk.labelBlobName() == null && successor.foldedRevision == 0)) {
                for (int first = missingOffsets.nextSetBit(start);
                        first >= 0 && first < end;
                        first = missingOffsets.nextSetBit(first)) {
                    int next = Math.min(end, missingOffsets.nextClearBit(first));
                    missingOffsets.clear(first, next);
                    ranges.put(first, new Range(successor, chunk.firstId() + first, chunk.firstId() + next - 1));
                }
            }
        }
        return ranges.values();
    }

    /**
     * Like {@link #selectRanges}, but omits from each range the span of the ids whose successor predates one of {@code sections} that has
     * lost their new values.
     */
    List<Range> selectCurrentRanges(Chunk chunk, List<EditSection> sections) {
        List<Range> ranges = new ArrayList<>();
        for (Range range : selectRanges(chunk)) {
            LongSummaryStatistics staleIds = sections.stream()
                    .filter(range.successor::predatesCorrection)
                    .flatMapToLong(
                            section -> Arrays.stream(section.findValuelessIds().listIds(range.firstId, range.lastId)))
                    .summaryStatistics();
            if (staleIds.getCount() == 0) {
                ranges.add(range);
            } else {
                ranges.add(new Range(range.successor, range.firstId, staleIds.getMin() - 1));
                ranges.add(new Range(range.successor, staleIds.getMax() + 1, range.lastId));
            }
        }
        ranges.removeIf(range -> range.firstId > range.lastId);
        return ranges;
    }

    /** Returns whether the chunk of {@code ownerId} lacks the correction {@code section}. Only one with a column file states its folded revision. */
    static boolean predatesCorrection(long ownerId, boolean hasColumnFile, long foldedRevision, EditSection section) {
        // The archived first file of a correction lacks its revision, so no chunk is known to have it.
        return section.revision() == 0
                || (hasColumnFile ? foldedRevision < section.revision() : ownerId < section.originId());
    }

    List<ChunkRewriter.Source> findSources(Collection<Range> ranges) {
        return ranges.stream()
                .map(range -> new ChunkRewriter.Source(
                        describeFile(range.successor.name),
                        range.successor.columnName == null ? null : describeFile(range.successor.columnName),
                        range.successor.firstId,
                        null,
                        range.firstId,
                        range.lastId,
                        null))
                .toList();
    }

    /** Returns the ids in {@code range} for which its successor has a row. Loads the row file. */
    IdSet loadRowIds(Range range) {
        ChunkIds ids = orphaned.loadChunkIds(describeFile(range.successor.name));
        return IdSet.fromIds(IntStream.range(0, ids.getRowCount())
                .mapToLong(row -> range.successor.firstId + ids.getOffset(row))
                .filter(id -> range.firstId <= id && id <= range.lastId)
                .toArray());
    }

    /** Returns those of {@code ids} for which {@code ranges} have no row. Loads the row files that span one. */
    IdSet subtractRows(IdSet ids, Collection<Range> ranges) {
        return ids.subtractSet(IdSet.uniteSets(ranges.stream()
                .filter(range -> ids.intersectsRange(range.firstId, range.lastId))
                .map(this::loadRowIds)
                .toList()));
    }

    private Blob describeFile(String name) {
        return ChunkRewriter.describeFile(node, name, orphaned.listHolders(name));
    }

    /** An orphaned row file, its column file, and what their names state. */
    record Successor(
            String name, @Nullable String columnName, long ownerId, long firstId, long lastId, long foldedRevision) {
        boolean predatesCorrection(EditSection section) {
            return ChunkSuccessors.predatesCorrection(ownerId, columnName != null, foldedRevision, section);
        }
    }

    record Range(Successor successor, long firstId, long lastId) {
        boolean hasCorrection(long id, EditSection section) {
            return firstId <= id && id <= lastId && !successor.predatesCorrection(section);
        }
    }
}
