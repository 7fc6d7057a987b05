package org.gngtree.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.benchmarks.FakeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OpenLoopRunnerTest {
    /** The only client gets no reply until it has sent 50 queries, so a closed loop would never finish. */
    @Test
    void sendsWithoutWaitingForRepliesAndRecordsEveryQuery() throws InterruptedException {
        CountDownLatch received = new CountDownLatch(50);
        CompletableFuture<Void> release = new CompletableFuture<>();
        AtomicInteger callCount = new AtomicInteger();
        ClusterApi api = FakeApi.createQueryApi("runQuery", _ -> {
            int callNumber = callCount.incrementAndGet();
            received.countDown();
            release.join();
            return switch (callNumber) {
                case 1 -> throw new ApiException(ErrorCode.OVERLOADED, "too many queries");
                case 2 -> throw new IllegalStateException("malformed reply");
                default -> new Answer(1, new long[] {4}, new double[] {0.5}, 0);
            };
        });
        LoadProfile profile = new LoadProfile(1, 100, 0, 0, 0, 1, 1, 0, 0, 0, 10, 1);
        LoadContext context = new LoadContext(profile, List.of(api), "prints", (_, _) -> new float[1]);

        OpenLoopRunner runner = OpenLoopRunner.startLoad(context, new ArrivalSchedule(context, _ -> List.of(), 1));
        received.await();
        long releaseNanos = runner.getElapsedNanos();
        release.complete(null);
        List<QueryOutcome> outcomes = runner.finishLoad();

        assertThat(outcomes).hasSize(callCount.get()).allSatisfy(outcome -> {
            assertThat(outcome.getSendDelayNanos()).isNotNegative();
            assertThat(outcome.getLatencyNanos())
                    .isGreaterThanOrEqualTo(releaseNanos - outcome.arrival().intendedNanos());
        });
        assertThat(outcomes)
                .filteredOn(outcome -> outcome.answer() == null)
                .extracting(outcome -> outcome.failure().code())
                .containsExactlyInAnyOrder("overloaded", "client_exception");
    }
}
