package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.RowBatch;

/**
 * Checks every reported row count against the appends. They are sequential, so a count must be the sum of a prefix of
 * them: at least those acknowledged before the read, and at most those invoked before it returned.
 */
final class AppendCheck {
    private final History history;
    private final Report report;
    private final List<Call> appends;

    AppendCheck(History history, Report report) {
        this.history = history;
        this.report = report;
        this.appends = history.findCalls(OperationType.GENERATE, OperationType.COMMIT_IMPORT).stream()
                .filter(call -> !call.wasRefused())
                .toList();
    }

    /** Returns the rows that the dataset must hold, in id order. The last batch may be unacknowledged. */
    DatasetRows getRows() {
        return new DatasetRows(
                history.header().dimension(),
                appends.stream().map(AppendCheck::getBatch).toList());
    }

    void checkRowCounts() {
        for (Operation operation : history.operations()) {
            operation
                    .parseDataset()
                    .ifPresent(dataset -> checkRowCount(dataset.rowCount(), operation.invokedMicros(), operation));
        }
        for (Call submission : history.findCalls(OperationType.SUBMIT_BUILD)) {
            submission.findAcknowledgement().ifPresent(acknowledgement -> {
                long rowCount = acknowledgement.parseReply(BuildStatus.class).rowCount();
                checkRowCount(rowCount, submission.getFirstAttempt().invokedMicros(), acknowledgement);
            });
        }
        for (Operation read : history.findOperations(OperationType.GET_DATASET)) {
            if (read.wasRefused() && !appends.isEmpty() && isAcknowledgedBefore(appends.getFirst(), read)) {
                report.addViolation(Property.DURABLE_APPENDS, "the dataset is missing " + read.describeExchange());
            }
        }
        history.findAudit(OperationType.GET_DATASET)
                .ifPresent(audit -> appends.stream()
                        .filter(append -> isAcknowledgedBefore(append, audit))
                        .forEach(_ -> report.countCase(Property.DURABLE_APPENDS)));
    }

    private void checkRowCount(long rowCount, long invokedMicros, Operation operation) {
        List<Long> allowedCounts = new ArrayList<>(List.of(0L));
        for (Call append : appends) {
            if (append.getFirstAttempt().invokedMicros() > operation.completedMicros()) {
                break;
            }
            long endRow = allowedCounts.getLast() + getBatch(append).rowCount();
            if (append.getAcknowledgedMicros() < invokedMicros
                    || append.getFirstAttempt().callId() == operation.callId()) {
                allowedCounts.clear();
            }
            allowedCounts.add(endRow);
        }
        if (!allowedCounts.contains(rowCount)) {
            report.addViolation(
                    Property.DURABLE_APPENDS,
                    "row_count is %d, expected one of %s %s"
                            .formatted(rowCount, allowedCounts, operation.describeExchange()));
        }
    }

    private static boolean isAcknowledgedBefore(Call append, Operation operation) {
        return append.getAcknowledgedMicros() < operation.invokedMicros();
    }

    private static RowBatch getBatch(Call append) {
        return Objects.requireNonNull(append.getFirstAttempt().request().rows());
    }
}
