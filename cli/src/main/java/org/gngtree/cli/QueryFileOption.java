package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.gngtree.api.Filter;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.query.QueryFile;
import org.gngtree.formats.VectorFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The option that names a file of queries. */
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
final class QueryFileOption {
    @Option(
            names = "--file",
            required = true,
            paramLabel = "QUERIES",
            description = {
                "One JSON query of the HTTP API per line (- reads standard input) or, with --k, a vector file."
                        + " UTF-8, UTF-16 and blank lines are accepted. The whole file is parsed before the first query runs."
                        + " Examples:",
                "{\"type\": \"knn\", \"vector\": [0.1, 0.2], \"k\": 10}",
                "{\"type\": \"radius\", \"vector\": [0.1, 0.2], \"radius\": 0.5}",
                "{\"type\": \"box\", \"lower\": [0, 0], \"upper\": [1, 1]}"
            })
    Path file;

    @Option(
            names = "--k",
            paramLabel = "K",
            description = "Read --file as a vector file, and find each row's K nearest neighbours.")
    @Nullable
    Integer k;

    @Option(
            names = "--filter",
            paramLabel = "JSON",
            description = "The conditions that a hit must meet. The queries must have no filter of their own.")
    @Nullable
    String filterText;

    @Mixin
    ProbeFileOptions probeOptions;

    List<QueryFile.Line> readQueries(SchemaSource schemaSource, Console console) throws IOException {
        Filter filter = Filter.fromOptionalJson(filterText);
        List<QueryFile.Line> lines = readLines(schemaSource, console);
        return filter == null
                ? lines
                : lines.stream().map(line -> line.withFilter(filter)).toList();
    }

    private List<QueryFile.Line> readLines(SchemaSource schemaSource, Console console) throws IOException {
        Optional<VectorFormat> format = VectorFormat.findFormat(file.toString());
        if (k != null) {
            return QueryFile.createKnnQueries(file, probeOptions.readVectors(file, schemaSource, console), k);
        }
        if (probeOptions.normalizes) {
            throw new IllegalArgumentException("--query-normalize requires --k and a vector file");
        }
        if (VectorFormat.isVectorFile(file.toString()) && !format.equals(Optional.of(VectorFormat.JSON_LINES))) {
            throw new IllegalArgumentException(file + " is a vector file, so --k must give the number of neighbours");
        }
        return QueryFile.readQueries(file);
    }
}
