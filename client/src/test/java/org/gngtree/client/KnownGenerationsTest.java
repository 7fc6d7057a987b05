package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks which {@code known_generation} the client sends, against a node whose one reply suits every route. */
class KnownGenerationsTest {
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[] {0}, 1);
    private static final QueryBatchRequest BATCH = QueryBatchRequest.create(List.of(QUERY));
    private static final List<Consumer<ClusterApi>> READS = List.of(
            api -> api.getRow("d", 7),
            api -> api.runQuery("d", QUERY),
            api -> api.runScan("d", QUERY),
            api -> api.runQueryBatch("d", BATCH),
            api -> api.runScanBatch("d", BATCH));
    private static final List<Consumer<ClusterApi>> STATUS_CALLS = List.of(
            ClusterApi::listDatasets,
            api -> api.getDataset("d"),
            api -> api.commitImport(1, 1),
            api -> api.generateDataset("d", new GenerateRequest(3, "uniform", 1, 2, null), null),
            api -> api.setRetention("d", 1, null),
            api -> api.removeFile("d", 1));

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    private final AtomicLong generation = new AtomicLong(1);
    private FakeNode node;
    private GngTreeClient client;

    @BeforeEach
    void createClient() throws IOException {
        node = cluster.addNode(request -> {
            String fields = "\"name\": \"d\", \"versions\": [], \"generation\": " + generation;
            return new FakeNode.Reply(200, "{%1$s, \"answers\": [{%1$s}], \"datasets\": [{%1$s}]}".formatted(fields));
        });
        client = cluster.createClient();
    }

    @Test
    void delayedReplyDoesNotUndoASecondDeletion() {
        KnownGenerations generations = new KnownGenerations();
        generations.recordDeletion("d");
        KnownGenerations.Snapshot delayed = generations.takeSnapshot();

        generations.recordDeletion("d");
        delayed.recordReply("d", 4L);

        assertThat(generations.takeSnapshot().resolveGeneration("d", null)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void everyReadOfEveryViewSendsTheGenerationOfTheLastReply() {
        client.getDataset("d");
        for (Consumer<ClusterApi> read : READS) {
            long previous = generation.getAndIncrement();
            read.accept(client.withFirstEndpoint(0));
            assertSentGeneration(previous);
        }
        client.getTreeNode("d", 3L, "0");
        assertSentGeneration(generation.get());
    }

    @Test
    void everyStatusUpdatesTheGeneration() {
        for (Consumer<ClusterApi> call : STATUS_CALLS) {
            generation.incrementAndGet();
            call.accept(client);
            client.getRow("d", 7);
            assertSentGeneration(generation.get());
        }
    }

    @Test
    void firstReadAfterADeletionRequiresTheLeader() {
        client.deleteDataset("d", null);
        client.getRow("d", 7);
        assertSentGeneration(Long.MAX_VALUE);
        client.getRow("d", 7);
        assertSentGeneration(1);
    }

    @Test
    void callerCanRaiseTheGenerationButNotLowerIt() {
        generation.set(5);
        client.getRow("d", 7, 9L);
        assertSentGeneration(9);
        client.runQuery("d", QUERY.withKnownGeneration(2L));
        assertSentGeneration(5);
    }

    @Test
    void delayedReplyUndoesNeitherALaterReplyNorADeletion() {
        KnownGenerations generations = new KnownGenerations();
        generations.takeSnapshot().recordReply("d", 1L);
        KnownGenerations.Snapshot delayed = generations.takeSnapshot();

        generations.takeSnapshot().recordReply("d", 4L);
        delayed.recordReply("d", 1L);
        assertThat(generations.takeSnapshot().resolveGeneration("d", null)).isEqualTo(4);
        generations.recordDeletion("d");
        delayed.recordReply("d", 4L);
        assertThat(generations.takeSnapshot().resolveGeneration("d", null)).isEqualTo(Long.MAX_VALUE);
        assertThat(generations.takeSnapshot().resolveGeneration("other", null)).isNull();
    }

    private void assertSentGeneration(long expected) {
        FakeNode.Request request = node.getRequests().get(node.getRequests().size() - 1);
        assertThat(request.line() + new String(request.body(), StandardCharsets.UTF_8))
                .containsPattern("([?&]known_generation=|\"known_generation\":)" + expected + "\\b");
    }
}
