package org.gngtree.benchmarks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.LargeQueryClient;
import org.gngtree.benchmarks.load.OpenLoopRunner;
import org.gngtree.benchmarks.report.BenchmarkReport;
import org.gngtree.benchmarks.report.Window;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "large",
        description = "Measures the load's latency beside one client whose radius queries match much of the dataset.")
final class LargeCommand extends BenchmarkCommand {
    @Option(names = "--seconds", description = "Length of each window: idle, unpaged, paged and idle_again.")
    private double seconds = 30;

    @Option(names = "--match-share", description = "Fraction of the rows that the large query matches.")
    private double matchShare = 0.4;

    @Option(names = "--page-size", description = "The limit of each query in the paged window.")
    private int pageSize = 1_000_000;

    private final Map<String, LargeQueryClient.Summary> summaries = new LinkedHashMap<>();

    @Override
    double getPlannedSeconds() {
        if (!(matchShare > 0 && matchShare < 1)) {
            throw new IllegalArgumentException("--match-share must be above 0 and below 1, got " + matchShare);
        }
        return 4 * seconds;
    }

    @Override
    List<Window> measureWindows(ClusterApi api, String datasetName, OpenLoopRunner runner) throws InterruptedException {
        QueryRequest request =
                LargeQueryClient.createRequest(runner.getContext().probeSource(), matchShare);
        return List.of(
                measureWindow("idle", seconds, runner),
                measureLargeWindow("unpaged", request, runner),
                measureLargeWindow("paged", request.withPage(null, pageSize), runner),
                measureWindow("idle_again", seconds, runner));
    }

    @Override
    BenchmarkReport completeReport(ClusterApi api, BenchmarkReport report) {
        return report.withLargeQueries(summaries);
    }

    private Window measureLargeWindow(String name, QueryRequest request, OpenLoopRunner runner)
            throws InterruptedException {
        LargeQueryClient client = new LargeQueryClient(runner.getContext(), request);
        Window window = measureWindow(name, seconds, runner);
        summaries.put(name, client.finishQueries());
        return window;
    }
}
