package org.gngtree.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryBudgetTest {
    private static final long HEAP_BYTES = 1L << 30;
    private static final long MEBIBYTE = 1 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final MemoryPool POOL = MemoryPool.TRANSFERS;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Tasks tasks = new Tasks(scheduler);
    private final MemoryBudget budget = new MemoryBudget(scheduler, HEAP_BYTES);
    private final long limitBytes = budget.getLimitBytes(POOL);

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void smallMergesOfOneQueryFitIntoAnyHeap() {
        MemoryBudget smallBudget = new MemoryBudget(scheduler, 8192);

        for (int groupIndex = 0; groupIndex < 32; groupIndex++) {
            new RequestMemory(smallBudget, MemoryPool.MERGES).addBytes(280);
        }

        assertThat(smallBudget.openReservation(MemoryPool.MERGES).tryResize(1)).isFalse();
    }

    @Test
    void refusesAboveTheLimitAfterTheTimeout() {
        try (var _ = budget.reserveBytes(POOL, limitBytes)) {
            for (Duration timeout : List.of(Duration.ZERO, Duration.ofMillis(20))) {
                assertThatThrownBy(() -> budget.reserveBytes(POOL, 1, timeout))
                        .hasMessageContaining("memory pool 'transfers'")
                        .isInstanceOfSatisfying(
                                ApiException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
            }
        }
        assertThat(budget.listUsage()).contains(new MemoryBudget.Usage("transfers", 0, limitBytes, 0, 2));
    }

    @Test
    void admitsAnOversizedReservationAloneExceptInACache() {
        MemoryBudget.Reservation first = budget.reserveBytes(POOL, 1);
        var oversized = budget.startReservation(POOL, 2 * limitBytes, LONG_TIMEOUT);
        assertThat(oversized).isNotDone();
        first.close();
        assertThat(oversized).isCompleted();
        assertThat(first.tryResize(1)).isFalse();
        assertThat(budget.openReservation(MemoryPool.BUILD_CACHE).tryResize(HEAP_BYTES / 4 + 1))
                .isFalse();
    }

    @Test
    void servesWaitersInOrder() {
        MemoryBudget.Reservation holder = budget.reserveBytes(POOL, 1);
        var timed = budget.startReservation(POOL, limitBytes, LONG_TIMEOUT);
        assertThat(budget.openReservation(POOL).tryResize(1)).isFalse();
        assertThat(holder.tryResize(2)).isTrue();

        var untimed = tasks.forkTask(() -> budget.reserveBytes(POOL, limitBytes));
        while (sumUsage(MemoryBudget.Usage::waiterCount) < 2) {
            tasks.sleep(Duration.ofMillis(1));
        }
        var small = budget.startReservation(POOL, 1, LONG_TIMEOUT);
        holder.close();
        timed.join().close();
        assertThat(small).isNotDone();
        untimed.join().close();
        assertThat(small).isCompleted();
    }

    @Test
    void timeoutOfAWaiterAdmitsTheNextOne() {
        try (var _ = budget.reserveBytes(POOL, 1)) {
            var large = budget.startReservation(POOL, limitBytes, Duration.ofMillis(50));
            budget.reserveBytes(POOL, 1).close();
            assertThat(large).failsWithin(LONG_TIMEOUT);
        }
    }

    @Test
    void keepsTheTotalAndTheGuaranteesWhenAllPoolsAreFilled() {
        fillShardCache();
        for (MemoryPool pool : List.of(MemoryPool.values()).reversed()) {
            while (pool != MemoryPool.SHARD_CACHE
                    && pool != MemoryPool.MANIFEST_CACHE
                    && budget.openReservation(pool).tryResize(MEBIBYTE)) {
                assertThat(sumUsage(MemoryBudget.Usage::reservedBytes)).isLessThanOrEqualTo(HEAP_BYTES / 8 * 7);
            }
        }
        assertThat(sumUsage(MemoryBudget.Usage::reservedBytes)).isEqualTo(HEAP_BYTES / 8 * 7);
        assertThat(budget.listUsage())
                .contains(
                        new MemoryBudget.Usage("small_requests", 16 * MEBIBYTE, HEAP_BYTES / 16, 0, 0),
                        new MemoryBudget.Usage("build_tasks", HEAP_BYTES / 8, HEAP_BYTES / 8, 0, 0));
    }

    @Test
    void oversizedReservationsOfAllPoolsStayWithinTheHeapAndLeaveRoomForQueries() {
        fillShardCache();
        List<MemoryBudget.Reservation> held = new ArrayList<>();
        for (long byteCount = HEAP_BYTES / 2; byteCount >= MEBIBYTE; byteCount /= 2) {
            for (MemoryPool pool : MemoryPool.values()) {
                if (!pool.isCache() && !pool.isPerQuery()) {
                    held.add(budget.openReservation(pool));
                    held.getLast().tryResize(byteCount);
                }
            }
        }

        assertThat(sumUsage(MemoryBudget.Usage::reservedBytes)).isEqualTo(HEAP_BYTES / 8 * 7);
        budget.reserveBytes(MemoryPool.SMALL_REQUESTS, MEBIBYTE, Duration.ZERO).close();
        var waiter = budget.startReservation(POOL, MEBIBYTE, LONG_TIMEOUT);
        assertThat(waiter).isNotDone();
        held.forEach(MemoryBudget.Reservation::close);
        assertThat(waiter).isCompleted();
    }

    @Test
    void begunWorkOutgrowsItsPoolButNotTheTotal() {
        budget.reserveBytes(POOL, MEBIBYTE);
        MemoryBudget.Reservation reservation = budget.reserveBytes(POOL, MEBIBYTE);

        assertThat(reservation.tryGrowWithinTotal(HEAP_BYTES / 2)).isTrue();
        assertThat(reservation.tryGrowWithinTotal(1)).isTrue();
        assertThat(reservation.tryGrowWithinTotal(HEAP_BYTES * 7 / 8)).isFalse();
        assertThat(budget.getReservedBytes(POOL)).isEqualTo(HEAP_BYTES / 2 + MEBIBYTE);
    }

    @Test
    void onlyTheReplyToARunningStepFailsItsDeadline() {
        Deadline deadline = Deadline.start(scheduler, null);
        RequestMemory ended = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS);
        ended.close();

        ended.addReplyBytes(1, deadline);
        assertThat(deadline.getExpiry()).isNotDone();

        try (RequestMemory running = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS)) {
            assertThatThrownBy(() -> running.addReplyBytes(HEAP_BYTES, deadline))
                    .isInstanceOf(ApiException.class);
        }
        assertThat(deadline.getExpiry()).isCompletedExceptionally();
    }

    @Test
    void requestAboveHalfTheHeapIsRefusedForGood() {
        assertThatThrownBy(() -> new RequestMemory(budget, MemoryPool.SMALL_REQUESTS)
                        .reserveAhead(HEAP_BYTES / 2 + 1, Duration.ZERO))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.REQUEST_TOO_LARGE));
    }

    @Test
    void longVectorStaysSmallWhileThePoolIsHalfFull() {
        budget.openReservation(MemoryPool.SMALL_REQUESTS)
                .forceResize(budget.getLimitBytes(MemoryPool.SMALL_REQUESTS) / 2);
        budget.openReservation(MemoryPool.BATCH_REQUESTS).forceResize(budget.getLimitBytes(MemoryPool.BATCH_REQUESTS));

        try (RequestMemory memory = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS)) {
            memory.addBytes(200 << 10);
            assertThat(memory.getReservedBytes()).isEqualTo(200 << 10);
        }
    }

    @Test
    void releaseInOnePoolAdmitsAWaiterOfAnother() {
        MemoryBudget.Reservation cache = budget.openReservation(MemoryPool.BUILD_CACHE);
        cache.forceResize(HEAP_BYTES / 2);
        try (var _ = budget.reserveBytes(POOL, 1)) {
            var waiter = budget.startReservation(POOL, limitBytes - 1, LONG_TIMEOUT);
            assertThat(waiter).isNotDone();
            cache.close();
            assertThat(waiter).isCompleted();
        }
    }

    /** One large range query can exhaust a small heap, and each of its requests for remote rows takes about 1 MiB. */
    @Test
    void exhaustedTotalStillAdmitsFourMeasurementRequests() {
        MemoryBudget smallBudget = new MemoryBudget(scheduler, 256 * MEBIBYTE);
        smallBudget.openReservation(MemoryPool.LARGE_REQUESTS).forceResize(256 * MEBIBYTE);

        for (int requestCount = 1; requestCount <= 5; requestCount++) {
            assertThat(smallBudget.openReservation(MemoryPool.QUERY_MESSAGES).tryResize(MEBIBYTE))
                    .isEqualTo(requestCount <= 4);
        }
    }

    @Test
    void fullShardCacheReturnsMemoryToTheBuildCache() {
        fillShardCache();
        assertThat(budget.openReservation(MemoryPool.BUILD_TASKS).tryResize(HEAP_BYTES / 8))
                .isTrue();
        assertThat(budget.openReservation(MemoryPool.BUILD_CACHE).tryResize(HEAP_BYTES / 8))
                .isTrue();
        assertThat(sumUsage(MemoryBudget.Usage::reservedBytes))
                .isEqualTo(budget.getFractionBytes(MemoryPool.BORROWING_FRACTION));
    }

    @Test
    void fullShardCacheReturnsMemoryToTheManifests() {
        fillShardCache();
        budget.openReservation(MemoryPool.BUILD_TASKS).forceResize(HEAP_BYTES / 8);
        budget.openReservation(MemoryPool.MANIFEST_CACHE).forceResize(HEAP_BYTES / 8);
        assertThat(sumUsage(MemoryBudget.Usage::reservedBytes))
                .isEqualTo(budget.getFractionBytes(
                        MemoryPool.BORROWING_FRACTION + MemoryPool.UNCHARGED_MANIFEST_FRACTION));
    }

    @Test
    void searchesReclaimTheShardCacheOnlyAboveItsServingCapacity() {
        budget.openReservation(MemoryPool.SHARD_CACHE).forceResize(HEAP_BYTES * 3 / 8);
        budget.openReservation(MemoryPool.SORTS).forceResize(HEAP_BYTES * 3 / 8);
        AtomicInteger reclaimCount = new AtomicInteger();
        budget.setReclaimer(reclaimCount::incrementAndGet);

        budget.reserveBytes(MemoryPool.SMALL_SEARCHES, MEBIBYTE).close();
        assertThat(reclaimCount).hasValue(0);
        budget.reserveBytes(MemoryPool.BATCH_SEARCHES, HEAP_BYTES / 8);
        assertThat(reclaimCount).hasValue(1);
    }

    private void fillShardCache() {
        MemoryBudget.Reservation shards = budget.openReservation(MemoryPool.SHARD_CACHE);
        shards.forceResize(budget.getLimitBytes(MemoryPool.SHARD_CACHE));
        budget.setReclaimer(() -> shards.forceResize(budget.getShardCacheCapacity()));
    }

    @Test
    void growingRequestMovesToThePoolOfItsSizeAndKeepsOnlyItsResult() {
        RequestMemory memory = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS);
        memory.addBytes(MEBIBYTE / 2);
        assertThat(listReservedBytes()).isEqualTo(Map.of("small_requests", MEBIBYTE / 2));
        memory.addBytes(MEBIBYTE / 2);
        assertThat(listReservedBytes()).isEqualTo(Map.of("batch_requests", MEBIBYTE));
        memory.reserveAhead(99 * MEBIBYTE, Duration.ZERO);
        assertThat(listReservedBytes()).isEqualTo(Map.of("large_requests", 100 * MEBIBYTE));
        assertThatThrownBy(() -> memory.addBytes(HEAP_BYTES / 2)).hasMessageContaining("'large_requests'");
        memory.retainBytes(16 * MEBIBYTE, MEBIBYTE);
        assertThat(listReservedBytes()).isEqualTo(Map.of("large_requests", 17 * MEBIBYTE));

        memory.close();

        assertThatThrownBy(() -> memory.addBytes(1)).hasMessage("the request has ended");
        assertThat(listReservedBytes()).isEmpty();
    }

    /** The counts are the HTTP server's limits. A kNN query reserves its answer before it waits for its admission. */
    @ParameterizedTest
    @ValueSource(longs = {128 << 10, 256 << 10, 500 << 10})
    void concurrentQueriesLeaveMemoryForAdministrativeRequests(long answerBytes) {
        for (int index = 0; index < 256; index++) {
            RequestMemory query = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS);
            query.addBytes(1024);
            query.reserveAhead(answerBytes, Duration.ZERO);
        }
        for (int index = 0; index < 128; index++) {
            new RequestMemory(budget, MemoryPool.SMALL_REQUESTS).addBytes(1024);
        }

        assertThat(budget.listUsage()).allMatch(usage -> usage.refusalCount() == 0);
    }

    /** The parsed body of a kNN query of dimension 2,048 takes less than 200 KiB. */
    @ParameterizedTest
    @ValueSource(longs = {128 << 10, 200 << 10, 256 << 10, 500 << 10})
    void concurrentQueriesLeaveMemoryForALongVector(long answerBytes) {
        for (int index = 0; index < 255; index++) {
            new RequestMemory(budget, MemoryPool.SMALL_REQUESTS).addBytes(answerBytes);
        }
        budget.openReservation(MemoryPool.BATCH_REQUESTS).forceResize(budget.getLimitBytes(MemoryPool.BATCH_REQUESTS));

        new RequestMemory(budget, MemoryPool.SMALL_REQUESTS).addBytes(200 << 10);

        assertThat(budget.getReservedBytes(MemoryPool.SMALL_REQUESTS))
                .isLessThan(budget.getLimitBytes(MemoryPool.SMALL_REQUESTS) * 4 / 5);
    }

    @Test
    void admittedBatchGrowsWhileNewOnesAreRefusedAndNeverWaitsInItsOwnPool() {
        RequestMemory admitted = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS);
        admitted.addBytes(MEBIBYTE);
        budget.reserveBytes(MemoryPool.BATCH_REQUESTS, 240 * MEBIBYTE);

        assertThatThrownBy(() -> new RequestMemory(budget, MemoryPool.SMALL_REQUESTS).addBytes(MEBIBYTE))
                .hasMessageContaining("'batch_requests'");
        admitted.addBytes(15 * MEBIBYTE);
        assertThatThrownBy(() -> admitted.reserveAhead(1, LONG_TIMEOUT)).hasMessageContaining("'batch_requests'");
    }

    /** Each thread nests reservations of up to twice the limit in pool order, on random ones of two nodes. */
    @Test
    void nestedReservationsAcrossNodesFinishAndReleaseEverything() {
        long heapBytes = HEAP_BYTES / 16;
        List<MemoryBudget> budgets =
                List.of(new MemoryBudget(scheduler, heapBytes), new MemoryBudget(scheduler, heapBytes));
        tasks.mapParallel(IntStream.range(0, 2000).boxed().toList(), 32, seed -> {
            Random random = new Random(seed);
            List<MemoryBudget.Reservation> held = new ArrayList<>();
            for (MemoryPool pool : MemoryPool.values()) {
                if (!pool.isCache() && random.nextInt(3) == 0) {
                    long byteCount = random.nextLong(2 * budgets.getFirst().getLimitBytes(pool));
                    held.add(budgets.get(random.nextInt(2)).reserveBytes(pool, byteCount));
                    Thread.yield();
                }
            }
            held.forEach(MemoryBudget.Reservation::close);
            return true;
        });
        assertThat(budgets)
                .flatMap(MemoryBudget::listUsage)
                .allMatch(usage -> usage.reservedBytes() == 0 && usage.waiterCount() == 0);
    }

    private Map<String, Long> listReservedBytes() {
        return budget.listUsage().stream()
                .filter(usage -> usage.reservedBytes() > 0)
                .collect(Collectors.toMap(MemoryBudget.Usage::poolName, MemoryBudget.Usage::reservedBytes));
    }

    private long sumUsage(ToLongFunction<MemoryBudget.Usage> field) {
        return budget.listUsage().stream().mapToLong(field).sum();
    }
}
