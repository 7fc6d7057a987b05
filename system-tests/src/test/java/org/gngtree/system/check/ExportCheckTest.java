package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.Deletion;
import org.gngtree.api.ExportSession;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.Update;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.Requests;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the check accepts a correct export and restore between edits, and rejects each falsification of that history. */
class ExportCheckTest {
    private static final int DIMENSION = 4;
    private static final long EXPORT_ID = 9;

    private final Requests requests = new Requests("d", DIMENSION);
    private final List<Operation> operations = new ArrayList<>();

    /** Revision 2 deletes two rows, 3 corrects row 1, and 4, which follows the start of the export, corrects row 4. */
    @ParameterizedTest
    @EnumSource
    void onlyTheCorrectHistoryPasses(Falsification fault) throws IOException {
        addCall(requests.getDataset().withType(OperationType.IMPORT_DELETION_ROWS), Map.of());
        addCall(requests.deleteRows(0, List.of()), new Deletion("d", 2, 2, Deletion.State.PENDING));
        addCall(requests.updateRow(1), new Update("d", 3, 1, Deletion.State.PENDING));
        long rowCount = DeletionPlan.ROW_COUNT - 2;
        long revision = fault == Falsification.OLD_REVISION ? 2 : 3;
        addCall(requests.beginExport(), new ExportSession(EXPORT_ID, revision, rowCount, List.of("part")));
        addCall(requests.updateRow(4), new Update("d", 4, 1, Deletion.State.PENDING));
        addCall(
                requests.getExportPart(EXPORT_ID, 0),
                new byte[1],
                new byte[fault == Falsification.CHANGED_PART ? 2 : 1]);
        addCall(
                requests.commitRestore(10, 1).withTarget(EXPORT_ID),
                createDatasetReply(fault == Falsification.WRONG_ROW_COUNT ? rowCount + 2 : rowCount));
        addQuery(fault);
        addBuild(fault == Falsification.WRONG_DIGEST ? "other" : "digest of " + rowCount);

        Report report = new Report();
        History history = new History(HistoryHeader.create("d", DIMENSION, false), operations);
        DigestOracle oracle = (rows, _, _) -> "digest of " + rows.getRowCount();
        DeletionCheck deletions = new DeletionCheck(history, report);
        deletions.checkDeletions(oracle);
        new ExportCheck(history, deletions, report).checkExports(oracle);

        assertThat(report.getViolatedProperties())
                .as(report.formatText())
                .containsExactlyElementsOf(fault == Falsification.NONE ? List.of() : List.of(Property.EXPORTED_ROWS));
    }

    /** A box around all rows returns them in id order. */
    private void addQuery(Falsification fault) {
        long[] ids = LongStream.range(0, DeletionPlan.ROW_COUNT - 1)
                .filter(id -> id > 0 || fault == Falsification.REVIVED_ROW)
                .filter(id -> id != 7 || fault != Falsification.MISSING_ROW)
                .toArray();
        List<Long> correctedIds = switch (fault) {
            case LOST_CORRECTION, OLD_REVISION -> List.of();
            case LATER_CORRECTION -> List.of(1L, 4L);
            default -> List.of(1L);
        };
        List<String> labels = Arrays.stream(ids)
                .mapToObj(id ->
                        correctedIds.contains(id) ? DeletionPlan.getCorrectedLabel(id) : DeletionPlan.ROWS.getLabel(id))
                .toList();
        long offset = fault == Falsification.SHIFTED_ATTRIBUTES ? 1 : 0;
        Map<String, List<Object>> attributes = RowBatch.ATTRIBUTE_COLUMNS.stream()
                .map(AttributeDefinition::name)
                .collect(Collectors.toMap(
                        name -> name,
                        name -> Arrays.stream(ids)
                                .mapToObj(id -> DeletionPlan.ROWS.findValue(name, id + offset))
                                .toList()));
        float[] lower = new float[DIMENSION];
        float[] upper = new float[DIMENSION];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        addCall(
                requests.runQuery(QueryRequest.createBox(lower, upper))
                        .withType(OperationType.QUERY_RESTORED_ROWS)
                        .withTarget(EXPORT_ID),
                Map.of("version", 1, "ids", ids, "labels", labels, "attributes", attributes, "scanned_row_count", 0));
    }

    private void addBuild(String digest) {
        addCall(
                requests.getBuild(11)
                        .withType(OperationType.BUILD_RESTORED_ROWS)
                        .withTarget(EXPORT_ID),
                Map.of("id", 11, "state", "committed", "seed", 1, "leaf_size", 50, "tree_digest", digest));
    }

    private static Map<String, Object> createDatasetReply(long rowCount) {
        return Map.of("name", "copy", "dimension", DIMENSION, "row_count", rowCount);
    }

    /** Adds one successful attempt for each of {@code replies}. */
    private void addCall(Request request, Object... replies) {
        long callId = operations.size();
        for (Object reply : replies) {
            long micros = 10L * operations.size();
            operations.add(new Operation(
                    "client",
                    callId,
                    "endpoint",
                    micros,
                    micros + 1,
                    request,
                    200,
                    Operation.MAPPER.valueToTree(reply),
                    null));
        }
    }

    enum Falsification {
        NONE,
        OLD_REVISION,
        CHANGED_PART,
        WRONG_ROW_COUNT,
        REVIVED_ROW,
        MISSING_ROW,
        LOST_CORRECTION,
        LATER_CORRECTION,
        SHIFTED_ATTRIBUTES,
        WRONG_DIGEST
    }
}
