package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;

/**
 * The states that the dataset must pass through. One client changes its rows and decides each change before it starts
 * the next, so the history fixes the order of the states and the id of every row. The row count identifies a state.
 */
final class DatasetTimeline {
    private final List<Call> changes;
    private final DatasetRows appendedRows;

    /** The state before each change, and the state after the last one, which may be unacknowledged. */
    private final List<DatasetRows> states = new ArrayList<>();

    DatasetTimeline(History history) {
        changes =
                history
                        .findCalls(OperationType.GENERATE, OperationType.COMMIT_IMPORT, OperationType.REMOVE_FILE)
                        .stream()
                        .filter(call -> !call.wasRefused())
                        .toList();
        RowBatch existingRows = history.header().existingRows();
        DatasetRows appended = new DatasetRows(
                history.header().dimension(),
                existingRows == null ? List.of() : List.of(new RowSegment(1, 0, existingRows)));
        states.add(appended);
        for (Call change : changes) {
            Request request = change.getFirstAttempt().request();
            if (request.type() == OperationType.REMOVE_FILE) {
                states.add(states.getLast().withoutFile(Objects.requireNonNull(request.target())));
            } else {
                RowSegment segment = new RowSegment(
                        appended.segments().size() + 1L,
                        appended.getRowCount(),
                        Objects.requireNonNull(request.rows()));
                appended = appended.withSegment(segment);
                states.add(states.getLast().withSegment(segment));
            }
        }
        appendedRows = appended;
    }

    /** Returns every row that was ever appended, removed ones included. */
    DatasetRows getAppendedRows() {
        return appendedRows;
    }

    List<Call> getChanges() {
        return changes;
    }

    Optional<DatasetRows> findState(long rowCount) {
        return states.stream().filter(state -> state.getRowCount() == rowCount).findFirst();
    }

    /**
     * Returns the states that {@code operation} may see: they include each change that was acknowledged before {@code
     * invokedMicros}, and none that was invoked after the operation returned.
     */
    List<DatasetRows> listVisibleStates(long invokedMicros, Operation operation) {
        int firstIndex = 0;
        int lastIndex = 0;
        for (Call change : changes) {
            if (change.getFirstAttempt().invokedMicros() > operation.completedMicros()) {
                break;
            }
            lastIndex++;
            if (change.getAcknowledgedMicros() < invokedMicros
                    || change.getFirstAttempt().callId() == operation.callId()) {
                firstIndex = lastIndex;
            }
        }
        return states.subList(firstIndex, lastIndex + 1);
    }
}
