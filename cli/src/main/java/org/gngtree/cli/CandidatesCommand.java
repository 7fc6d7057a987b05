package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends all vectors of a file in one request, and prints the ranked groups. */
@Command(name = "candidates", description = "Rank groups of rows, such as persons, by the votes of a file's vectors.")
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
final class CandidatesCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String dataset;

    @Option(names = "--file", required = true, paramLabel = "PRINT", description = "A vector file.")
    Path file;

    @Option(
            names = "--group-by",
            required = true,
            paramLabel = "C",
            description = "The attribute that identifies a candidate, or label. Repeatable.")
    List<String> groupColumns;

    @Option(names = "--k", paramLabel = "K", description = "The nearest rows for which each vector votes. Default: 1.")
    @Nullable
    Integer k;

    @Option(names = "--filter", paramLabel = "JSON", description = "The conditions that a row must meet.")
    @Nullable
    String filter;

    @Option(names = "--max-distance", paramLabel = "D", description = "The largest distance of a row that gets a vote.")
    @Nullable
    Double maxDistance;

    @Option(names = "--limit", paramLabel = "N", description = "The number of candidates. Default: 20.")
    @Nullable
    Integer limit;

    @Option(names = "--include-matches", description = "List each candidate's pairs of vector index and row id.")
    boolean includesMatches;

    @Option(names = "--case-id", paramLabel = "TEXT", description = "The case to record in the audit log.")
    @Nullable
    String caseId;

    @Option(names = "--version", paramLabel = "V", description = "The version to search. Default: the latest.")
    @Nullable
    Long version;

    @Option(names = "--min-version", paramLabel = "V", description = "The oldest version that may answer.")
    @Nullable
    Long minVersion;

    @Option(names = "--min-revision", paramLabel = "R", description = "The oldest revision that may answer.")
    @Nullable
    Long minRevision;

    @Option(
            names = "--include-unindexed",
            description = "Also search the rows that were imported since the latest version.")
    boolean includesUnindexed;

    @Mixin
    ProbeFileOptions probeOptions;

    @Mixin
    ConnectionOptions connection;

    CandidatesCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        try (GngTreeClient client = connection.createClient()) {
            float[][] vectors = probeOptions.readVectors(file, SchemaSource.fromDataset(client, dataset), console);
            GroupBy groupBy = groupColumns.size() == 1
                    ? GroupBy.fromColumn(groupColumns.getFirst())
                    : GroupBy.fromColumns(groupColumns);
            CandidatesRequest request = CandidatesRequest.createBuilder(vectors, groupBy)
                    .setK(k)
                    .setFilter(Filter.fromOptionalJson(filter))
                    .setMaxDistance(maxDistance)
                    .setLimit(limit)
                    .setIncludeMatches(includesMatches)
                    .setCaseId(caseId)
                    .setVersion(version)
                    .setMinVersion(minVersion)
                    .setMinRevision(minRevision)
                    .setIncludeUnindexed(includesUnindexed)
                    .build();
            console.printResult(client.findCandidates(dataset, request));
        }
        return CommandLine.ExitCode.OK;
    }
}
