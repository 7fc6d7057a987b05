package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/** The state of one task of a {@link SharedScan}. Not thread-safe. */
final class QueryScanState {
    /** Keeps the reads of one request short, because a search can be suspended only between requests. */
    private static final int MAX_REQUEST_ROW_COUNT = 256;

    /** A test reads the clock. */
    private static final int ROWS_PER_CANCELLATION_TEST = 32;

    private final ScopedQuery task;
    private final QueryShape shape;
    private final CandidateSet candidates;
    private final VisitPlanner planner;
    private final CodeProbe probe;

    private final SearchCounts counts = new SearchCounts();
    private final PruningBudget nodeTests = new PruningBudget();
    private final CellStore cells;
    private final @Nullable BoxFilter boxFilter;
    private boolean isCancelled;

    QueryScanState(ScopedQuery task, int maxCandidateCount, CellStore cells) {
        this.cells = cells;
        for (ShardIndex shard : task.shards()) {
            task.query().checkDimension(shard.getDimension());
        }
        this.task = task;
        shape = QueryShape.of(task.query());
        candidates = new CandidateSet(task, maxCandidateCount);
        planner = new VisitPlanner(task);
        probe = shape.createProbe();
        boxFilter = shape instanceof QueryShape.Box query ? new BoxFilter(query.box()) : null;
    }

    QueryShape getShape() {
        return shape;
    }

    CodeProbe getProbe() {
        return probe;
    }

    CandidateSet getCandidates() {
        return candidates;
    }

    @Nullable
    RowMask findRowMask(int shard) {
        return task.findRowMask(shard);
    }

    PruningBudget getNodeTests() {
        return nodeTests;
    }

    SearchCounts getCounts() {
        return counts;
    }

    /** Returns null unless the query is a box. */
    @Nullable
    BoxFilter getBoxFilter() {
        return boxFilter;
    }

    boolean filterByCells(int shard, BoxFilter filter) {
        return cells.filterRows(task.shards().get(shard), filter);
    }

    /** Returns the visits of the next pass, or none if this task has finished scanning or waits for measurements. */
    List<SubtreeVisit> planPass() {
        return (isCancelled || candidates.isFull()) ? List.of() : planner.planPass(candidates.getLimit());
    }

    /** Returns whether the scan continues after {@link #takeRequests}, even if that returns none. */
    boolean isPaused() {
        return !isCancelled && candidates.isFull();
    }

    void deferVisit(SubtreeVisit visit) {
        planner.deferVisit(visit);
    }

    /** Adds a row whose distance is known without a measurement. */
    void addExactRow(long id, double distance) {
        if (candidates.canAccept(id, id, distance) && !isCancelled) {
            candidates.addExactRow(id, distance);
            counts.countComparison();
            updateCancellation();
        }
    }

    /** Returns this task's requests of the next round. Rows are counted first, so a task that is too large reads none. */
    List<RowRequest> takeRequests() {
        CandidateList taken = isCancelled ? new CandidateList() : candidates.takeCandidates();
        int[] order = taken.sortByLocation();
        List<RowRequest> requests = new ArrayList<>();
        for (int start = 0, end = 1; end <= order.length; end++) {
            counts.countComparison();
            if ((end % ROWS_PER_CANCELLATION_TEST == 0 || end == order.length) && updateCancellation()) {
                return List.of();
            }
            if (end == order.length
                    || end - start == MAX_REQUEST_ROW_COUNT
                    || taken.getShard(order[end]) != taken.getShard(order[start])) {
                requests.add(createRequest(taken, Arrays.copyOfRange(order, start, end)));
                start = end;
            }
        }
        return requests;
    }

    private RowRequest createRequest(CandidateList taken, int[] indexes) {
        int[] rowIndexes = new int[indexes.length];
        long[] ids = new long[rowIndexes.length];
        double[] lowerBounds = new double[rowIndexes.length];
        for (int position = 0; position < ids.length; position++) {
            rowIndexes[position] = taken.getRow(indexes[position]);
            ids[position] = taken.getId(indexes[position]);
            lowerBounds[position] = taken.getLowerBound(indexes[position]);
        }
        return new RowRequest(
                task.query(), task.shards().get(taken.getShard(indexes[0])), rowIndexes, ids, lowerBounds, ids.length);
    }

    void acceptMeasurements(long[] ids, double[] distances) {
        if (distances.length != ids.length) {
            throw new IllegalArgumentException("got %d distances, expected %d".formatted(distances.length, ids.length));
        }
        for (int index = 0; index < ids.length && !isCancelled; index++) {
            candidates.addMeasurement(ids[index], distances[index]);
        }
        counts.countRead(ids.length);
        updateCancellation();
    }

    /** Returns whether the task is cancelled. */
    boolean updateCancellation() {
        counts.setHitCount(candidates.getHitCount());
        isCancelled = isCancelled || task.shouldCancel().test(counts);
        return isCancelled;
    }

    SearchResult getResult() {
        return new SearchResult(isCancelled ? null : candidates.toHits(), counts);
    }
}
