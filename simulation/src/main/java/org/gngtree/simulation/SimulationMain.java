package org.gngtree.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.gngtree.simulation.cluster.NodeFactory;

/** The command line of the simulation. */
public final class SimulationMain {
    private static final String USAGE = """
            Usage: simulation/run SEED                     runs one seed and prints its log
                   simulation/run FIRST LAST [THREADS]     runs a range of seeds, by default on all cores""";

    private SimulationMain() {}

    /** Exits with 1 if a seed fails, and with 2 for invalid arguments. */
    public static void main(String[] arguments) {
        if (arguments.length < 1
                || arguments.length > 3
                || !Arrays.stream(arguments).allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println(USAGE);
            System.exit(2);
        }
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        int threadCount =
                numbers.length == 3 ? numbers[2] : Runtime.getRuntime().availableProcessors();
        if (threadCount == 0 || (numbers.length > 1 && numbers[1] < numbers[0])) {
            System.err.println("LAST must be at least FIRST, and THREADS at least 1");
            System.exit(2);
        }
        List<SimulationResult> results =
                numbers.length == 1 ? runWithLog(numbers[0]) : runRange(numbers[0], numbers[1], threadCount);
        System.exit(printSummary(results) ? 0 : 1);
    }

    /** Runs {@code task} for each seed on {@code threadCount} threads, and returns the results in seed order. */
    static <T> List<T> runInParallel(LongStream seeds, int threadCount, LongFunction<T> task) {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            return seeds
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> task.apply(seed), executor))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private static List<SimulationResult> runWithLog(long seed) {
        SimulationResult result = Simulation.runSeed(seed, NodeFactory.PRODUCTION, System.out::println);
        System.out.println(result.describeOutcome());
        return List.of(result);
    }

    private static List<SimulationResult> runRange(long firstSeed, long lastSeed, int threadCount) {
        return runInParallel(LongStream.rangeClosed(firstSeed, lastSeed), threadCount, seed -> {
            SimulationResult result = Simulation.runSeed(seed, NodeFactory.PRODUCTION, null);
            System.out.println(result.describeOutcome());
            return result;
        });
    }

    /** Prints the sums of the counters, and returns whether all seeds passed. */
    private static boolean printSummary(List<SimulationResult> results) {
        SortedMap<String, Long> counters = new TreeMap<>();
        results.forEach(result -> result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum)));
        counters.forEach((name, count) -> System.out.printf(Locale.ROOT, "%,15d  %s%n", count, name));
        List<Long> failedSeeds = results.stream()
                .filter(result -> result.violation() != null)
                .map(SimulationResult::seed)
                .toList();
        System.out.println((results.size() - failedSeeds.size()) + " of " + results.size() + " seeds passed"
                + (failedSeeds.isEmpty() ? "" : "; failed: " + failedSeeds));
        return failedSeeds.isEmpty();
    }
}
