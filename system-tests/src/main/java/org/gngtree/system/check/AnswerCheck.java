package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/**
 * Compares every answer with the full scan of the version that it names. Each segment of the dataset is regenerated
 * once, on all cores, and scanned for each distinct query; the scans of a version's segments are then merged.
 */
final class AnswerCheck {
    private final Map<Long, BuildStatus> versions;
    private final DatasetTimeline timeline;
    private final Report report;
    private final Map<RowSegment, Map<String, ReferenceScan>> scansBySegment = new HashMap<>();
    private final Map<Long, Map<String, List<Comparison>>> comparisonsByRowCount = new TreeMap<>();
    private final Map<String, List<RealTimeOrder.Reading>> latestVersionsByEndpoint = new TreeMap<>();

    AnswerCheck(Map<Long, BuildStatus> versions, DatasetTimeline timeline, Report report) {
        this.versions = versions;
        this.timeline = timeline;
        this.report = report;
    }

    void checkAnswers(History history) {
        for (Operation operation : history.findOperations(OperationType.QUERY)) {
            if (operation.hasSucceeded()) {
                registerAnswer(operation);
            }
        }
        latestVersionsByEndpoint.forEach((endpoint, readings) ->
                RealTimeOrder.checkMonotonic(readings, "the version of " + endpoint, Property.VERSION_ORDER, report));
        comparisonsByRowCount.forEach(this::registerScans);
        scansBySegment.forEach((segment, scans) -> {
            List<ReferenceScan> scanList = List.copyOf(scans.values());
            segment.streamBlocks(history.header().dimension(), ScanBlock.ROW_COUNT)
                    .parallel()
                    .map(ScanBlock::new)
                    .forEach(block -> scanList.forEach(scan -> scan.addRows(block)));
        });
        comparisonsByRowCount.forEach((rowCount, comparisonsByQuery) -> timeline.findState(rowCount)
                .ifPresent(rows -> comparisonsByQuery.entrySet().parallelStream()
                        .forEach(entry -> compareAnswers(rows, entry.getKey(), entry.getValue()))));
    }

    private void registerScans(long rowCount, Map<String, List<Comparison>> comparisonsByQuery) {
        Optional<DatasetRows> rows = timeline.findState(rowCount);
        if (rows.isEmpty()) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS,
                    "answers come from a version with row_count %d, which the dataset never had".formatted(rowCount));
            return;
        }
        for (RowSegment segment : rows.get().segments()) {
            Map<String, ReferenceScan> scans = scansBySegment.computeIfAbsent(segment, _ -> new HashMap<>());
            comparisonsByQuery.forEach((queryKey, comparisons) -> scans.computeIfAbsent(
                    queryKey, _ -> new ReferenceScan(comparisons.getFirst().query())));
        }
    }

    private void registerAnswer(Operation operation) {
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
        comparisonsByRowCount
                .computeIfAbsent(build.rowCount(), _ -> new HashMap<>())
                .computeIfAbsent(queryKey, _ -> new ArrayList<>())
                .add(new Comparison(operation, query, answer));
    }

    /** Checks the answers to one query from the versions that consist of {@code rows}. */
    private void compareAnswers(DatasetRows rows, String queryKey, List<Comparison> comparisons) {
        QueryRequest query = comparisons.getFirst().query();
        Property property =
                Property.valueOf("EXACT_" + Objects.requireNonNull(query.type()).toUpperCase(Locale.ROOT));
        ReferenceScan scan = new ReferenceScan(query);
        for (RowSegment segment : rows.segments()) {
            scan.addHits(Objects.requireNonNull(
                    scansBySegment.getOrDefault(segment, Map.of()).get(queryKey)));
        }
        for (Comparison comparison : comparisons) {
            // An empty answer is checked too, but proves too little to count as a case.
            if (comparison.answer().ids().length > 0) {
                report.countCase(property);
            }
            scan.findDifference(comparison.answer())
                    .ifPresent(difference -> report.addViolation(property, comparison.describeDifference(difference)));
        }
    }

    private record Comparison(Operation operation, QueryRequest query, Answer answer) {
        String describeDifference(String difference) {
            return "version %d: %s %s".formatted(answer.version(), difference, operation.describeExchange());
        }
    }
}
