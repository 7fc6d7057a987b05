package org.gngtree.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each reservation takes the whole pool, so the order of the grants is evident. */
class ReservationQueueTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final MemoryPool POOL = MemoryPool.BATCH_SEARCHES;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryBudget budget = new MemoryBudget(scheduler, 1L << 30);
    private final ReservationQueue queue = new ReservationQueue(budget, POOL);
    private final long limitBytes = budget.getLimitBytes(POOL);

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void otherUserWaitsBehindOneQueuedRequest() {
        List<CompletableFuture<MemoryBudget.Reservation>> queued = startReservations(4, LONG_TIMEOUT);
        CompletableFuture<MemoryBudget.Reservation> other = budget.startReservation(POOL, limitBytes, LONG_TIMEOUT);

        for (CompletableFuture<MemoryBudget.Reservation> next :
                List.of(queued.get(0), queued.get(1), other, queued.get(2), queued.get(3))) {
            assertThat(next).isCompleted();
            next.join().close();
        }
    }

    @Test
    void refusalsOfALongQueueLeaveItUsable() {
        List<CompletableFuture<MemoryBudget.Reservation>> granted = startReservations(2, LONG_TIMEOUT);
        List<CompletableFuture<MemoryBudget.Reservation>> refused = startReservations(20_000, Duration.ZERO);
        CompletableFuture<MemoryBudget.Reservation> last = queue.startReservation(limitBytes, LONG_TIMEOUT);

        granted.forEach(grant -> grant.join().close());

        assertThat(refused).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(last).isCompleted();
    }

    private List<CompletableFuture<MemoryBudget.Reservation>> startReservations(int count, Duration timeout) {
        return Stream.generate(() -> queue.startReservation(limitBytes, timeout))
                .limit(count)
                .toList();
    }
}
