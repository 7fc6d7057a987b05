package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.CommandResult.runInProcess;
import static org.gngtree.cli.QueryFiles.KNN_QUERY;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class LocalCommandsTest {
    @TempDir
    Path directory;

    private Path rows;

    @BeforeEach
    void generateRows() {
        rows = directory.resolve("rows.fbin");
        runInProcess(
                        "generate",
                        rows,
                        "--count",
                        5000,
                        "--distribution",
                        "uniform",
                        "--dimension",
                        QueryFiles.DIMENSION)
                .assertSuccess();
    }

    @Test
    void indexAnswersEqualTheScan() throws IOException {
        Path index = directory.resolve("index");
        Path queries = QueryFiles.writeMixedQueries(directory);

        JsonNode build = runInProcess("local", "build", rows, rows, "--output", index, "--leaf-size", 50, "--json")
                .parseJson();

        assertThat(build.propertyNames())
                .contains(
                        "tree_digest", "leaf_count", "mean_squared_distance", "construction_seconds", "total_seconds");
        assertThat(build.get("row_count").asLong()).isEqualTo(10_000);
        assertThat(runInProcess("local", "query", index, "--file", queries, "--threads", 2)
                        .parseHits())
                .hasSize(30)
                .noneMatch(hits -> hits.startsWith("[]"))
                .isEqualTo(runInProcess("local", "scan", rows, rows, "--file", queries)
                        .parseHits())
                .isEqualTo(runInProcess("local", "query", index, "--file", queries, "--batch-size", 1024)
                        .parseHits());
        runInProcess("local", "build", rows, "--output", index).assertFailure(index.toString());
    }

    @Test
    void answersHaveTheLabelsAndTheNamedAttributesOfTheirHits() throws IOException {
        Path index = directory.resolve("index");
        Path table = Files.writeString(
                directory.resolve("rows.csv"),
                "x,y,name,key,day\n0.5,0.5,a,1152921504606846977,2020-01-02\n9.5,9.5,b,7,2021-03-04\n1.5,1.5,c,,\n");
        Path queries = Files.writeString(directory.resolve("queries.jsonl"), """
                {"type": "knn", "vector": [2, 2], "k": 2, "attributes": ["key", "Day"]}
                {"type": "box", "lower": [9, 9], "upper": [10, 10]}
                """);
        String label = "--label-column=name";
        String key = "--attribute-column=key";
        String day = "--attribute-column=day";
        runInProcess("local", "build", table, label, key, day, "--output", index)
                .assertSuccess();

        for (CommandResult result : List.of(
                runInProcess("local", "query", index, "--file", queries),
                runInProcess("local", "scan", table, label, key, day, "--file", queries))) {
            assertThat(result.assertSuccess().out().lines())
                    .satisfiesExactly(
                            first -> assertThat(first)
                                    .contains(
                                            "\"labels\":[\"c\",\"a\"]",
                                            "\"key\":[null,1152921504606846977],\"Day\":[null,\"2020-01-02\"]"),
                            second -> assertThat(second)
                                    .contains("\"labels\":[\"b\"]")
                                    .doesNotContain("attributes"));
        }
        Files.writeString(queries, "{\"type\": \"knn\", \"vector\": [2, 2], \"k\": 2, \"attributes\": [\"absent\"]}");
        runInProcess("local", "query", index, "--file", queries).assertFailure("attribute 'absent' is unknown");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsQueriesWithByteOrderMarkCrlfAndBlankLines(String charset) throws IOException {
        List<String> expectedHits =
                scanQueries(KNN_QUERY + "\n" + KNN_QUERY + "\n").parseHits();
        Path file = Files.writeString(
                directory.resolve("saved.jsonl"),
                "\uFEFF\r\n" + KNN_QUERY + " \r\n\r\n\t" + KNN_QUERY,
                Charset.forName(charset));

        assertThat(runInProcess("local", "scan", rows, "--file", file).parseHits())
                .hasSize(2)
                .isEqualTo(expectedHits);
    }

    @Test
    void emptyQueryFileHasNoAnswers() throws IOException {
        assertThat(scanQueries("").parseHits()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"type": "knn", "vector": [0, 0, 0, 0]                  | malformed JSON
            type,vector                                             | malformed JSON
            [{"type": "knn"}]                                       | one JSON object
            {"type": "nearest"}                                     | knn, radius or box
            {"type": "knn", "vector": [0, 0, 0, 0]}                 | 'k'
            {"type": "knn", "vector": [0, 0, 0, 0], "k": 1.5}       | 'k'
            {"type": "knn", "vector": [0, 0, 0, 0], "count": 1}     | field 'count' is unknown
            {"type": "knn", "vector": [0, 0], "k": 1}               | dimension 2
            {"type": "knn", "vector": [0, 0, 0, null], "k": 1}      | vector[3]
            {"type": "radius", "vector": [0, 0, 0, 1e39], "radius": 1} | vector[3]
            """)
    void namesTheLineOfAnInvalidQuery(String query, String expectedMessage) throws IOException {
        CommandResult result = scanQueries(KNN_QUERY + "\r\n\r\n" + query + "\r\n" + KNN_QUERY);

        result.assertFailure("queries.jsonl line 3: ", expectedMessage);
        assertThat(result.out()).isEmpty();
    }

    @Test
    void refusesToTruncateAnAnswer() throws IOException {
        runInProcess("generate", rows, "--count", 1_000_001, "--distribution", "uniform", "--dimension", 1)
                .assertSuccess();

        scanQueries("{\"type\": \"box\", \"lower\": [-1], \"upper\": [1]}")
                .assertFailure("more than 1000000 hits", "after_id");
        assertThat(scanQueries(
                                "{\"type\": \"box\", \"lower\": [-1], \"upper\": [1], \"after_id\": 999998, \"limit\": 5}")
                        .parseHits())
                .containsExactly("[999999,1000000] null");
    }

    @Test
    void namesTheFileAndRowOfInvalidInput() throws IOException {
        byte[] bytes = Files.readAllBytes(rows);
        ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putFloat(8 + 4321 * QueryFiles.DIMENSION * Float.BYTES, Float.NaN);
        Path invalidRows = Files.write(directory.resolve("invalid.fbin"), bytes);
        Path index = directory.resolve("index");

        runInProcess("local", "build", rows, invalidRows, "--output", index)
                .assertFailure("invalid.fbin: row 4321 has NaN");
        runInProcess("local", "build", directory.resolve("absent.npy"), "--output", index)
                .assertFailure("absent.npy: no such file");
        assertThat(index).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2000", "2,000", "2_000", "2e3", "2k", "0.002M"})
    void acceptsCountNotations(String count) {
        assertThat(runInProcess("--json", "generate", rows, "--count", count)
                        .parseJson()
                        .get("row_count")
                        .asLong())
                .isEqualTo(2000);
    }

    @Test
    void firstRowSkipsGeneratedRows() throws IOException {
        Path lastRows = directory.resolve("last.fbin");

        runInProcess(
                        "generate",
                        lastRows,
                        "--first-row=4990",
                        "--count=10",
                        "--distribution=uniform",
                        "--dimension",
                        QueryFiles.DIMENSION)
                .assertSuccess();

        byte[] content = Files.readAllBytes(lastRows);
        byte[] values = Arrays.copyOfRange(content, 2 * Integer.BYTES, content.length);
        assertThat(values).hasSize(10 * QueryFiles.DIMENSION * Float.BYTES);
        assertThat(Files.readAllBytes(rows)).endsWith(values);
    }

    private CommandResult scanQueries(String text) throws IOException {
        return runInProcess(
                "local", "scan", rows, "--file", Files.writeString(directory.resolve("queries.jsonl"), text));
    }
}
