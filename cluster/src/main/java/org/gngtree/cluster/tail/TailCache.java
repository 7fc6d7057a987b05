package org.gngtree.cluster.tail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.AutomaticBuilds;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.tail.TailMethods.DatasetId;
import org.gngtree.cluster.tail.TailMethods.Segment;
import org.gngtree.cluster.tail.TailMethods.Source;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the segments that this worker has searched. New rows become a run of their own, and runs of similar size are merged in the
 * background, so a segment has a few runs however many imports it has. Runs are found by id, so they outlive the merging and the compaction of
 * their chunks. The methods block, so they must not run in a unit of work. Thread-safe.
 */
final class TailCache {
    /** A run is merged with the later ones once it has at most this multiple of their rows. */
    private static final int SIZE_RATIO = 8;

    /** A run that requests for its segment have not used for this long has been superseded. */
    private static final Duration SUPERSEDED_TIMEOUT = Duration.ofSeconds(5);

    /** Exceeds the longest request, which may still search rows that a new version has indexed. */
    private static final Duration INDEXED_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

    /** A run that no query has searched for this long makes way for others without a build. */
    private static final Duration ACTIVE_TIMEOUT = Duration.ofMinutes(5);

    private final NodeContext node;
    private final EditCache edits;
    private final RunBuilder builder;
    private final MemoryBudget.Reservation reservation;

    /** Guarded by this object, like the runs of each. */
    private final Map<Key, CachedSegment> segments = new LinkedHashMap<>();

    TailCache(NodeContext node, BlobTransfer transfer, EditCache edits) {
        this.node = node;
        this.edits = edits;
        builder = new RunBuilder(node, transfer, edits);
        reservation = node.memory().openReservation(MemoryPool.TAIL_CACHE);
    }

    /** Returns exactly the rows of {@code segment} at {@code editRevision}, or else the id from which its sources are needed. */
    Selection selectRows(DatasetId dataset, long editRevision, Segment segment) {
        CachedSegment cached = getSegment(new Key(dataset, segment.index()));
        Scope scope = new Scope(dataset, editRevision, segment);
        Selection selection = collectRows(scope, listCurrentRuns(cached, scope), false);
        if (selection.firstMissingId != null && !segment.sources().isEmpty()) {
            selection = Tasks.runWithPermit(cached.loadPermit, () -> loadRows(scope, cached));
        }
        if (selection.firstMissingId == null) {
            recordUse(cached, selection.parts);
            startMerge(scope, cached, selection.parts);
        }
        return selection;
    }

    /** Frees the runs that are superseded, idle, or of rows that are indexed or gone. */
    synchronized void discardUnusedRuns() {
        Catalog catalog = node.getCatalog();
        segments.entrySet().removeIf(entry -> {
            CachedSegment cached = entry.getValue();
            cached.useNanoTimes
                    .values()
                    .removeIf(nanoTime -> cached.useNanoTime - nanoTime > SUPERSEDED_TIMEOUT.toNanos());
            return node.tasks().hasElapsed(cached.useNanoTime, IDLE_TIMEOUT)
                    || (node.tasks().hasElapsed(cached.useNanoTime, INDEXED_TIMEOUT)
                            && !hasUnindexedRows(catalog, entry.getKey(), cached));
        });
        reservation.forceResize(computeMemoryBytes());
    }

    private static boolean hasUnindexedRows(Catalog catalog, Key key, CachedSegment cached) {
        return key.dataset.findDataset(catalog).stream()
                .anyMatch(dataset -> cached.useNanoTimes.keySet().stream()
                        .anyMatch(run -> dataset.isUnindexed(run.getRange().lastId())));
    }

    private Selection loadRows(Scope scope, CachedSegment cached) {
        Selection selection = collectRows(scope, listCurrentRuns(cached, scope), true);
        if (selection.firstMissingId != null && scope.hasSources(scope.segment.findFirstId())) {
            // The cached runs stem from a later snapshot, which lacks a removed file.
            selection = collectRows(scope, List.of(), true);
        }
        addRuns(cached, selection.parts.stream().map(SelectedRows::run).toList(), /* isLoad= */ true);
        return selection;
    }

