package org.gngtree.system.check;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.api.Update;
import org.gngtree.core.data.RowBlock;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Checks the reads and builds of the dataset of the {@link DeletionPlan} against its deletions and corrections. Every one of those has a reply. */
final class DeletionCheck {
    private final History history;
    private final Report report;
    private final int dimension;

    /** The call that deleted each id, and the revision that it created. */
    private final Map<Long, DeletedRow> deletedRows = new HashMap<>();

    /** The revision that corrected the label of each id. */
    private final Map<Long, Long> correctionRevisions = new HashMap<>();

    /** The highest revision that was reported as complete, by the time of that reply. */
    private final NavigableMap<Long, Long> completeRevisions = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    DeletionCheck(History history, Report report) {
        this.history = history;
        this.report = report;
        dimension = history.header().dimension();
    }

    void checkDeletions(DigestOracle oracle) throws IOException {
        if (history.findOperations(OperationType.IMPORT_DELETION_ROWS).isEmpty()) {
            report.skipProperty(Property.DELETED_ROWS);
            return;
        }
        history.findCalls(OperationType.DELETE_ROWS).forEach(this::registerDeletion);
        history.findCalls(OperationType.UPDATE_ROWS).forEach(this::registerCorrection);
        registerCompletions();
        history.findOperations(OperationType.QUERY_REMAINING_ROWS).stream()
                .filter(Operation::hasSucceeded)
                .forEach(this::checkAnswer);
        history.findOperations(OperationType.GET_REMAINING_ROW).forEach(this::checkRowRead);
        for (Operation operation : history.findOperations(OperationType.BUILD_REMAINING_ROWS)) {
            if (operation.hasSucceeded()
                    && operation.parseReply(BuildStatus.class).state().isFinal()) {
                BuildStatus build = operation.parseReply(BuildStatus.class);
                String expected = oracle.computeDigest(
                        selectRows(Objects.requireNonNull(build.revision())), build.seed(), build.leafSize());
                checkCondition(expected.equals(build.treeDigest()), "the tree_digest is not " + expected, operation);
            }
        }
    }

    private void registerDeletion(Call call) {
        List<Long> ids = DeletionPlan.listIds(
                Objects.requireNonNull(call.getFirstAttempt().request().target()));
        for (Operation success : call.getSuccesses()) {
            Deletion deletion = success.parseReply(Deletion.class);
            DeletedRow row = new DeletedRow(call.getFirstAttempt().invokedMicros(), deletion.revision());
            checkCondition(
                    deletion.deletedRowCount() == ids.size()
                            && ids.stream()
                                    .allMatch(id -> deletedRows
                                            .computeIfAbsent(id, _ -> row)
                                            .equals(row)),
                    "the deletion has not deleted " + ids + " exactly once",
                    success);
        }
    }

    private void registerCorrection(Call call) {
        long id = Objects.requireNonNull(call.getFirstAttempt().request().target());
        for (Operation success : call.getSuccesses()) {
            Update update = success.parseReply(Update.class);
            checkCondition(
                    update.updatedRowCount() == 1
                            && correctionRevisions.computeIfAbsent(id, _ -> update.revision()) == update.revision(),
                    "the update has not corrected row " + id + " exactly once",
                    success);
        }
    }

    private String getLabel(long id, long revision) {
        return correctionRevisions.getOrDefault(id, Long.MAX_VALUE) <= revision
                ? DeletionPlan.getCorrectedLabel(id)
                : DeletionPlan.ROWS.getLabel(id);
    }

    /** Reads the revision and the state of a deletion or an update. */
    static Deletion parseEdit(Operation operation) {
        if (operation.request().type() != OperationType.UPDATE_ROWS) {
            return operation.parseReply(Deletion.class);
        }
        Update update = operation.parseReply(Update.class);
        return new Deletion(update.dataset(), update.revision(), 0, update.state());
    }

