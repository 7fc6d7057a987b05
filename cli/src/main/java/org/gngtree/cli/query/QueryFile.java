package org.gngtree.cli.query;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.server.config.JsonErrors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * The queries of a JSON Lines file. The whole file is parsed first, so a syntax error is reported before any answer.
 * The JSON parser itself accepts byte order marks, UTF-16, CRLF and blank lines.
 */
public final class QueryFile {

    private static final String STANDARD_INPUT = "-";
    private static final ObjectReader READER =
            ApiJson.MAPPER.readerFor(QueryRequest.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private QueryFile() {}

    /** A query and its origin, such as {@code queries.jsonl line 3}. */
    public record Line(String location, QueryRequest request) {
        /** Returns this query with {@code filter}, or fails if it has one, which would be ignored. */
        public Line withFilter(Filter filter) {
            if (request.filter() != null) {
                throw new CommandFailure(location + ": the query has a 'filter', so --filter cannot apply");
            }
            return new Line(location, request.withFilter(filter));
        }

        /** Applies {@code action} to the query, and names this line if the query is refused or fails. */
        public <T> T applyAction(Function<QueryRequest, T> action) {
            try {
                return action.apply(request);
            } catch (ApiException | IllegalArgumentException exception) {
                throw new CommandFailure(location, exception);
            }
        }
    }

    /** Reads {@code file}, or standard input if its name is {@code -}. */
    public static List<Line> readQueries(Path file) throws IOException {
        if (file.toString().equals(STANDARD_INPUT)) {
            return parseQueries("standard input", System.in);
        }
        if (Files.isDirectory(file)) {
            throw new CommandFailure(file + " is a directory, not a JSON Lines file");
        }
        try (InputStream input = Files.newInputStream(file)) {
            return parseQueries(file.toString(), input);
        }
    }

    /** Returns one kNN query for each of the {@code vectors} of {@code file}. */
    public static List<Line> createKnnQueries(Path file, float[][] vectors, int k) {
        List<Line> lines = new ArrayList<>();
        for (float[] vector : vectors) {
            lines.add(new Line(file + " row " + lines.size(), QueryRequest.createKnn(vector, k)));
        }
        return lines;
    }

    private static List<Line> parseQueries(String name, InputStream input) {
        List<Line> lines = new ArrayList<>();
        try (JsonParser parser = READER.createParser(input)) {
            while (advanceToQuery(name, parser)) {
                String location =
                        name + " line " + parser.currentTokenLocation().getLineNr();
                if (parser.currentToken() != JsonToken.START_OBJECT) {
                    throw new CommandFailure(
                            location + ": each line must be one JSON object, without an enclosing array");
                }
                try {
                    lines.add(new Line(location, READER.readValue(parser)));
                } catch (JacksonException exception) {
                    throw new CommandFailure(location + ": " + JsonErrors.describeError(exception));
                }
            }
        }
        return lines;
    }

    private static boolean advanceToQuery(String name, JsonParser parser) {
        try {
            return parser.nextToken() != null;
        } catch (JacksonException exception) {
            throw new CommandFailure(name + " line " + parser.currentLocation().getLineNr() + ": "
                    + JsonErrors.describeError(exception));
        }
    }
}
