package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.local.LocalBuilder;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SearchTask;
import org.gngtree.core.search.ShardSearcher;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.ShardWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
import org.gngtree.formats.VectorFiles;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures shard writing and search on one thread, without a cluster. */
@Command(name = "ShardBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
public final class ShardBenchmark implements Callable<Integer> {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 1024);
    private static final int DIMENSION = 64;
    private static final int WRITE_ROW_COUNT = 500_000;
    private static final int PASS_COUNT = 3;
    private static final int CHECKED_QUERY_COUNT = 5;
    private static final int BATCH_SIZE = 60;
    private static final int RANGE_HIT_COUNT = 100;

    @Option(names = "--directory", required = true, description = "The index of the input; built if it does not exist.")
    private Path directory = Path.of("");

    @Option(names = "--distribution", description = "The distribution of generated rows and probes.")
    private String distribution = "skewed";

    @Option(names = "--count", description = "The number of generated rows.")
    private long rowCount = 2_000_000;

    @Option(
            names = "--files",
            arity = "2",
            description = "A file of rows and a file of probes, instead of generated ones.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--probe-count", description = "The queries per pass.")
    private int probeCount = 200;

    @Option(names = "--non-resident", description = "Reads the codes per leaf.")
    private boolean nonResident;

    @Option(names = "--workloads", split = ",", description = "The workloads to measure.")
    private List<String> workloadNames = List.of("knn-10", "knn-100", "knn-1000", "radius", "box");

    private final AtomicLong readCount = new AtomicLong();
    private final AtomicLong byteCount = new AtomicLong();
    private final List<Shard> shards = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ShardBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        RowGenerator generator = RowGenerator.create(Distribution.parse(distribution), 1, rowCount, DIMENSION, false);
        RowSource input = files.isEmpty() ? generator : VectorFiles.open(files.subList(0, 1));
        long warmUpStart = System.nanoTime();
        ShardSearcher.warmUp();
        System.out.printf(
                "%s, %d rows, warm-up %.2f s%n",
                Kernels.getName(), input.getRowCount(), (System.nanoTime() - warmUpStart) / 1e9);
        if (!Files.exists(directory)) {
            LocalBuilder.build(
                    input,
                    PARAMETERS,
                    directory,
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / 2);
        }
        openShards();
        List<float[]> probes = createProbes(generator);
        Map<String, List<Query>> workloads = new LinkedHashMap<>();
        for (int k : new int[] {10, 100, 1000}) {
            workloads.put(
                    "knn-" + k,
                    probes.stream().<Query>map(probe -> new Query.Knn(probe, k)).toList());
        }
        for (float[] probe : probes) {
            Query nearest = new Query.Knn(probe, RANGE_HIT_COUNT);
            double radius = Math.sqrt(runQuery(nearest).getBound(nearest));
            workloads
                    .computeIfAbsent("radius", _ -> new ArrayList<>())
                    .add(new Query.Radius(probe, radius, -1, Query.MAX_HIT_COUNT));
            // At 64 dimensions, the largest coordinate of a random direction is about a third of its length.
            workloads.computeIfAbsent("box", _ -> new ArrayList<>()).add(createCube(probe, (float) radius / 3));
        }
        for (String name : workloadNames) {
            measureQueries(name, Objects.requireNonNull(workloads.get(name), "unknown workload " + name));
        }
        measureBatches(Objects.requireNonNull(workloads.get("knn-10")));
        checkAnswers(
                input,
                workloads.values().stream()
                        .flatMap(queries -> queries.stream().limit(CHECKED_QUERY_COUNT))
                        .toList());
        return 0;
    }

    private void openShards() throws IOException {
        Manifest manifest = Manifest.fromBytes(Files.readAllBytes(LocalIndex.getManifestPath(directory)));
        long fileBytes = 0;
        long start = System.nanoTime();
        for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
            ByteSource source = new CountingSource(
                    FileByteSource.open(LocalIndex.getShardPath(directory, shard)), readCount, byteCount);
            shards.add(Shard.open(source, LocalIndex.INSTANCE_ID, !nonResident));
            fileBytes += source.getSize();
        }
        double count = (double) manifest.getRowCount();
        System.out.printf(
                "opened %d shards in %.2f s; %.0f rows/leaf; bytes/row: file %.1f, memory %.1f%n",
                shards.size(),
                (System.nanoTime() - start) / 1e9,
                count / manifest.getLeafCount(),
                fileBytes / count,
                shards.stream().mapToLong(Shard::getMemoryBytes).sum() / count);
    }

    private List<float[]> createProbes(RowGenerator generator) throws IOException {
        List<float[]> probes = new ArrayList<>();
        if (!files.isEmpty()) {
            VectorFiles.open(files.subList(1, 2)).readBlocks(1, block -> probes.add(block.getValues()));
            return probes.stream().limit(probeCount).toList();
        }
        for (int probe = 0; probe < probeCount; probe++) {
            probes.add(new float[DIMENSION]);
            generator.generateProbe(probe, probe % 10 == 9 ? 2 : 1, probes.getLast());
        }
        return probes;
    }

    private static Query createCube(float[] centre, float halfWidth) {
        float[] lower = centre.clone();
        float[] upper = centre.clone();
        for (int axis = 0; axis < centre.length; axis++) {
            lower[axis] -= halfWidth;
            upper[axis] += halfWidth;
        }
        return new Query.Box(lower, upper, -1, Query.MAX_HIT_COUNT);
    }

    private Hits runQuery(Query query) throws IOException {
        return ShardSearcher.search(shards, query, Double.POSITIVE_INFINITY);
    }

    /** Prints the mean of each pass after an untimed one, and the percentiles and per-query counts of the last. */
    private void measureQueries(String name, List<Query> queries) throws IOException {
        StringBuilder means = new StringBuilder();
        double[] millis = new double[queries.size()];
        long hitCount = 0;
        SearchCounts counts = new SearchCounts();
        for (int pass = 0; pass <= PASS_COUNT; pass++) {
            readCount.set(0);
            byteCount.set(0);
            counts = new SearchCounts();
            hitCount = 0;
            for (int index = 0; index < millis.length; index++) {
                long start = System.nanoTime();
                SearchResult result = ShardSearcher.runTasks(
                                List.of(SearchTask.create(shards, queries.get(index), Double.POSITIVE_INFINITY)))
                        .getFirst();
                hitCount += Objects.requireNonNull(result.hits()).ids().length;
                counts.addCounts(result.counts());
                millis[index] = (System.nanoTime() - start) / 1e6;
            }
            means.append(
                    pass == 0
                            ? ""
                            : " %6.2f".formatted(Arrays.stream(millis).average().orElseThrow()));
        }
        Arrays.sort(millis);
        System.out.printf(
                "%-8s mean ms%s, p50 %6.2f, p99 %6.2f; %5d hits, %5d reads, %6d KiB; rows: %8d filtered, %6d compared%n",
                name,
                means,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                hitCount / millis.length,
                readCount.get() / millis.length,
                byteCount.get() / 1024 / millis.length,
                counts.getFilteredRowCount() / millis.length,
                counts.getComparedRowCount() / millis.length);
    }

    /** Prints the throughput of each pass over {@code queries} in batches. */
    private void measureBatches(List<Query> queries) throws IOException {
        List<SearchTask> tasks = queries.stream()
                .map(query -> SearchTask.create(shards, query, Double.POSITIVE_INFINITY))
                .toList();
        List<SearchResult> results = new ArrayList<>();
        System.out.print("knn-10 in batches of " + BATCH_SIZE + ", queries/s:");
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            results.clear();
            long start = System.nanoTime();
            for (int first = 0; first < tasks.size(); first += BATCH_SIZE) {
                results.addAll(
                        ShardSearcher.runTasks(tasks.subList(first, Math.min(tasks.size(), first + BATCH_SIZE))));
            }
            System.out.printf(" %.0f", tasks.size() * 1e9 / (System.nanoTime() - start));
        }
        System.out.println();
        for (int index = 0; index < queries.size(); index++) {
            if (!runQuery(queries.get(index)).equals(results.get(index).hits())) {
                throw new IllegalStateException("the answer to query " + index + " differs in a batch");
            }
        }
    }

    /** Compares answers with the full scan, and times shard writing on the first rows of the same pass over the input. */
    private void checkAnswers(RowSource input, List<Query> queries) throws IOException {
        List<FullScan> scans = queries.stream().map(FullScan::new).toList();
        input.readBlocks(WRITE_ROW_COUNT, block -> {
            if (block.getIds()[0] == 0) {
                measureWriting(block);
            }
            scans.forEach(scan -> scan.addRows(block));
        });
        for (int index = 0; index < queries.size(); index++) {
            if (!runQuery(queries.get(index)).equals(scans.get(index).getHits())) {
                throw new IllegalStateException("the answer to checked query " + index + " differs from the full scan");
            }
        }
        System.out.println(queries.size() + " answers equal the full scan");
    }

    private static void measureWriting(RowBlock rows) throws IOException {
        int count = rows.getRowCount();
        List<Subtree> subtrees =
                List.of(SubtreeBuilder.build(PARAMETERS, NodeSpec.createRoot(PARAMETERS, count, 0, count - 1), rows));
        System.out.print("shard write to a null stream, million rows/s:");
        for (int pass = 0; pass < 2 * PASS_COUNT; pass++) {
            long start = System.nanoTime();
            ShardWriter.write(OutputStream.nullOutputStream(), "benchmark", subtrees);
            System.out.printf(" %.1f", count * 1e3 / (System.nanoTime() - start));
        }
        System.out.println();
    }
}