    private void registerCompletions() {
        history
                .findOperations(OperationType.DELETE_ROWS, OperationType.GET_DELETION, OperationType.UPDATE_ROWS)
                .stream()
                .filter(operation ->
                        operation.hasSucceeded() && parseEdit(operation).state() == Deletion.State.COMPLETE)
                .sorted(Comparator.comparingLong(Operation::completedMicros))
                .forEach(operation -> completeRevisions.put(
                        operation.completedMicros(),
                        Math.max(
                                completeRevisions.lastEntry().getValue(),
                                parseEdit(operation).revision())));
    }

    private void checkAnswer(Operation query) {
        Answer answer = query.parseReply(Answer.class);
        long revision = Objects.requireNonNull(answer.revision());
        checkCondition(
                revision >= findCompleteRevision(query), "revision " + revision + " lacks a complete deletion", query);
        checkHits(query, revision, (condition, problem) -> checkCondition(condition, problem, query));
    }

    /** Compares the hits and the labels of {@code query} with a scan of the rows at {@code revision}, and passes each result to {@code verdicts}. */
    void checkHits(Operation query, long revision, BiConsumer<Boolean, String> verdicts) {
        Answer answer = query.parseReply(Answer.class);
        ReferenceScan scan = new ReferenceScan(query.parseBody(QueryRequest.class));
        RowBlock remaining = new RowBlock(dimension, 0);
        float[] values = DeletionPlan.ROWS.generateValues(dimension);
        Filter filter = query.parseBody(QueryRequest.class).filter();
        streamIds(revision)
                .filter(id -> filter == null || ReferenceFilter.acceptsRow(filter.json(), _ -> getLabel(id, revision)))
                .forEach(id -> remaining.addRow(id, values, (int) id * dimension));
        if (remaining.getRowCount() > 0) {
            scan.addRows(new ScanBlock(remaining));
        }
        Optional<String> difference = scan.findDifference(answer);
        verdicts.accept(difference.isEmpty(), difference.orElse(""));
        verdicts.accept(
                Arrays.stream(answer.ids())
                        .mapToObj(id -> getLabel(id, revision))
                        .toList()
                        .equals(Objects.requireNonNullElse(answer.labels(), List.of())),
                "the labels differ");
    }

    private void checkRowRead(Operation read) {
        long id = Objects.requireNonNull(read.request().target());
        DeletedRow deleted = deletedRows.get(id);
        if (read.hasSucceeded()) {
            checkCondition(
                    deleted == null || deleted.revision > findCompleteRevision(read), "a deleted row was read", read);
            checkCondition(
                    DeletionPlan.ROWS.getSlice(id, 1).matchesRow(read.parseReply(StoredRow.class), dimension),
                    "the row differs",
                    read);
        } else if (read.status() == 404) {
            checkCondition(
                    deleted != null && deleted.invokedMicros < read.completedMicros(), "the row is missing", read);
        }
    }

    private long findCompleteRevision(Operation read) {
        return completeRevisions.lowerEntry(read.invokedMicros()).getValue();
    }

    private LongStream streamIds(long revision) {
        return LongStream.range(0, DeletionPlan.ROW_COUNT)
                .filter(id -> !deletedRows.containsKey(id) || deletedRows.get(id).revision > revision);
    }

    /** Returns the rows at {@code revision}. Call it after {@link #checkDeletions}. */
    DatasetRows selectRows(long revision) {
        return new DatasetRows(
                dimension,
                streamIds(revision)
                        .mapToObj(id -> new RowSegment(1, id, DeletionPlan.ROWS.getSlice(id, 1)))
                        .toList());
    }

    private void checkCondition(boolean condition, String problem, Operation operation) {
        report.countCase(Property.DELETED_ROWS);
        if (!condition) {
            report.addViolation(Property.DELETED_ROWS, problem + " " + operation.describeExchange());
        }
    }

    private record DeletedRow(long invokedMicros, long revision) {}
}
