package org.gngtree.benchmarks;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryPlan;
import org.gngtree.benchmarks.load.LoadProfile;
import org.gngtree.benchmarks.load.OpenLoopRunner;
import org.gngtree.benchmarks.report.Window;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sweep",
        description = "Measures one window for each k, each query plan and each rate, up to saturation.")
final class SweepCommand extends BenchmarkCommand {
    /** The cluster is saturated once the unanswered queries equal the arrivals of this many seconds, and a burst. */
    private static final double MAX_BACKLOG_SECONDS = 1;

    @Option(names = "--seconds", description = "Length of each window.")
    private double seconds = 20;

    @Option(names = "--k-values", split = ",", paramLabel = "K", description = "Windows 'k_K', at --rate.")
    private List<Integer> kValues = new ArrayList<>();

    @Option(
            names = "--compare-plan",
            paramLabel = "JSON",
            description = "Repeatable: windows 'plan_0', 'plan_1' and so on, at --rate.")
    private List<String> planJsons = new ArrayList<>();

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "RATE",
            description = "Ascending rates: windows 'rate_RATE', until one is saturated.")
    private List<Integer> rates = new ArrayList<>();

    /** Rates above --rate reuse the range queries, because calibrating for them would take longer than the sweep. */
    @Override
    double getPlannedSeconds() {
        int windowCount = kValues.size() + planJsons.size() + rates.size();
        if (windowCount == 0 || rates.stream().anyMatch(rate -> rate < 1)) {
            throw new IllegalArgumentException("sweep needs --k-values, --compare-plan or positive --rates");
        }
        return seconds * windowCount;
    }

    @Override
    List<Window> measureWindows(ClusterApi api, String datasetName, OpenLoopRunner runner) throws InterruptedException {
        LoadProfile profile = runner.getContext().profile();
        List<Window> windows = new ArrayList<>();
        for (int k : kValues) {
            runner.changeProfile(profile.withK(k));
            windows.add(measureWindow("k_" + k, seconds, runner));
        }
        runner.changeProfile(profile);
        for (int index = 0; index < planJsons.size(); index++) {
            runner.setPlan(ApiJson.MAPPER.readValue(planJsons.get(index), QueryPlan.class));
            windows.add(measureWindow("plan_" + index, seconds, runner));
        }
        runner.setPlan(getQueryPlan());
        for (int rate : rates) {
            runner.changeProfile(profile.withRate(rate));
            windows.add(measureWindow("rate_" + rate, seconds, runner));
            if (runner.getOutstandingQueryCount() > rate * MAX_BACKLOG_SECONDS + profile.burstSize()) {
                printProgress("saturated at " + rate + " queries/s");
                break;
            }
        }
        return windows;
    }
}
