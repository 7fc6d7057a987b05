package org.gngtree.benchmarks.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gngtree.benchmarks.report.TestOutcomes.MILLISECOND;
import static org.gngtree.benchmarks.report.TestOutcomes.createAnswered;
import static org.gngtree.benchmarks.report.TestOutcomes.createFailed;

import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.junit.jupiter.api.Test;

class WindowReportTest {
    private static final Window WINDOW = new Window("build", 1000 * MILLISECOND, 2000 * MILLISECOND);

    @Test
    void percentilesCountFromTheIntendedSendTime() {
        List<QueryOutcome> outcomes = IntStream.rangeClosed(1, 100)
                .mapToObj(latency -> createAnswered(QueryType.KNN, ProbeKind.ORDINARY, 1500, latency, 1))
                .toList();
        WindowReport report = WindowReport.summarizeWindow(WINDOW, outcomes);

        assertThat(report.all().p50Ms()).isCloseTo(50, withinPercentage(0.1));
        assertThat(report.all().p99Ms()).isCloseTo(99, withinPercentage(0.1));
        assertThat(report.all().maxMs()).isCloseTo(100, withinPercentage(0.1));
        assertThat(report.sendDelayP99Ms()).isEqualTo(1);
    }

    @Test
    void queriesBelongToTheWindowOfTheirIntendedTimeAndErrorsKeepTheirLatency() {
        WindowReport report = WindowReport.summarizeWindow(
                WINDOW,
                List.of(
                        createAnswered(QueryType.KNN, ProbeKind.ORDINARY, 999, 500, 1),
                        createAnswered(QueryType.RADIUS, ProbeKind.REPEATED, 1000, 10, 1),
                        createAnswered(QueryType.KNN, ProbeKind.BURST, 1500, 10, 2),
                        createFailed(1999, 30_000),
                        createAnswered(QueryType.CUBE, ProbeKind.DISTANT, 2000, 10, 2)));

        assertThat(report.all().queryCount()).isEqualTo(3);
        assertThat(report.all().errorCount()).isEqualTo(1);
        assertThat(report.all().p99Ms()).isCloseTo(30_000, withinPercentage(0.1));
        assertThat(report.all().meanHitCount()).isEqualTo(2);
        assertThat(report.errorCounts()).isEqualTo(Map.of("unavailable", 1));
        assertThat(report.versionCounts()).isEqualTo(Map.of(1L, 1, 2L, 1));
        Map<String, Integer> groupSizes = new HashMap<>();
        report.groups().forEach((name, group) -> groupSizes.put(name, group.queryCount()));
        assertThat(groupSizes)
                .isEqualTo(Map.of(
                        "knn", 2, "single_knn", 1, "radius", 1, "repeated", 1, "unique", 2, "ordinary", 1, "burst", 1));
    }

    @Test
    void emptyWindowHasZeroFigures() {
        assertThat(WindowReport.summarizeWindow(WINDOW, List.of()).all())
                .isEqualTo(new LatencySummary(0, 0, 0, 0, 0, 0, 0, 0, 0));
    }

    @Test
    void logHasOneLineForEachQueryInsideOrOutsideWindows() throws IOException {
        StringWriter log = new StringWriter();
        QueryLog.writeLog(
                log,
                Instant.EPOCH,
                List.of(WINDOW),
                List.of(createAnswered(QueryType.CUBE, ProbeKind.DISTANT, 500, 10, 1), createFailed(1500, 20)));

        assertThat(log.toString().lines())
                .satisfiesExactly(
                        line -> assertThat(line)
                                .contains("\"type\":\"cube\"", "\"latency_ms\":10.0")
                                .doesNotContain("window"),
                        line -> assertThat(line).contains("\"window\":\"build\"", "\"code\":\"unavailable\""));
    }
}
