package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.Scheduler;

/** The timing of this node's search calls, which selects replicas and the hedging delay. Thread-safe. */
public final class WorkerLatencies {
    public static final HedgePolicy BASE_HEDGE = new HedgePolicy(Duration.ofMillis(60), 4, Duration.ofMillis(300));

    private static final int SAMPLE_COUNT = 32;

    /** One hedge, diversion or substitute of a refused call is earned by this many answered calls. */
    private static final int CALLS_PER_HEDGE = 10;

    private static final int MAX_SAVED_HEDGE_COUNT = 16;

    /** A node whose calls are all stuck earns nothing, so it may always hedge once in this time. */
    private static final long MAX_HEDGE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MAX_HEDGE_NANOS = Duration.ofSeconds(5).toNanos();

    /** A call with this many probes may take twice as long as a call with one. */
    private static final int PROBES_PER_DELAY = 40;

    private final Scheduler scheduler;
    private final HedgePolicy basePolicy;
    private final Map<String, Progress> progressByWorker = new ConcurrentHashMap<>();
    private final long[] recentNanos = new long[SAMPLE_COUNT];
    private volatile BooleanSupplier isOverloaded = () -> false;
    private int nextSample;
    private int hedgeCredit = MAX_SAVED_HEDGE_COUNT * CALLS_PER_HEDGE;
    private long hedgeNanoTime;
    private volatile long medianNanos;

    public WorkerLatencies(Scheduler scheduler, HedgePolicy basePolicy) {
        this.basePolicy = basePolicy;
        this.scheduler = scheduler;
    }

    /** Uses {@code latency} as the median until calls have been timed. Returns this object. */
    public synchronized WorkerLatencies assumeLatency(Duration latency) {
        Arrays.fill(recentNanos, latency.toNanos());
        medianNanos = latency.toNanos();
        return this;
    }

    /**
     * While {@code condition} holds, only a stall of the longest hedging delay moves a call. A hedge then shortens no queue, and the indexes
     * that it loads stall further workers; see journal/K1070-hedges-in-an-overload.md. Returns this object.
     */
    public WorkerLatencies detectOverloadWith(BooleanSupplier condition) {
        isOverloaded = condition;
        return this;
    }

    /** Runs {@code call}, which sends {@code probeCount} probes to {@code worker}, and records its timing. */
    public <T> CompletableFuture<T> timeCall(String worker, int probeCount, Supplier<CompletableFuture<T>> call) {
        return watchCall(worker, () -> sampleCall(probeCount, call));
    }

    /** Like {@link #timeCall}, for a call that may be slow on a healthy worker. */
    public <T> CompletableFuture<T> sampleCall(int probeCount, Supplier<CompletableFuture<T>> call) {
        long startNanoTime = scheduler.getNanoTime();
        return call.get().thenApply(reply -> {
            addSample((long) ((scheduler.getNanoTime() - startNanoTime) / computeDelayFactor(probeCount)));
            return reply;
        });
    }

    /** Runs {@code call}, and lets {@code worker} count as stalled if it stays unanswered. */
    public <T> CompletableFuture<T> watchCall(String worker, Supplier<CompletableFuture<T>> call) {
        progressByWorker.merge(
                worker,
                new Progress(1, scheduler.getNanoTime()),
                (old, _) -> new Progress(old.pendingCount + 1, old.nanoTime));
        return call.get()
                .whenComplete((_, _) -> progressByWorker.computeIfPresent(
                        worker,
                        (_, old) -> old.pendingCount == 1
                                ? null
                                : new Progress(old.pendingCount - 1, scheduler.getNanoTime())));
    }

    /** Returns whether the budget allows one more hedge, and charges it. */
    public synchronized boolean tryAcquireHedge() {
        long nanoTime = scheduler.getNanoTime();
        if (hedgeCredit < CALLS_PER_HEDGE && nanoTime - hedgeNanoTime < MAX_HEDGE_INTERVAL_NANOS) {
            return false;
        }
        hedgeCredit = Math.max(0, hedgeCredit - CALLS_PER_HEDGE);
        hedgeNanoTime = nanoTime;
        return true;
    }

    /** Makes {@code scatter} avoid stalled workers, and bounds its extra calls by this node's budget. Returns {@code scatter}. */
    public <I, R> Scatter<I, R> limitExtraCalls(Scatter<I, R> scatter) {
        return scatter.limitSubstitutes(this::tryAcquireHedge)
                .requireStallDuration(this::getMinStallNanos)
                .divertFromStalledNodes(this::isStalled)
                .repeatRefusedCalls();
    }

    /** Returns a policy whose delays grow with the median call, so that hedging does not multiply an overload. */
    public HedgePolicy createHedgePolicy(int probeCount) {
        double factor = computeDelayFactor(probeCount);
        // Both delays derive from one reading, or a concurrent sample could make the minimum exceed the maximum.
        long median = medianNanos;
        long maxDelayNanos = Math.clamp(4 * median, basePolicy.maxDelay().toNanos(), MAX_HEDGE_NANOS);
        return new HedgePolicy(
                Duration.ofNanos((long) (computeMinDelayNanos(median) * factor)),
                basePolicy.medianFactor(),
                Duration.ofNanos((long) (maxDelayNanos * factor)));
    }

    /** Returns whether the median call is so short that it extends no hedging delay, which is the sign that the workers have spare capacity. */
    public boolean hasSpareCapacity() {
        return createHedgePolicy(1).equals(basePolicy);
    }

    /** Returns whether {@code worker} has answered none of its watched calls for twice the minimum hedging delay, or longer in an overload. */
    public boolean isStalled(String worker) {
        Progress progress = progressByWorker.get(worker);
        return progress != null
                && scheduler.getNanoTime() - progress.nanoTime
                        > Math.max(2 * computeMinDelayNanos(medianNanos), getMinStallNanos());
    }

    private long getMinStallNanos() {
        return isOverloaded.getAsBoolean() ? MAX_HEDGE_NANOS : 0;
    }

    private long computeMinDelayNanos(long median) {
        return Math.clamp(2 * median, basePolicy.minDelay().toNanos(), MAX_HEDGE_NANOS / 2);
    }

    private static double computeDelayFactor(int probeCount) {
        return 1 + (probeCount - 1.0) / PROBES_PER_DELAY;
    }

    private synchronized void addSample(long nanos) {
        hedgeCredit = Math.min(hedgeCredit + 1, MAX_SAVED_HEDGE_COUNT * CALLS_PER_HEDGE);
        recentNanos[nextSample] = nanos;
        nextSample = (nextSample + 1) % SAMPLE_COUNT;
        if (nextSample % (SAMPLE_COUNT / 4) == 0) {
            long[] sorted = recentNanos.clone();
            Arrays.sort(sorted);
            medianNanos = sorted[SAMPLE_COUNT / 2];
        }
    }

    /** The unanswered calls to a worker, and the time of its last reply or else of the first of them. */
    private record Progress(int pendingCount, long nanoTime) {}
}
