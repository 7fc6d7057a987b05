package org.gngtree.system.check;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.Answer;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ExportSession;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.RowBatch;

/** Checks the exports of the dataset of the {@link DeletionPlan}, and the copies that were restored from them. */
final class ExportCheck {
    private final History history;
    private final DeletionCheck deletions;
    private final Report report;
    private final Map<Long, Long> revisionsByExportId = new HashMap<>();

    /** {@code deletions} has run, and so knows the rows of each revision. */
    ExportCheck(History history, DeletionCheck deletions, Report report) {
        this.history = history;
        this.deletions = deletions;
        this.report = report;
    }

    void checkExports(DigestOracle oracle) throws IOException {
        if (history.findOperations(OperationType.BEGIN_EXPORT).isEmpty()) {
            report.skipProperty(Property.EXPORTED_ROWS);
            return;
        }
        history.findCalls(OperationType.BEGIN_EXPORT).forEach(this::checkRevision);
        history.findCalls(OperationType.BEGIN_EXPORT, OperationType.DOWNLOAD_EXPORT_FILE, OperationType.BEGIN_RESTORE)
                .forEach(this::checkRepetitions);
        for (Operation commit : listSuccesses(OperationType.COMMIT_RESTORE)) {
            checkRowCount(commit.parseReply(DatasetStatus.class).rowCount(), getRevision(commit), commit);
        }
        listSuccesses(OperationType.QUERY_RESTORED_ROWS).forEach(this::checkAnswer);
        for (Operation operation : listSuccesses(OperationType.BUILD_RESTORED_ROWS)) {
            BuildStatus build = operation.parseReply(BuildStatus.class);
            if (build.state().isFinal()) {
                String expected = oracle.computeDigest(
                        deletions.selectRows(getRevision(operation)), build.seed(), build.leafSize());
                checkCondition(expected.equals(build.treeDigest()), "the tree_digest is not " + expected, operation);
            }
        }
    }

    /** An edit that is still pending counts, because an export reads the leader's catalog. */
    private void checkRevision(Call call) {
        long minRevision = listSuccesses(OperationType.DELETE_ROWS, OperationType.UPDATE_ROWS).stream()
                .filter(edit -> edit.completedMicros() < call.getFirstAttempt().invokedMicros())
                .mapToLong(edit -> DeletionCheck.parseEdit(edit).revision())
                .reduce(0, Math::max);
        for (Operation success : call.getSuccesses()) {
            ExportSession export = success.parseReply(ExportSession.class);
            revisionsByExportId.put(export.id(), export.revision());
            checkCondition(
                    export.revision() >= minRevision, "the export lacks the edit of revision " + minRevision, success);
            checkRowCount(export.rowCount(), export.revision(), success);
        }
    }

    private void checkRepetitions(Call call) {
        List<Operation> successes = call.getSuccesses();
        successes.stream()
                .skip(1)
                .forEach(success -> checkCondition(
                        Objects.equals(success.reply(), successes.getFirst().reply()),
                        "the repetition has another reply",
                        success));
    }

    private void checkRowCount(long rowCount, long revision, Operation operation) {
        long expected = deletions.selectRows(revision).getRowCount();
        checkCondition(rowCount == expected, "row_count is " + rowCount + ", expected " + expected, operation);
    }

    private void checkAnswer(Operation query) {
        deletions.checkHits(
                query, getRevision(query), (condition, problem) -> checkCondition(condition, problem, query));
        Answer answer = query.parseReply(Answer.class);
        for (AttributeDefinition column : RowBatch.ATTRIBUTE_COLUMNS) {
            List<String> expected = Arrays.stream(answer.ids())
                    .mapToObj(id -> String.valueOf(DeletionPlan.ROWS.findValue(column.name(), id)))
                    .toList();
            List<?> values =
                    answer.attributes() == null ? null : answer.attributes().get(column.name());
            checkCondition(
                    values != null
                            && values.stream().map(String::valueOf).toList().equals(expected),
                    "attribute " + column.name() + " differs",
                    query);
        }
    }

    /** Returns the revision of the export from which the dataset of {@code operation} was restored. */
    private long getRevision(Operation operation) {
        return Objects.requireNonNull(
                revisionsByExportId.get(operation.request().target()));
    }

    private List<Operation> listSuccesses(OperationType... types) {
        return history.findOperations(types).stream()
                .filter(Operation::hasSucceeded)
                .toList();
    }

    private void checkCondition(boolean condition, String problem, Operation operation) {
        report.countCase(Property.EXPORTED_ROWS);
        if (!condition) {
            report.addViolation(Property.EXPORTED_ROWS, problem + " " + operation.describeExchange());
        }
    }
}
