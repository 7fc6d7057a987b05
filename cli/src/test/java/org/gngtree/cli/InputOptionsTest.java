package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gngtree.cli.CommandResult.runInProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The option that a refusal names resolves it, and query files are read like the rows that they search. */
class InputOptionsTest {
    private static final Path ANGULAR_FILE = Path.of("../formats/src/test/resources/samples/angular.hdf5");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "'\"a;1.5;2.5/b;3.5;4.5/c 12\";5.5;6.5/d;7.5;8.5', --quotes=false, 4",
        "a;1700000001/b;1700000002.5, --allow-rounding, 2",
        "a;7;0.5/b;9;1.5, --allow-integer-columns, 2"
    })
    void namedOptionResolvesRefusal(String lines, String option, int expectedRowCount) throws IOException {
        Path file = writeFile("a.csv", lines.replace('/', '\n'));
        Path index = directory.resolve("index");

        runInProcess("local", "build", file, "--label-column=1", "--header=false", "--output", index)
                .assertFailure(option);
        JsonNode result = runInProcess(
                        "local",
                        "build",
                        option,
                        file,
                        "--label-column=1",
                        "--header=false",
                        "--output",
                        index,
                        "--json")
                .parseJson();
        assertThat(result.get("row_count").asInt()).isEqualTo(expectedRowCount);
    }

    /** The rows are (30, 40, 0, 0), which has the direction of the query, and (0, 0, 0, 0.5), which is nearer. */
    @Test
    void normalizedRowsAreOrderedByAngle() throws IOException {
        String queries = "--file=" + writeFile("queries.csv", "3,4,0,0\n");

        runInProcess("local", "scan", ANGULAR_FILE, queries, "--k=1").assertFailure("--normalize");
        assertNearestRow(1, 25.25, "local", "scan", "--normalize=false", ANGULAR_FILE, queries, "--k=1");
        assertNearestRow(0, 16, "local", "scan", "--normalize", ANGULAR_FILE, queries, "--k=1");
        assertNearestRow(0, 0, "local", "scan", "--normalize", ANGULAR_FILE, queries, "--k=1", "--query-normalize");
        assertThat(runInProcess("local", "scan", "--normalize", ANGULAR_FILE, "--file", ANGULAR_FILE, "--k=1")
                        .parseHits())
                .hasSize(3);
    }

    @Test
    void queryColumnsFollowTheOrderOfTheRows() throws IOException {
        Path rows = writeFile("rows.csv", "x,y\n1.5,5.5\n5.5,1.5\n");
        Path queries = writeFile("queries.csv", "y,x\n5.5,1.5\n");
        Path index = directory.resolve("index");
        runInProcess("local", "build", rows, "--output", index).assertSuccess();

        assertNearestRow(0, 0, "local", "scan", rows, "--file", queries, "--k=1");
        assertNearestRow(0, 0, "local", "query", index, "--file", queries, "--k=1");
    }

    @Test
    void numericNamesOfTheRowsSelectTheHeaderOfQueries() throws IOException {
        Path rows = writeFile("rows.csv", "440.5,550.5\n5.5,1.5\n1.5,5.5\n");
        Path queries = writeFile("queries.csv", "550.5,440.5\n5.5,1.5\n");

        assertNearestRow(1, 0, "local", "scan", rows, "--header=true", "--file", queries, "--k=1");
    }

    @Test
    void numericNamesOutsideTheQueryColumnsAreNoHeader() throws IOException {
        Path rows = writeFile("rows.csv", "0,1,2\n5.5,1.5,2.5\n0.5,1.5,0.5\n");
        String queries = "--file=" + writeFile("queries.csv", "0,1,2,0.5,1.5,0.5\n");

        assertNearestRow(1, 0, "local", "scan", rows, "--header=true", queries, "--query-column=4,5,6", "--k=1");
    }

    @Test
    void namesOfTheRowsSelectTheHeaderOfQueries() throws IOException {
        Path queries = writeFile("queries.csv", "Colour,Size\nhue,length\n5.5,1.5\n");

        assertNearestRow(
                0,
                0,
                "local",
                "scan",
                writeFile("named.csv", "length,hue\n1.5,5.5\n5.5,1.5\n"),
                "--file",
                queries,
                "--k=1");
        runInProcess("local", "scan", writeFile("unnamed.csv", "1.5,5.5\n"), "--file", queries, "--k=1")
                .assertFailure("can both be the header", "--query-column");
    }

    @ParameterizedTest
    @ValueSource(strings = {".csv", ".jsonl", ".parquet"})
    void queryFileIsBoundToTheSchemaOfTheRows(String extension) throws IOException {
        Path rows = writeFile("rows.csv", "width,height\n2.5,1.5\n1.5,2.5\n3.5,4.5\n");
        String prefix = "--file=" + ANGULAR_FILE.resolveSibling("schema-");

        runInProcess("local", "scan", rows, prefix + "renamed" + extension, "--k=1")
                .assertFailure("no column 'width'", "--query-column");
        assertThat(runInProcess("local", "scan", rows, prefix + "plain" + extension, "--k=1")
                        .parseHits())
                .isEqualTo(runInProcess("local", "scan", rows, prefix + "shuffled" + extension, "--k=1")
                        .parseHits())
                .isEqualTo(runInProcess(
                                "local",
                                "scan",
                                rows,
                                prefix + "renamed" + extension,
                                "--k=1",
                                "--query-column=Breite,height")
                        .parseHits());
    }

    /** The second query has 16777217, which an import refuses. */
    @ParameterizedTest
    @ValueSource(strings = {".csv", ".jsonl", ".parquet"})
    void queryFileIsRoundedLikeAJsonQuery(String extension) throws IOException {
        Path rows = writeFile("rows.csv", "width,height\n2.5,1.5\n1.5,2.5\n3.5,4.5\n");
        Path roundedQueries = writeFile("rounded.jsonl", """
                {"type": "knn", "vector": [1.5, 2], "k": 3}
                {"type": "knn", "vector": [3.5, 16777216], "k": 3}
                """);

        assertThat(runInProcess(
                                "local",
                                "scan",
                                rows,
                                "--file",
                                ANGULAR_FILE.resolveSibling("schema-large" + extension),
                                "--k=3")
                        .parseHits())
                .isEqualTo(runInProcess("local", "scan", rows, "--file", roundedQueries)
                        .parseHits());
    }

    @ParameterizedTest
    @CsvSource({
        "'width,height,Width/1.5,2.5,3.5', several columns named 'width'",
        "'width,height/1.5,2.5/,/3.5,4.5', has only empty cells",
        "'width,height/mm,mm/1.5,2.5', --query-units-row",
        "'# probes/1.5,2.5', --query-header=false",
        "'0,1/1.5,2.5', --query-header=true"
    })
    void refusalOfQueryFileNamesTheCause(String lines, String expectedCause) throws IOException {
        Path rows = writeFile("rows.csv", "width,height\n2.5,1.5\n1.5,2.5\n");

        runInProcess("local", "scan", rows, "--file", writeFile("queries.csv", lines.replace('/', '\n')), "--k=1")
                .assertFailure(expectedCause);
    }

    private static void assertNearestRow(long expectedId, double expectedSquaredDistance, Object... arguments) {
        JsonNode answer = runInProcess(arguments).parseJson();

        assertThat(answer.get("ids").get(0).asLong()).isEqualTo(expectedId);
        assertThat(answer.get("squared_distances").get(0).asDouble()).isCloseTo(expectedSquaredDistance, within(1e-5));
    }

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }
}
