package org.gngtree.system.check;

import java.util.Comparator;
import java.util.List;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/**
 * Checks that queries succeed inside the given windows. A query for a retired version is exempt. While a coordinator is faulty, so is one with
 * include_unindexed that finds no leader.
 */
final class AvailabilityCheck {
    private AvailabilityCheck() {}

    static void checkWindow(History history, AvailabilityWindow window, ErrorCheck errors, Report report) {
        int successCount = 0;
        for (Call call : history.findCalls(OperationType.QUERY, OperationType.QUERY_BATCH)) {
            List<Operation> attempts = call.attempts().stream()
                    .filter(window::containsOperation)
                    .filter(attempt -> !(window.allowLeaderLoss() && lacksRequiredLeader(attempt)))
                    .filter(attempt -> attempt.hasSucceeded() || !errors.concernsRetiredVersion(attempt))
                    .toList();
            if (attempts.stream().anyMatch(Operation::hasSucceeded)) {
                successCount++;
                report.countCase(Property.AVAILABLE_QUERIES);
            }
            boolean failedEverywhere = call.getSuccesses().isEmpty()
                    && attempts.size() == call.attempts().size();
            attempts.stream()
                    .filter(attempt -> !attempt.hasSucceeded())
                    .filter(attempt ->
                            failedEverywhere || window.healthyEndpoints().contains(attempt.endpoint()))
                    .max(Comparator.comparingInt(Operation::status))
                    .ifPresent(failure -> report.addViolation(
                            Property.AVAILABLE_QUERIES,
                            "a query failed on %s: %s %s"
                                    .formatted(
                                            failedEverywhere ? "every endpoint" : "a healthy endpoint",
                                            failure.reply() == null ? failure.transportError() : failure.reply(),
                                            failure.describeExchange())));
        }
        if (successCount < Property.AVAILABLE_QUERIES.getMinCaseCount()) {
            report.addViolation(Property.AVAILABLE_QUERIES, "only " + successCount + " queries succeeded in " + window);
        }
    }

    private static boolean lacksRequiredLeader(Operation attempt) {
        return attempt.status() == 503
                && attempt.includesUnindexed()
                && String.valueOf(attempt.reply()).contains("include_unindexed needs the leader");
    }
}