    /** Covers the segment with the longest of {@code runs}. If {@code loadsGaps}, it loads the ids that none has. */
    private Selection collectRows(Scope scope, List<TailRun> runs, boolean loadsGaps) {
        Segment segment = scope.segment;
        List<SelectedRows> parts = new ArrayList<>();
        for (List<IdRange> remaining = segment.ranges(); !remaining.isEmpty(); ) {
            long firstId = remaining.getFirst().firstId();
            Optional<TailRun> run = runs.reversed().stream()
                    .filter(candidate -> candidate.getRange().firstId() <= firstId
                            && firstId <= candidate.getRange().lastId())
                    .max(Comparator.comparingLong(
                            candidate -> candidate.getRange().lastId()));
            long lastId =
                    run.map(found -> found.getRange().lastId()).orElseGet(() -> findGapEnd(runs, firstId, segment));
            if (run.isEmpty()) {
                if (!loadsGaps || !scope.hasSources(firstId)) {
                    return new Selection(parts, firstId);
                }
                run = builder.loadRun(
                        scope.dataset.dimension(),
                        new IdRange(firstId, lastId),
                        scope.editRevision,
                        scope.listSources(firstId, lastId));
            }
            if (run.isPresent()) {
                parts.add(new SelectedRows(
                        run.get(),
                        firstId,
                        run.get().selectLiveRows(remaining, scope.editRevision, base -> loadDeletedIds(scope, base))));
            }
            remaining = remaining.stream()
                    .filter(range -> range.lastId() > lastId)
                    .map(range -> new IdRange(Math.max(range.firstId(), lastId + 1), range.lastId()))
                    .toList();
        }
        return SelectedRows.countRows(parts) == segment.rowCount()
                ? new Selection(parts, null)
                : new Selection(List.of(), segment.findFirstId());
    }

    private static long findGapEnd(List<TailRun> runs, long firstId, Segment segment) {
        return runs.stream()
                .mapToLong(run -> run.getRange().firstId() - 1)
                .filter(id -> id >= firstId)
                .reduce(segment.findLastId(), Math::min);
    }

    /** A run whose rows were corrected since is loaded again, because the edit file may no longer have the values. */
    private List<TailRun> listCurrentRuns(CachedSegment cached, Scope scope) {
        return listRuns(cached, scope.editRevision).stream()
                .filter(run -> run.getEditRevision() == scope.editRevision
                        || listEdits(scope, run.getEditRevision()).stream()
                                .noneMatch(edit -> edit.correctsRange(
                                        run.getRange().firstId(), run.getRange().lastId())))
                .toList();
    }

    private IdSet loadDeletedIds(Scope scope, long baseRevision) {
        return edits.loadIds(
                listEdits(scope, baseRevision).stream().map(Edit::fileName).toList());
    }

