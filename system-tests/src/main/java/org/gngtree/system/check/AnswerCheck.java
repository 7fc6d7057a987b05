package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/**
 * Compares every answer with the full scan of the version that it names, and of the later rows if it includes them. Each segment of the dataset is regenerated
 * once, on all cores, and scanned for each distinct query; the scans of a version's segments are then merged.
 */
final class AnswerCheck {
    private final Map<Long, BuildStatus> versions;
    private final Map<Long, Long> rowCountsByRevision;
    private final DatasetTimeline timeline;
    private final Report report;
    private final Map<RowSegment, Map<String, ReferenceScan>> scansBySegment = new HashMap<>();
    private final Map<DatasetRows, Map<String, List<Comparison>>> comparisonsByRows = new LinkedHashMap<>();

    /** The successful candidates requests, each with the rows that it covers. */
    private final Map<Operation, DatasetRows> candidateOperations = new LinkedHashMap<>();

    private final Map<String, List<RealTimeOrder.Reading>> latestVersionsByEndpoint = new TreeMap<>();

    AnswerCheck(
            Map<Long, BuildStatus> versions,
            Map<Long, Long> rowCountsByRevision,
            DatasetTimeline timeline,
            Report report) {
        this.rowCountsByRevision = rowCountsByRevision;
        this.versions = versions;
        this.timeline = timeline;
        this.report = report;
    }

    void checkAnswers(History history) {
        for (Operation operation :
                history.findOperations(OperationType.QUERY, OperationType.QUERY_BATCH, OperationType.CANDIDATES)) {
            if (operation.hasSucceeded()) {
                registerAnswers(operation);
            }
        }
        latestVersionsByEndpoint.forEach((endpoint, readings) ->
                RealTimeOrder.checkMonotonic(readings, "the version of " + endpoint, Property.VERSION_ORDER, report));
        comparisonsByRows.forEach(this::registerScans);
        scansBySegment.forEach((segment, scans) -> {
            List<ReferenceScan> scanList = List.copyOf(scans.values());
            segment.streamBlocks(history.header().dimension(), ScanBlock.ROW_COUNT)
                    .parallel()
                    .map(ScanBlock::new)
                    .forEach(block -> scanList.forEach(scan -> scan.addRows(block)));
        });
        comparisonsByRows.forEach((rows, comparisonsByQuery) -> comparisonsByQuery.entrySet().parallelStream()
                .forEach(entry -> compareAnswers(rows, entry.getValue())));
        candidateOperations.forEach((operation, rows) ->
                CandidateCheck.compareCandidates(operation, rows, query -> mergeScans(rows, query), report));
    }

    private void registerScans(DatasetRows rows, Map<String, List<Comparison>> comparisonsByQuery) {
        for (RowSegment segment : rows.segments()) {
            Map<String, ReferenceScan> scans = scansBySegment.computeIfAbsent(segment, _ -> new HashMap<>());
            comparisonsByQuery.forEach((queryKey, comparisons) -> scans.computeIfAbsent(
                    queryKey,
                    _ -> new ReferenceScan(
                            comparisons.getFirst().query(),
                            segment.createRowTest(comparisons.getFirst().query().filter()))));
        }
    }

    private void registerAnswers(Operation operation) {
        List<QueryRequest> queries = operation.parseQueries();
        List<Answer> answers = operation.parseAnswers();
        if (operation.hasType(OperationType.QUERY_BATCH)) {
            report.countCase(Property.EXACT_BATCHES);
            List<Long> answerVersions = answers.stream().map(Answer::version).toList();
            if (answers.size() != queries.size() || Set.copyOf(answerVersions).size() != 1) {
                report.addViolation(
                        Property.EXACT_BATCHES,
                        "%d queries got answers from the versions %s %s"
                                .formatted(queries.size(), answerVersions, operation.describeExchange()));
                return;
            }
        }
        for (int index = 0; index < queries.size(); index++) {
            registerAnswer(
                    operation,
                    queries.get(index),
                    answers.get(operation.hasType(OperationType.CANDIDATES) ? 0 : index));
        }
    }

