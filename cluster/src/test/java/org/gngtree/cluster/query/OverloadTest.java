package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.junit.jupiter.api.Test;

/** Tests the parts that keep an overload or a stalled worker from spreading. */
class OverloadTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final WorkerLatencies latencies = new WorkerLatencies(scheduler, WorkerLatencies.BASE_HEDGE);

    @Test
    void hedgePolicyIsValidWhileTheMedianChanges() {
        CompletableFuture<Void> sampler = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 20_000; round++) {
                recordCalls(24, Duration.ofMillis(round % 2 == 0 ? 1 : 2000));
            }
        });
        while (!sampler.isDone()) {
            HedgePolicy policy = latencies.createHedgePolicy(1);
            assertThat(policy.minDelay()).isLessThanOrEqualTo(policy.maxDelay());
        }
        assertThat(sampler).isCompleted();
    }

    @Test
    void workerIsStalledWhileACallIsLongUnanswered() {
        latencies.timeCall("a", 1, () -> {
            scheduler.advanceTime(Duration.ofMillis(50));
            assertThat(latencies.isStalled("a")).isFalse();
            scheduler.advanceTime(Duration.ofMillis(100));
            assertThat(latencies.isStalled("a")).isTrue();
            return CompletableFuture.completedFuture(true);
        });

        assertThat(latencies.isStalled("a")).isFalse();
    }

    @Test
    void hedgingDelayFollowsTheMedianCallAndNotOneSlowCall() {
        recordCalls(1, Duration.ofSeconds(20));
        recordCalls(31, Duration.ofMillis(5));
        assertThat(latencies.createHedgePolicy(1)).isEqualTo(WorkerLatencies.BASE_HEDGE);
        assertThat(latencies.createHedgePolicy(41).minDelay()).isEqualTo(Duration.ofMillis(120));

        recordCalls(32, Duration.ofMillis(500));
        assertThat(latencies.createHedgePolicy(1))
                .isEqualTo(new HedgePolicy(Duration.ofSeconds(1), 4, Duration.ofSeconds(2)));
    }

    @Test
    void hedgingBudgetIsAShareOfTheAnsweredCalls() {
        while (latencies.tryAcquireHedge()) {
            scheduler.advanceTime(Duration.ofMillis(1));
        }
        recordCalls(30, Duration.ofMillis(5));

        assertThat(IntStream.range(0, 30)
                        .filter(_ -> latencies.tryAcquireHedge())
                        .count())
                .isEqualTo(3);
    }

    private void recordCalls(int callCount, Duration duration) {
        for (int call = 0; call < callCount; call++) {
            latencies.timeCall("a", 1, () -> {
                scheduler.advanceTime(duration);
                return CompletableFuture.completedFuture(true);
            });
        }
    }
}
