package org.gngtree.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.simulation.runtime.Trace;

/** The builds that clients submitted, the furthest status that any client has seen of each, and their checks. */
public final class BuildHistory {
    private final Trace trace;
    private final Set<Long> automaticBuildIds = new TreeSet<>();
    private final Map<DatasetVersion, Long> automaticBuildIdsByVersion = new HashMap<>();
    private final SortedMap<Long, Submission> submissions = new TreeMap<>();
    private final Map<Long, BuildStatus> furthestStatuses = new HashMap<>();
    private final Set<Long> cancelRequestedIds = new HashSet<>();
    private boolean failureExpected;

    public BuildHistory(Trace trace) {
        this.trace = trace;
    }

    public List<Long> listBuildIds() {
        return List.copyOf(submissions.keySet());
    }

    /** Returns the furthest statuses so far, which no status that is requested from now on may fall behind. */
    public Map<Long, BuildStatus> captureStatuses() {
        return new TreeMap<>(furthestStatuses);
    }

    public void recordCancelRequest(long buildId) {
        cancelRequestedIds.add(buildId);
    }

    /** Declares that input has been destroyed on purpose, so that a build may fail. */
    public void expectFailure() {
        failureExpected = true;
    }

    /** Records the reply to a submission that was sent when {@code minRowCount} rows had been acknowledged. */
    public void recordSubmission(DatasetHistory dataset, BuildRequest request, long minRowCount, BuildStatus status) {
        trace.require(
                submissions.putIfAbsent(status.id(), new Submission(dataset, request, status.rowCount())) == null,
                "build-accounting",
                () -> "two idempotency keys returned build " + status.id());
        dataset.getInput().checkRowCount(status.rowCount(), minRowCount);
        checkStatus(status, Map.of());
    }

    /** Checks {@code status} against the result of {@link #captureStatuses} before it was requested. */
    public void checkStatus(BuildStatus status, Map<Long, BuildStatus> earlierStatuses) {
        trace.require(
                status.progress() >= 0 && (status.progress() >= 1) == (status.state() == BuildState.COMMITTED),
                "progress",
                () -> "progress must be 1 exactly when a build is committed: " + status);
        BuildStatus earlier = earlierStatuses.get(status.id());
        trace.require(
                earlier == null || !isBehind(status, earlier),
                "progress",
                () -> "a client saw " + earlier + " and later " + status);
        trace.require(
                (status.state() != BuildState.FAILED || failureExpected)
                        && (status.state() != BuildState.CANCELLED || cancelRequestedIds.contains(status.id())),
                "build-dropped",
                () -> "nothing justifies " + status);
        furthestStatuses.merge(status.id(), status, (furthest, next) -> isBehind(next, furthest) ? furthest : next);
        Submission submission = submissions.get(status.id());
        if (submission != null) {
            trace.require(
                    submission.matchesStatus(status),
                    "build-accounting",
                    () -> status + " is not " + submission.request);
            submission.dataset.acknowledgeVersion(Objects.requireNonNullElse(status.version(), 0L));
        }
    }

    /** Checks a listing against the result of {@link #captureStatuses} before it was requested. */
    public void checkListing(List<BuildStatus> statuses, Map<Long, BuildStatus> earlierStatuses) {
        List<Long> ids = statuses.stream().map(BuildStatus::id).toList();
        trace.require(
                ids.containsAll(earlierStatuses.keySet()),
                "build-dropped",
                () -> "the listing " + ids + " lacks one of " + earlierStatuses.keySet());
        statuses.forEach(status -> checkStatus(status, earlierStatuses));
    }

    /** Records the builds that the cluster has submitted for the sake of queries, which a status does not mark, and allows one per version. */
    public void recordAutomaticBuilds(Catalog catalog) {
        for (Build build : catalog.builds().values()) {
            if (build.specification().provisional() != null && automaticBuildIds.add(build.id())) {
                Dataset dataset = catalog.requireDataset(build.specification().dataset());
                DatasetVersion latest = new DatasetVersion(
                        dataset.name(),
                        dataset.findLatestVersion().map(Version::number).orElse(0L));
                Long earlierId = automaticBuildIdsByVersion.putIfAbsent(latest, build.id());
                trace.require(
                        earlierId == null,
                        "build-accounting",
                        () -> "the automatic builds " + earlierId + " and " + build.id() + " were both submitted at "
                                + latest);
            }
        }
    }

    /** Checks that the final listing has exactly one build per idempotency key and scheduled run, besides the automatic ones. */
    public void checkOutcome(List<BuildStatus> statuses) {
        checkListing(statuses, captureStatuses());
        long buildCount = statuses.stream()
                .filter(status -> !automaticBuildIds.contains(status.id()))
                .count();
        trace.require(
                buildCount == submissions.size(),
                "build-accounting",
                () -> submissions.size() + " idempotency keys created " + buildCount + " builds");
    }

    private static boolean isBehind(BuildStatus status, BuildStatus earlier) {
        if (earlier.state().isFinal()) {
            return !status.equals(earlier);
        }
        return status.progress() < earlier.progress()
                || (!status.state().isFinal()
                        && BuildPhase.fromName(status.phase()).compareTo(BuildPhase.fromName(earlier.phase())) < 0)
                || (status.state() == BuildState.QUEUED && earlier.state() == BuildState.RUNNING);
    }

    private record DatasetVersion(String dataset, long version) {}

    private record Submission(DatasetHistory dataset, BuildRequest request, long rowCount) {
        boolean matchesStatus(BuildStatus status) {
            return status.dataset().equals(dataset.getName())
                    && status.rowCount() == rowCount
                    && Objects.equals(request.seed(), status.seed())
                    && Objects.equals(request.leafSize(), status.leafSize());
        }
    }
}
