package org.gngtree.cli;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.gngtree.api.Answer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends the queries of a file to a cluster, several at a time, and prints the answers in the file's order. */
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
abstract sealed class QueryCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String dataset;

    @Mixin
    QueryFileOption queryFile;

    @Option(
            names = "--version",
            paramLabel = "V",
            description = "The version for queries that name none. Default: the latest.")
    @Nullable
    Long version;

    @Option(
            names = "--min-version",
            paramLabel = "V",
            description = "The oldest version that may answer queries that name none.")
    @Nullable
    Long minVersion;

    @Option(
            names = "--min-revision",
            paramLabel = "R",
            description = "The oldest revision of the dataset that may answer.")
    @Nullable
    Long minRevision;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "The number of queries in flight. Default: ${DEFAULT-VALUE}.")
    int concurrency = 4;

    @Option(
            names = "--attribute",
            paramLabel = "C",
            description = "An attribute whose value comes with each hit of queries that name none. Repeatable.")
    @Nullable
    List<String> attributes;

    @Option(
            names = "--case-id",
            paramLabel = "TEXT",
            description = "The case to record in the audit log for queries that name none.")
    @Nullable
    String caseId;

    @Mixin
    ConnectionOptions connection;

    QueryCommand(Console console) {
        this.console = console;
    }

    abstract Answer sendQuery(ClusterApi client, QueryRequest request);

    @Override
    public Integer call() throws IOException {
        if (concurrency < 1) {
            throw new IllegalArgumentException("--concurrency must be at least 1, got " + concurrency);
        }
        try (GngTreeClient client = connection.createClient()) {
            queryFile.readQueries(() -> client.getDataset(dataset).getSchema(), console).stream()
                    .gather(Gatherers.mapConcurrent(
                            concurrency,
                            line -> line.applyAction(request ->
                                    sendQuery(client, applyVersionOptions(applyDefaults(applyMinRevision(request)))))))
                    .forEachOrdered(console::printJsonLine);
        }
        return CommandLine.ExitCode.OK;
    }

    private QueryRequest applyDefaults(QueryRequest request) {
        return request.withAttributes(request.attributes() == null ? attributes : request.attributes())
                .withCaseId(request.caseId() == null ? caseId : request.caseId());
    }

    private QueryRequest applyMinRevision(QueryRequest request) {
        return minRevision == null
                ? request
                : request.withMinRevision(
                        Math.max(minRevision, Objects.requireNonNullElse(request.minRevision(), minRevision)));
    }

    private QueryRequest applyVersionOptions(QueryRequest request) {
        Long lineMinVersion = request.minVersion();
        if (request.version() != null) {
            return request;
        }
        if (lineMinVersion == null) {
            return request.withVersion(version).withMinVersion(minVersion);
        }
        if (version == null) {
            return request.withMinVersion(
                    Math.max(lineMinVersion, Objects.requireNonNullElse(minVersion, lineMinVersion)));
        }
        if (version < lineMinVersion) {
            throw new IllegalArgumentException("min_version " + lineMinVersion + " exceeds --version " + version);
        }
        return request.withVersion(version).withMinVersion(minVersion);
    }

    @Command(name = "query", description = "Answer queries from the index, one JSON answer per line.")
    static final class Search extends QueryCommand {
        Search(Console console) {
            super(console);
        }

        @Override
        Answer sendQuery(ClusterApi client, QueryRequest request) {
            return client.runQuery(dataset, request);
        }
    }

    @Command(name = "scan", description = "Answer queries by a full scan of a version's input, without the index.")
    static final class Scan extends QueryCommand {
        Scan(Console console) {
            super(console);
        }

        @Override
        Answer sendQuery(ClusterApi client, QueryRequest request) {
            return client.runScan(dataset, request);
        }
    }
}
