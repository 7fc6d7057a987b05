package org.gngtree.benchmarks.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSampler.Probe;

/**
 * The range queries of one type, calibrated before a run starts. When all have been used they are used again, and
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
            QueryType type,
            LoadContext context,
            Function<List<RangeTarget>, List<QueryRequest>> calibration,
            double plannedSeconds,
            SplittableRandom random) {
        LoadProfile profile = context.profile();
        double expectedCount = profile.queriesPerSecond() * profile.getShare(type) * plannedSeconds;
        // The margin is three standard deviations of the Poisson count.
        int queryCount = (int) Math.ceil(expectedCount + 3 * Math.sqrt(expectedCount));
        ProbeSampler sampler = new ProbeSampler(profile, random.split());
        List<Probe> probes =
                Stream.generate(sampler::drawProbe).limit(queryCount).toList();
        List<Probe> distinctProbes = probes.stream().distinct().toList();
        List<QueryRequest> requests = calibration.apply(distinctProbes.stream()
                .map(probe -> RangeTarget.drawTarget(
                        type, probe.generateVector(context.probeSource()), profile.maxHitCount(), random))
                .toList());
        Map<Probe, LoadQuery> queriesByProbe = new HashMap<>();
        for (int index = 0; index < distinctProbes.size(); index++) {
            Probe probe = distinctProbes.get(index);
            queriesByProbe.put(probe, new LoadQuery(type, probe.kind(), requests.get(index)));
        }
        return new RangeQueryPool(probes.stream().map(queriesByProbe::get).toList());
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
