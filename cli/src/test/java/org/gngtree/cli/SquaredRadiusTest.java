package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.CommandResult.runInProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the squared distances of a kNN answer, after their round trip through JSON, as bounds of radius queries. */
class SquaredRadiusTest {
    private static final float[] PROBE = {0.1f, -0.2f, 0.3f};
    private static final int NEIGHBOUR_COUNT = 100;

    @TempDir
    static Path directory;

    @BeforeAll
    static void buildIndex() {
        Path rows = directory.resolve("rows.fbin");
        runInProcess("generate", rows, "--count", 2000, "--distribution", "uniform", "--dimension", PROBE.length)
                .assertSuccess();
        runInProcess("local", "build", rows, "--output", directory.resolve("index"), "--leaf-size", 50)
                .assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"query", "scan"})
    void boundIsInclusiveToTheLastBit(String command) throws IOException {
        double[] distances = runQueries(command, List.of(QueryRequest.createKnn(PROBE, NEIGHBOUR_COUNT)))
                .getFirst()
                .squaredDistances();
        int[] inclusiveCounts = IntStream.rangeClosed(1, NEIGHBOUR_COUNT).toArray();

        assertThat(countHits(command, distances, distance -> QueryRequest.createSquaredRadius(PROBE, distance)))
                .isEqualTo(inclusiveCounts);
        assertThat(countHits(
                        command,
                        distances,
                        distance -> QueryRequest.createSquaredRadius(PROBE, Math.nextDown(distance))))
                .isEqualTo(IntStream.range(0, NEIGHBOUR_COUNT).toArray());
        assertThat(countHits(command, distances, distance -> QueryRequest.createRadius(PROBE, Math.sqrt(distance))))
                .isNotEqualTo(inclusiveCounts)
                .isEqualTo(IntStream.range(0, NEIGHBOUR_COUNT)
                        .map(rank -> Math.sqrt(distances[rank]) * Math.sqrt(distances[rank]) < distances[rank]
                                ? rank
                                : rank + 1)
                        .toArray());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"type": "radius", "vector": [0, 0, 0]}                                   | exactly one of
            {"type": "radius", "vector": [0, 0, 0], "radius": 1, "squared_radius": 1} | exactly one of
            {"type": "radius", "vector": [0, 0, 0], "squared_radius": -1}             | squared_radius must be
            {"type": "radius", "vector": [0, 0, 0], "squared_radius": "NaN"}          | squared_radius must be
            {"type": "knn", "vector": [0, 0, 0], "k": 1, "squared_radius": 1}         | a knn query takes no
            {"type": "box", "lower": [0], "upper": [0], "squared_radius": 1}          | a box query takes no
            """)
    void refusesAnInvalidCombination(String query, String expectedMessage) throws IOException {
        runCommand("scan", List.of(query)).assertFailure(expectedMessage);
    }

    private static int[] countHits(String command, double[] distances, DoubleFunction<QueryRequest> queryFactory)
            throws IOException {
        return runQueries(
                        command, Arrays.stream(distances).mapToObj(queryFactory).toList())
                .stream()
                .mapToInt(answer -> answer.ids().length)
                .toArray();
    }

    private static List<Answer> runQueries(String command, List<QueryRequest> queries) throws IOException {
        CommandResult result = runCommand(
                command,
                queries.stream().map(ApiJson.MAPPER::writeValueAsString).toList());
        result.assertSuccess();
        return result.out()
                .lines()
                .map(line -> ApiJson.MAPPER.readValue(line, Answer.class))
                .toList();
    }

    private static CommandResult runCommand(String command, List<String> lines) throws IOException {
        Path source = directory.resolve(command.equals("query") ? "index" : "rows.fbin");
        return runInProcess("local", command, source, "--file", Files.write(directory.resolve("queries.jsonl"), lines));
    }
}
