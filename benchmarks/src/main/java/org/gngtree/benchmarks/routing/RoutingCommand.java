package org.gngtree.benchmarks.routing;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the receiving node's memory and routing time with a {@link SyntheticManifest}, without a cluster. */
@Command(name = "routing", description = "Routes 10-NN queries with the manifest of a dataset that is only sampled.")
public final class RoutingCommand implements Callable<Integer> {
    private static final int DIMENSION = 64;
    private static final int K = 10;

    /** The distances of this and the k-th neighbour give the local dimension. */
    private static final int FAR_K = 320;

    private static final int PROBE_COUNT = 256;
    private static final int ROUND_COUNT = 12;

    @Option(names = "--count", description = "The rows of the dataset.")
    private long rowCount = 2_000_000_000L;

    @Option(names = "--sample-count", description = "The rows from which the upper tree is trained.")
    private int sampleCount = 4_000_000;

    @Option(names = "--subtree-rows", description = "The largest subtree, and the size of a shard.")
    private long subtreeRowLimit = 502_688;

    @Option(names = "--workers", description = "The workers, each of which holds consecutive shards.")
    private int workerCount = 400;

    @Option(names = "--distribution", description = "The distribution of rows and probes.")
    private String distribution = "manifold";

    @Override
    public Integer call() throws IOException {
        RowGenerator generator = RowGenerator.create(Distribution.parse(distribution), 1, rowCount, DIMENSION, false);
        float[] values = new float[sampleCount * DIMENSION];
        generator.generateRows(0, sampleCount, values);
        RowBlock sample = RowBlock.wrap(DIMENSION, 0, values);
        List<Probe> probes = IntStream.range(0, PROBE_COUNT)
                .parallel()
                .mapToObj(index -> createProbe(generator, index, sample))
                .toList();
        byte[] file = SyntheticManifest.create(sample, subtreeRowLimit * sampleCount / rowCount)
                .toBytes();
        try {
            System.out.println(ApiJson.MAPPER.writeValueAsString(measureRouter(file, probes)));
        } finally {
            // Their collection would distort the measured heap sizes.
            Reference.reachabilityFence(sample);
            Reference.reachabilityFence(file);
        }
        return 0;
    }

    private Map<String, Object> measureRouter(byte[] file, List<Probe> probes) throws IOException {
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("file_bytes", file.length);
        long initialBytes = measureHeap();
        ShardRouter router = new ShardRouter(Manifest.fromBytes(file));
        report.put("router_bytes", measureHeap() - initialBytes);
        Manifest manifest = Manifest.fromBytes(file);

        report.put("router_and_manifest_bytes", measureHeap() - initialBytes);
        int shardCount = manifest.getPlan().getShardCount();
        report.put("subtree_count", manifest.getUpperTree().getSubtreeNodeIds().length);
        report.put("shard_count", shardCount);
        long minNanos = Long.MAX_VALUE;
        long selectedShardCount = 0;
        long selectedWorkerCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long nanos = 0;
            for (Probe probe : probes) {
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                BitSet shards = router.selectSeedShards(probe.query);
                shards.or(router.selectShards(probe.query, probe.bound));
                nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
                selectedShardCount += shards.cardinality();
                selectedWorkerCount += shards.stream()
                        .map(shard -> shard * workerCount / shardCount)
                        .distinct()
                        .count();
            }
            minNanos = Math.min(minNanos, nanos);
        }
        report.put("cpu_microseconds_per_probe", minNanos / 1000 / PROBE_COUNT);
        report.put("shards_per_probe", selectedShardCount / ROUND_COUNT / PROBE_COUNT);
        report.put("workers_per_probe", selectedWorkerCount / ROUND_COUNT / PROBE_COUNT);
        return report;
    }

    /** Extrapolates the k-th distance among all rows by the power law that the sample's distances follow. */
    private Probe createProbe(RowGenerator generator, int index, RowBlock sample) {
        float[] vector = new float[DIMENSION];
        generator.generateProbe(index, 1, vector);
        FullScan scan = new FullScan(new Query.Knn(vector, FAR_K));
        scan.addRows(sample);
        double[] distances = Objects.requireNonNull(scan.getHits().squaredDistances());
        double exponent = Math.log(distances[FAR_K - 1] / distances[K - 1]) / Math.log((double) FAR_K / K);
        return new Probe(
                new Query.Knn(vector, K), distances[K - 1] * Math.pow((double) sampleCount / rowCount, exponent));
    }

    private static long measureHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private record Probe(Query.Knn query, double bound) {}
}
