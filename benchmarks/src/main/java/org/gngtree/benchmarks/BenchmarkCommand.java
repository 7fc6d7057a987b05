package org.gngtree.benchmarks;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.NodeRole;
import org.gngtree.api.QueryPlan;
import org.gngtree.benchmarks.load.ArrivalSchedule;
import org.gngtree.benchmarks.load.LoadContext;
import org.gngtree.benchmarks.load.LoadProfile;
import org.gngtree.benchmarks.load.OpenLoopRunner;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.RangeCalibrator;
import org.gngtree.benchmarks.load.ResultCache;
import org.gngtree.benchmarks.report.AnswerCheck;
import org.gngtree.benchmarks.report.BenchmarkReport;
import org.gngtree.benchmarks.report.MembershipReport;
import org.gngtree.benchmarks.report.QueryLog;
import org.gngtree.benchmarks.report.SummaryTable;
import org.gngtree.benchmarks.report.Window;
import org.gngtree.benchmarks.report.WindowReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The steps of every benchmark: calibrate, warm up, measure windows under load, check answers and report. */
abstract class BenchmarkCommand implements Callable<Integer> {
    @Mixin
    private final ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    private final DatasetOptions dataset = new DatasetOptions();

    @Mixin
    private final LoadOptions load = new LoadOptions();

    @Option(names = "--warm-up-seconds", description = "Time under load before the first window.")
    private double warmUpSeconds = 10;

    @Option(names = "--calibration-threads", description = "Concurrent queries while radius and box queries are sized.")
    private int calibrationThreadCount = 16;

    @Option(
            names = "--check-count",
            description = "Distinct queries to compare with a full scan after the last window.")
    private int checkCount = 200;

    @Option(
            names = "--cache-file",
            description = "File that keeps the calibrated queries and the scans' answers for later runs.")
    private @Nullable Path cacheFile;

    @Option(names = "--explain", description = "Ask for explanations, and report where the queries spend their time.")
    private boolean explain;

    @Option(names = "--query-plan", paramLabel = "JSON", description = "Plan of the queries, as in the HTTP API.")
    private @Nullable String queryPlanJson;

    @Option(names = "--query-log", description = "File for one JSON line per query.")
    private @Nullable Path queryLog;

    @Option(names = "--summary", description = "Print the main figures as 'name value' lines after the JSON object.")
    private boolean summary;

    /** Returns the expected total length of the windows, for which range queries are calibrated. */
    abstract double getPlannedSeconds();

    /** Runs while the load is running, and returns the windows to report. */
    abstract List<Window> measureWindows(ClusterApi api, String datasetName, OpenLoopRunner runner)
            throws IOException, InterruptedException;

    /** Runs between the end of the load and the scan. */
    void finishMeasurement() throws IOException, InterruptedException {}

    /** Runs after the scan, and adds the command's own results. */
    BenchmarkReport completeReport(ClusterApi api, BenchmarkReport report) {
        return report;
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        // The log is opened first so that an invalid path fails before the measurement.
        try (Writer logWriter = queryLog == null ? Writer.nullWriter() : Files.newBufferedWriter(queryLog)) {
            BenchmarkReport report = runBenchmark(logWriter);
            System.out.println(ApiJson.MAPPER.writeValueAsString(report));
            if (summary) {
                System.out.println(report.formatSummary());
            }
            System.err.println(SummaryTable.formatTable(report));
            List<String> problems = report.listProblems();
            problems.forEach(problem -> System.err.println("error: " + problem));
            return problems.isEmpty() ? 0 : 1;
        }
    }

