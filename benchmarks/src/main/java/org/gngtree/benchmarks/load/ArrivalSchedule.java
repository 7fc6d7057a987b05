package org.gngtree.benchmarks.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSampler.Probe;
import org.jspecify.annotations.Nullable;

/**
 * The unbounded, seeded sequence of a load's arrivals in time order: a Poisson process whose arrivals go to uniformly
 * chosen clients, plus a periodic burst from one client. It does not depend on any reply. Not thread-safe.
 */
public final class ArrivalSchedule {
    private volatile LoadProfile profile;
    private final ProbeSource probeSource;
    private final SplittableRandom random;
    private final ProbeSampler knnSampler;
    private final BurstSampler burstSampler;
    private final Map<QueryType, RangeQueryPool> rangeQueries = new EnumMap<>(QueryType.class);
    private final Deque<Supplier<Arrival>> pendingBurst = new ArrayDeque<>();
    private long burstNanos;
    private double nextPoissonSeconds;
    private long burstCount;

    /** Has {@code calibration} size the range queries for {@code plannedSeconds}. A longer run starts with the same queries. */
    public ArrivalSchedule(
            LoadContext context, Function<List<RangeTarget>, List<QueryRequest>> calibration, double plannedSeconds) {
        profile = context.profile();
        probeSource = context.probeSource();
        SplittableRandom root = new SplittableRandom(profile.seed());
        random = root.split();
        knnSampler = new ProbeSampler(profile, root.split());
        burstSampler = new BurstSampler(probeSource, root.split());
        for (QueryType type : EnumSet.complementOf(EnumSet.of(QueryType.KNN))) {
            rangeQueries.put(
                    type, RangeQueryPool.calibratePool(type, context, calibration, plannedSeconds, root.split()));
        }
        advancePoissonTime();
        prepareBurst();
    }

    /** Applies another rate or k to the arrivals that are not drawn yet. Any thread may call this method. */
    void changeProfile(LoadProfile newProfile) {
        profile = newProfile;
    }

    /** Returns the next arrival, or null if the profile has neither a rate nor bursts. */
    @Nullable
    Arrival takeArrival() {
        if (pendingBurst.isEmpty()) {
            prepareBurst();
        }
        long poissonNanos = toNanos(nextPoissonSeconds);
        if (!pendingBurst.isEmpty() && burstNanos <= poissonNanos) {
            return pendingBurst.remove().get();
        }
        if (profile.queriesPerSecond() == 0) {
            return null;
        }
        advancePoissonTime();
        return new Arrival(poissonNanos, random.nextInt(profile.clientCount()), drawQuery());
    }

    /** Returns the arrivals that share the next request: one query, a burst or part of a very large one, or none. */
    List<Arrival> takeRequest() {
        List<Arrival> arrivals = new ArrayList<>();
        Optional.ofNullable(takeArrival()).ifPresent(arrivals::add);
        boolean isBurst = !arrivals.isEmpty() && arrivals.getFirst().query().kind() == ProbeKind.BURST;
        while (isBurst && !pendingBurst.isEmpty() && arrivals.size() < QueryBatchRequest.MAX_QUERY_COUNT) {
            arrivals.add(pendingBurst.remove().get());
        }
        return arrivals;
    }

    /** Returns how many range queries were used again because the run outlasted the planned duration. */
    public long getReusedRangeQueryCount() {
        return rangeQueries.values().stream()
                .mapToLong(RangeQueryPool::getReusedCount)
                .sum();
    }

    private LoadQuery drawQuery() {
        double value = random.nextDouble();
        for (Map.Entry<QueryType, RangeQueryPool> pool : rangeQueries.entrySet()) {
            value -= profile.getShare(pool.getKey());
            if (value < 0) {
                return pool.getValue().takeQuery();
            }
        }
        Probe probe = knnSampler.drawProbe();
        return createKnnQuery(probe.kind(), probe.generateVector(probeSource));
    }

    private void advancePoissonTime() {
        nextPoissonSeconds += random.nextExponential() / profile.queriesPerSecond();
    }

    /** Bursts fall in the middle of each period, so a window of whole periods has an unambiguous number of them. */
    private void prepareBurst() {
        if (profile.burstSize() == 0) {
            return;
        }
        burstNanos = toNanos((burstCount++ + 0.5) * profile.burstPeriodSeconds());
        int clientIndex = random.nextInt(profile.clientCount());
        for (float[] probe : burstSampler.drawBurst(profile.burstSize())) {
            pendingBurst.add(() -> new Arrival(burstNanos, clientIndex, createKnnQuery(ProbeKind.BURST, probe)));
        }
    }

    private LoadQuery createKnnQuery(ProbeKind kind, float[] probe) {
        return new LoadQuery(QueryType.KNN, kind, QueryRequest.createKnn(probe, profile.k()));
    }

    private static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }
}
