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
import tools.jackson.databind.JsonNode;

/** The option that a refusal names resolves it, and query files are read like the rows that they search. */
class InputOptionsTest {
    private static final Path ANGULAR_FILE = Path.of("../formats/src/test/resources/samples/angular.hdf5");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "'\"a;1;2/b;3;4/c 12\";5;6/d;7;8', --quotes=false, 4",
        "a;1700000001/b;1700000002, --allow-rounding, 2",
        "a;7;0.5/b;9;1.5, --allow-integer-columns, 2"
    })
    void namedOptionResolvesRefusal(String lines, String option, int expectedRowCount) throws IOException {
        Path file = writeFile("a.csv", lines.replace('/', '\n'));
        Path index = directory.resolve("index");

        runInProcess("local", "build", file, "--label-column=1", "--output", index)
                .assertFailure(option);
        JsonNode result = runInProcess("local", "build", option, file, "--label-column=1", "--output", index, "--json")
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
        Path rows = writeFile("rows.csv", "x,y\n1,5\n5,1\n");
        Path queries = writeFile("queries.csv", "y,x\n5,1\n");
        Path index = directory.resolve("index");
        runInProcess("local", "build", rows, "--output", index).assertSuccess();

        assertNearestRow(0, 0, "local", "scan", rows, "--file", queries, "--k=1");
        assertNearestRow(0, 0, "local", "query", index, "--file", queries, "--k=1");
    }

    @Test
    void namesOfTheRowsSelectTheHeaderOfQueries() throws IOException {
        Path queries = writeFile("queries.csv", "Colour,Size\nhue,length\n5,1\n");

        assertNearestRow(
                0, 0, "local", "scan", writeFile("named.csv", "length,hue\n1,5\n5,1\n"), "--file", queries, "--k=1");
        runInProcess("local", "scan", writeFile("unnamed.csv", "1.5,5\n"), "--file", queries, "--k=1")
                .assertFailure("two lines", "--query-column");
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
