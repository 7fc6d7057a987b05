package org.gngtree.system.check;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.RowBatch;

/**
 * Checks the builds of a schedule that is due every minute. The nodes' clocks may jump, so it compares their times only
 * with each other: a run is for the latest due time that has passed, which is the minute of its submit_time.
 */
final class ScheduleCheck {
    private final History history;
    private final Report report;
    private final Map<Long, BuildStatus> auditedBuilds = new TreeMap<>();

    ScheduleCheck(History history, Report report) {
        this.history = history;
        this.report = report;
        String dataset = history.header().dataset() + HistoryHeader.SCHEDULED_DATASET_SUFFIX;
        history.findAudit(OperationType.LIST_BUILDS).stream()
                .flatMap(audit -> audit.parseBuilds().stream())
                .filter(build -> build.dataset().equals(dataset))
                .forEach(build -> auditedBuilds.put(build.id(), build));
    }

    void checkSchedule(DigestOracle oracle) throws IOException {
        List<Call> creations = history.findCalls(OperationType.SET_SCHEDULE);
        if (!creations.isEmpty()) {
            checkExistence();
            checkStatusReads();
            checkBuilds(creations.getFirst().getFirstAttempt().parseBody(ScheduleRequest.class), oracle);
        }
    }

    /** The schedule must exist until its deletion is invoked, and never again once that is acknowledged. */
    private void checkExistence() {
        Optional<Call> deletion =
                history.findCalls(OperationType.DELETE_SCHEDULE).stream().findFirst();
        long invokedMicros =
                deletion.map(call -> call.getFirstAttempt().invokedMicros()).orElse(Long.MAX_VALUE);
        long acknowledgedMicros = deletion.map(Call::getAcknowledgedMicros).orElse(Long.MAX_VALUE);
        for (Operation operation : history.findOperations(OperationType.SET_SCHEDULE, OperationType.GET_SCHEDULE)) {
            if (operation.status() == 404 && operation.completedMicros() < invokedMicros) {
                addViolation("the schedule is missing " + operation.describeExchange());
            }
            if (operation.hasSucceeded() && operation.invokedMicros() > acknowledgedMicros) {
                addViolation("the deleted schedule exists " + operation.describeExchange());
            }
        }
    }

    /** One client reads the status, so the reads are sequential. */
    private void checkStatusReads() {
        ScheduleStatus previous = null;
        for (Operation read : history.findOperations(OperationType.GET_SCHEDULE)) {
            if (!read.hasSucceeded()) {
                continue;
            }
            ScheduleStatus status = read.parseReply(ScheduleStatus.class);
            BuildStatus build = status.lastBuild();
            if (build != null
                    && (!getDueTime(build).equals(status.lastDueTime()) || !auditedBuilds.containsKey(build.id()))) {
                addViolation("the last build of %s is not that of its due time, or is missing at the end %s"
                        .formatted(status, read.describeExchange()));
            }
            if (previous != null && !isValidSuccessor(previous, status)) {
                addViolation("%s follows %s %s".formatted(status, previous, read.describeExchange()));
            }
            previous = status;
        }
    }

    /** No build is forgotten, and only an announced due time is passed over without one. */
    private static boolean isValidSuccessor(ScheduleStatus previous, ScheduleStatus status) {
        boolean needsNewBuild = status.nextDueTime().isAfter(previous.nextDueTime()) && previous.warning() == null;
        return getLastBuildId(status) >= getLastBuildId(previous) + (needsNewBuild ? 1 : 0);
    }

    private void checkBuilds(ScheduleRequest schedule, DigestOracle oracle) throws IOException {
        BuildRequest request = Objects.requireNonNull(schedule.build());
        RowBatch rows = Objects.requireNonNull(history.findOperations(OperationType.GENERATE_SCHEDULED_DATASET)
                .getFirst()
                .request()
                .rows());
        String digest = oracle.computeDigest(
                new DatasetRows(history.header().dimension(), List.of(new RowSegment(1, 0, rows))),
                Objects.requireNonNull(request.seed()),
                Objects.requireNonNull(request.leafSize()));
        Set<Instant> dueTimes = new HashSet<>();
        for (BuildStatus build : auditedBuilds.values()) {
            report.countCase(Property.SCHEDULED_BUILDS);
            if (!dueTimes.add(getDueTime(build))) {
                addViolation("build %d is the second one for %s".formatted(build.id(), getDueTime(build)));
            }
            if (build.state() != BuildState.COMMITTED || !digest.equals(build.treeDigest())) {
                addViolation("expected a committed build with tree_digest %s, got %s".formatted(digest, build));
            }
        }
    }

    private void addViolation(String message) {
        report.addViolation(Property.SCHEDULED_BUILDS, message);
    }

    private static Instant getDueTime(BuildStatus build) {
        return build.submitTime().truncatedTo(ChronoUnit.MINUTES);
    }

    private static long getLastBuildId(ScheduleStatus status) {
        return status.lastBuild() == null ? 0 : status.lastBuild().id();
    }
}
