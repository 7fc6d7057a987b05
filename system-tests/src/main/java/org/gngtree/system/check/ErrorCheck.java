package org.gngtree.system.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import tools.jackson.databind.JsonNode;

/**
 * Checks the error replies. The workload sends only valid requests, so a 4xx is wrong unless the request lost a
 * legitimate race: clients do not retry a 4xx, and would take it for the truth.
 */
final class ErrorCheck {
    private static final int RETAINED_VERSION_COUNT = 2;

    private final History history;
    private final Report report;
    private final NavigableMap<Long, Long> firstRequestMicrosByVersion = new TreeMap<>();

    ErrorCheck(History history, Map<Long, BuildStatus> versions, Report report) {
        this.history = history;
        this.report = report;
        for (Call call : history.findCalls(OperationType.SUBMIT_BUILD, OperationType.ROLLBACK)) {
            call.findAcknowledgement().ifPresent(acknowledgement -> {
                long invokedMicros = call.getFirstAttempt().invokedMicros();
                acknowledgement
                        .parseDataset()
                        .ifPresent(dataset -> firstRequestMicrosByVersion.putIfAbsent(
                                dataset.versions().getLast().version(), invokedMicros));
                acknowledgement
                        .parseBuilds()
                        .forEach(submitted -> versions.values().stream()
                                .filter(build -> build.id() == submitted.id())
                                .forEach(build ->
                                        firstRequestMicrosByVersion.putIfAbsent(build.version(), invokedMicros)));
            });
        }
    }

    void checkErrors() {
        for (Operation operation : history.operations()) {
            if (operation.hasSucceeded() || operation.status() == Operation.NO_REPLY) {
                continue;
            }
            report.countCase(Property.EXPLICIT_ERRORS);
            JsonNode reply = operation.reply();
            boolean isProblem = reply != null && reply.hasNonNull("code") && reply.hasNonNull("detail");
            if (!isProblem || (operation.status() != 503 && !isLegitimateRefusal(operation))) {
                report.addViolation(Property.EXPLICIT_ERRORS, reply + " " + operation.describeExchange());
            }
        }
    }

    /** Returns whether the operation asked for a version that retention may have removed by then. */
    boolean concernsRetiredVersion(Operation operation) {
        Long version = operation.hasType(OperationType.QUERY)
                        || operation.hasType(OperationType.QUERY_BATCH)
                        || operation.hasType(OperationType.CANDIDATES)
                ? operation.parseQueries().getFirst().version()
                : operation.request().target();
        return version != null && mayBeRetired(version, operation);
    }

    /** Returns whether retention may have removed {@code version} before {@code operation} returned. */
    boolean mayBeRetired(long version, Operation operation) {
        long successorCount = firstRequestMicrosByVersion.tailMap(version, false).values().stream()
                .filter(invokedMicros -> invokedMicros < operation.completedMicros())
                .count();
        return successorCount >= RETAINED_VERSION_COUNT;
    }

    private boolean isLegitimateRefusal(Operation operation) {
        return switch (operation.request().type()) {
            case QUERY, QUERY_BATCH, VERIFY -> operation.status() == 404 && concernsRetiredVersion(operation);
            case CANDIDATES ->
                operation.status() == 404
                        ? concernsRetiredVersion(operation)
                        : String.valueOf(operation.reply()).contains("the version has no labels");
            case CANCEL_BUILD -> operation.status() == 409;
            case ABORT_IMPORT -> operation.status() == 404;
            // FileCheck, DeletionCheck and ScheduleCheck decide whether these are deserved.
            case GET_ROW, GET_REMAINING_ROW, GET_SCHEDULE, SET_SCHEDULE -> operation.status() == 404;
            case BEGIN_IMPORT,
                    UPLOAD_CHUNK,
                    COMMIT_IMPORT,
                    GENERATE,
                    GET_DATASET,
                    UPLOAD_LABELS,
                    LOAD_FILE,
                    REMOVE_FILE,
                    LIST_FILES,
                    GENERATE_SCHEDULED_DATASET,
                    DELETE_SCHEDULE,
                    IMPORT_DELETION_ROWS,
                    DELETE_ROWS,
                    GET_DELETION,
                    UPDATE_ROWS,
                    BUILD_REMAINING_ROWS,
                    QUERY_REMAINING_ROWS,
                    BEGIN_EXPORT,
                    DOWNLOAD_EXPORT_FILE,
                    END_EXPORT,
                    BEGIN_RESTORE,
                    UPLOAD_RESTORE_PART,
                    COMMIT_RESTORE,
                    BUILD_RESTORED_ROWS,
                    QUERY_RESTORED_ROWS,
                    DELETE_RESTORED_DATASET,
                    ROLLBACK,
                    SUBMIT_BUILD,
                    GET_BUILD,
                    LIST_BUILDS -> false;
        };
    }
}
