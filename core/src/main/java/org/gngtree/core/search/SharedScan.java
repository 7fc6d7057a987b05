package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.ShardIndex;

/**
 * An exact search for a batch of tasks that reads no rows itself. The caller alternates {@link #findRowsToMeasure} and {@link
 * #acceptMeasurements} until no rows are requested. Calls may come from different threads, one at a time.
 *
 * <p>A range query normally takes one round and a kNN query two. A task with more candidates than {@link
 * #getMaxCandidateCount} pauses its scan until they are measured.
 */
public final class SharedScan {
    /** The tasks of a batch share this many candidates per round, within the next two limits. */
    private static final int BATCH_CANDIDATE_COUNT = 131_072;

    private static final int MIN_TASK_CANDIDATE_COUNT = 1024;
    private static final int MAX_TASK_CANDIDATE_COUNT = 32_768;

    /** A kNN task has a lower limit, to which each hit adds. */
    private static final int MAX_KNN_CANDIDATE_COUNT = 8192;

    private static final int CANDIDATES_PER_KNN_HIT = 8;

    private final List<QueryScanState> searches = new ArrayList<>();
    private final List<RowRequest> requests = new ArrayList<>();
    private final List<QueryScanState> requesters = new ArrayList<>();
    private final PassQueue ownPasses = new PassQueue();

    private boolean isRoundScanned;

    public SharedScan(List<ScopedQuery> tasks, CellStore cells) {
        for (ScopedQuery task : tasks) {
            searches.add(new QueryScanState(task, getMaxCandidateCount(task.query(), tasks.size()), cells));
        }
    }

    /** Returns the most rows that one of {@code taskCount} tasks holds as candidates, and so requests in one round. */
    public static int getMaxCandidateCount(Query query, int taskCount) {
        int share = Math.clamp(BATCH_CANDIDATE_COUNT / taskCount, MIN_TASK_CANDIDATE_COUNT, MAX_TASK_CANDIDATE_COUNT);
        return query instanceof Query.Knn knn
                ? Math.min(share, MAX_KNN_CANDIDATE_COUNT) + CANDIDATES_PER_KNN_HIT * knn.k()
                : share;
    }

    /** Returns one result per task. */
    public static List<SearchResult> run(List<ScopedQuery> tasks, RowStore store) throws IOException {
        SharedScan search = new SharedScan(tasks, store);
        for (List<RowRequest> round = search.findRowsToMeasure();
                !round.isEmpty();
                round = search.findRowsToMeasure()) {
            search.acceptMeasurements(store.measureRows(round));
        }
        return search.getResults();
    }

    /** Exercises encoding and search for the JIT compiler. Only the first call in a JVM does any work. */
    public static void warmUp() {
        SearchWarmUp.runOnce();
    }

    /** Scans at most one segment. Returns false once {@link #findRowsToMeasure} has nothing left to scan. */
    public boolean advanceScan() {
        if (!ownPasses.isEmpty()) {
            ownPasses.scanNextSpan();
            return true;
        }
        List<SubtreePass> passes = planNextPasses();
        passes.forEach(pass -> ownPasses.addPass(pass, null));
        return !isRoundScanned;
    }

    /**
     * Replaces {@link #advanceScan} for a scan that shares its passes with others. Returns the passes that a {@link PassQueue} must run
     * before any other call, or none once {@link #findRowsToMeasure} has nothing left to scan.
     */
    public List<SubtreePass> planNextPasses() {
        List<SubtreePass> passes = new ArrayList<>();
        while (passes.isEmpty() && !isRoundScanned) {
            int groupCount = Math.ceilDiv(searches.size(), PassQueue.MAX_VISIT_COUNT);
            for (int group = 0; group < groupCount; group++) {
                passes.addAll(planPasses(searches.subList(
                        group * searches.size() / groupCount, (group + 1) * searches.size() / groupCount)));
            }
            if (passes.isEmpty()) {
                boolean isPaused = searches.stream().anyMatch(QueryScanState::isPaused);
                searches.forEach(this::addRequests);
                countRoundRows();
                isRoundScanned = !isPaused || !requests.isEmpty();
            }
        }
        return passes;
    }

    /** Continues the search, and returns the requests of the current round, or none if the search has finished. */
    public List<RowRequest> findRowsToMeasure() {
        while (!isRoundScanned) {
            advanceScan();
        }
        return List.copyOf(requests);
    }

    /** Takes the result of {@link RowStore#measureRows} for the last round. */
    public void acceptMeasurements(List<double[]> measurements) {
        if (measurements.size() != requests.size()) {
            throw new IllegalArgumentException(
                    "got measurements for %d requests, expected %d".formatted(measurements.size(), requests.size()));
        }
        for (int index = 0; index < requests.size(); index++) {
            requesters.get(index).acceptMeasurements(requests.get(index).ids(), measurements.get(index));
        }
        requests.clear();
        requesters.clear();
        isRoundScanned = false;
    }

    /** Returns one result per task, once the search has finished. */
    public List<SearchResult> getResults() {
        return searches.stream().map(QueryScanState::getResult).toList();
    }

    private void addRequests(QueryScanState search) {
        for (RowRequest request : search.takeRequests()) {
            requests.add(request);
            requesters.add(search);
        }
    }

    private void countRoundRows() {
        Map<ShardIndex, Integer> rowCounts = new HashMap<>();
        requests.forEach(request -> rowCounts.merge(request.shard(), request.ids().length, Integer::sum));
        requests.replaceAll(request -> new RowRequest(
                request.query(),
                request.shard(),
                request.rowIndexes(),
                request.ids(),
                request.lowerBounds(),
                Objects.requireNonNull(rowCounts.get(request.shard()))));
    }

    private static List<SubtreePass> planPasses(List<QueryScanState> searches) {
        Map<IndexSubtree, SubtreePass> passes = new LinkedHashMap<>();
        for (QueryScanState search : searches) {
            for (SubtreeVisit visit : search.planPass()) {
                passes.computeIfAbsent(visit.subtree(), SubtreePass::new).addVisit(search, visit);
            }
        }
        if (searches.size() == 1) {
            return List.copyOf(passes.values());
        }
        // The order of one task's visits means little to the others, and each change of the codebook costs them new
        // tables.
        return passes.values().stream()
                .collect(Collectors.groupingBy(SubtreePass::getCodebook, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
