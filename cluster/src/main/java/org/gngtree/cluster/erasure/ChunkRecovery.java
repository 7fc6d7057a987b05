package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.cluster.storage.ReplicaHealth;

/** Finds, among the orphaned files, what a lost compaction or merge has left of the chunks that a restored catalog still lists. Runs on the leader. */
final class ChunkRecovery {
    private final NodeContext node;
    private final OrphanService orphans;
    private final EditCache edits;
    private final Predicate<String> isUnrestorable;

    /** {@code isUnrestorable} accepts the name of a chunk that has no replica, and of which the row files lack rows. */
    ChunkRecovery(NodeContext node, OrphanService orphans, EditCache edits, Predicate<String> isUnrestorable) {
        this.node = node;
        this.orphans = orphans;
        this.edits = edits;
        this.isUnrestorable = isUnrestorable;
    }

    /** Returns the chunks that the row files cannot restore, or whose column file is lost. */
    List<Chunk> listLostChunks(ReplicaHealth health, Dataset dataset) {
        Catalog catalog = health.getCatalog();
        return catalog.findEpoch().clusterId() == null
                ? List.of()
                : dataset.input().files().stream()
                        .flatMap(file -> file.chunks().stream())
                        .filter(chunk -> isUnrestorable.test(chunk.blobName())
                                || (chunk.labelBlobName() != null
                                        && health.isLost(catalog.requireBlob(chunk.labelBlobName()))))
                        .toList();
    }

    /** Returns a task for each of {@code lostChunks} that has an orphaned successor, or whose ids are all deleted. */
    List<Compactor.Task> planTasks(Catalog catalog, Dataset dataset, List<Chunk> lostChunks) {
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
        List<EditSection> sections = orphaned.loadSections(orphaned.listNames(BlobKind.EDIT));
        IdSet deletedIds = IdSet.uniteSets(List.of(
                EditFile.uniteDeletedIds(sections),
                edits.loadIds(dataset.input().edits().edits().stream()
                        .map(Edit::fileName)
                        .toList())));
        List<String> names = orphaned.listNames(BlobKind.CHUNK).stream()
                .sorted(Comparator.comparingLong(BlobNames::getOwnerId).reversed())
                .toList();
        List<Compactor.Task> tasks = new ArrayList<>();
        for (Chunk chunk : lostChunks) {
            List<ChunkRewriter.Source> sources = findSources(orphaned, chunk, names);
            if (!sources.isEmpty()
                    || deletedIds.listIds(chunk.firstId(), chunk.getLastId()).length
                            > chunk.getLastId() - chunk.firstId()) {
                tasks.add(new Compactor.Task(
                        new InputReaders.ErasableChunk(chunk, SnapshotKey.NO_EDIT),
                        sources,
                        sections.stream()
                                .filter(section -> section.isFoldedInto(chunk))
                                .mapToLong(EditSection::revision)
                                .max()
                                .orElse(SnapshotKey.NO_EDIT)));
            }
        }
        return tasks;
    }

    /** Takes each id of {@code chunk} from the first of {@code names} that spans it. Several do if the lost history has split the chunk. */
    private List<ChunkRewriter.Source> findSources(OrphanedEdits orphaned, Chunk chunk, List<String> names) {
        BitSet missingOffsets = new BitSet();
        missingOffsets.set(0, Math.toIntExact(chunk.getLastId() - chunk.firstId() + 1));
        SortedMap<Integer, ChunkRewriter.Source> sources = new TreeMap<>();
        for (String name : names) {
            int start = Math.clamp(BlobNames.getFirstId(name) - chunk.firstId(), 0, missingOffsets.length());
            int end = Math.clamp(BlobNames.getLastId(name) + 1 - chunk.firstId(), start, missingOffsets.length());
            Optional<String> columnName = start == end ? Optional.empty() : findColumnName(orphaned, name);
            // An interrupted compaction can lack its column file.
            if (columnName.isPresent() || chunk.labelBlobName() == null) {
                for (int first = missingOffsets.nextSetBit(start);
                        first >= 0 && first < end;
                        first = missingOffsets.nextSetBit(first)) {
                    int next = Math.min(end, missingOffsets.nextClearBit(first));
                    missingOffsets.clear(first, next);
                    sources.put(
                            first,
                            new ChunkRewriter.Source(
                                    describeFile(orphaned, name),
                                    columnName
                                            .map(found -> describeFile(orphaned, found))
                                            .orElse(null),
                                    BlobNames.getFirstId(name),
                                    null,
                                    chunk.firstId() + first,
                                    chunk.firstId() + next - 1));
                }
            }
        }
        return List.copyOf(sources.values());
    }

    private static Optional<String> findColumnName(OrphanedEdits orphaned, String name) {
        return orphaned.listNames(BlobKind.LABELS).stream()
                .filter(other -> BlobNames.getOwnerId(other) == BlobNames.getOwnerId(name)
                        && BlobNames.getIndex(other) == BlobNames.getIndex(name))
                .findFirst();
    }

    private Blob describeFile(OrphanedEdits orphaned, String name) {
        return ChunkRewriter.describeFile(node, name, orphaned.listHolders(name));
    }
}