    private BenchmarkReport runBenchmark(Writer logWriter) throws IOException, InterruptedException {
        LoadProfile profile = load.createProfile();
        QueryPlan plan = getQueryPlan();
        ClusterApi api = connection.createControlClient();
        DatasetStatus status = api.getDataset(dataset.getName());
        ClusterStatus clusterStatus = api.getClusterStatus();
        long workerCount = clusterStatus.nodes().stream()
                .filter(node -> node.role() == NodeRole.WORKER)
                .count();
        List<String> endpoints = connection.selectQueryEndpoints(api);
        DatasetOptions.GeneratedRows rows = dataset.identifyRows(api, status);
        LoadContext context = new LoadContext(
                profile, connection.createQueryClients(endpoints, profile.clientCount()), status.name(), rows);
        ResultCache cache = new ResultCache(rows.description());
        if (cacheFile != null) {
            cache.readFile(cacheFile);
        }
        // An invalid path fails here, before the calibration.
        saveCache(cache);

        printProgress("calibrating range queries");
        long calibrationStartNanos = System.nanoTime();
        RangeCalibrator calibrator = new RangeCalibrator(context, rows.generator(), cache, calibrationThreadCount);
        ArrivalSchedule schedule;
        try {
            schedule = new ArrivalSchedule(context, calibrator::calibrateQueries, warmUpSeconds + getPlannedSeconds());
        } finally {
            saveCache(cache);
        }
        double calibrationSeconds = (System.nanoTime() - calibrationStartNanos) / 1e9;
        printProgress("the calibration sent " + calibrator.getQueryCount() + " queries");

        OpenLoopRunner runner = OpenLoopRunner.startLoad(context, schedule);
        runner.setPlan(plan);
        if (explain) {
            runner.enableExplanations();
        }
        List<Window> windows;
        List<QueryOutcome> outcomes;
        MembershipReport membership;
        try (MembershipMonitor monitor = new MembershipMonitor(api, clusterStatus)) {
            monitor.startPolling();
            measureWindow("warm_up", warmUpSeconds, runner);
            windows = measureWindows(api, status.name(), runner);
            outcomes = runner.finishLoad();
            membership = monitor.createReport();
        }
        QueryLog.writeLog(logWriter, runner.getStartTime(), windows, outcomes);
        finishMeasurement();

        printProgress("comparing " + checkCount + " distinct queries with a full scan");
        Map<Long, Long> rowCounts = collectRowCounts(api, status);
        AnswerCheck answerCheck =
                AnswerCheck.checkAnswers(api, status.name(), rowCounts, cache, windows, outcomes, checkCount);
        saveCache(cache);
        printProgress("compared " + answerCheck.distinctQueryCount() + " distinct queries");
        Map<String, WindowReport> windowReports = new LinkedHashMap<>();
        windows.forEach(window -> windowReports.put(window.name(), WindowReport.summarizeWindow(window, outcomes)));
        return completeReport(
                api,
                new BenchmarkReport(
                        BenchmarkReport.FORMAT_VERSION,
                        status.name(),
                        status.rowCount(),
                        workerCount,
                        endpoints.size(),
                        profile,
                        calibrationSeconds,
                        schedule.getReusedRangeQueryCount(),
                        windowReports,
                        answerCheck,
                        membership,
                        null,
                        null));
    }

    private void saveCache(ResultCache cache) throws IOException {
        if (cacheFile != null) {
            cache.writeFile(cacheFile);
        }
    }

    final @Nullable QueryPlan getQueryPlan() {
        return queryPlanJson == null ? null : ApiJson.MAPPER.readValue(queryPlanJson, QueryPlan.class);
    }

    static Window measureWindow(String name, double seconds, OpenLoopRunner runner) throws InterruptedException {
        printProgress(name + " window: " + seconds + " s");
        long startNanos = runner.getElapsedNanos();
        long durationNanos = (long) (seconds * 1e9);
        Thread.sleep(Duration.ofNanos(durationNanos));
        return new Window(name, startNanos, startNanos + durationNanos);
    }

    static void printProgress(String message) {
        System.err.println(Instant.ofEpochMilli(System.currentTimeMillis()) + " " + message);
    }

    /** Returns the row count of each version since {@code initialStatus}, including those that are retired by now. */
    private static Map<Long, Long> collectRowCounts(ClusterApi api, DatasetStatus initialStatus) {
        Map<Long, Long> rowCounts = new LinkedHashMap<>();
        long initialVersion = initialStatus.versions().stream()
                .mapToLong(DatasetStatus.Version::version)
                .max()
                .orElse(0);
        for (BuildStatus build : api.listBuilds()) {
            if (build.dataset().equals(initialStatus.name())
                    && build.version() != null
                    && build.version() > initialVersion) {
                rowCounts.put(build.version(), build.rowCount());
            }
        }
        for (DatasetStatus listing : List.of(initialStatus, api.getDataset(initialStatus.name()))) {
            listing.versions().forEach(version -> rowCounts.put(version.version(), version.rowCount()));
        }
        return rowCounts;
    }
}
