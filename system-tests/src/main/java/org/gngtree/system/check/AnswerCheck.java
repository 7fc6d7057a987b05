package org.gngtree.system.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/**
 * Compares every answer with the full scan of the version that it names. Each version is a prefix of the dataset, so
 * one pass over the rows serves all versions, at a cost of distinct queries times rows.
 */
final class AnswerCheck {
    private static final int BLOCK_ROW_COUNT = 16_384;

    private final Report report;
    private final Map<String, ReferenceScan> scans = new HashMap<>();
    private final Map<Long, List<Comparison>> comparisonsByRowCount = new HashMap<>();
    private final Map<String, List<RealTimeOrder.Reading>> latestVersionsByEndpoint = new TreeMap<>();

    AnswerCheck(Report report) {
        this.report = report;
    }

    void checkAnswers(History history, Map<Long, BuildStatus> versions, DatasetRows rows) throws IOException {
        for (Operation operation : history.findOperations(OperationType.QUERY)) {
            if (operation.hasSucceeded()) {
                registerAnswer(operation, versions);
            }
        }
        latestVersionsByEndpoint.forEach((endpoint, readings) ->
                RealTimeOrder.checkMonotonic(readings, "the version of " + endpoint, Property.VERSION_ORDER, report));
        rows.readBlocks(BLOCK_ROW_COUNT, block -> {
            scans.values().parallelStream().forEach(scan -> scan.addRows(block));
            long rowCount = block.getIds()[block.getRowCount() - 1] + 1;
            comparisonsByRowCount.getOrDefault(rowCount, List.of()).parallelStream()
                    .forEach(this::compareAnswer);
            comparisonsByRowCount.remove(rowCount);
        });
        comparisonsByRowCount.forEach((rowCount, comparisons) -> report.addViolation(
                Property.ATOMIC_VERSIONS,
                "%d answers come from a version with row_count %d, at which no append ends"
                        .formatted(comparisons.size(), rowCount)));
    }

    private void registerAnswer(Operation operation, Map<Long, BuildStatus> versions) {
        QueryRequest query = operation.parseBody(QueryRequest.class);
        Answer answer = operation.parseReply(Answer.class);
        report.countCase(Property.VERSION_ORDER);
        if ((query.version() != null && answer.version() != query.version())
                || (query.minVersion() != null && answer.version() < query.minVersion())) {
            report.addViolation(
                    Property.VERSION_ORDER,
                    "version %d answered a query with version %s and min_version %s %s"
                            .formatted(
                                    answer.version(),
                                    query.version(),
                                    query.minVersion(),
                                    operation.describeExchange()));
        }
        if (query.version() == null) {
            latestVersionsByEndpoint
                    .computeIfAbsent(operation.endpoint(), _ -> new ArrayList<>())
                    .add(new RealTimeOrder.Reading(operation, (double) answer.version()));
        }
        BuildStatus build = versions.get(answer.version());
        if (build == null) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS,
                    "uncommitted version %d answered %s".formatted(answer.version(), operation.describeExchange()));
            return;
        }
        String queryKey =
                Operation.MAPPER.writeValueAsString(query.withVersion(null).withMinVersion(null));
        ReferenceScan scan = scans.computeIfAbsent(queryKey, _ -> new ReferenceScan(query));
        Property property =
                Property.valueOf("EXACT_" + Objects.requireNonNull(query.type()).toUpperCase(Locale.ROOT));
        comparisonsByRowCount
                .computeIfAbsent(build.rowCount(), _ -> new ArrayList<>())
                .add(new Comparison(operation, answer, scan, property));
    }

    private void compareAnswer(Comparison comparison) {
        // An empty answer is checked too, but proves too little to count as a case.
        if (comparison.answer().ids().length > 0) {
            report.countCase(comparison.property());
        }
        comparison
                .scan()
                .findDifference(comparison.answer())
                .ifPresent(difference -> report.addViolation(
                        comparison.property(),
                        "version %d: %s %s"
                                .formatted(
                                        comparison.answer().version(),
                                        difference,
                                        comparison.operation().describeExchange())));
    }

    private record Comparison(Operation operation, Answer answer, ReferenceScan scan, Property property) {}
}
