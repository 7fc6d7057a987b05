package org.gngtree.benchmarks;

import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.report.RebuildReport;

/** Submits a build and times it as a client sees it. Retryable errors, as during an election, only add to the time. */
final class BuildTimer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ClusterApi api;
    private final long timeoutNanos;
    private final Consumer<String> progressListener;

    BuildTimer(ClusterApi api, Duration timeout, Consumer<String> progressListener) {
        this.api = api;
        this.timeoutNanos = timeout.toNanos();
        this.progressListener = progressListener;
    }

    /** Returns once the new version has answered a query, the build has failed, or the timeout has passed. */
    RebuildReport timeBuild(String dataset, BuildRequest request) throws InterruptedException {
        float[] origin = new float[api.getDataset(dataset).dimension()];
        String idempotencyKey = UUID.randomUUID().toString();
        long startNanos = System.nanoTime();
        BuildStatus status = callWithRetries(startNanos, () -> api.submitBuild(dataset, request, idempotencyKey));
        long buildId = status.id();
        String reportedPhase = "";
        while (!status.state().isFinal() && !hasTimedOut(startNanos)) {
            Thread.sleep(POLL_INTERVAL);
            status = callWithRetries(startNanos, () -> api.getBuild(buildId));
            String phase =
                    status.phase() + (status.waitingReason() == null ? "" : ", waiting: " + status.waitingReason());
            if (!phase.equals(reportedPhase)) {
                progressListener.accept("build " + buildId + ": " + phase);
                reportedPhase = phase;
            }
        }
        if (status.state() != BuildState.COMMITTED) {
            return new RebuildReport(null, status, null, null, null);
        }
        // A box around one point is the cheapest query, so its own latency hardly adds to the build's time.
        QueryRequest query =
                QueryRequest.createBox(origin, origin).withPage(null, 1).withMinVersion(status.version());
        callWithRetries(startNanos, () -> api.runQuery(dataset, query));
        return new RebuildReport((System.nanoTime() - startNanos) / 1e9, status, null, null, null);
    }

    private <T> T callWithRetries(long startNanos, Supplier<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.get();
            } catch (ApiException exception) {
                if (!exception.getCode().isRetryable() || hasTimedOut(startNanos)) {
                    throw exception;
                }
                progressListener.accept("retrying after: " + exception.getMessage());
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private boolean hasTimedOut(long startNanos) {
        return System.nanoTime() - startNanos > timeoutNanos;
    }
}
