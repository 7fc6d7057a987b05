package org.gngtree.cluster.query.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.cluster.query.worker.BatchQueue.FEW_CALL_COUNT;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.query.ManualScheduler;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    private static final long LIMIT_BYTES = 100;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final BatchQueue queue = new BatchQueue(scheduler, Duration.ofSeconds(4), LIMIT_BYTES);

    @Test
    void refusesOnceTheRecentRatePredictsABacklogOfFourSeconds() {
        for (Call call : startCalls(50, LIMIT_BYTES)) {
            scheduler.advanceTime(Duration.ofMillis(100));
            call.search.complete(true);
        }
        scheduler.advanceTime(Duration.ofHours(1));

        List<Call> calls = startCalls(39, LIMIT_BYTES);
        assertAdmits();
        startCalls(3, LIMIT_BYTES);
        assertRefuses();
        calls.subList(30, 39).forEach(call -> call.turn.cancel(false));
        assertAdmits();
    }

    @Test
    void refusesABurstBeforeTheFirstCompletion() {
        startCalls(100, LIMIT_BYTES);
        assertAdmits();
        scheduler.advanceTime(Duration.ofMillis(50));
        assertRefuses();
    }

    @Test
    void refusesWhileManyRunningCallsAreOld() {
        startCalls(1000, 0).forEach(call -> call.search.complete(true));
        startCalls(FEW_CALL_COUNT, 0);
        scheduler.advanceTime(Duration.ofMillis(4001));
        assertAdmits();
        startCalls(1, 0);
        assertRefuses();
    }

    @Test
    void refusesACallThatHasWaitedForTheMaximumBacklog() {
        startCalls(1, LIMIT_BYTES);
        CompletableFuture<CompletableFuture<Void>> timer = scheduler.watchNextTimer();
        Call waiting = startCalls(1, 1).getFirst();

        timer.join().complete(null);

        assertThatThrownBy(waiting.end::join).hasMessageContaining("backlog of over 4 s");
        assertThat(queue.getCallCount()).isOne();
    }

    @Test
    void startsCallsInArrivalOrderWithinTheLimitOrAlone() {
        List<Call> halves = startCalls(2, LIMIT_BYTES / 2);
        Call oversized = startCalls(1, 2 * LIMIT_BYTES).getFirst();
        Call small = startCalls(1, 1).getFirst();

        assertThat(halves.getLast().turn).isCompleted();
        halves.getFirst().search.complete(true);
        assertThat(List.of(oversized.turn, small.turn)).noneMatch(CompletableFuture::isDone);
        halves.getLast().search.cancel(false);
        assertThat(oversized.turn).isCompleted();
        assertThat(small.turn).isNotDone();
        oversized.search.complete(true);
        assertThat(small.turn).isCompleted();
    }

    @Test
    void manyCallsThatEndAtOnceDoNotOverflowTheStack() {
        Call first = startCalls(1, LIMIT_BYTES).getFirst();
        List<Call> calls = startCalls(20_000, LIMIT_BYTES);
        calls.forEach(call -> call.search.complete(true));

        first.search.complete(true);

        assertThat(calls).allMatch(call -> call.end.getNow(false));
    }

    private void assertAdmits() {
        assertThatCode(queue::checkBacklog).doesNotThrowAnyException();
    }

    private void assertRefuses() {
        assertThatThrownBy(queue::checkBacklog)
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    }

    private List<Call> startCalls(int count, long byteCount) {
        return Stream.generate(() -> {
                    CompletableFuture<Boolean> turn = new CompletableFuture<>();
                    CompletableFuture<Boolean> search = new CompletableFuture<>();
                    return new Call(turn, search, queue.startCall(64, byteCount, turn, () -> search));
                })
                .limit(count)
                .toList();
    }

    private record Call(
            CompletableFuture<Boolean> turn, CompletableFuture<Boolean> search, CompletableFuture<Boolean> end) {}
}
