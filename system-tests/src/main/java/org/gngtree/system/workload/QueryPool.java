package org.gngtree.system.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.formats.generator.RowGenerator;

/**
 * A bounded set of distinct queries. The first kNN answer for a probe yields its radius and box queries, so that they
 * have few hits at any dataset size and have rows on their boundary. Thread-safe.
 */
final class QueryPool {
    private static final int[] NEIGHBOUR_COUNTS = {1, 10, 10, 100, 100, 100, 1000};
    private static final int BOX_ROW_COUNT = 8;
    private static final int PAGE_SIZE = 200;

    private final WorkloadOptions options;
    private final boolean includesAllRowPages;
    private final RowGenerator generator;
    private final Map<Integer, List<QueryRequest>> rangeQueries = new ConcurrentHashMap<>();

    /** @param includesAllRowPages whether some boxes contain every row, so that the cluster reads the whole version */
    QueryPool(WorkloadOptions options, boolean includesAllRowPages) {
        this.options = options;
        this.includesAllRowPages = includesAllRowPages;
        this.generator = options.initialRows().createGenerator(options.dimension());
    }

    /** Chooses a probe; low indexes are much more frequent than high ones. */
    int chooseProbe(Random random) {
        double uniform = random.nextDouble();
        return (int) (uniform * uniform * options.probeCount());
    }

    QueryRequest chooseQuery(int probeIndex, Random random) {
        List<QueryRequest> candidates = rangeQueries.get(probeIndex);
        if (candidates != null && random.nextInt(3) > 0) {
            return candidates.get(random.nextInt(candidates.size()));
        }
        return QueryRequest.createKnn(createProbe(probeIndex), NEIGHBOUR_COUNTS[probeIndex % NEIGHBOUR_COUNTS.length]);
    }

    /** Derives the range queries of a probe from its first answer. */
    void registerAnswer(int probeIndex, Answer answer) {
        double[] distances = answer.squaredDistances();
        if (distances == null || distances.length == 0) {
            return;
        }
        rangeQueries.computeIfAbsent(probeIndex, _ -> {
            double radius = Math.sqrt(distances[distances.length - 1]);
            QueryRequest box = includesAllRowPages && probeIndex % 8 == 1
                    ? createPageOfAllRows(probeIndex)
                    : createBox(probeIndex, answer);
            return List.of(QueryRequest.createRadius(createProbe(probeIndex), radius), box);
        });
    }

    float[] createProbe(int probeIndex) {
        float[] probe = new float[options.dimension()];
        if (probeIndex % 5 == 0) {
            generator.generateRows(probeIndex % generator.getRowCount(), 1, probe);
        } else {
            generator.generateProbe(probeIndex, probeIndex % 10 == 9 ? 2 : 1, probe);
        }
        return probe;
    }

    /** Returns the bounding box of the probe and its nearest initial rows. */
    private QueryRequest createBox(int probeIndex, Answer answer) {
        float[] lower = createProbe(probeIndex);
        float[] upper = lower.clone();
        float[] row = new float[options.dimension()];
        Arrays.stream(answer.ids())
                .filter(id -> id >= 0 && id < generator.getRowCount())
                .limit(BOX_ROW_COUNT)
                .forEach(id -> {
                    generator.generateRows(id, 1, row);
                    for (int axis = 0; axis < row.length; axis++) {
                        lower[axis] = Math.min(lower[axis], row[axis]);
                        upper[axis] = Math.max(upper[axis], row[axis]);
                    }
                });
        return QueryRequest.createBox(lower, upper);
    }

    /** Returns a page of consecutive ids, which are spread over all shards and so expose any missing one. */
    private QueryRequest createPageOfAllRows(int probeIndex) {
        float[] lower = new float[options.dimension()];
        float[] upper = new float[options.dimension()];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        long afterId = generator.getRowCount() * probeIndex / options.probeCount();
        return QueryRequest.createBox(lower, upper).withPage(afterId, PAGE_SIZE);
    }
}
