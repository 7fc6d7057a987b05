package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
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
import org.jspecify.annotations.Nullable;

/** Finds, among the orphaned files, what a lost compaction or merge has left of the chunks that a restored catalog still lists. */
public record ChunkRecovery(NodeContext node, OrphanService orphans, EditCache edits) {
    /** The leader can replace the same chunks concurrently, which fails a batch. */
    private static final int MAX_FAILURE_COUNT = 3;

    /**
     * Replaces each chunk of dataset {@code name} into whose successor the lost history has folded a correction that the listed edits lack,
     * even if the files of the chunk are intact. Throws a retryable error unless all are replaced.
     */
    public void recoverFoldedChunks(String name) {
        ChunkReplacer replacer =
                new ChunkReplacer(node, node::getCatalog, node.catalogClient()::submitCommand, _ -> {});
        for (int failureCount = 0; failureCount < MAX_FAILURE_COUNT; ) {
            Catalog catalog = node.catalogClient().readLatest();
            Dataset dataset = catalog.requireDataset(name);
            OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
            List<Successor> successors = listSuccessors(orphaned);
            Map<String, IdSet> valuelessIdsByName = new HashMap<>();
            List<Chunk> chunks = dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .filter(chunk -> selectRanges(successors, chunk).stream()
                            .anyMatch(range -> lacksCorrection(
                                    dataset, chunk, range.successor.foldedRevision, valuelessIdsByName)))
                    .limit(ChunkReplacer.countBatchChunks(catalog))
                    .toList();
            if (chunks.isEmpty()) {
                return;
            }
            IdSet deletedIds = loadDeletedIds(orphaned, dataset);
            List<ChunkReplacer.Task> tasks = chunks.stream()
                    .map(chunk ->
                            fillGaps(catalog, createTask(chunk, findSources(orphaned, successors, chunk)), deletedIds))
                    .toList();
            failureCount = replacer.replaceChunks(dataset, tasks, true) ? 0 : failureCount + 1;
        }
        throw new ApiException(
                ErrorCode.UNAVAILABLE,
                "the workers have not recovered the corrected chunks of dataset '" + name
                        + "' from the orphaned files; repeat the request");
    }

    /** Returns a task for each of {@code lostChunks} that has an orphaned successor, or whose ids are all deleted. */
    List<ChunkReplacer.Task> planTasks(Catalog catalog, Dataset dataset, List<Chunk> lostChunks) {
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
        IdSet deletedIds = loadDeletedIds(orphaned, dataset);
        List<Successor> successors = listSuccessors(orphaned);
        List<ChunkReplacer.Task> tasks = new ArrayList<>();
        for (Chunk chunk : lostChunks) {
            List<ChunkRewriter.Source> sources = findSources(orphaned, successors, chunk);
            if (!sources.isEmpty() || deletedIds.containsRange(chunk.firstId(), chunk.getLastId())) {
                tasks.add(createTask(chunk, sources));
            }
        }
        return tasks;
    }

    /** Returns whether neither {@code chunk} nor the listed edit files have the values of a correction up to {@code foldedRevision}. */
    private boolean lacksCorrection(
            Dataset dataset, Chunk chunk, long foldedRevision, Map<String, IdSet> valuelessIdsByName) {
        return foldedRevision > chunk.findFoldedRevision()
                && (dataset.input().edits().findEdit(foldedRevision).isEmpty()
                        || chunk.corrections().stream()
                                .anyMatch(correction -> !valuelessIdsByName
                                        .computeIfAbsent(correction.editFileName(), this::loadValuelessIds)
                                        .selectChunks(List.of(chunk))
                                        .isEmpty()));
    }

    /** Returns the corrected rows for which the listed edit file {@code name} no longer has values. */
    private IdSet loadValuelessIds(String name) {
        return IdSet.uniteSets(edits.fetchSections(name).stream()
                .map(EditSection::findValuelessIds)
                .toList());
    }

    private IdSet loadDeletedIds(OrphanedEdits orphaned, Dataset dataset) {
        return IdSet.uniteSets(List.of(
                EditFile.uniteDeletedIds(
                        OrphanedEdits.selectNewestSections(orphaned.loadFiles(orphaned.listNames(BlobKind.EDIT)))),
                edits.loadIds(dataset.input().edits().edits().stream()
                        .map(Edit::fileName)
                        .toList())));
    }

    /** The new chunk gets all listed edits up to the last correction that one of {@code sources} has. */
    private static ChunkReplacer.Task createTask(Chunk chunk, List<ChunkRewriter.Source> sources) {
        long foldedRevision = sources.stream()
                .mapToLong(ChunkRewriter.Source::findFoldedRevision)
                .reduce(SnapshotKey.NO_EDIT, Math::max);
        return new ChunkReplacer.Task(new InputReaders.ErasableChunk(chunk, foldedRevision), sources);
    }

    /** Adds the files of the chunk itself as the source of each id range that has no successor and is not deleted. */
    private static ChunkReplacer.Task fillGaps(Catalog catalog, ChunkReplacer.Task task, IdSet deletedIds) {
        ChunkRewriter.Source listed = ChunkRewriter.Source.fromChunk(catalog, task.erasable());
        List<ChunkRewriter.Source> sources = new ArrayList<>();
        for (int index = 0; index <= task.sources().size(); index++) {
            boolean isLast = index == task.sources().size();
            long firstId = index == 0
                    ? listed.firstUsedId()
                    : task.sources().get(index - 1).lastUsedId() + 1;
            long lastId =
                    isLast ? listed.lastUsedId() : task.sources().get(index).firstUsedId() - 1;
            if (!deletedIds.containsRange(firstId, lastId)) {
                sources.add(listed.withUsedIds(firstId, lastId));
            }
            if (!isLast) {
                sources.add(task.sources().get(index));
            }
        }
        return new ChunkReplacer.Task(task.erasable(), sources);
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

    /** Takes each id of {@code chunk} from the first of {@code successors} that spans it. Several do if the lost history has split the chunk. */
    private static Collection<Range> selectRanges(List<Successor> successors, Chunk chunk) {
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

    private List<ChunkRewriter.Source> findSources(OrphanedEdits orphaned, List<Successor> successors, Chunk chunk) {
        return selectRanges(successors, chunk).stream()
                .map(range -> new ChunkRewriter.Source(
                        describeFile(orphaned, range.successor.name),
                        range.successor.columnName == null ? null : describeFile(orphaned, range.successor.columnName),
                        range.successor.firstId,
                        null,
                        range.firstId,
                        range.lastId))
                .toList();
    }

    private Blob describeFile(OrphanedEdits orphaned, String name) {
        return ChunkRewriter.describeFile(node, name, orphaned.listHolders(name));
    }

    /** An orphaned row file, its column file, and what their names state. */
    private record Successor(
            String name, @Nullable String columnName, long ownerId, long firstId, long lastId, long foldedRevision) {}

    private record Range(Successor successor, long firstId, long lastId) {}
}
