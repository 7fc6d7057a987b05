package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Checks the revisions of dataset replies, builds and answers against each other. */
final class RevisionCheck {
    private final History history;
    private final Report report;
    private final Map<Long, Long> rowCountsByRevision = new HashMap<>();

    /** The revision of each dataset reply, by the time of its request. These replies are linearizable. */
    private final NavigableMap<Long, Long> revisionsByInvocation = new TreeMap<>();

    RevisionCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    /** {@code versions} has the committed build of each version number. */
    void checkRevisions(Map<Long, BuildStatus> versions) {
        checkDatasetReplies();
        for (BuildStatus build : versions.values()) {
            if (build.revision() != null) {
                checkRowCount(build.revision(), build.rowCount(), "in build " + build.id());
            }
        }
        Map<String, List<RealTimeOrder.Reading>> readingsByEndpoint = new TreeMap<>();
        for (Operation operation :
                history.findOperations(OperationType.QUERY, OperationType.QUERY_BATCH, OperationType.CANDIDATES)) {
            List<Answer> answers = operation.hasSucceeded() ? operation.parseAnswers() : List.of();
            if (!answers.isEmpty()) {
                readingsByEndpoint
                        .computeIfAbsent(operation.endpoint(), _ -> new ArrayList<>())
                        .add(new RealTimeOrder.Reading(operation, (double) checkAnswers(operation, answers, versions)));
            }
        }
        readingsByEndpoint.forEach((endpoint, readings) ->
                RealTimeOrder.checkMonotonic(readings, "the revision of " + endpoint, Property.REVISION_ORDER, report));
    }

    /** Returns the row count of each revision that a reply or a build has named. */
    Map<Long, Long> getRowCountsByRevision() {
        return rowCountsByRevision;
    }

    private void checkDatasetReplies() {
        List<RealTimeOrder.Reading> readings = new ArrayList<>();
        for (Operation operation : history.operations()) {
            operation.parseDataset().ifPresent(dataset -> {
                checkRowCount(dataset.revision(), dataset.rowCount(), operation.describeExchange());
                readings.add(new RealTimeOrder.Reading(operation, (double) dataset.revision()));
                revisionsByInvocation.merge(operation.invokedMicros(), dataset.revision(), Math::min);
            });
        }
        RealTimeOrder.checkMonotonic(readings, "the dataset's revision", Property.REVISION_ORDER, report);
    }

    private void checkRowCount(long revision, long rowCount, String source) {
        long expected = rowCountsByRevision.computeIfAbsent(revision, _ -> rowCount);
        if (rowCount != expected) {
            report.addViolation(
                    Property.REVISION_ORDER,
                    "revision %d has row_count %d, but also %d %s".formatted(revision, expected, rowCount, source));
        }
    }

    /** Returns the revision that all {@code answers} must share. */
    private long checkAnswers(Operation operation, List<Answer> answers, Map<Long, BuildStatus> versions) {
        BuildStatus build = versions.get(answers.getFirst().version());
        long minRevision = Math.max(
                Objects.requireNonNullElse(operation.parseQueries().getFirst().minRevision(), 0L),
                build == null ? 0 : Objects.requireNonNullElse(build.revision(), 0L));
        Map.Entry<Long, Long> laterReply = revisionsByInvocation.higherEntry(operation.completedMicros());
        long maxRevision = laterReply == null ? Long.MAX_VALUE : laterReply.getValue();
        List<Long> revisions = answers.stream()
                .map(answer -> Objects.requireNonNullElse(answer.revision(), -1L))
                .distinct()
                .toList();
        answers.forEach(_ -> report.countCase(Property.REVISION_ORDER));
        if (revisions.size() > 1 || revisions.getFirst() < minRevision || revisions.getFirst() > maxRevision) {
            report.addViolation(
                    Property.REVISION_ORDER,
                    "the answers have the revisions %s, expected one from %d to %d %s"
                            .formatted(revisions, minRevision, maxRevision, operation.describeExchange()));
        }
        return revisions.getFirst();
    }
}