    private void registerAnswer(Operation operation, QueryRequest query, Answer answer) {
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
        DatasetRows rows = timeline.findState(build.rowCount()).orElse(null);
        if (rows == null) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS,
                    "answers come from a version with row_count %d, which the dataset never had"
                            .formatted(build.rowCount()));
            return;
        }
        if (Boolean.TRUE.equals(query.includeUnindexed())) {
            rows = addUnindexedRows(rows, operation, answer);
        }
        if (operation.hasType(OperationType.CANDIDATES)) {
            candidateOperations.put(operation, rows);
        }
        comparisonsByRows
                .computeIfAbsent(rows, _ -> new HashMap<>())
                .computeIfAbsent(createKey(query), _ -> new ArrayList<>())
                .add(new Comparison(operation, query, answer));
    }

    /** The answer's revision must have every change that was acknowledged before the request. No reply may have named the last revision. */
    private DatasetRows addUnindexedRows(DatasetRows indexed, Operation operation, Answer answer) {
        List<DatasetRows> visibleStates = timeline.listVisibleStates(operation.invokedMicros(), operation);
        long rowCount = rowCountsByRevision.getOrDefault(
                answer.revision(), visibleStates.getLast().getRowCount());
        DatasetRows current = timeline.findState(rowCount).orElse(indexed);
        if (!visibleStates.contains(current)) {
            report.addViolation(
                    Property.UNINDEXED_ROWS,
                    "revision %d lacks an acknowledged change %s"
                            .formatted(answer.revision(), operation.describeExchange()));
        }
        DatasetRows rows = indexed.addLaterRows(current);
        if (rows.getRowCount() > indexed.getRowCount()) {
            report.countCase(Property.UNINDEXED_ROWS);
        }
        return rows;
    }

    /** Checks the answers to one query from the versions that consist of {@code rows}. */
    private void compareAnswers(DatasetRows rows, List<Comparison> comparisons) {
        QueryRequest query = comparisons.getFirst().query();
        List<Property> properties = new ArrayList<>();
        properties.add(
                Property.valueOf("EXACT_" + Objects.requireNonNull(query.type()).toUpperCase(Locale.ROOT)));
        if (query.filter() != null) {
            properties.add(Property.EXACT_FILTERS);
        }
        if (query.limit() != null) {
            properties.add(Property.EXACT_PAGES);
        }
        ReferenceScan scan = mergeScans(rows, query);
        for (Comparison comparison : comparisons) {
            if (comparison.operation().hasType(OperationType.CANDIDATES)) {
                continue;
            }

            // An empty answer is checked too, but proves too little to count as a case.
            if (comparison.answer().ids().length > 0) {
                properties.forEach(report::countCase);
            }
            scan.findDifference(comparison.answer())
                    .ifPresent(difference -> properties.forEach(
                            property -> report.addViolation(property, comparison.describeDifference(difference))));
            compareLabels(rows, comparison);
        }
    }

    private ReferenceScan mergeScans(DatasetRows rows, QueryRequest query) {
        String queryKey = createKey(query);
        ReferenceScan scan = new ReferenceScan(query);
        for (RowSegment segment : rows.segments()) {
            scan.addHits(Objects.requireNonNull(
                    scansBySegment.getOrDefault(segment, Map.of()).get(queryKey)));
        }
        return scan;
    }

    private static String createKey(QueryRequest query) {
        return Operation.MAPPER.writeValueAsString(query.withVersion(null)
                .withMinVersion(null)
                .withMinRevision(null)
                .withIncludeUnindexed(null));
    }

    private void compareLabels(DatasetRows rows, Comparison comparison) {
        List<String> expected = null;
        if (rows.segments().stream().anyMatch(segment -> segment.rows().labelled())) {
            expected = Arrays.stream(comparison.answer().ids())
                    .mapToObj(rows::getLabel)
                    .toList();
            if (expected.stream().anyMatch(label -> !label.isEmpty())) {
                report.countCase(Property.EXACT_LABELS);
            }
        }
        if (!Objects.equals(expected, comparison.answer().labels())) {
            report.addViolation(
                    Property.EXACT_LABELS,
                    comparison.describeDifference("labels are %.300s, expected %.300s"
                            .formatted(comparison.answer().labels(), expected)));
        }
    }

    private record Comparison(Operation operation, QueryRequest query, Answer answer) {
        String describeDifference(String difference) {
            return "version %d: %s %s".formatted(answer.version(), difference, operation.describeExchange());
        }
    }
}
