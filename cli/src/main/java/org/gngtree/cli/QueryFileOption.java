package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cli.query.QueryFile;
import picocli.CommandLine.Option;

/** The option that names a file of queries. */
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
final class QueryFileOption {
    @Option(
            names = "--file",
            required = true,
            paramLabel = "QUERIES.jsonl",
            description = "One JSON query per line; - reads standard input.")
    Path file;

    List<QueryFile.Line> readQueries() throws IOException {
        return QueryFile.readQueries(file);
    }
}
