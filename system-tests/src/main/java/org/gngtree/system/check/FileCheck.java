package org.gngtree.system.check;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.StoredRow;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Checks the file lists and the reads by id against the appends and removals. */
final class FileCheck {
    private final History history;
    private final DatasetTimeline timeline;
    private final ErrorCheck errors;
    private final Report report;

    FileCheck(History history, DatasetTimeline timeline, ErrorCheck errors, Report report) {
        this.history = history;
        this.timeline = timeline;
        this.errors = errors;
        this.report = report;
    }

    /** Counts the builds that omit a removed file. Their digests and answers show that they omit the right rows. */
    void countBuildsAfterRemovals(Collection<BuildStatus> committedBuilds) {
        committedBuilds.stream()
                .flatMap(build -> timeline.findState(build.rowCount()).stream())
                .map(DatasetRows::segments)
                .filter(segments -> !segments.isEmpty() && segments.getLast().fileId() > segments.size())
                .forEach(_ -> report.countCase(Property.REMOVED_FILES));
    }

    void checkFileLists() {
        for (Operation listing : history.findOperations(OperationType.LIST_FILES)) {
            if (!listing.hasSucceeded()) {
                continue;
            }
            List<FileRange> actual = listing.parseFiles().stream()
                    .filter(file -> !file.removed())
                    .map(file -> new FileRange(file.id(), file.firstId(), file.rowCount(), file.labelled()))
                    .toList();
            List<List<FileRange>> expected = timeline.listVisibleStates(listing.invokedMicros(), listing).stream()
                    .map(state ->
                            state.segments().stream().map(FileRange::create).toList())
                    .toList();
            if (!expected.contains(actual)) {
                report.addViolation(
                        Property.REMOVED_FILES,
                        "the files are %s, expected one of %s %s"
                                .formatted(actual, expected, listing.describeExchange()));
            }
        }
    }

    void checkRowReads(SortedMap<Long, List<BuildObservation>> builds) {
        for (Operation read : history.findOperations(OperationType.GET_ROW)) {
            long id = Objects.requireNonNull(read.request().target());
            if (read.hasSucceeded()) {
                report.countCase(Property.EXACT_ROWS);
                if (!isImportedRow(id, read.parseReply(StoredRow.class))) {
                    report.addViolation(
                            Property.EXACT_ROWS, "the reply differs from the imported row " + read.describeExchange());
                }
            } else if (read.status() == 404 && (isInDataset(id, read) || isInRetainedVersion(id, read, builds))) {
                report.addViolation(Property.EXACT_ROWS, "the row is missing " + read.describeExchange());
            }
        }
    }

    private boolean isImportedRow(long id, StoredRow row) {
        return row.id() == id
                && timeline.getAppendedRows()
                        .findSegment(id)
                        .filter(segment -> segment.rows()
                                .getSlice(id - segment.firstId(), 1)
                                .matchesRow(row, history.header().dimension()))
                        .isPresent();
    }

    private boolean isInDataset(long id, Operation read) {
        return timeline.listVisibleStates(read.invokedMicros(), read).stream()
                .allMatch(state -> state.findSegment(id).isPresent());
    }

    private boolean isInRetainedVersion(long id, Operation read, SortedMap<Long, List<BuildObservation>> builds) {
        return builds.values().stream()
                .flatMap(observations -> observations.stream()
                        .filter(observation -> observation.status().version() != null
                                && observation.operation().completedMicros() < read.invokedMicros())
                        .limit(1))
                .map(BuildObservation::status)
                .filter(build -> !errors.mayBeRetired(Objects.requireNonNull(build.version()), read))
                .flatMap(build -> timeline.findState(build.rowCount()).stream())
                .anyMatch(state -> state.findSegment(id).isPresent());
    }

    private record FileRange(long id, long firstId, long rowCount, boolean labelled) {
        static FileRange create(RowSegment segment) {
            return new FileRange(
                    segment.fileId(),
                    segment.firstId(),
                    segment.rows().rowCount(),
                    segment.rows().labelled());
        }
    }
}
