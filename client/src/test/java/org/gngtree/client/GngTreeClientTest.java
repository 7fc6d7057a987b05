package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportSession;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.FakeNode.Reply;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(50)
class GngTreeClientTest {
    private static final DatasetStatus DATASET =
            new DatasetStatus("prints", 2, 3, 2, List.of(), false, List.of(), 1, 1);
    private static final GenerateRequest GENERATE_REQUEST = new GenerateRequest(3, "uniform", 1, 2, null);
    private static final Reply SUCCESS = Reply.createSuccess(DATASET);
    private static final Reply NO_LEADER = Reply.createError(ErrorCode.UNAVAILABLE, "no leader");

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void sendsTokenAndJsonAndIgnoresUnknownFields() throws IOException {
        FakeNode node = cluster.addNode(
                request -> new Reply(
                        200,
                        "{\"version\": 4, \"ids\": [7], \"squared_distances\": [0.5], \"elapsed_seconds\": 0.1, \"labels\": []}"));

        Answer answer = cluster.createClient(options -> options.withToken("secret"))
                .runQuery(
                        "a b#c?", QueryRequest.createKnn(new float[] {1, 2}, 1).withMinVersion(3L));

        assertThat(answer.ids()).containsExactly(7);
        assertThat(answer.squaredDistances()).containsExactly(0.5);
        FakeNode.Request request = node.getRequests().get(0);
        assertThat(request.line()).isEqualTo("POST /v1/datasets/a%20b%23c%3F/query");
        assertThat(request.headers().getFirst("Authorization")).isEqualTo("Bearer secret");
        assertThat(request.body())
                .asString()
                .isEqualTo("{\"type\":\"knn\",\"vector\":[1.0,2.0],\"k\":1,\"min_version\":3}");
    }

    @Test
    void closingFailsPendingAndLaterCallsWithoutRetries() throws IOException {
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        FakeNode node = cluster.addNode(request -> {
            arrival.complete(null);
            Thread.sleep(Long.MAX_VALUE);
            return SUCCESS;
        });
        GngTreeClient client = cluster.createClient();
        arrival.thenRun(client::close);

        assertThatThrownBy(client::listDatasets).hasMessage("the client is closed");
        assertThatThrownBy(client::listDatasets).hasMessage("the client is closed");
        assertThat(node.getRequests()).hasSize(1);
    }

    @Test
    void retriesWithOneGeneratedIdempotencyKeyPerCall() throws IOException {
        Iterator<Reply> replies = List.of(NO_LEADER, new Reply(502, "<html>"), SUCCESS, SUCCESS, SUCCESS)
                .iterator();
        FakeNode node = cluster.addNode(request -> replies.next());
        GngTreeClient client = cluster.createClient();

        assertThat(client.generateDataset("prints", GENERATE_REQUEST, null)).isEqualTo(DATASET);
        client.generateDataset("prints", GENERATE_REQUEST, null);
        client.generateDataset("prints", GENERATE_REQUEST, "nightly");

        List<String> keys = node.getRequests().stream()
                .map(request -> request.headers().getFirst("Idempotency-Key"))
                .toList();
        assertThat(keys).doesNotContainNull().endsWith("nightly");
        assertThat(keys.subList(0, 3)).containsOnly(keys.get(0)).doesNotContain(keys.get(3));
    }

    @Test
    void failsOverFromStoppedUnavailableAndPausedNodes() throws IOException {
        FakeNode stopped = cluster.addNode(request -> SUCCESS);
        FakeNode unavailable = cluster.addNode(request -> NO_LEADER);
        cluster.addNode(request -> SUCCESS).pauseReplies();
        FakeNode healthy = cluster.addNode(request -> SUCCESS);
        stopped.close();
        GngTreeClient client = cluster.createClient();

        assertThat(client.generateDataset("prints", GENERATE_REQUEST, null)).isEqualTo(DATASET);
        assertThat(client.getDataset("prints")).isEqualTo(DATASET);

        assertThat(unavailable.getRequests()).hasSize(1);
        assertThat(healthy.getRequests()).hasSize(2);
    }

    @Test
    void continuesAnUploadThatAdvancesWhileProbesTimeOut() throws IOException {
        FakeNode congested = cluster.addNode(request -> SUCCESS);
        congested.simulateCongestion();
        FakeNode healthy = cluster.addNode(request -> SUCCESS);

        cluster.createClient().uploadChunk(9, 0, null, new byte[ImportSession.MAX_CHUNK_BYTES]);

        assertThat(congested.getRequests()).hasSize(1);
        assertThat(healthy.getRequests()).isEmpty();
    }

