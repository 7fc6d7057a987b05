package org.gngtree.system.check;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Call;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Checks that submissions and builds correspond one to one, and that each build ends as its client asked. */
final class SubmissionCheck {
    private final History history;
    private final SortedMap<Long, List<BuildObservation>> builds;
    private final Report report;

    SubmissionCheck(History history, SortedMap<Long, List<BuildObservation>> builds, Report report) {
        this.history = history;
        this.builds = builds;
        this.report = report;
    }

    void checkRetries(EarlierBuilds earlierBuilds) {
        for (Call call : history.findCalls(OperationType.SUBMIT_BUILD, OperationType.BEGIN_IMPORT)) {
            Set<Long> ids = new TreeSet<>();
            call.getSuccesses()
                    .forEach(
                            success -> ids.add(success.parseReply(Created.class).id()));
            if (call.attempts().size() > 1 && !ids.isEmpty()) {
                report.countCase(Property.IDEMPOTENT_RETRIES);
            }
            if (ids.size() > 1) {
                report.addViolation(
                        Property.IDEMPOTENT_RETRIES,
                        "one key created the ids " + ids + " "
                                + call.getFirstAttempt().describeExchange());
            }
        }
        // The seed identifies the submission, which also exposes a duplicate whose reply was lost.
        Set<Long> unusedSeeds = new HashSet<>();
        history.findCalls(OperationType.SUBMIT_BUILD).stream()
                .filter(call -> !call.wasRefused())
                .forEach(call -> unusedSeeds.add(
                        call.getFirstAttempt().parseBody(BuildRequest.class).seed()));
        builds.forEach((buildId, observations) -> {
            long seed = observations.getFirst().status().seed();
            if (!earlierBuilds.containsBuild(buildId) && !unusedSeeds.remove(seed)) {
                report.addViolation(
                        Property.IDEMPOTENT_RETRIES,
                        "build %d with seed %d has no submission of its own".formatted(buildId, seed));
            }
        });
    }

    void checkAcknowledgedBuilds(boolean allowFailedBuilds) {
        List<Operation> reads =
                history.findOperations(OperationType.GET_BUILD, OperationType.CANCEL_BUILD, OperationType.LIST_BUILDS);
        for (Call submission : history.findCalls(OperationType.SUBMIT_BUILD)) {
            submission.findAcknowledgement().ifPresent(acknowledgement -> {
                BuildStatus accepted = acknowledgement.parseReply(BuildStatus.class);
                List<BuildObservation> observations = builds.getOrDefault(accepted.id(), List.of());
                checkParameters(acknowledgement, accepted, observations);
                checkPresence(acknowledgement, accepted.id(), observations, reads);
                history.findAudit(OperationType.LIST_BUILDS)
                        .ifPresent(audit -> observations.stream()
                                .filter(observation -> observation.operation().callId() == audit.callId())
                                .forEach(observation -> checkOutcome(observation, allowFailedBuilds)));
            });
        }
    }

    private void checkParameters(Operation acknowledgement, BuildStatus accepted, List<BuildObservation> observations) {
        BuildRequest request = acknowledgement.parseBody(BuildRequest.class);
        observations.stream()
                .filter(observation ->
                        !Objects.equals(request.seed(), observation.status().seed())
                                || !Objects.equals(
                                        request.leafSize(), observation.status().leafSize())
                                || accepted.rowCount() != observation.status().rowCount())
                .findFirst()
                .ifPresent(observation -> report.addViolation(
                        Property.DURABLE_BUILDS,
                        "expected %s and row_count %d, got %s %s"
                                .formatted(
                                        request,
                                        accepted.rowCount(),
                                        observation.status(),
                                        observation.operation().describeExchange())));
    }

    private void checkPresence(
            Operation acknowledgement, long buildId, List<BuildObservation> observations, List<Operation> reads) {
        Set<Long> observingCallIds = observations.stream()
                .map(observation -> observation.operation().callId())
                .collect(Collectors.toSet());
        for (Operation read : reads) {
            boolean isMissing = read.hasType(OperationType.LIST_BUILDS)
                    ? read.hasSucceeded() && !observingCallIds.contains(read.callId())
                    : read.status() == 404 && Objects.equals(read.request().target(), buildId);
            if (isMissing && read.invokedMicros() > acknowledgement.completedMicros()) {
                report.addViolation(
                        Property.DURABLE_BUILDS,
                        "acknowledged build %d is missing %s".formatted(buildId, read.describeExchange()));
            }
        }
    }

    private void checkOutcome(BuildObservation last, boolean allowFailedBuilds) {
        report.countCase(Property.DURABLE_BUILDS);
        List<Operation> cancellations = history.findOperations(OperationType.CANCEL_BUILD).stream()
                .filter(cancel ->
                        Objects.equals(cancel.request().target(), last.status().id()))
                .toList();
        boolean wasCancelAcknowledged = cancellations.stream().anyMatch(Operation::hasSucceeded);
        boolean wasCancelRefused = cancellations.stream().anyMatch(Operation::wasRefused);
        boolean isExpected = switch (last.status().state()) {
            case QUEUED, RUNNING -> false;
            case COMMITTED -> !wasCancelAcknowledged;
            case FAILED -> allowFailedBuilds && last.status().error() != null;
            case CANCELLED -> !cancellations.isEmpty() && !wasCancelRefused;
        };
        if (!isExpected) {
            report.addViolation(
                    Property.DURABLE_BUILDS,
                    "at the end %s; cancel statuses %s; error: %s"
                            .formatted(
                                    last.describeStatus(),
                                    cancellations.stream()
                                            .map(Operation::status)
                                            .toList(),
                                    last.status().error()));
        }
    }

    private record Created(long id) {}
}
