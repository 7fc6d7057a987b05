package org.gngtree.benchmarks.load;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSampler.Probe;

/**
 * The radius or box queries of a run, calibrated before it starts. When all have been used they are used again, and
 * are then reported as repeated. Not thread-safe.
 */
final class RangeQueryPool {
    private final List<LoadQuery> queries;
    private long usedCount;

    private RangeQueryPool(List<LoadQuery> queries) {
        this.queries = queries;
    }

    /** Calibrates enough queries for {@code plannedSeconds}, with target hit counts uniform up to the limit. */
    static RangeQueryPool calibratePool(
            QueryType type, LoadContext context, double plannedSeconds, SplittableRandom random) {
        LoadProfile profile = context.profile();
        double expectedCount = profile.queriesPerSecond() * profile.getShare(type) * plannedSeconds;
        // The margin is three standard deviations of the Poisson count.
        int queryCount = (int) Math.ceil(expectedCount + 3 * Math.sqrt(expectedCount));
        ProbeSampler sampler = new ProbeSampler(profile, random.split());
        List<Probe> probes =
                Stream.generate(sampler::drawProbe).limit(queryCount).toList();
        Map<Probe, CompletableFuture<LoadQuery>> calibrations = new HashMap<>();
        ExecutorService executor = Executors.newFixedThreadPool(context.calibrationThreadCount());
        try {
            for (Probe probe : new LinkedHashSet<>(probes)) {
                ClusterApi client = context.clients().get(random.nextInt(profile.clientCount()));
                RangeCalibrator calibrator = new RangeCalibrator(client, context.dataset(), profile.maxHitCount());
                int targetHitCount = 1 + random.nextInt(profile.maxHitCount());
                Supplier<LoadQuery> calibration = () -> {
                    float[] vector = probe.generateVector(context.probeSource());
                    QueryRequest request = type == QueryType.BOX
                            ? calibrator.calibrateBox(vector, targetHitCount)
                            : calibrator.calibrateRadius(vector, targetHitCount);
                    return new LoadQuery(type, probe.kind(), request);
                };
                calibrations.put(probe, CompletableFuture.supplyAsync(calibration, executor));
            }
            return new RangeQueryPool(probes.stream()
                    .map(calibrations::get)
                    .map(CompletableFuture::join)
                    .toList());
        } finally {
            executor.shutdownNow();
        }
    }

    LoadQuery takeQuery() {
        LoadQuery query = queries.get((int) (usedCount % queries.size()));
        boolean reused = usedCount++ >= queries.size();
        return reused ? new LoadQuery(query.type(), ProbeKind.REPEATED, query.request()) : query;
    }

    long getReusedCount() {
        return Math.max(0, usedCount - queries.size());
    }
}
