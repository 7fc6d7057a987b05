package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.api.Answer;
import org.gngtree.api.Deletion;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.api.Update;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.workload.Requests;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the check accepts a lagging read of a pending deletion, and rejects each kind of read that revives a row. */
class DeletionCheckTest {
    private static final int DIMENSION = 4;
    private static final float[] FIRST_ROW = DeletionPlan.ROWS.getSlice(0, 1).generateValues(DIMENSION);

    private final Requests requests = new Requests("d", DIMENSION);
    private final List<Operation> operations = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"PENDING, 1, false", "COMPLETE, 1, true", "PENDING, 2, true"})
    void deletedRowMayBeAHitOnlyBelowAPendingRevision(Deletion.State state, long answerRevision, boolean isViolation)
            throws IOException {
        deleteFirstRow(state);
        addOperation(
                requests.runQuery(QueryRequest.createKnn(FIRST_ROW, 1)).withType(OperationType.QUERY_REMAINING_ROWS),
                new Answer(
                        1,
                        new long[1],
                        new double[1],
                        List.of(DeletionPlan.ROWS.getLabel(0)),
                        null,
                        0,
                        null,
                        1L,
                        answerRevision,
                        null));

        assertThat(hasViolation()).isEqualTo(isViolation);
    }

    @ParameterizedTest
    @CsvSource({"PENDING, false", "COMPLETE, true"})
    void deletedRowMayBeReadOnlyWhilePending(Deletion.State state, boolean isViolation) throws IOException {
        deleteFirstRow(state);
        addOperation(requests.getRow(0).withType(OperationType.GET_REMAINING_ROW), new StoredRow(0, FIRST_ROW, 1, 1));

        assertThat(hasViolation()).isEqualTo(isViolation);
    }

    @ParameterizedTest
    @CsvSource({
        "PENDING, 1, false, false",
        "COMPLETE, 1, false, true",
        "PENDING, 2, false, true",
        "COMPLETE, 2, true, false",
        "PENDING, 1, true, true"
    })
    void labelMustBeThatOfTheAnswersRevision(
            Deletion.State state, long answerRevision, boolean hasNewLabel, boolean isViolation) throws IOException {
        addOperation(requests.getDataset().withType(OperationType.IMPORT_DELETION_ROWS), Map.of());
        addOperation(requests.updateRow(0), new Update("d", 2, 1, state));
        String label = hasNewLabel ? DeletionPlan.getCorrectedLabel(0) : DeletionPlan.ROWS.getLabel(0);
        addOperation(
                requests.runQuery(QueryRequest.createKnn(FIRST_ROW, 1)).withType(OperationType.QUERY_REMAINING_ROWS),
                new Answer(1, new long[1], new double[1], List.of(label), null, 0, null, 1L, answerRevision, null));

        assertThat(hasViolation()).isEqualTo(isViolation);
    }

    @ParameterizedTest
    @CsvSource({"2, 2, false", "2, 1, true", "3, 2, true"})
    void duplicateOfADeletionMustHaveTheSameResult(long revision, long rowCount, boolean isViolation)
            throws IOException {
        deleteFirstRow(Deletion.State.PENDING);
        Operation first = operations.getLast();
        operations.add(new Operation(
                "client",
                first.callId(),
                "other-endpoint",
                first.invokedMicros(),
                first.completedMicros() + 1,
                first.request(),
                200,
                Operation.MAPPER.valueToTree(new Deletion("d", revision, rowCount, Deletion.State.PENDING)),
                null));

        assertThat(hasViolation()).isEqualTo(isViolation);
    }

    private void deleteFirstRow(Deletion.State state) {
        addOperation(requests.getDataset().withType(OperationType.IMPORT_DELETION_ROWS), Map.of());
        addOperation(requests.deleteRows(0, List.of()), new Deletion("d", 2, 2, state));
    }

    private void addOperation(Request request, Object reply) {
        long micros = 10L * operations.size();
        operations.add(new Operation(
                "client",
                micros,
                "endpoint",
                micros,
                micros + 1,
                request,
                200,
                Operation.MAPPER.valueToTree(reply),
                null));
    }

    private boolean hasViolation() throws IOException {
        Report report = new Report();
        new DeletionCheck(new History(HistoryHeader.create("d", DIMENSION, false), operations), report)
                .checkDeletions(DigestOracle::runLocalBuild);
        return report.getViolatedProperties().contains(Property.DELETED_ROWS);
    }
}
