package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.local.LocalBuilder;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SharedScan;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures search on one thread, without a cluster. */
@Command(name = "ShardBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
public final class ShardBenchmark implements Callable<Integer> {
    private static final int DIMENSION = 64;
    private static final int SCAN_BLOCK_ROW_COUNT = 4096;
    private static final long MIN_PHASE_NANOS = 2_000_000_000;

    /** The JIT compiler shares the core, so a phase in which it worked longer than this is repeated. */
    private static final long MAX_COMPILE_MILLIS = 100;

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
    private int probeCount = 256;

    @Option(names = "--batch-size", description = "The queries per batch.")
    private int batchSize = 256;

    @Option(names = "--workloads", split = ",", description = "The workloads to measure.")
    private List<String> workloadNames = List.of("knn-10", "knn-100", "knn-1000", "radius", "box", "partial-box");

    @Option(names = "--workers", description = "Searches in the steps of a cluster with this many workers, in turn.")
    private int workerCount;

    @Option(names = "--cells", description = "The cell files for boxes: ${COMPLETION-CANDIDATES}.")
    private BenchmarkIndex.Cells cells = BenchmarkIndex.Cells.EXACT;

    @Option(names = "--leaf-size", description = "The leaf size of a new index.")
    private int leafSize = TreeParameters.DEFAULT_LEAF_SIZE;

    @Option(names = "--checked-count", description = "The answers per workload that are compared with a full scan.")
    private int checkedQueryCount = 5;

    @Option(names = "--report", description = "A JSON file for the times, queries and answers of each workload.")
    private @Nullable Path reportFile;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ShardBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        RowGenerator generator = RowGenerator.create(Distribution.parse(distribution), 1, rowCount, DIMENSION, false);
        RowSource input = files.isEmpty() ? generator : VectorFiles.open(files.subList(0, 1));
        long warmUpStart = System.nanoTime();
        SharedScan.warmUp();
        System.out.printf(
                "%s, %d rows, warm-up %.2f s%n",
                Kernels.getName(), input.getRowCount(), (System.nanoTime() - warmUpStart) / 1e9);
        if (!Files.exists(directory)) {
            LocalBuilder.build(
                    input,
                    new TreeParameters(1, leafSize),
                    directory,
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / 2);
        }
        BenchmarkIndex index = new BenchmarkIndex(directory, workerCount, cells);
        List<float[]> probes = createProbes(generator);
        double[] deviations = IntStream.range(0, input.getDimension())
                .mapToDouble(axis -> computeDeviation(probes, axis))
                .toArray();
        List<WorkloadReport> reports = new ArrayList<>();
        List<FullScan> scans = new ArrayList<>();
        List<Hits> checkedAnswers = new ArrayList<>();
        for (String name : workloadNames) {
            List<Query> queries = new ArrayList<>();
            for (float[] probe : probes) {
                queries.add(Workload.parse(name).createQuery(probe, deviations, index));
            }
            Measurement single = measureQueries(name, index, queries, 1);
            Measurement batched = measureQueries(name, index, queries, batchSize);
            List<Hits> answers = single.answers;
            if (!batched.answers.equals(answers)) {
                throw new IllegalStateException("the answers of workload " + name + " differ in batches");
            }
            reports.add(new WorkloadReport(
                    name,
                    single.millis,
                    batched.millis,
                    queries,
                    answers.stream().map(Hits::ids).toList()));
            // Counting from the end includes a distant probe.
            queries.reversed().stream()
                    .limit(checkedQueryCount)
                    .map(FullScan::new)
                    .forEach(scans::add);
            answers.reversed().stream().limit(checkedQueryCount).forEach(checkedAnswers::add);
        }
        if (!scans.isEmpty()) {
            input.readBlocks(SCAN_BLOCK_ROW_COUNT, block -> scans.forEach(scan -> scan.addRows(block)));
            if (!scans.stream().map(FullScan::getHits).toList().equals(checkedAnswers)) {
                throw new IllegalStateException("a checked answer differs from the full scan");
            }
            System.out.println(scans.size() + " answers equal the full scan");
        }
        if (reportFile != null) {
            ApiJson.MAPPER.writeValue(reportFile.toFile(), reports);
        }
        return 0;
    }

    private List<float[]> createProbes(RowGenerator generator) throws IOException {
        List<float[]> probes = new ArrayList<>();
        if (!files.isEmpty()) {
            VectorFiles.open(files.subList(1, 2)).readBlocks(1, block -> probes.add(block.getValues()));
            // Consecutive rows of a file are often similar, which would favour batches.
            int stride = Math.max(1, probes.size() / probeCount);
            return IntStream.range(0, Math.min(probeCount, probes.size()))
                    .mapToObj(index -> probes.get(index * stride))
                    .toList();
        }
        for (int probe = 0; probe < probeCount; probe++) {
            probes.add(new float[DIMENSION]);
            generator.generateProbe(probe, probe % 10 == 9 ? 2 : 1, probes.getLast());
        }
        return probes;
    }

    private static double computeDeviation(List<float[]> probes, int axis) {
        double mean = probes.stream().mapToDouble(probe -> probe[axis]).sum() / probes.size();
        return Math.sqrt(probes.stream()
                        .mapToDouble(probe -> Math.pow(probe[axis] - mean, 2))
                        .sum()
                / probes.size());
    }

    /** Prints the mean time per query and the percentiles of a batch in the last phase, and the work per query. */
    private static Measurement measureQueries(String name, BenchmarkIndex index, List<Query> queries, int batchSize)
            throws IOException {
        List<Hits> answers = new ArrayList<>();
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        double[] millis;
        long compileStartMillis;
        do {
            compileStartMillis = compiler.getTotalCompilationTime();
            millis = runPasses(index, queries, batchSize, answers);
        } while (compiler.getTotalCompilationTime() - compileStartMillis > MAX_COMPILE_MILLIS);
        int passCount = millis.length / Math.ceilDiv(queries.size(), batchSize);
        double meanMillis = Arrays.stream(millis).sum() / passCount / queries.size();
        System.out.printf(
                "%-8s batch %3d: %6.2f ms/query, p50 %6.2f, p99 %6.2f; %4d hits, %s%n",
                name,
                batchSize,
                meanMillis,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                answers.stream().mapToLong(hits -> hits.ids().length).sum() / queries.size(),
                index.describeWork(queries.size()));
        return new Measurement(meanMillis, answers);
    }

    /** Runs one phase, and returns the sorted milliseconds of its batches. */
    private static double[] runPasses(BenchmarkIndex index, List<Query> queries, int batchSize, List<Hits> answers)
            throws IOException {
        DoubleStream.Builder millis = DoubleStream.builder();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < MIN_PHASE_NANOS) {
            Arrays.stream(runPass(index, queries, batchSize, answers)).forEach(millis);
        }
        return millis.build().sorted().toArray();
    }

    /** Replaces the contents of {@code answers}, and returns the milliseconds of each batch. */
    private static double[] runPass(BenchmarkIndex index, List<Query> queries, int batchSize, List<Hits> answers)
            throws IOException {
        index.resetWork();
        answers.clear();
        double[] millis = new double[Math.ceilDiv(queries.size(), batchSize)];
        for (int batch = 0; batch < millis.length; batch++) {
            long startNanos = System.nanoTime();
            answers.addAll(index.searchQueries(
                    queries.subList(answers.size(), Math.min(queries.size(), answers.size() + batchSize))));
            millis[batch] = (System.nanoTime() - startNanos) / 1e6;
        }
        return millis;
    }

    private record Measurement(double millis, List<Hits> answers) {}

    record WorkloadReport(String workload, double singleMs, double batchMs, List<Query> queries, List<long[]> ids) {}
}
