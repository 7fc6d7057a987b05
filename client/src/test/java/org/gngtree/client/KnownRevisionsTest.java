package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class KnownRevisionsTest {
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[] {0}, 1);
    private static final QueryBatchRequest BATCH = QueryBatchRequest.create(List.of(QUERY));

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    private final List<String> sentBounds = new CopyOnWriteArrayList<>();

    @Test
    void everyQueryOfEveryViewSendsTheHighestRevisionOfItsDataset() throws IOException {
        GngTreeClient client = createClient("a/1", "a/2", "a/3", "a/4", "a/4", "a/1");

        client.runQuery("d", QUERY);
        client.withFirstEndpoint(0).runScan("d", QUERY);
        client.runQueryBatch("d", BATCH);
        client.runScanBatch("d", BATCH);
        client.runQuery("d", QUERY);
        client.runQuery("other", QUERY);

        assertThat(sentBounds).containsExactly("/", "a/1", "a/2", "a/3", "a/4", "/");
    }

    @Test
    void sendsTheGreaterOfTheRequestedAndTheKnownRevision() throws IOException {
        GngTreeClient client = createClient("a/5", "a/5", "a/7");

        client.runQuery("d", QUERY);
        client.runQuery("d", QUERY.withMinRevision(2L));
        client.runQueryBatch("d", BATCH.withMinRevision(7L));

        assertThat(sentBounds).containsExactly("/", "a/5", "/7");
    }

    @Test
    void rowReadSendsAndRaisesTheRevision() throws IOException {
        List<String> requests = new CopyOnWriteArrayList<>();
        cluster.addNode(request -> {
            requests.add(request.line());
            StoredRow row = new StoredRow(0, new float[1], 1, 5).withClusterId("a");
            return new FakeNode.Reply(200, ApiJson.MAPPER.writeValueAsString(row));
        });
        GngTreeClient client = cluster.createClient();

        client.getRow("d", 0);
        client.getRow("d", 0);

        assertThat(requests.get(0)).doesNotContain("min_revision");
        assertThat(requests.get(1)).contains("min_revision=5&known_cluster_id=a");
    }

    @Test
    void eachClusterIdHasItsOwnBound() throws IOException {
        GngTreeClient client = createClient("a/9", "b/2", "a/8", "a/9");

        assertThat(Stream.generate(() -> client.runQuery("d", QUERY).revision()).limit(3))
                .containsExactly(9L, 2L, 9L);
        assertThat(sentBounds).containsExactly("/", "a/9", "b/2", "a/9");
    }

    @Test
    void requestedRevisionAlsoHoldsForAnotherCluster() throws IOException {
        GngTreeClient client = createClient("a/9", "b/2", "b/3");
        client.runQuery("d", QUERY);

        assertThat(client.runQuery("d", QUERY.withMinRevision(3L)).revision()).isEqualTo(3);
        assertThat(sentBounds).containsExactly("/", "a/9", "/3");
    }

    /** Each of {@code answers} is a cluster id and a revision, like each of {@link #sentBounds}. */
    private GngTreeClient createClient(String... answers) throws IOException {
        cluster.addNode(request -> {
            String[] answer = answers[sentBounds.size()].split("/", 2);
            JsonNode body = ApiJson.MAPPER.readTree(request.body());
            sentBounds.add(body.path("known_cluster_id").asString("") + "/"
                    + body.path("min_revision").asString(""));
            String fields = "\"cluster_id\": \"%s\", \"revision\": %s".formatted(answer[0], answer[1]);
            return new FakeNode.Reply(200, "{%1$s, \"answers\": [{%1$s}]}".formatted(fields));
        });
        return cluster.createClient();
    }
}
