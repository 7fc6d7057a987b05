package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.InputCheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds, among the orphaned files, what a lost compaction or merge has left of the chunks that a restored catalog still lists. */
public record ChunkRecovery(NodeContext node, OrphanService orphans, EditCache edits) {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkRecovery.class);

    /** The leader can replace the same chunks concurrently, which fails a batch. */
    private static final int MAX_FAILURE_COUNT = 3;

    /**
     * Replaces each chunk of dataset {@code name} into whose successor the lost history has folded a correction that the listed edits lack,
     * even if the files of the chunk are intact. Throws a retryable error unless all are replaced.
     *
     * <p>A lost chunk of which the successors lack rows that no known edit has deleted is replaced only if {@code acceptsMissingRows}.
     * Otherwise the result names those rows. It is thrown if such a chunk has a folded correction.
     */
    public Optional<ApiException> recoverChunks(String name, boolean acceptsMissingRows) {
        ChunkReplacer replacer =
                new ChunkReplacer(node, edits, node::getCatalog, node.catalogClient()::submitCommand, _ -> {});
        for (int failureCount = 0; failureCount < MAX_FAILURE_COUNT; ) {
            Catalog catalog = node.catalogClient().readLatest();
            Dataset dataset = catalog.requireDataset(name);
            OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
            List<Successor> successors = listSuccessors(orphaned);
            if (successors.isEmpty()) {
                return Optional.empty();
            }
            IdSet deletedIds = loadDeletedIds(orphaned, dataset);
            Map<String, IdSet> valuelessIdsByName = new HashMap<>();
            Set<Chunk> foldedChunks = new LinkedHashSet<>();
            Map<Chunk, List<Gap>> gapsByChunk = new LinkedHashMap<>();
            dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .forEach(chunk -> {
                        Collection<Range> ranges = selectRanges(successors, chunk);
                        if (ranges.stream()
                                .anyMatch(range -> lacksCorrection(
                                        dataset, chunk, range.successor.foldedRevision, valuelessIdsByName))) {
                            foldedChunks.add(chunk);
                        }
                        if (!ranges.isEmpty()) {
                            gapsByChunk.put(chunk, listGaps(chunk, ranges, deletedIds));
                        }
                    });
            gapsByChunk.values().removeIf(List::isEmpty);
            List<Chunk> incompleteChunks = selectLostChunks(List.copyOf(gapsByChunk.keySet()));
            Optional<ApiException> refusal = incompleteChunks.stream()
                    .filter(_ -> !acceptsMissingRows)
                    .findFirst()
                    .map(chunk -> new ApiException(
                            ErrorCode.CONFLICT,
                            describeGaps(name, chunk, Objects.requireNonNull(gapsByChunk.get(chunk)))));
            if (refusal.isPresent() && incompleteChunks.stream().anyMatch(foldedChunks::contains)) {
                throw refusal.get();
            }
            List<ChunkReplacer.Task> tasks = Stream.concat(
                            foldedChunks.stream(), incompleteChunks.stream().filter(_ -> acceptsMissingRows))
                    .distinct()
                    .limit(ChunkReplacer.countBatchChunks(catalog))
                    .map(chunk -> fillGaps(
                            catalog,
                            createTask(chunk, findSources(orphaned, successors, chunk)),
                            incompleteChunks.contains(chunk) ? List.of() : gapsByChunk.getOrDefault(chunk, List.of())))
                    .toList();
            if (tasks.isEmpty()) {
                return refusal;
            }
            failureCount = replacer.replaceChunks(dataset, tasks, true) ? 0 : failureCount + 1;
        }
        throw new ApiException(
                ErrorCode.UNAVAILABLE,
                "the workers have not recovered the chunks of dataset '" + name
                        + "' from the orphaned files; repeat the request");
    }

    /** Returns a task for each of {@code lostChunks} of which an orphaned successor or a known deletion accounts for every id. */
    List<ChunkReplacer.Task> planTasks(Catalog catalog, Dataset dataset, List<Chunk> lostChunks) {
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
        IdSet deletedIds = loadDeletedIds(orphaned, dataset);
        List<Successor> successors = listSuccessors(orphaned);
        List<ChunkReplacer.Task> tasks = new ArrayList<>();
        for (Chunk chunk : lostChunks) {
            Collection<Range> ranges = selectRanges(successors, chunk);
            List<Gap> gaps = listGaps(chunk, ranges, deletedIds);
            if (gaps.isEmpty()) {
                tasks.add(createTask(chunk, findSources(orphaned, successors, chunk)));
            } else if (!ranges.isEmpty()) {
                LOG.warn(describeGaps(dataset.name(), chunk, gaps));
            }
        }
        return tasks;
    }

    /** Returns the id ranges of {@code chunk} that none of the ascending {@code ranges} spans, unless all their ids are deleted. */
    private static List<Gap> listGaps(Chunk chunk, Collection<Range> ranges, IdSet deletedIds) {
        List<Gap> gaps = new ArrayList<>();
        long nextId = chunk.firstId();
        for (Range range : ranges) {
            gaps.add(new Gap(nextId, range.firstId - 1));
            nextId = range.lastId + 1;
        }
        gaps.add(new Gap(nextId, chunk.getLastId()));
        gaps.removeIf(gap -> deletedIds.containsRange(gap.firstId, gap.lastId));
        return gaps;
    }

    private static String describeGaps(String dataset, Chunk chunk, List<Gap> gaps) {
        return "input file " + chunk.blobName() + " of dataset '" + dataset
                + "' is lost, and its orphaned successors lack the ids "
                + gaps.stream().map(gap -> gap.firstId + " to " + gap.lastId).collect(Collectors.joining(", "))
                + "; start and adopt all workers or, if these rows were removed since the backup, repeat 'gngtree dataset recover-deletions "
                + dataset + "' with --accept-missing-rows (accept_missing_rows=true)";
    }

    /** Returns those of {@code chunks} whose rows or columns the leader finds neither intact nor restorable. */
    private List<Chunk> selectLostChunks(List<Chunk> chunks) {
        if (chunks.isEmpty()) {
            return List.of();
        }
        List<String> names =
                chunks.stream().flatMap(chunk -> chunk.listBlobNames().stream()).toList();
        InputCheck.Reply reply =
                node.catalogClient().callLeader(InputCheck.METHOD, new InputCheck(node.getName(), names));
        Catalog catalog = node.catalogClient().awaitRevision(reply.revision());
        return chunks.stream()
                .filter(chunk -> reply.missingRows().containsKey(chunk.blobName()) || isColumnFileLost(catalog, chunk))
                .toList();
    }

    private boolean isColumnFileLost(Catalog catalog, Chunk chunk) {
        Blob file = chunk.labelBlobName() == null ? null : catalog.blobs().get(chunk.labelBlobName());
        return file != null
                && file.replicas().stream().noneMatch(node.catalogClient()::hasHeartbeatTimedOut)
                && !Tasks.tryAction(
                        "Reading " + file.name(), () -> ChunkRewriter.describeFile(node, file.name(), file.replicas()));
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

    /** Adds the files of the chunk itself as the source of each of {@code gaps}. */
    private static ChunkReplacer.Task fillGaps(Catalog catalog, ChunkReplacer.Task task, List<Gap> gaps) {
        ChunkRewriter.Source listed = ChunkRewriter.Source.fromChunk(catalog, task.erasable());
        return new ChunkReplacer.Task(
                task.erasable(),
                Stream.concat(
                                task.sources().stream(),
                                gaps.stream().map(gap -> listed.withUsedIds(gap.firstId, gap.lastId)))
                        .sorted(Comparator.comparingLong(ChunkRewriter.Source::firstUsedId))
                        .toList());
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

    private record Gap(long firstId, long lastId) {}
}
