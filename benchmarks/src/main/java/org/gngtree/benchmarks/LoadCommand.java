package org.gngtree.benchmarks;

import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.benchmarks.load.OpenLoopRunner;
import org.gngtree.benchmarks.report.Window;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Measures query latency under an open-loop load, by default the standard load.")
final class LoadCommand extends BenchmarkCommand {
    @Option(names = "--seconds", description = "Length of the measured window.")
    private double seconds = 60;

    @Override
    double getPlannedSeconds() {
        return seconds;
    }

    @Override
    List<Window> measureWindows(ClusterApi api, String datasetName, OpenLoopRunner runner) throws InterruptedException {
        return List.of(measureWindow("load", seconds, runner));
    }
}
