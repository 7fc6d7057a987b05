package org.gngtree.system.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.gngtree.system.check.AvailabilityWindow;
import org.gngtree.system.check.CheckOptions;
import org.gngtree.system.check.DigestOracle;
import org.gngtree.system.check.FileListing;
import org.gngtree.system.check.HistoryChecker;
import org.gngtree.system.check.Report;
import org.gngtree.system.history.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a recorded history. */
@Command(
        name = "check",
        description = "Prints the cases and violations of each property. "
                + "Exits with 1 on a violation, or if a property has too few cases.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "HISTORY", description = "The file that record wrote.")
    Path historyFile = Path.of("");

    @Option(
            names = "--available",
            paramLabel = "START:END[:URL,...]",
            description = "Unix seconds between which each query must succeed on some endpoint, "
                    + "and each attempt on the listed endpoints. Repeatable.")
    List<String> windows = new ArrayList<>();

    @Option(
            names = "--allow-leader-loss",
            description =
                    "Coordinators failed, so a query with include_unindexed may find no leader inside --available.")
    boolean allowLeaderLoss;

    @Option(
            names = "--listing",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Output of sha256sum for a node's blobs directory, from any nodes and times.")
    List<Path> listingFiles = new ArrayList<>();

    @Option(names = "--allow-failed-builds", description = "The faults destroyed every replica of some input.")
    boolean allowFailedBuilds;

    @Option(names = "--allow-damaged-files", description = "The faults destroyed every replica of some file.")
    boolean allowDamagedFiles;

    @Override
    public Integer call() throws IOException {
        List<FileListing> listings = new ArrayList<>();
        for (Path file : listingFiles) {
            listings.add(FileListing.read(file));
        }
        CheckOptions options = new CheckOptions(
                windows.stream().map(this::parseWindow).toList(), listings, allowFailedBuilds, allowDamagedFiles);
        Report report = HistoryChecker.checkHistory(History.read(historyFile), options, DigestOracle::runLocalBuild);
        System.out.println(report.formatText());
        return report.hasPassed() ? 0 : 1;
    }

    private AvailabilityWindow parseWindow(String text) {
        String[] fields = text.split(":", 3);
        if (fields.length < 2) {
            throw new IllegalArgumentException("--available must be START:END[:URL,...], got " + text);
        }
        Set<String> endpoints = fields.length == 3 ? Set.copyOf(List.of(fields[2].split(",", -1))) : Set.of();
        return new AvailabilityWindow(parseMicros(fields[0]), parseMicros(fields[1]), endpoints, allowLeaderLoss);
    }

    private static long parseMicros(String seconds) {
        return Math.round(Double.parseDouble(seconds) * 1e6);
    }
}
