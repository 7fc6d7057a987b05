package org.gngtree.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.client.FakeNode.Reply;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The headers that identify a call, and what the client concludes from them. */
@Timeout(50)
class WriteRequestTest {
    private static final Reply REFUSAL = Reply.createError(ErrorCode.CONFLICT, "refused");
    private static final LoadRequest LOAD = new LoadRequest(List.of(), null, null, null, null, null, null);

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void everyWriteHasAKeyAndItsOwnRequestId() throws IOException {
        FakeNode node = cluster.addNode(request -> REFUSAL);
        GngTreeClient client = cluster.createClient();
        List<Runnable> writes = List.of(
                () -> client.uploadChunk(1, 0, null, new byte[4]),
                () -> client.uploadLabels(1, 0, List.of("a")),
                () -> client.loadFiles(1, LOAD),
                () -> client.commitImport(1, 1),
                () -> client.abortImport(1),
                () -> client.removeFile("d", 1),
                () -> client.cancelBuild(1),
                () -> client.deleteDataset("d", "nightly"),
                () -> client.deleteDataset("d", "nightly"));

        writes.forEach(write -> assertThatThrownBy(write::run).hasMessage("refused"));

        assertThat(listHeaders(node, ApiHeaders.IDEMPOTENCY_KEY))
                .hasSameSizeAs(writes)
                .doesNotContainNull();
        assertThat(listHeaders(node, ApiHeaders.REQUEST_ID))
                .doesNotContainNull()
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"batch-\u00c4", "\u6307", "batch ", " batch", ""})
    void refusesAKeyThatWouldNotArriveUnchanged(String key) throws IOException {
        FakeNode node = cluster.addNode(request -> REFUSAL);

        assertThatThrownBy(() -> cluster.createClient().submitBuild("d", new BuildRequest(null, null, null), key))
                .hasMessageContaining("printable ASCII");
        assertThat(node.getRequests()).isEmpty();
    }

    @Test
    void unknownTokenAfterAnUnansweredAttemptIsAnUnknownOutcome() throws IOException {
        cluster.addNode(request -> REFUSAL).pauseReplies();
        cluster.addNode(request -> Reply.createError(ErrorCode.UNAUTHENTICATED, "unknown token"));

        assertThatThrownBy(() -> cluster.createClient().deleteDataset("d", null))
                .hasMessageContaining("unknown token")
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void unknownTokenAfterAnUnavailableNodeIsAnUnknownOutcome() throws IOException {
        cluster.addNode(request -> Reply.createError(ErrorCode.UNAVAILABLE, "no leader"));
        cluster.addNode(request -> Reply.createError(ErrorCode.UNAUTHENTICATED, "unknown token"));

        assertThatThrownBy(() -> cluster.createClient().deleteDataset("d", null))
                .hasMessageContaining("unknown token")
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    @Timeout(60)
    void longCallThatNoProbeConfirmsEnds() throws IOException {
        cluster.addNode(request -> {
            Thread.sleep(Long.MAX_VALUE);
            return REFUSAL;
        });

        assertThatThrownBy(() -> cluster.createClient(options -> options.withRequestTimeout(Duration.ofMillis(100))
                                .withRetryTimeout(Duration.ofMillis(1)))
                        .loadFiles(1, LOAD))
                .hasMessageContaining("no reply");
    }

    @Test
    @ExpectedToFail("K211: behind a load balancer, a lost call equals one that another node is serving")
    void longCallThatNoProbeConfirmsEndsAfterTheRequestTimeout() throws IOException {
        cluster.addNode(request -> {
            Thread.sleep(5000);
            return REFUSAL;
        });

        assertThatThrownBy(() -> cluster.createClient(options -> options.withRequestTimeout(Duration.ofSeconds(3))
                                .withRetryTimeout(Duration.ZERO))
                        .loadFiles(1, LOAD))
                .hasMessageContaining("no reply");
    }

    @Test
    @Timeout(60)
    void probeOfALongCallGivesItsAgeInMilliseconds() throws IOException, InterruptedException {
        FakeNode node = cluster.addNode(request -> {
            Thread.sleep(Long.MAX_VALUE);
            return REFUSAL;
        });
        node.reportActivity(false);
        long startNanos = System.nanoTime();

        assertThatThrownBy(() -> cluster.createClient(options -> options.withRequestTimeout(Duration.ofSeconds(1))
                                .withRetryTimeout(Duration.ZERO))
                        .loadFiles(1, LOAD))
                .hasMessageContaining("no reply");

        assertThat(node.awaitProbe().headers().getFirst(ApiHeaders.PROBED_REQUEST_AGE))
                .asLong()
                .isBetween(1L, Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    @Test
    void repeatsALongCallThatTheNodeNoLongerServes() throws IOException {
        AtomicInteger attemptCount = new AtomicInteger();
        FakeNode node = cluster.addNode(request -> {
            if (attemptCount.incrementAndGet() == 1) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return new Reply(200, "");
        });
        node.reportActivity(false);

        cluster.createClient(options -> options.withRequestTimeout(Duration.ofSeconds(1)))
                .loadFiles(1, LOAD);

        List<String> requestIds = listHeaders(node, ApiHeaders.REQUEST_ID);
        assertThat(requestIds).hasSizeGreaterThan(1).containsOnly(requestIds.get(0));
    }

    @Test
    void longCallWithoutRetriesOutlastsTheRequestTimeout() throws IOException {
        cluster.addNode(request -> {
                    Thread.sleep(4000);
                    return new Reply(200, "");
                })
                .reportActivity(true);

        cluster.createClient(options ->
                        options.withRequestTimeout(Duration.ofSeconds(3)).withRetryTimeout(Duration.ZERO))
                .loadFiles(1, LOAD);
    }

    @Test
    void importRefusesRowsAfterItsCommit() throws IOException {
        cluster.addNode(request -> Reply.createSuccess(
                request.line().endsWith("/imports")
                        ? new ImportSession(1, 10, true, List.of(), List.of())
                        : new DatasetStatus("d", 1, 0, 2, List.of(), false, List.of(), 1, 1)));

        try (DatasetImport rows = DatasetImport.begin(cluster.createClient(), "d", new ImportRequest(1, 0))) {
            rows.commitRows();

            assertThatThrownBy(() -> rows.addRows(new float[1], 1)).hasMessageContaining("takes no rows");
        }
    }

    private static List<String> listHeaders(FakeNode node, String name) {
        return node.getRequests().stream()
                .map(request -> request.headers().getFirst(name))
                .toList();
    }
}
