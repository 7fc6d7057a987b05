package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;

/** Finds, among the orphaned files, what a lost compaction has left of the chunks that a restored catalog still lists. Runs on the leader. */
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

    List<Chunk> listLostChunks(Catalog catalog, Dataset dataset) {
        return catalog.findEpoch().clusterId() == null
                ? List.of()
                : dataset.input().files().stream()
                        .flatMap(file -> file.chunks().stream())
                        .filter(chunk -> isUnrestorable.test(chunk.blobName()))
                        .toList();
    }

    /** Returns a task for each of {@code lostChunks} that has an orphaned successor, or whose ids are all deleted. */
    List<Compactor.Task> planTasks(Catalog catalog, Dataset dataset, List<Chunk> lostChunks) {
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
        IdSet deletedIds = IdSet.uniteSets(List.of(
                orphaned.loadIds(orphaned.listNames(BlobKind.EDIT)),
                edits.loadIds(dataset.input().edits().edits().stream()
                        .map(Edit::fileName)
                        .toList())));
        NavigableMap<Long, List<String>> namesByFirstId = orphaned.listNames(BlobKind.CHUNK).stream()
                .collect(Collectors.groupingBy(BlobNames::getFirstId, TreeMap::new, Collectors.toList()));
        List<Compactor.Task> tasks = new ArrayList<>();
        for (Chunk chunk : lostChunks) {
            Optional<ChunkRewriter.Source> source =
                    namesByFirstId.subMap(chunk.firstId(), true, chunk.getLastId(), true).values().stream()
                            .flatMap(List::stream)
                            .sorted(Comparator.comparingLong(BlobNames::getOwnerId)
                                    .reversed())
                            .flatMap(name -> findSource(orphaned, chunk, name).stream())
                            .findFirst();
            if (source.isPresent()
                    || deletedIds.listIds(chunk.firstId(), chunk.getLastId()).length
                            > chunk.getLastId() - chunk.firstId()) {
                tasks.add(new Compactor.Task(
                        new InputReaders.ErasableChunk(chunk, SnapshotKey.NO_EDIT), source.orElse(null)));
            }
        }
        return tasks;
    }

    /** Returns nothing for the output of an interrupted compaction that lacks its column file. */
    private Optional<ChunkRewriter.Source> findSource(OrphanedEdits orphaned, Chunk chunk, String name) {
        Optional<Blob> columnFile = orphaned.listNames(BlobKind.LABELS).stream()
                .filter(other -> BlobNames.getOwnerId(other) == BlobNames.getOwnerId(name)
                        && BlobNames.getIndex(other) == BlobNames.getIndex(name))
                .findFirst()
                .map(other -> ChunkRewriter.describeFile(node, other, orphaned.listHolders(other)));
        return chunk.labelBlobName() != null && columnFile.isEmpty()
                ? Optional.empty()
                : Optional.of(new ChunkRewriter.Source(
                        name, orphaned.listHolders(name), columnFile.orElse(null), BlobNames.getFirstId(name), true));
    }
}
