package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The choice of endpoints for queries, and the versions that then answer. */
class QuerySpreadingTest {
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[] {0}, 1);

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    private final List<String> calledNodes = new CopyOnWriteArrayList<>();

    @Test
    void queriesGoToTheHealthyEndpointsInTurn() throws IOException {
        addNode("first", 1);
        addNode("second", 1);
        cluster.addNode(request -> {
            calledNodes.add("failing");
            return new FakeNode.Reply(503, "");
        });
        GngTreeClient client = cluster.createClient();

        for (int count = 0; count < 30; count++) {
            client.runQuery("d", QUERY);
        }

        assertThat(calledNodes).containsOnlyOnce("failing");
        assertThat(Collections.frequency(calledNodes, "second")).isBetween(13, 15);
    }

    @Test
    void laggingNodeReturnsNoOlderVersion() throws IOException {
        addNode("current", 2);
        addNode("lagging", 1);
        GngTreeClient client = cluster.createClient();

        assertThat(Stream.generate(() -> client.runQuery("d", QUERY).version()).limit(6))
                .containsOnly(2L);
        assertThat(calledNodes).contains("lagging");
        assertThat(client.runQuery("d", QUERY.withVersion(1L)).version()).isEqualTo(1);
    }

    @Test
    void answerOfANamedVersionBoundsLaterOnes() throws IOException {
        addNode("lagging", 1);
        GngTreeClient client = cluster.createClient();

        client.runQuery("d", QUERY.withVersion(2L));

        assertThat(client.runQuery("d", QUERY).version()).isEqualTo(2);
    }

    /** A recovery has lost the build if the leader's version is 1. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void answerBelowTheVersionOfABuildIsRequestedOnceFromTheLeader(long leaderVersion) throws IOException {
        List<Boolean> linearizableFlags = new CopyOnWriteArrayList<>();
        cluster.addNode(request -> {
            JsonNode body = ApiJson.MAPPER.readTree(request.body());
            if (!body.has("vector")) {
                return new FakeNode.Reply(200, """
                        {"id": 7, "dataset": "d", "seed": 1, "leaf_size": 1, "row_count": 1, "progress": 1, "version": 2}""");
            }
            boolean isLinearizable = body.path("known_generation").asLong(0) == Long.MAX_VALUE;
            linearizableFlags.add(isLinearizable);
            long version =
                    isLinearizable ? leaderVersion : body.path("min_version").asLong(1);
            return new FakeNode.Reply(
                    200, ApiJson.MAPPER.writeValueAsString(new Answer(version, new long[0], null, 0)));
        });
        GngTreeClient client = cluster.createClient();

        client.getBuild(7);

        assertThat(Stream.generate(() -> client.runQuery("d", QUERY).version()).limit(3))
                .containsOnly(leaderVersion);
        assertThat(linearizableFlags).containsOnlyOnce(true);
    }

    @Test
    void batchesOfOneCallAreAnsweredInOrderByOneVersion() throws IOException {
        addNode("lagging", 1);
        addNode("current", 2);
        float[][] vectors =
                IntStream.range(0, 1000).mapToObj(index -> new float[] {index}).toArray(float[][]::new);

        List<Answer> answers = cluster.createClient().runKnnQueries("d", QUERY, vectors);

        assertThat(answers).extracting(Answer::version).containsOnly(2L);
        assertThat(answers.stream().map(answer -> answer.ids()[0]).toList())
                .isEqualTo(LongStream.range(0, vectors.length).boxed().toList());
    }

    @Test
    void batchEndsAtAQueryThatDiffersInMoreThanItsVector() {
        QueryRequest other = QueryRequest.createKnn(new float[] {1}, 1);
        for (QueryRequest different : List.of(
                QUERY.withVersion(1L),
                QUERY.withFilter(Filter.createEqual("finger", 1)),
                QueryRequest.createKnn(new float[1], 2),
                QueryRequest.createKnn(new float[2], 1),
                QueryRequest.createBox(new float[1], new float[1]))) {
            assertThat(QueryBatches.countBatchQueries(List.of(QUERY, other, different, QUERY), 0))
                    .isEqualTo(2);
        }
    }

    /** The node answers from {@code latestVersion} unless asked for another, and the id of a hit is the query's coordinate. */
    private void addNode(String name, long latestVersion) throws IOException {
        cluster.addNode(request -> {
            calledNodes.add(name);
            JsonNode body = ApiJson.MAPPER.readTree(request.body());
            long version = body.path("version")
                    .asLong(Math.max(latestVersion, body.path("min_version").asLong(0)));
            Function<JsonNode, Answer> answerer = query ->
                    new Answer(version, new long[] {(long) query.at("/vector/0").asDouble()}, null, 0);
            Object reply = body.has("queries")
                    ? Map.of(
                            "answers",
                            body.get("queries").valueStream().map(answerer).toList())
                    : answerer.apply(body);
            return new FakeNode.Reply(200, ApiJson.MAPPER.writeValueAsString(reply));
        });
    }
}
