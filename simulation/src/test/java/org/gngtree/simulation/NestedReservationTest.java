package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks nest reservations in pool order on two nodes, whose heap is large enough for the total of all pools to apply. */
class NestedReservationTest {
    private static final long HEAP_BYTES = 1L << 30;

    /** Two tasks hold 13/16 of the heap if both are admitted. Each lasts longer than a wait for the total that ends in a refusal. */
    @Test
    void tasksThatStateTheirNestedBytesAreNotRefused() {
        ScriptedCluster scripted = new ScriptedCluster();
        Scheduler scheduler = scripted.cluster.getClientProcess();
        Tasks tasks = new Tasks(scheduler);
        MemoryBudget budget = new MemoryBudget(scheduler, HEAP_BYTES);
        long nestedBytes = HEAP_BYTES / 8;
        scripted.runUnchecked(() ->
                tasks.mapParallel(IntStream.range(0, 8).boxed().toList(), 8, index -> {
                    boolean isLoad = index % 2 == 0;
                    try (var _ = budget.reserveTaskBytes(
                            isLoad ? MemoryPool.DECODERS : MemoryPool.BUILD_TASKS,
                            isLoad ? HEAP_BYTES * 5 / 16 : HEAP_BYTES / 2,
                            nestedBytes)) {
                        tasks.sleep(Duration.ofMinutes(1));
                        budget.reserveBytes(isLoad ? MemoryPool.IMPORTS : MemoryPool.INDEX_IMAGES, nestedBytes)
                                .close();
                        return true;
                    }
                }));

        assertThat(budget.listUsage()).allMatch(usage -> usage.reservedBytes() == 0 && usage.refusalCount() == 0);
    }

    /** Each of two builders has the largest task, and needs the largest sort on the other. */
    @Test
    @ExpectedToFail("K960: a task's admission does not cover what it needs on other nodes")
    void tasksThatNeedHalfOfEachOthersHeapAreNotRefused() {
        ScriptedCluster scripted = new ScriptedCluster();
        Scheduler scheduler = scripted.cluster.getClientProcess();
        Tasks tasks = new Tasks(scheduler);
        List<MemoryBudget> budgets =
                List.of(new MemoryBudget(scheduler, HEAP_BYTES), new MemoryBudget(scheduler, HEAP_BYTES));
        scripted.runUnchecked(() -> tasks.mapParallel(
                List.of(0, 1),
                2,
                index -> Tasks.tryAction("Reserving", () -> {
                    try (var _ = budgets.get(index)
                            .reserveTaskBytes(MemoryPool.BUILD_TASKS, HEAP_BYTES / 2, HEAP_BYTES / 8)) {
                        tasks.sleep(Duration.ofSeconds(1));
                        budgets.get(1 - index)
                                .reserveBytes(MemoryPool.SORTS, HEAP_BYTES / 2)
                                .close();
                    }
                })));

        assertThat(budgets).flatMap(MemoryBudget::listUsage).allMatch(usage -> usage.refusalCount() == 0);
    }

    /** {@code limitFactor} is the largest reservation as a multiple of its pool's limit. */
    @ParameterizedTest
    @ValueSource(doubles = {0.25, 1, 2})
    void nestedReservationsEndAtTheSupportedHeap(double limitFactor) {
        ScriptedCluster scripted = new ScriptedCluster();
        Scheduler scheduler = scripted.cluster.getClientProcess();
        Tasks tasks = new Tasks(scheduler);
        List<MemoryBudget> budgets =
                List.of(new MemoryBudget(scheduler, 1L << 30), new MemoryBudget(scheduler, 1L << 30));
        scripted.runUnchecked(() -> {
            List<Boolean> outcomes =
                    tasks.mapParallel(IntStream.range(0, 200).boxed().toList(), 32, seed -> {
                        Random random = new Random(seed);
                        List<MemoryBudget.Reservation> held = new ArrayList<>();
                        try {
                            for (MemoryPool pool : MemoryPool.values()) {
                                if (!pool.name().endsWith("_CACHE") && random.nextInt(3) == 0) {
                                    long byteCount = random.nextLong((long)
                                            (limitFactor * budgets.getFirst().getLimitBytes(pool)));
                                    held.add(budgets.get(random.nextInt(2)).reserveBytes(pool, byteCount));
                                    tasks.sleep(Duration.ofMillis(1));
                                }
                            }
                            return true;
                        } catch (ApiException error) {
                            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
                            return false;
                        } finally {
                            held.forEach(MemoryBudget.Reservation::close);
                        }
                    });

            assertThat(outcomes).contains(true);
            assertThat(budgets)
                    .flatMap(MemoryBudget::listUsage)
                    .allMatch(usage -> usage.reservedBytes() == 0 && usage.waiterCount() == 0);
        });
    }
}