    private List<Edit> listEdits(Scope scope, long baseRevision) {
        return node.catalogClient()
                .lookUp(catalog -> scope.dataset
                        .findDataset(catalog)
                        .map(dataset -> dataset.input().edits())
                        .orElseThrow(() -> new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "the search needs the edit of revision " + scope.editRevision
                                        + ", which the worker's catalog lacks"))
                        .requireEdits(baseRevision, scope.editRevision));
    }

    /** Merges from the first run on that is not much larger than the later ones, or of which most rows are no longer needed. */
    private void startMerge(Scope scope, CachedSegment cached, List<SelectedRows> parts) {
        long laterRowCount = scope.segment.rowCount();
        for (int index = 0; index < parts.size() && laterRowCount > 0; index++) {
            SelectedRows part = parts.get(index);
            int rowCount = part.rows().cardinality();
            laterRowCount -= rowCount;
            if (rowCount <= SIZE_RATIO * laterRowCount
                    || 2 * rowCount < part.run().getRowCount()) {
                startMerge(
                        scope,
                        cached,
                        new IdRange(part.firstId(), scope.segment.findLastId()),
                        parts.subList(index, parts.size()));
                return;
            }
        }
    }

    private void startMerge(Scope scope, CachedSegment cached, IdRange range, List<SelectedRows> parts) {
        // A request that began before the last imports would create a run that no later one prefers.
        if (parts.getLast().run().getRange().lastId() <= range.lastId() && cached.mergePermit.tryAcquire()) {
            node.scheduler().startThread(() -> {
                Tasks.tryAction(
                        "Merging unindexed rows",
                        () -> addRuns(
                                cached,
                                List.of(builder.mergeRuns(scope.dataset.dimension(), range, scope.editRevision, parts)),
                                /* isLoad= */ false));
                cached.mergePermit.release();
            });
        }
    }

    private synchronized CachedSegment getSegment(Key key) {
        return segments.computeIfAbsent(
                key, _ -> new CachedSegment(node.scheduler().getNanoTime()));
    }

    /** Returns the runs that lack no row of {@code editRevision} because of a later edit, oldest first. */
    private synchronized List<TailRun> listRuns(CachedSegment cached, long editRevision) {
        return cached.useNanoTimes.keySet().stream()
                .filter(run -> run.getEditRevision() <= editRevision)
                .toList();
    }

    private synchronized void recordUse(CachedSegment cached, List<SelectedRows> parts) {
        cached.useNanoTime = node.scheduler().getNanoTime();
        parts.forEach(part -> cached.useNanoTimes.replace(part.run(), cached.useNanoTime));
    }

    /** Evicts the least recently used runs above the limit of the pool or of all pools. A merged run, unlike a loaded one, only briefly adds to those that it supersedes. */
    private synchronized void addRuns(CachedSegment cached, List<TailRun> runs, boolean isLoad) {
        runs.forEach(run -> cached.useNanoTimes.put(run, node.scheduler().getNanoTime()));
        if (isLoad) {
            findDatasetToIndex().ifPresent(this::startBuildRequest);
        }
        while (computeMemoryBytes() > node.memory().getLimitBytes(MemoryPool.TAIL_CACHE)
                || !reservation.fitsTotal(computeMemoryBytes())) {
            TailRun oldest = segments.values().stream()
                    .flatMap(segment -> segment.useNanoTimes.entrySet().stream())
                    .min(Map.Entry.comparingByValue())
                    .orElseThrow()
                    .getKey();
            segments.values().forEach(segment -> segment.useNanoTimes.remove(oldest));
        }
        reservation.forceResize(computeMemoryBytes());
    }

    /** Returns the dataset with the most bytes if the runs that queries use exceed the pool. {@link TailPlan} sees only one dataset. */
    private Optional<String> findDatasetToIndex() {
        Catalog catalog = node.getCatalog();
        Map<String, Long> bytesByDataset = new TreeMap<>();
        segments.forEach((key, cached) -> key.dataset
                .findDataset(catalog)
                .ifPresent(dataset -> cached.useNanoTimes.forEach((run, useNanoTime) -> {
                    if (!node.tasks().hasElapsed(useNanoTime, ACTIVE_TIMEOUT)
                            && dataset.isUnindexed(run.getRange().lastId())) {
                        bytesByDataset.merge(dataset.name(), run.computeMemoryBytes(), Long::sum);
                    }
                })));
        long activeBytes =
                bytesByDataset.values().stream().mapToLong(Long::longValue).sum();
        return bytesByDataset.size() > 1 && activeBytes > node.memory().getLimitBytes(MemoryPool.TAIL_CACHE)
                ? bytesByDataset.entrySet().stream()
                        .max(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey)
                : Optional.empty();
    }

    private void startBuildRequest(String dataset) {
        node.scheduler()
                .startThread(() -> Tasks.tryAction("Submitting a build of " + dataset, () -> {
                    Snapshot snapshot = Snapshot.fromCatalogWithUnindexed(node.getCatalog(), dataset);
                    AutomaticBuilds.requestBuild(
                            snapshot.catalog(),
                            snapshot.dataset(),
                            snapshot.version(),
                            node.scheduler().getEpochMillis(),
                            node.catalogClient()::submitCommand);
                }));
    }

    private long computeMemoryBytes() {
        return segments.values().stream()
                .flatMap(segment -> segment.useNanoTimes.keySet().stream())
                .mapToLong(TailRun::computeMemoryBytes)
                .sum();
    }

    /** {@code parts} are complete if {@code firstMissingId} is null. */
    record Selection(List<SelectedRows> parts, @Nullable Long firstMissingId) {}

    private record Key(DatasetId dataset, long segmentIndex) {}

    private record Scope(DatasetId dataset, long editRevision, Segment segment) {
        boolean hasSources(long firstId) {
            return !segment.sources().isEmpty()
                    && segment.sources().getFirst().chunk().firstId() <= firstId;
        }

        List<Source> listSources(long firstId, long lastId) {
            return segment.sources().stream()
                    .filter(source -> source.chunk().getLastId() >= firstId
                            && source.chunk().firstId() <= lastId)
                    .toList();
        }
    }

    private static final class CachedSegment {
        private final Semaphore loadPermit = new Semaphore(1);
        private final Semaphore mergePermit = new Semaphore(1);
        private final Map<TailRun, Long> useNanoTimes = new LinkedHashMap<>();
        private long useNanoTime;

        CachedSegment(long nanoTime) {
            useNanoTime = nanoTime;
        }
    }
}
