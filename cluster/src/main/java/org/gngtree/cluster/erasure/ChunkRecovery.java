package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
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
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.erasure.ChunkSuccessors.Range;
import org.gngtree.cluster.erasure.GapFinder.Gap;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.InputCheck;
import org.gngtree.cluster.storage.LostEdits;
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
     * <p>A lost chunk of which the successors, if any, lack rows that no known edit has deleted is replaced only if {@code acceptsMissingRows}.
     * Otherwise the result names those rows. It is thrown if such a chunk has a folded correction, or is one of {@code staleChunks},
     * which are lost and must be replaced even without a successor.
     *
     * <p>The new chunk keeps the rows of lost deletions, other than {@code repeatedIds}. See {@link #selectReturningIds}.
     */
    public Optional<ApiException> recoverChunks(
            String name, Set<String> staleChunks, IdSet repeatedIds, boolean acceptsMissingRows) {
        Catalog initial = node.catalogClient().readLatest();
        Set<String> absentChunks = listAbsentChunks(
                initial,
                initial.requireDataset(name).input().files().stream()
                        .flatMap(file -> file.chunks().stream())
                        .toList());
        boolean isFirstPass = true;
        for (int failureCount = 0; failureCount < MAX_FAILURE_COUNT; ) {
            Catalog catalog = node.catalogClient().readLatest();
            Dataset dataset = catalog.requireDataset(name);
            OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
            ChunkSuccessors successors = new ChunkSuccessors(node, orphaned);
            if (successors.isEmpty() && staleChunks.isEmpty() && absentChunks.isEmpty()) {
                return Optional.empty();
            }
            List<EditSection> sections = loadSections(orphaned);
            GapFinder gapFinder = new GapFinder(edits, dataset, successors, sections);
            Map<String, IdSet> valuelessIdsByName = new HashMap<>();
            Set<Chunk> foldedChunks = new LinkedHashSet<>();
            Map<Chunk, List<Gap>> gapsByChunk = new LinkedHashMap<>();
            dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .forEach(chunk -> {
                        Collection<Range> ranges = successors.selectRanges(chunk);
                        boolean isStale = staleChunks.contains(chunk.blobName());
                        if (isStale
                                || ranges.stream()
                                        .anyMatch(range -> lacksCorrection(
                                                dataset,
                                                chunk,
                                                range.successor().foldedRevision(),
                                                valuelessIdsByName))) {
                            foldedChunks.add(chunk);
                        }
                        if (isStale || !ranges.isEmpty() || absentChunks.contains(chunk.blobName())) {
                            gapsByChunk.put(
                                    chunk, gapFinder.listGaps(chunk, successors.selectCurrentRanges(chunk, sections)));
                        }
                    });
            gapsByChunk.values().removeIf(List::isEmpty);
            List<Chunk> incompleteChunks = selectLostChunks(List.copyOf(gapsByChunk.keySet()));
            if (gapsByChunk.keySet().stream()
                    .anyMatch(chunk -> staleChunks.contains(chunk.blobName()) && !incompleteChunks.contains(chunk))) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "a lost chunk of dataset '" + name + "' has reappeared; repeat the request");
            }
            Optional<ApiException> refusal = incompleteChunks.stream()
                    .filter(_ -> !acceptsMissingRows)
                    .findFirst()
                    .map(chunk -> new ApiException(
                            ErrorCode.CONFLICT,
                            describeGaps(name, chunk, Objects.requireNonNull(gapsByChunk.get(chunk)))));
            if (refusal.isPresent() && incompleteChunks.stream().anyMatch(foldedChunks::contains)) {
                throw refusal.get();
            }
            List<Chunk> replacedChunks = Stream.concat(
                            foldedChunks.stream(), incompleteChunks.stream().filter(_ -> acceptsMissingRows))
                    .distinct()
                    .toList();
            int batchSize = ChunkReplacer.countBatchChunks(catalog);
            Map<Chunk, IdSet> omittedIdsByChunk = new LinkedHashMap<>();
            // The first pass examines all chunks, so that a refusal names all rows.
            replacedChunks.stream()
                    .limit(isFirstPass ? Long.MAX_VALUE : batchSize)
                    .filter(chunk -> !incompleteChunks.contains(chunk))
                    .forEach(chunk -> omittedIdsByChunk.put(
                            chunk, gapFinder.findOmittedIds(chunk, successors.selectRanges(chunk), repeatedIds)));
            isFirstPass = false;
            omittedIdsByChunk.values().removeIf(IdSet::isEmpty);
            Map<Chunk, IdSet> returningIdsByChunk =
                    selectReturningIds(name, omittedIdsByChunk, absentChunks, sections, acceptsMissingRows);
            List<ChunkReplacer.Task> tasks = replacedChunks.stream()
                    .limit(batchSize)
                    .map(chunk -> {
                        if (incompleteChunks.contains(chunk)) {
                            return createTask(
                                    chunk, successors.findSources(successors.selectCurrentRanges(chunk, sections)));
                        }
                        Collection<Range> ranges = successors.selectRanges(chunk);
                        return fillGaps(
                                catalog,
                                createTask(chunk, successors.findSources(ranges)),
                                gapFinder.listGaps(chunk, ranges),
                                returningIdsByChunk.getOrDefault(chunk, IdSet.fromIds()));
                    })
                    .toList();
            if (tasks.isEmpty()) {
                return refusal;
            }
            failureCount = replaceChunks(dataset, tasks, acceptsMissingRows) ? 0 : failureCount + 1;
        }
        throw new ApiException(
                ErrorCode.UNAVAILABLE,
                "the workers have not recovered the chunks of dataset '" + name
                        + "' from the orphaned files; repeat the request");
    }

    /**
     * Returns those of the deleted rows in {@code omittedIdsByChunk} that can be copied from their chunk. Throws if a chunk may have the last
     * copy of another one, unless {@code acceptsLoss}. See journal/K1150-discard-drops-unerased-rows.md.
     */
    private Map<Chunk, IdSet> selectReturningIds(
            String dataset,
            Map<Chunk, IdSet> omittedIdsByChunk,
            Set<String> absentChunks,
            List<EditSection> sections,
            boolean acceptsLoss) {
        List<Chunk> lostChunks = selectLostChunks(List.copyOf(omittedIdsByChunk.keySet()));
        Map<Chunk, IdSet> returningIdsByChunk = new HashMap<>();
        Map<String, List<IdSet>> droppedIdsByReason = new LinkedHashMap<>();
        omittedIdsByChunk.forEach((chunk, omittedIds) -> {
            if (lostChunks.contains(chunk) && absentChunks.contains(chunk.blobName())) {
                return;
            }
            IdSet returningIds = IdSet.fromIds();
            String reason;
            if (!canReadChunk(chunk)) {
                reason = "may be in a file that no running worker can read; start and adopt all workers";
            } else if (node.getCatalog().resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
                reason = "can return only at feature level 2; run 'gngtree cluster finalize-upgrade'";
            } else {
                returningIds = omittedIds.subtractSet(IdSet.uniteSets(Stream.concat(
                                sections.stream()
                                        .filter(section -> predatesCorrection(chunk, section))
                                        .map(EditSection::findValuelessIds),
                                chunk.corrections().stream()
                                        .map(correction -> loadValuelessIds(correction.editFileName())))
                        .toList()));
                reason = "would return with values that a correction has erased; use --apply";
            }
            returningIdsByChunk.put(chunk, returningIds);
            if (returningIds.countIds() < omittedIds.countIds()) {
                droppedIdsByReason
                        .computeIfAbsent(reason, _ -> new ArrayList<>())
                        .add(omittedIds.subtractSet(returningIds));
            }
        });
        if (!droppedIdsByReason.isEmpty() && !acceptsLoss) {
            StringJoiner message = new StringJoiner(
                    ". ", "", ", or drop these rows for good with --accept-missing-rows (accept_missing_rows=true)");
            droppedIdsByReason.forEach((reason, sets) -> {
                IdSet ids = IdSet.uniteSets(sets);
                message.add(ids.countIds() + " deleted rows of dataset '" + dataset + "' with ids from "
                        + ids.getMinId() + " to " + ids.getMaxId() + " " + reason);
            });
            throw new ApiException(ErrorCode.CONFLICT, message.toString());
        }
        return returningIdsByChunk;
    }

    private boolean canReadChunk(Chunk chunk) {
        return chunk.listBlobNames().stream()
                .flatMap(name -> Stream.ofNullable(node.getCatalog().blobs().get(name)))
                .allMatch(file -> canReadFile(file.name(), file.replicas()));
    }

    /** Returns whether a chunk was replaced. Throws if a successor has values that contradict the schema, unless they may be dropped. */
    private boolean replaceChunks(Dataset dataset, List<ChunkReplacer.Task> tasks, boolean acceptsLoss) {
        boolean acceptsOmission = acceptsLoss && node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        Queue<ApiException> errors = new ConcurrentLinkedQueue<>();
        boolean hasReplaced = new ChunkReplacer(
                        node,
                        edits,
                        node::getCatalog,
                        node.catalogClient()::submitCommand,
                        (_, error) -> errors.add(error),
                        acceptsOmission)
                .replaceChunks(dataset, tasks, true);
        for (ApiException error : errors) {
            if (error.getCode() == ErrorCode.INVALID_REQUEST) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        error.getMessage()
                                + (acceptsLoss && !acceptsOmission ? ", after 'gngtree cluster finalize-upgrade'" : ""),
                        error);
            }
        }
        return hasReplaced;
    }

    /**
     * Returns the rows, other than {@code ignoredIds}, whose chunk has values that one of the corrections in {@code sections} has
     * replaced, although neither that section nor a successor has the new ones. See journal/K520-removed-corrected-rows.md.
     */
    public StaleRows findStaleRows(
            Dataset dataset, OrphanedEdits orphaned, List<EditSection> sections, IdSet ignoredIds) {
        ChunkSuccessors successors = new ChunkSuccessors(node, orphaned);
        List<Chunk> chunks = SnapshotChunks.selectRetained(dataset).listChunks();
        IdSet deletedIds = EditFile.uniteDeletedIds(sections);
        Map<Chunk, IdSet> idsByChunk = new LinkedHashMap<>();
        for (EditSection section : sections) {
            IdSet valuelessIds = section.findValuelessIds().subtractSet(ignoredIds);
            for (Chunk chunk : valuelessIds.isEmpty() ? List.<Chunk>of() : chunks) {
                long[] ids = valuelessIds.listIds(chunk.firstId(), chunk.getLastId());
                if (ids.length > 0 && predatesCorrection(chunk, section)) {
                    Collection<Range> ranges = successors.selectRanges(chunk);
                    // A successor spans the deleted rows that it has omitted.
                    IdSet omittedIds = successors.subtractRows(
                            IdSet.fromIds(Arrays.stream(ids)
                                    .filter(deletedIds::containsId)
                                    .toArray()),
                            ranges);
                    boolean hasOmittedRows = !omittedIds.isEmpty() && canReadChunk(chunk);
                    IdSet staleIds = IdSet.fromIds(Arrays.stream(ids)
                            .filter(id -> (hasOmittedRows && omittedIds.containsId(id))
                                    || ranges.stream().noneMatch(range -> range.hasCorrection(id, section)))
                            .toArray());
                    idsByChunk.merge(chunk, staleIds, (first, second) -> IdSet.uniteSets(List.of(first, second)));
                }
            }
        }
        idsByChunk.values().removeIf(IdSet::isEmpty);
        List<Chunk> lostChunks = selectLostChunks(List.copyOf(idsByChunk.keySet()));
        lostChunks.forEach(idsByChunk::remove);
        return new StaleRows(
                IdSet.uniteSets(List.copyOf(idsByChunk.values())),
                lostChunks.stream().map(Chunk::blobName).collect(Collectors.toSet()));
    }

    /** The rows of intact chunks can be deleted. The {@code lostChunks} must be replaced instead, or a late copy would restore their old values. */
    public record StaleRows(IdSet ids, Set<String> lostChunks) {}

    /** Returns those of {@code ids} that a chunk of {@code dataset} spans whose files predate the recovery and still exist. */
    public IdSet selectUnchangedIds(Catalog catalog, Dataset dataset, IdSet ids) {
        List<Chunk> chunks = SnapshotChunks.selectRetained(dataset).listChunks().stream()
                .filter(chunk -> BlobNames.getOwnerId(chunk.blobName())
                                <= catalog.findEpoch().computeIdFloor()
                        && ids.intersectsRange(chunk.firstId(), chunk.getLastId()))
                .toList();
        Set<String> absentChunks = listAbsentChunks(catalog, chunks);
        return ids.selectChunks(chunks.stream()
                .filter(chunk -> !absentChunks.contains(chunk.blobName()))
                .toList());
    }

    /** Returns the names of those of {@code chunks} that a lost history may have erased. Below feature level 2, only reading them rules that out. */
    private Set<String> listAbsentChunks(Catalog catalog, List<Chunk> chunks) {
        if (catalog.findHistoryId().isEmpty()) {
            return Set.of();
        }
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return selectLostChunks(chunks).stream().map(Chunk::blobName).collect(Collectors.toSet());
        }
        Set<String> absentNames = AbsentFiles.selectAbsentNames(
                node,
                chunks.stream()
                        .flatMap(chunk -> chunk.listBlobNames().stream())
                        .map(catalog::requireBlob)
                        .toList());
        return chunks.stream()
                .filter(chunk -> chunk.listBlobNames().stream().anyMatch(absentNames::contains))
                .map(Chunk::blobName)
                .collect(Collectors.toSet());
    }

    private static boolean predatesCorrection(Chunk chunk, EditSection section) {
        return ChunkSuccessors.predatesCorrection(
                BlobNames.getOwnerId(chunk.blobName()),
                chunk.labelBlobName() != null,
                chunk.findFoldedRevision(),
                section);
    }

    /**
     * Throws if one of the orphaned files {@code names} is the successor of a listed chunk of which a file has no readable replica. See
     * journal/K1015-purge-before-recovery.md.
     */
    public void checkUnneeded(Catalog catalog, Set<String> names) {
        for (Dataset dataset : catalog.datasets().values()) {
            List<String> successorNames = names.stream()
                    .filter(name -> BlobKind.CHUNK.matchesName(name) && LostEdits.belongsTo(catalog, dataset, name))
                    .toList();
            Optional<String> missingName = dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .filter(chunk -> successorNames.stream().anyMatch(name -> ChunkSuccessors.canSucceed(name, chunk)))
                    .flatMap(chunk -> chunk.listBlobNames().stream())
                    .filter(name -> !canReadFile(name, catalog.requireBlob(name).replicas()))
                    .findFirst();
            if (missingName.isPresent()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the orphaned files may have the only copy of input file " + missingName.get() + " of dataset '"
                                + dataset.name() + "'; repeat the request once 'gngtree verify " + dataset.name()
                                + "' passes, which can need 'gngtree dataset recover-deletions " + dataset.name()
                                + "'");
            }
        }
    }

    private boolean canReadFile(String name, List<String> workers) {
        List<String> liveWorkers = workers.stream()
                .filter(worker -> !node.catalogClient().hasHeartbeatTimedOut(worker))
                .toList();
        return Tasks.tryAction("Reading " + name, () -> ChunkRewriter.describeFile(node, name, liveWorkers));
    }

    /** Returns a task for each of {@code lostChunks} of which an orphaned successor or a known deletion accounts for every id. */
    Stream<ChunkReplacer.Task> planTasks(Catalog catalog, Dataset dataset, List<Chunk> lostChunks) {
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, dataset);
        List<EditSection> sections = loadSections(orphaned);
        ChunkSuccessors successors = new ChunkSuccessors(node, orphaned);
        GapFinder gapFinder = new GapFinder(edits, dataset, successors, sections);
        return lostChunks.stream().flatMap(chunk -> {
            List<Range> ranges = successors.selectCurrentRanges(chunk, sections);
            List<Gap> gaps = gapFinder.listGaps(chunk, ranges);
            if (gaps.isEmpty()) {
                return Stream.of(createTask(chunk, successors.findSources(ranges)));
            }
            if (!ranges.isEmpty()) {
                LOG.warn(describeGaps(dataset.name(), chunk, gaps));
            }
            return Stream.empty();
        });
    }

    /** Returns those of {@code tasks} whose chunk is still lost. Its listed replicas do not show a copy that the lost history has moved. */
    List<ChunkReplacer.Task> confirmLosses(List<ChunkReplacer.Task> tasks) {
        List<Chunk> lostChunks = selectLostChunks(
                tasks.stream().map(task -> task.erasable().chunk()).toList());
        return tasks.stream()
                .filter(task -> lostChunks.contains(task.erasable().chunk()))
                .toList();
    }

    private static String describeGaps(String dataset, Chunk chunk, List<Gap> gaps) {
        return "input file " + chunk.blobName() + " of dataset '" + dataset
                + "' is lost, and its orphaned successors lack the ids "
                + gaps.stream()
                        .map(gap -> gap.firstId() + " to " + gap.lastId())
                        .collect(Collectors.joining(", "))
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
                .filter(chunk ->
                        (reply.missingRows().containsKey(chunk.blobName()) && isFileLost(catalog, chunk.blobName()))
                                || (chunk.labelBlobName() != null && isFileLost(catalog, chunk.labelBlobName())))
                .toList();
    }

    /** The lost history may have moved the file to any worker. */
    private boolean isFileLost(Catalog catalog, String name) {
        Blob file = catalog.blobs().get(name);
        return file != null
                && file.replicas().stream().noneMatch(node.catalogClient()::hasHeartbeatTimedOut)
                && !canReadFile(
                        file.name(),
                        Stream.concat(file.replicas().stream(), catalog.listWorkers().stream())
                                .distinct()
                                .toList());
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

    private static List<EditSection> loadSections(OrphanedEdits orphaned) {
        return OrphanedEdits.selectNewestSections(orphaned.loadFiles(orphaned.listNames(BlobKind.EDIT)));
    }

    /** The new chunk gets all listed edits up to the last correction that one of {@code sources} has. */
    private static ChunkReplacer.Task createTask(Chunk chunk, List<ChunkRewriter.Source> sources) {
        long foldedRevision = sources.stream()
                .mapToLong(ChunkRewriter.Source::findFoldedRevision)
                .reduce(SnapshotKey.NO_EDIT, Math::max);
        return new ChunkReplacer.Task(new InputReaders.ErasableChunk(chunk, foldedRevision), sources);
    }

    /** Adds the files of the chunk itself as the source of each of {@code gaps}, and of {@code returningIds}. */
    private static ChunkReplacer.Task fillGaps(
            Catalog catalog, ChunkReplacer.Task task, List<Gap> gaps, IdSet returningIds) {
        ChunkRewriter.Source listed = ChunkRewriter.Source.fromChunk(catalog, task.erasable());
        return new ChunkReplacer.Task(
                task.erasable(),
                Stream.of(
                                task.sources().stream(),
                                gaps.stream().map(gap -> listed.withUsedIds(gap.firstId(), gap.lastId())),
                                Stream.of(returningIds)
                                        .filter(ids -> !ids.isEmpty())
                                        .map(listed::withUsedIds))
                        .flatMap(sources -> sources)
                        .sorted(Comparator.comparingLong(ChunkRewriter.Source::firstUsedId))
                        .toList());
    }
}
