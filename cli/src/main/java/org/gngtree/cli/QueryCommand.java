package org.gngtree.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.query.QueryFile;
import org.gngtree.client.GngTreeClient;
import org.gngtree.client.QueryBatches;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends the queries of a file to a cluster, in concurrent batches, and prints the answers in the file's order. */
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
            description = "The number of requests in flight. Default: ${DEFAULT-VALUE}.")
    int concurrency = QueryBatches.DEFAULT_CONCURRENCY;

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

    @Option(
            names = "--include-unindexed",
            description = "Also search the rows that were imported since the latest version.")
    boolean includesUnindexed;

    @Mixin
    ConnectionOptions connection;

    QueryCommand(Console console) {
        this.console = console;
    }

    abstract Answer sendQuery(ClusterApi client, QueryRequest request);

    /** Returns how many of {@code requests}, from {@code start}, to send as one batch of queries. */
    abstract int countBatchQueries(List<QueryRequest> requests, int start);

    @Override
    public Integer call() throws IOException {
        if (concurrency < 1) {
            throw new IllegalArgumentException("--concurrency must be at least 1, got " + concurrency);
        }
        try (GngTreeClient client = connection.createClient()) {
            List<QueryFile.Line> lines = queryFile.readQueries(SchemaSource.fromDataset(client, dataset), console);
            List<QueryRequest> requests = lines.stream()
                    .map(line ->
                            line.applyAction(request -> applyVersionOptions(applyDefaults(applyMinRevision(request)))))
                    .toList();
            List<Batch> batches = new ArrayList<>();
            for (int start = 0, end; start < lines.size(); start = end) {
                end = start + countBatchQueries(requests, start);
                batches.add(new Batch(lines.subList(start, end), requests.subList(start, end)));
            }
            batches.stream()
                    .gather(Gatherers.mapConcurrent(concurrency, batch -> sendBatch(client, batch)))
                    .forEachOrdered(answers -> answers.forEachOrdered(console::printJsonLine));
        }
        return CommandLine.ExitCode.OK;
    }

    /** The queries of an invalid batch are sent singly as the stream is read, so that the answers before the invalid line are printed. */
    private Stream<Answer> sendBatch(ClusterApi client, Batch batch) {
        Stream<Answer> singleAnswers = IntStream.range(0, batch.lines.size())
                .mapToObj(
                        index -> batch.lines.get(index).applyAction(_ -> sendQuery(client, batch.requests.get(index))));
        if (batch.lines.size() == 1) {
            return Stream.of(singleAnswers.findFirst().orElseThrow());
        }
        try {
            return QueryBatches.sendBatch(client, dataset, batch.requests).stream();
        } catch (ApiException error) {
            if (error.getCode().isRetryable()) {
                throw new CommandFailure(batch.lines.getFirst().location(), error);
            }
            return singleAnswers;
        }
    }

    private QueryRequest applyDefaults(QueryRequest request) {
        return request.withAttributes(request.attributes() == null ? attributes : request.attributes())
                .withCaseId(request.caseId() == null ? caseId : request.caseId())
                .withIncludeUnindexed(Objects.requireNonNullElse(request.includeUnindexed(), includesUnindexed));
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

    private record Batch(List<QueryFile.Line> lines, List<QueryRequest> requests) {}

    @Command(
            name = "query",
            description = "Answer queries from the index, one JSON answer per line.",
            footer = "Answers keep the order of the file. Consecutive kNN queries that differ only in their vector form"
                    + " batches. Without --version, answers can name different versions if a build commits meanwhile. If"
                    + " the cluster refuses a query, the output ends with the answers before it.")
    static final class Search extends QueryCommand {
        Search(Console console) {
            super(console);
        }

        @Override
        Answer sendQuery(ClusterApi client, QueryRequest request) {
            return client.runQuery(dataset, request);
        }

        @Override
        int countBatchQueries(List<QueryRequest> requests, int start) {
            return QueryBatches.countBatchQueries(requests, start);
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

        @Override
        int countBatchQueries(List<QueryRequest> requests, int start) {
            return 1;
        }
    }
}
