package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;

/** Runs a fixed subset of the seeds, and checks that a seed determines its execution. */
class SimulationTest {
    private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Test
    void fixedSeedsPassEveryCheck() {
        List<SimulationResult> results = runSeeds(LongStream.rangeClosed(1, 60));

        assertThat(results.stream().filter(result -> result.violation() != null))
                .extracting(SimulationResult::describeOutcome)
                .isEmpty();
        assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()))
                .contains(
                        "answers checked",
                        "labelled answers checked",
                        "filtered answers checked",
                        "answers with unindexed rows checked",
                        "imports with attributes",
                        "candidate lists checked",
                        "file removals",
                        "scheduled builds",
                        "digests checked",
                        "digests of builds from row files checked",
                        "replacements of row files",
                        "fault in phase shards",
                        "fault in phase import");
    }

    /** Parallel runs contend for the locks of shared libraries, and the log must not change the execution either. */
    @Test
    void seedGivesTheSameTraceAloneInParallelAndWithALog() {
        List<SimulationResult> parallelResults = runSeeds(LongStream.of(101, 102, 101, 102));
        List<String> firstLog = new ArrayList<>();
        List<String> secondLog = new ArrayList<>();

        assertThat(Simulation.runSeed(101, NodeFactory.PRODUCTION, firstLog::add))
                .isEqualTo(Simulation.runSeed(101, NodeFactory.PRODUCTION, secondLog::add))
                .isEqualTo(parallelResults.get(0))
                .isEqualTo(parallelResults.get(2));
        assertThat(firstLog).isNotEmpty().isEqualTo(secondLog);
        assertThat(parallelResults.get(1)).isEqualTo(parallelResults.get(3));
        assertThat(parallelResults.get(1).traceHash())
                .isNotEqualTo(parallelResults.get(0).traceHash());
    }

    /** Another JVM has other identity hashes, another iteration order of {@code Set.of}, and no loaded classes. */
    @Test
    void seedGivesTheSameTraceInAnotherJvm() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/java.lang=ALL-UNNAMED",
                        "--add-opens=java.base/java.util.concurrent.locks=ALL-UNNAMED",
                        "-classpath",
                        System.getProperty("java.class.path"),
                        SimulationMain.class.getName(),
                        "201",
                        "204",
                        "4")
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output)
                .contains(runSeeds(LongStream.rangeClosed(201, 204)).stream()
                        .map(SimulationResult::describeOutcome)
                        .toList());
    }

    private static List<SimulationResult> runSeeds(LongStream seeds) {
        return SimulationMain.runInParallel(
                seeds, THREAD_COUNT, seed -> Simulation.runSeed(seed, NodeFactory.PRODUCTION, null));
    }
}
