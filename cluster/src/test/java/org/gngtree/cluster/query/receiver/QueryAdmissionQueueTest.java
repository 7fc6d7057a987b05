package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cluster.query.receiver.QueryAdmission.MAX_WAIT;
import static org.gngtree.cluster.query.receiver.QueryAdmission.MIN_REQUEST_LIMIT;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.cluster.runtime.Deadline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test starts with range queries that have filled the limit for longer than a burst. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryAdmissionQueueTest {
    private static final int QUEUE_LENGTH = 20;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final QueryAdmission admission = new QueryAdmission(scheduler, () -> 5, MIN_REQUEST_LIMIT + QUEUE_LENGTH);
    private List<Request> running = List.of();

    @BeforeEach
    void fillLimit() {
        running = Stream.generate(() -> startRangeQuery(MAX_WAIT))
                .limit(MIN_REQUEST_LIMIT)
                .toList();
        scheduler.advanceTime(Duration.ofSeconds(3));
    }

    @Test
    void queuedRequestsStartInOrderAsOthersFinish() {
        Request first = startQueuedRangeQuery();
        Request second = startQueuedRangeQuery();

        running.get(0).finishSearch();
        first.searchStart.join();
        assertThat(second.searchStart).isNotDone();
        running.get(1).finishSearch();
        second.searchStart.join();
    }

    @Test
    void requestIsRefusedAtItsTimeoutAndLeavesTheQueue() {
        Request expired = startQueuedRangeQuery();
        Request next = startQueuedRangeQuery();

        expired.timer.complete(null);
        assertThat(expired.refusal.join()).isEqualTo(ErrorCode.OVERLOADED);
        running.getFirst().finishSearch();
        next.searchStart.join();
    }

    @Test
    void cancelledRequestLeavesTheQueueAndReversesItForAWhile() {
        Request cancelled = startQueuedRangeQuery();
        Request oldest = startQueuedRangeQuery();
        Request middle = startQueuedRangeQuery();
        Request newest = startQueuedRangeQuery();

        cancelled.deadline.cancelRequest();
        cancelled.refusal.join();
        running.get(0).finishSearch();
        newest.searchStart.join();
        scheduler.advanceTime(Duration.ofSeconds(3));
        running.get(1).finishSearch();
        oldest.searchStart.join();

        assertThat(cancelled.searchStart).isNotDone();
        assertThat(middle.searchStart).isNotDone();
    }

    @Test
    void backlogWithManyCancellationsQueuesNoRequest() {
        for (int index = 0; index < MIN_REQUEST_LIMIT; index++) {
            Request request = startQueuedRangeQuery();
            request.deadline.cancelRequest();
            request.refusal.join();
        }

        assertThat(startRangeQuery(MAX_WAIT).refusal).isCompletedWithValue(ErrorCode.OVERLOADED);
    }

    @Test
    void fullQueueRefusesAtOnceButAdmitsKnnQueries() {
        for (int index = 0; index < QUEUE_LENGTH; index++) {
            startQueuedRangeQuery();
        }

        assertThat(startRangeQuery(MAX_WAIT).refusal).isCompletedWithValue(ErrorCode.OVERLOADED);
        assertThat(new Request(admission::runKnnSearch, MAX_WAIT).searchStart).isDone();
    }

    @Test
    void requestIsRefusedAtOnceIfTheQueueIsTooLongForItsTimeout() {
        for (int index = 0; index < MIN_REQUEST_LIMIT; index++) {
            startQueuedRangeQuery();
        }

        assertThat(startRangeQuery(Duration.ofSeconds(1)).refusal).isCompletedWithValue(ErrorCode.OVERLOADED);
        startQueuedRangeQuery();
    }

    @Test
    void permanentBacklogQueuesNoRequest() {
        scheduler.advanceTime(QueryAdmission.MAX_QUEUEING_DURATION);

        assertThat(startRangeQuery(MAX_WAIT).refusal).isCompletedWithValue(ErrorCode.OVERLOADED);
    }

    private Request startRangeQuery(Duration maxWait) {
        return new Request(admission::runInteractiveSearch, maxWait);
    }

    private Request startQueuedRangeQuery() {
        Request request = startRangeQuery(MAX_WAIT);
        assertThat(request.searchStart).isNotDone();
        assertThat(request.refusal).isNotDone();
        return request;
    }

    private interface Runner {
        void runSearch(Duration maxWait, Deadline deadline, Runnable search);
    }

    /** A request on its own thread. */
    private final class Request {
        private final CompletableFuture<Boolean> searchStart = new CompletableFuture<>();
        private final CompletableFuture<Boolean> searchEnd = new CompletableFuture<>();
        private final CompletableFuture<ErrorCode> refusal = new CompletableFuture<>();
        private final Deadline deadline = Deadline.start(scheduler, null);
        private final CompletableFuture<Void> timer;

        /** Returns once the request runs, waits or is refused. */
        Request(Runner runner, Duration maxWait) {
            CompletableFuture<CompletableFuture<Void>> timerStart = scheduler.watchNextTimer();
            Thread.startVirtualThread(() -> {
                try {
                    runner.runSearch(maxWait, deadline, () -> {
                        searchStart.complete(true);
                        searchEnd.join();
                    });
                } catch (ApiException error) {
                    refusal.complete(error.getCode());
                }
            });
            CompletableFuture.anyOf(searchStart, timerStart, refusal).join();
            timer = timerStart.getNow(new CompletableFuture<>());
        }

        void finishSearch() {
            searchEnd.complete(true);
        }
    }
}
