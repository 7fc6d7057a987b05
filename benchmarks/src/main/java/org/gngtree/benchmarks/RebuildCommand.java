package org.gngtree.benchmarks;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.VerifyReport;
import org.gngtree.benchmarks.load.OpenLoopRunner;
import org.gngtree.benchmarks.report.BenchmarkReport;
import org.gngtree.benchmarks.report.RebuildReport;
import org.gngtree.benchmarks.report.Window;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rebuild",
        description = "Times a build under load, and measures query latency before, during and after it.")
final class RebuildCommand extends BenchmarkCommand {
    @Option(names = "--idle-seconds", description = "Length of the window before the submission.")
    private double idleSeconds = 30;

    @Option(names = "--after-seconds", description = "Length of the window after the switch to the new version.")
    private double afterSeconds = 30;

    @Option(
            names = "--expected-build-seconds",
            description = "Build time for which range queries are calibrated; a longer build reuses them.")
    private double expectedBuildSeconds = 120;

    @Option(
            names = "--build-timeout-seconds",
            description = "Time after which the benchmark stops waiting for the build.")
    private long buildTimeoutSeconds = 10_800;

    @Option(
            names = "--before-submit",
            paramLabel = "COMMAND",
            description = "Shell command to run just before the submission, such as one that drops the page caches.")
    private @Nullable String beforeSubmitCommand;

    @Option(
            names = "--after-load",
            paramLabel = "COMMAND",
            description =
                    "Shell command to run between the end of the load and the scan, such as one that reads I/O counters.")
    private @Nullable String afterLoadCommand;

    @Option(names = "--seed", description = "Seed of the build.")
    private @Nullable Long seed;

    @Option(names = "--partitions", description = "Partition count of the build.")
    private @Nullable Integer partitionCount;

    @Option(names = "--leaf-size", description = "Leaf size of the build.")
    private @Nullable Integer leafSize;

    @Option(names = "--plan", paramLabel = "JSON", description = "Execution plan of the build, as in the HTTP API.")
    private String planJson = "{}";

    @Option(names = "--verify", description = "Verify the new version after the load has stopped.")
    private boolean verify;

    private @Nullable RebuildReport rebuild;

    @Override
    double getPlannedSeconds() {
        return idleSeconds + expectedBuildSeconds + afterSeconds;
    }

    @Override
    List<Window> measureWindows(ClusterApi api, String datasetName, OpenLoopRunner runner)
            throws IOException, InterruptedException {
        Window idle = measureWindow("idle", idleSeconds, runner);
        if (beforeSubmitCommand != null) {
            runShellCommand(beforeSubmitCommand);
        }
        long startNanos = runner.getElapsedNanos();
        rebuild = new BuildTimer(api, Duration.ofSeconds(buildTimeoutSeconds), BenchmarkCommand::printProgress)
                .timeBuild(
                        datasetName,
                        new BuildRequest(
                                seed,
                                partitionCount,
                                leafSize,
                                ApiJson.MAPPER.readValue(planJson, ExecutionPlan.class)));
        long endNanos = runner.getElapsedNanos();
        // The two windows are adjacent, so that no query around the switch goes unreported.
        Window after = new Window(
                "after", endNanos, measureWindow("after", afterSeconds, runner).endNanos());
        return List.of(idle, new Window("build", startNanos, endNanos), after);
    }

    @Override
    void finishMeasurement() throws IOException, InterruptedException {
        if (afterLoadCommand != null) {
            runShellCommand(afterLoadCommand);
        }
    }

    @Override
    BenchmarkReport completeReport(ClusterApi api, BenchmarkReport report) {
        RebuildReport timed = Objects.requireNonNull(rebuild);
        if (!verify || timed.build().state() != BuildState.COMMITTED) {
            return report.withRebuild(timed);
        }
        printProgress("verifying version " + timed.build().version());
        long startNanos = System.nanoTime();
        try {
            VerifyReport result =
                    api.verifyVersion(report.dataset(), timed.build().version());
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            return report.withRebuild(new RebuildReport(timed.wallSeconds(), timed.build(), seconds, result, null));
        } catch (ApiException exception) {
            return report.withRebuild(
                    new RebuildReport(timed.wallSeconds(), timed.build(), null, null, exception.getMessage()));
        }
    }

    private static void runShellCommand(String command) throws IOException, InterruptedException {
        printProgress("running " + command);
        Process process = new ProcessBuilder("sh", "-c", command)
                .redirectErrorStream(true)
                .start();
        process.getOutputStream().close();
        process.getInputStream().transferTo(System.err);
        int exitCode = process.waitFor();
        if (exitCode != 0) {
            throw new IllegalArgumentException("the command '" + command + "' exited with code " + exitCode);
        }
    }
}