    /** The first four pauses take at least 375 ms, so the retry timeout expires by the fifth attempt. */
    @Test
    void backsOffAfterEachOverloadedReply() throws IOException {
        AtomicInteger attemptCount = new AtomicInteger();
        for (int index = 0; index < 20; index++) {
            cluster.addNode(request -> {
                attemptCount.incrementAndGet();
                return Reply.createError(ErrorCode.OVERLOADED, "too many queries");
            });
        }
        GngTreeClient client = cluster.createClient(options -> options.withRetryTimeout(Duration.ofMillis(350)));

        assertThat(catchFailure(client)).hasMessage("too many queries");
        assertThat(attemptCount).hasValueLessThanOrEqualTo(5);
    }

    /** The first seven pauses take at least 3.1 s, which exceeds the retry timeout. */
    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
    void refusedBatchIsRetriedBeyondTheRetryTimeout(ErrorCode lastErrorCode) throws IOException {
        QueryBatchRequest batch = QueryBatchRequest.create(List.of(QueryRequest.createKnn(new float[1], 1)));
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.addNode(request -> {
            if (request.line().contains("/refused/") && attemptCount.incrementAndGet() <= 8) {
                return attemptCount.get() < 8
                        ? Reply.createError(ErrorCode.OVERLOADED, "too many queries")
                        : Reply.createError(lastErrorCode, "the last error");
            }
            return new Reply(200, "{\"answers\": [{\"version\": 1}]}");
        });
        GngTreeClient client = cluster.createClient(options -> options.withRetryTimeout(Duration.ofSeconds(3)));

        assertThat(client.runQueryBatch("refused", batch)).hasSize(1);
    }

    /** The first six pauses take at least 1.5 s, which exceeds the retry timeout. */
    @Test
    void refusedCandidateListIsRetriedBeyondTheRetryTimeout() throws IOException {
        CandidatesRequest request = CandidatesRequest.createBuilder(new float[1][1], GroupBy.fromColumn("person"))
                .build();
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.addNode(call -> attemptCount.incrementAndGet() <= 7
                ? Reply.createError(ErrorCode.OVERLOADED, "too many queries")
                : new Reply(200, "{\"candidates\": [], \"version\": 1, \"revision\": 1}"));
        GngTreeClient client = cluster.createClient(options -> options.withRetryTimeout(Duration.ofMillis(1500)));

        assertThat(client.findCandidates("refused", request).candidates()).isEmpty();
    }

