package org.gngtree.system.check;

import java.util.List;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Checks every reported row count against the states that the dataset can have had during the read. */
final class AppendCheck {
    private final History history;
    private final DatasetTimeline timeline;
    private final Report report;

    AppendCheck(History history, DatasetTimeline timeline, Report report) {
        this.history = history;
        this.timeline = timeline;
        this.report = report;
    }

    void checkRowCounts() {
        List<Call> appends = timeline.getChanges();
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
                        .filter(append -> !append.getFirstAttempt().hasType(OperationType.REMOVE_FILE))
                        .filter(append -> isAcknowledgedBefore(append, audit))
                        .forEach(_ -> report.countCase(Property.DURABLE_APPENDS)));
    }

    private void checkRowCount(long rowCount, long invokedMicros, Operation operation) {
        List<Long> allowedCounts = timeline.listVisibleStates(invokedMicros, operation).stream()
                .map(DatasetRows::getRowCount)
                .toList();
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
}
