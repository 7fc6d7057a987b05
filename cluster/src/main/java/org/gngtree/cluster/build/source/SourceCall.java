package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * One call for the partitions {@code indexes} of {@code generation} on {@code worker}, with its retries. A substitute for chunks sorts them
 * again, and one for row files makes every worker scan its chunks, so a failed connection to a live worker justifies neither. A call for
 * row files continues until it succeeds or the leader, to which it reports its delay, replaces them. See journal/K400-replacement-cascade.md.
 */
public final class SourceCall {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A call that fails sooner was refused, which a retry would not change. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(4);

    private static final int MAX_TIMEOUT_COUNT = 3;

    private final NodeContext node;
    private final RowSources sources;
    private final int generation;
    private final String worker;
    private final List<Integer> indexes;
    private final long rowFileSliceCount;
    private final long startNanoTime;
    private final Supplier<@Nullable Long> lastDeliveryNanoTime;
    private @Nullable ApiException lastError;
    private long failureNanoTime;
    private int timeoutCount;

    /**
     * Creates a call for one use.
     *
     * @param lastDeliveryNanoTime returns when a part of the result last arrived, if any has
     */
    public SourceCall(
            RowSources sources,
            int generation,
            String worker,
            List<Integer> indexes,
            Supplier<@Nullable Long> lastDeliveryNanoTime) {
        this.node = sources.getNode();
        this.sources = sources;
        this.generation = generation;
        this.worker = worker;
        this.indexes = indexes;
        this.lastDeliveryNanoTime = lastDeliveryNanoTime;
        rowFileSliceCount = indexes.stream()
                .filter(sources.getPlan(generation)::isClustered)
                .count();
        startNanoTime = node.scheduler().getNanoTime();
    }

    /**
     * Returns the result of the first successful run of the idempotent {@code attempt}, or empty if it has failed or is long, and one of its
     * row files is replaced. It tries even then, because the caller may have the reply already, and a live holder sends a few rows sooner than a scan.
     */
    public <R> Optional<R> runAttempts(Supplier<R> attempt) {
        while (true) {
            long attemptNanoTime = node.scheduler().getNanoTime();
            CompletableFuture<R> result = rowFileSliceCount == 0 && lastError == null
                    ? null
                    : node.tasks().forkTask(attempt);
            while (result != null && !node.tasks().awaitDone(result, POLL_INTERVAL)) {
                if (!checkWorker()) {
                    return Optional.empty();
                }
            }
            try {
                return Optional.of(result == null ? attempt.get() : Tasks.joinUnwrapped(result));
            } catch (RuntimeException cause) {
                recordFailure(Tasks.toApiException(cause), attemptNanoTime);
            }
            if (!checkWorker()) {
                return Optional.empty();
            }
            node.tasks().sleep(POLL_INTERVAL);
        }
    }

    /** Throws {@code error} unless the call should be retried. */
    private void recordFailure(ApiException error, long attemptNanoTime) {
        lastError = error;
        failureNanoTime = node.scheduler().getNanoTime();
        boolean isTimeout = Rpc.isUnreachable(error) && node.tasks().hasElapsed(attemptNanoTime, MIN_TIMEOUT);
        timeoutCount += isTimeout ? 1 : 0;
        // The caller bisects a call whose error may concern one of its chunks.
        boolean isRetried = rowFileSliceCount == 0
                ? isTimeout && timeoutCount < MAX_TIMEOUT_COUNT
                : (rowFileSliceCount == indexes.size()
                                || Rpc.isUnreachable(error)
                                || error.getCode() == ErrorCode.OVERLOADED)
                        && (timeoutCount < MAX_TIMEOUT_COUNT || !sources.isLocalNodeAtFault());
        if (!isRetried) {
            throw error;
        }
    }

    /** Reports a late call for row files, and returns false if they are replaced. Throws if the build has ended, or a replica should take over. */
    private boolean checkWorker() {
        boolean isDown = node.catalogClient().hasHeartbeatTimedOut(worker);
        if (rowFileSliceCount == 0) {
            if (isDown && lastError != null) {
                throw lastError;
            }
            return true;
        }
        sources.checkActive();
        Long deliveryNanoTime = lastDeliveryNanoTime.get();
        long nanoTime = node.scheduler().getNanoTime();
        long ageNanos = nanoTime - startNanoTime;
        // The leader judges a holder that delivers rows by its progress.
        long delayNanos = deliveryNanoTime == null ? ageNanos : Math.min(nanoTime - deliveryNanoTime, ageNanos);
        boolean hasFailed = lastError != null && (deliveryNanoTime == null || deliveryNanoTime - failureNanoTime < 0);
        boolean isImpaired = hasFailed || isDown || node.catalogClient().isSlow(worker);
        // A long call ends even while it delivers rows, or the scan would not relieve a backlogged holder.
        if ((isImpaired || ageNanos > HolderProgress.MIN_OBSERVATION.toNanos())
                && sources.hasLostRowFile(node.getCatalog(), generation, indexes)) {
            return false;
        }
        if (isImpaired || delayNanos > HolderProgress.MIN_OBSERVATION.toNanos()) {
            sources.getReporter()
                    .reportWait(
                            new HolderReport.Wait(worker, sources.isLocalNodeAtFault() ? 0 : delayNanos, hasFailed));
        }
        return true;
    }
}