    @Test
    void failsOverWhenAnUploadStalls() throws IOException {
        // The kernel accepts the connection and the first bytes, but nothing reads them.
        try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getByName("127.0.0.1"))) {
            FakeNode healthy = cluster.addNode(request -> SUCCESS);
            List<String> endpoints = List.of("http://127.0.0.1:" + paused.getLocalPort(), healthy.getEndpoint());

            try (GngTreeClient client = new GngTreeClient(ClientOptions.create(endpoints))) {
                client.uploadChunk(9, 0, null, new byte[ImportSession.MAX_CHUNK_BYTES]);
            }

            assertThat(healthy.getRequests()).hasSize(1);
            assertThat(healthy.getRequests().get(0).body().length).isEqualTo(ImportSession.MAX_CHUNK_BYTES);
        }
    }

    @Test
    void waitsForSlowCallWhileTheNodeAnswersProbes() throws IOException {
        FakeNode node = cluster.addNode(request -> {
            Thread.sleep(3000);
            return SUCCESS;
        });
        node.reportActivity(true);

        assertSlowCallIsSentOnce(node);
    }

    /** Four probes take the failover timeout of 2 s. An unconfirmed call ends after 30 request timeouts, which are 3 s. */
    @Test
    void waitsForSlowCallThatProbesDoNotConfirm() throws IOException {
        CompletableFuture<FakeNode> node = new CompletableFuture<>();
        node.complete(cluster.addNode(request -> {
            for (int probeCount = 0; probeCount < 4; probeCount++) {
                node.join().awaitProbe();
            }
            return SUCCESS;
        }));

        assertSlowCallIsSentOnce(node.join());
    }

    private void assertSlowCallIsSentOnce(FakeNode node) {
        cluster.createClient(options -> options.withRequestTimeout(Duration.ofMillis(100)))
                .generateDataset("prints", GENERATE_REQUEST, null);

        assertThat(node.getRequests()).hasSize(1);
    }

    @Test
    void abandonsOrdinaryCallAfterTheRequestTimeout() throws IOException {
        cluster.addNode(request -> {
            Thread.sleep(Long.MAX_VALUE);
            return NO_LEADER;
        });
        cluster.addNode(request -> SUCCESS);

        assertThat(cluster.createClient(options -> options.withRequestTimeout(Duration.ofMillis(100)))
                        .getDataset("prints"))
                .isEqualTo(DATASET);
    }

    @Test
    void reportsTheNodesExplanationAfterTheRetryTimeout() throws IOException {
        FakeNode unavailable = cluster.addNode(request -> NO_LEADER);
        cluster.addNode(request -> SUCCESS).close();

        ApiException failure =
                catchFailure(cluster.createClient(options -> options.withRetryTimeout(Duration.ofSeconds(2))));

        assertThat(failure).hasMessage("no leader");
        assertThat(unavailable.getRequests()).hasSizeBetween(2, 10);
    }

    @Test
    void failsWithoutRetriesIfNoNodeWasEverReached() throws IOException {
        FakeNode node = cluster.addNode(request -> SUCCESS);
        node.close();

        assertThat(catchFailure(cluster.createClient(options -> options.withRetryTimeout(Duration.ofHours(1)))))
                .hasMessage(node.getEndpoint() + ": cannot connect");
    }

    @Test
    void namesEachEndpointWithItsOwnFailure() throws IOException {
        FakeNode paused = cluster.addNode(request -> SUCCESS);
        FakeNode stopped = cluster.addNode(request -> SUCCESS);
        paused.pauseReplies();
        stopped.close();
        GngTreeClient client = cluster.createClient(options -> options.withRetryTimeout(Duration.ofSeconds(1)));

        assertThat(catchFailure(client))
                .hasMessageStartingWith(
                        "tried 2 of 2 endpoints without a reply: " + paused.getEndpoint() + ": no reply within ")
                .hasMessageEndingWith(" ms; " + stopped.getEndpoint() + ": cannot connect")
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void namesOnlyTheFirstFiveOfManyUnreachableEndpoints() throws IOException {
        FakeNode stopped = cluster.addNode(request -> SUCCESS);
        stopped.close();
        List<String> endpoints = IntStream.range(0, 300)
                .mapToObj(index -> stopped.getEndpoint() + "/" + index)
                .toList();

        try (GngTreeClient client = new GngTreeClient(ClientOptions.create(endpoints))) {
            assertThat(catchFailure(client))
                    .hasMessage("tried 300 of 300 endpoints without a reply: "
                            + String.join(": cannot connect; ", endpoints.subList(0, 5))
                            + ": cannot connect; and 295 more");
        }
    }

    @Test
    void doesNotRetryTheCallersFault() throws IOException {
        cluster.addNode(request -> Reply.createError(ErrorCode.NOT_FOUND, "no such dataset"));
        FakeNode other = cluster.addNode(request -> SUCCESS);

        ApiException failure = catchFailure(cluster.createClient());

        assertThat(failure).hasMessage("no such dataset");
        assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(other.getRequests()).isEmpty();
    }

    @Test
    void singleAttemptModeReportsEachFailureAndMovesOn() throws IOException {
        cluster.addNode(request -> SUCCESS).pauseReplies();
        FakeNode unavailable = cluster.addNode(request -> NO_LEADER);
        cluster.addNode(request -> SUCCESS);
        GngTreeClient client = cluster.createClient(options -> options.withSingleAttempt(Duration.ofSeconds(2)));

        assertThat(catchFailure(client)).hasCauseInstanceOf(HttpTimeoutException.class);
        assertThat(catchFailure(client)).hasNoCause().hasMessage("no leader");
        assertThat(client.getDataset("prints")).isEqualTo(DATASET);
        assertThat(unavailable.getRequests()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>welcome</html>", "", "null"})
    void reportsReplyOfAnotherKindOfServer(String body) throws IOException {
        cluster.addNode(request -> new Reply(200, body));

        assertThat(catchFailure(cluster.createClient())).hasMessageContaining("did not reply with a DatasetStatus");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "127.0.0.1:7400",
                "ftp://127.0.0.1",
                "http://",
                "http://127.0.0.1?x",
                "http://127.0.0.1:99999",
                ""
            })
    void refusesInvalidEndpoints(String endpoint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClientOptions.create(List.of(endpoint)))
                .withMessageContaining("http://HOST:PORT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "..", "a/b"})
    void refusesNamesThatAreNotOnePathSegment(String name) throws IOException {
        FakeNode node = cluster.addNode(request -> SUCCESS);

        assertThatThrownBy(() -> cluster.createClient().deleteDataset(name, null))
                .hasMessageContaining("not a valid name");
        assertThat(node.getRequests()).isEmpty();
    }

    @Test
    void keepsTheTokenOutOfTheOptionsText() {
        assertThat(ClientOptions.create(List.of("http://127.0.0.1:7400/")).withToken("secret"))
                .hasToString("ClientOptions[http://127.0.0.1:7400]");
    }

    private static ApiException catchFailure(ClusterApi client) {
        return catchThrowableOfType(ApiException.class, () -> client.getDataset("prints"));
    }
}
