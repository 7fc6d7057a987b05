package org.gngtree.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gngtree.api.ApiJson;
import org.gngtree.benchmarks.report.QueryLog;
import org.gngtree.benchmarks.report.Window;
import org.gngtree.benchmarks.report.WindowReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "window",
        description = "Reports an interval of a query log, such as the time in which a worker was down.")
final class WindowCommand implements Callable<Integer> {
    @Option(names = "--query-log", required = true, description = "The file that another command's --query-log wrote.")
    private Path queryLog = Path.of("");

    @Option(names = "--from", required = true, paramLabel = "UNIX_SECONDS", description = "Start of the interval.")
    private double startUnixSeconds;

    @Option(names = "--seconds", description = "Length of the interval.")
    private double seconds = 30;

    @Override
    public Integer call() throws IOException {
        Window window =
                new Window("interval", (long) (startUnixSeconds * 1e9), (long) ((startUnixSeconds + seconds) * 1e9));
        WindowReport report = WindowReport.summarizeWindow(window, QueryLog.readLog(queryLog));
        if (report.all().queryCount() == 0) {
            throw new IllegalArgumentException(
                    "%s has no query in the %s s from Unix time %.0f".formatted(queryLog, seconds, startUnixSeconds));
        }
        System.out.println(ApiJson.MAPPER.writeValueAsString(report));
        return 0;
    }
}
