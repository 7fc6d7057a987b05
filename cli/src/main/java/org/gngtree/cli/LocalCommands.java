package org.gngtree.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiJson;
import org.gngtree.api.DatasetSchema;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ProgressRowSource;
import org.gngtree.cli.query.FileRows;
import org.gngtree.cli.query.LocalQueries;
import org.gngtree.cli.query.QueryFile;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.local.LocalBuildResult;
import org.gngtree.core.local.LocalBuilder;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.formats.VectorFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "local",
        description = "Build and query in this process, without a cluster.",
        synopsisSubcommandLabel = "COMMAND")
final class LocalCommands {
    private static final String THREADS_DESCRIPTION = "Default: one per processor.";
    private static final int MAX_THREAD_COUNT = 4096;

    /** The {@link DatasetSchema} of an index. */
    private static final String SCHEMA_FILE = "schema.json";

    /** The vector columns of an index of release 0.4.0, as a JSON array, if its input had any. */
    private static final String COLUMN_NAMES_FILE = "column-names.json";

    private final Console console;

    private record BuildResult(@JsonUnwrapped LocalBuildResult result, double totalSeconds) {}

    LocalCommands(Console console) {
        this.console = console;
    }

    @Command(
            name = "build",
            description = "Build an index in a directory. It has the same tree as a cluster's.",
            footer = "The input may exceed the memory. DIR must be absent or empty, and not a mount point."
                    + " construction_seconds omits file I/O and kernel warm-up; total_seconds omits only the start of the"
                    + " JVM.")
    void buildIndex(
            @Parameters(arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES_DESCRIPTION)
                    List<String> files,
            @Mixin InputOptions input,
            @Option(names = "--output", required = true, paramLabel = "DIR", description = "The directory to create.")
                    Path outputDirectory,
            @Mixin TreeOptions tree,
            @Option(names = "--threads", paramLabel = "T", description = THREADS_DESCRIPTION) @Nullable
                    Integer threadCount)
            throws IOException {
        long startNanos = System.nanoTime();
        VectorFiles rows = input.openFiles(files, console);
        LocalBuildResult result = LocalBuilder.build(
                new FileRows(rows),
                new TreeParameters(tree.seed, tree.leafSize),
                outputDirectory,
                resolveThreadCount(threadCount),
                Runtime.getRuntime().maxMemory() / 2,
                Map.of(SCHEMA_FILE, ApiJson.MAPPER.writeValueAsBytes(rows.getSchema())));
        if (!rows.getSchema().vectorColumns().isEmpty()) {
            console.printMessage("schema: " + rows.getSchema().formatDescription());
        }
        console.printResult(new BuildResult(result, (System.nanoTime() - startNanos) / 1e9));
    }

    @Command(
            name = "query",
            description = "Answer queries from a local index.",
            footer = "Answers name version 1. The queries of a batch share its elapsed_seconds equally.")
    void queryIndex(
            @Parameters(paramLabel = "DIR", description = "The output of 'local build'.") Path indexDirectory,
            @Mixin QueryFileOption queryFile,
            @Option(names = "--threads", paramLabel = "T", description = THREADS_DESCRIPTION) @Nullable
                    Integer threadCount,
            @Option(
                            names = "--batch-size",
                            paramLabel = "N",
                            defaultValue = "1",
                            description =
                                    "The most kNN queries to search together; 1024 suits a print. Default: ${DEFAULT-VALUE}.")
                    int batchSize)
            throws IOException {
        if (batchSize < 1) {
            throw new IllegalArgumentException("--batch-size must be at least 1, got " + batchSize);
        }
        try (LocalIndex index = LocalIndex.open(indexDirectory)) {
            DatasetSchema schema = readSchema(indexDirectory, index.getDimension());
            List<QueryFile.Line> queries = queryFile.readQueries(SchemaSource.fromSchema(schema), console);
            LocalQueries.searchIndex(
                    index, schema, queries, resolveThreadCount(threadCount), batchSize, console::printJsonLine);
        }
    }

    @Command(name = "scan", description = "Answer queries by the reference full scan of vector files.")
    void scanFiles(
            @Parameters(arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES_DESCRIPTION)
                    List<String> files,
            @Mixin InputOptions input,
            @Mixin QueryFileOption queryFile)
            throws IOException {
        VectorFiles rows = input.openFiles(files, console);
        List<QueryFile.Line> queries = queryFile.readQueries(SchemaSource.fromSchema(rows.getSchema()), console);
        boolean needsColumns = queries.stream().anyMatch(line -> line.request().filter() != null);
        LocalQueries.scanRows(
                new ProgressRowSource(needsColumns ? new FileRows(rows) : rows, console, "scan"),
                new FileRows(rows),
                rows.getSchema(),
                queries,
                console::printJsonLine);
    }

    private static DatasetSchema readSchema(Path indexDirectory, int dimension) {
        Path schemaFile = indexDirectory.resolve(SCHEMA_FILE);
        if (Files.exists(schemaFile)) {
            return ApiJson.MAPPER.readValue(schemaFile, DatasetSchema.class);
        }
        Path namesFile = indexDirectory.resolve(COLUMN_NAMES_FILE);
        List<String> names =
                Files.exists(namesFile) ? List.of(ApiJson.MAPPER.readValue(namesFile, String[].class)) : List.of();
        return new DatasetSchema(dimension, names, null, List.of(), false);
    }

    private static int resolveThreadCount(@Nullable Integer requestedCount) {
        if (requestedCount == null) {
            return Runtime.getRuntime().availableProcessors();
        }
        if (requestedCount < 1 || requestedCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "--threads must be 1 to " + MAX_THREAD_COUNT + ", got " + requestedCount);
        }
        return requestedCount;
    }
}
