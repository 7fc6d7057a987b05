package org.gngtree.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.rpc.StragglerMonitor;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers have two slots each. A task's result is the name of the worker that ran it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TaskDispatcherTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();

    @AfterEach
    void releaseCalls() {
        stallEnd.complete(true);
        scheduler.close();
    }

    @Test
    void runsTasksOfFailingAndUnresponsiveWorkersElsewhere() {
        Map<Integer, String> results = runTasks(5, 40, (worker, index) -> {
            if (worker.equals("worker-1")) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "disk full");
            }
            if (worker.equals("worker-2")) {
                stallEnd.join();
            }
        });

        assertThat(results).hasSize(40);
        assertThat(results.values()).doesNotContain("worker-1", "worker-2");
    }

    @Test
    void throwsWhenTaskFailsOnEveryWorker() {
        assertThatThrownBy(() -> runTasks(3, 9, (worker, index) -> {
                    if (index == 4) {
                        throw new ApiException(ErrorCode.UNAVAILABLE, "no intact replica");
                    }
                }))
                .hasMessage("no intact replica");
    }

    /** The last 50 tasks stall on all 50 workers, which have free slots, until 2 s after the first duplicate. */
    @Test
    void duplicatesOnlySomeTasksWhenAllWorkersStall() {
        Map<Integer, AtomicInteger> attemptCounts = new ConcurrentHashMap<>();
        Set<Integer> duplicatedIndexes = ConcurrentHashMap.newKeySet();

        Map<Integer, String> results = runTasks(50, 100, (worker, index) -> {
            if (attemptCounts.computeIfAbsent(index, key -> new AtomicInteger()).incrementAndGet() > 1
                    && !stallEnd.isDone()) {
                duplicatedIndexes.add(index);
                scheduler.startTimer(Duration.ofSeconds(2)).thenRun(() -> stallEnd.complete(true));
            }
            if (index >= 50) {
                stallEnd.join();
            }
        });

        assertThat(results).hasSize(100);
        assertThat(duplicatedIndexes).hasSizeBetween(1, 10);
    }

    /** Worker 0 owns all tasks and stalls. Worker 1 may run them, and worker 2 only its own. */
    @Test
    void stealsAndDuplicatesOnlyOnAllowedWorkers() {
        List<TaskSpec> specs = IntStream.range(0, 12)
                .mapToObj(index -> index < 10
                        ? new TaskSpec(index, 1, "worker-0", List.of("worker-0", "worker-1"))
                        : new TaskSpec(index, 1, "worker-2", List.of("worker-2")))
                .toList();

        Map<Integer, String> results = runTasks(3, specs, (worker, _) -> stallOn("worker-0", worker));

        assertThat(results)
                .hasSize(12)
                .allSatisfy((index, worker) -> assertThat(worker).isEqualTo(index < 10 ? "worker-1" : "worker-2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker-1", "worker-9"})
    void throwsWhenTheOnlyAllowedWorkerStallsOrIsUnavailable(String holder) {
        List<TaskSpec> specs = List.of(
                new TaskSpec(0, 1, "worker-0", List.of("worker-0")), new TaskSpec(1, 1, holder, List.of(holder)));

        assertThatThrownBy(() -> runTasks(2, specs, (worker, _) -> stallOn(holder, worker)))
                .hasMessage("none of [" + holder + "] runs task 1 in time");
    }

    /** Worker 0 runs three tasks that end only after those of worker 1, and its fourth waits. */
    @Test
    void lastQueuedTaskStaysOnItsPreferredWorker() {
        List<TaskSpec> specs = IntStream.range(0, 7)
                .mapToObj(index -> new TaskSpec(index, 1, index < 4 ? "worker-0" : "worker-1", null))
                .toList();
        AtomicInteger finishedCount = new AtomicInteger();

        Map<Integer, String> results = runTasks(2, specs, (worker, _) -> {
            stallOn("worker-0", worker);
            if (finishedCount.incrementAndGet() == 3) {
                scheduler.startTimer(Duration.ofMillis(300)).thenRun(() -> stallEnd.complete(true));
            }
        });

        assertThat(results).containsEntry(3, "worker-0");
    }

    @Test
    void stealsOnlyUpToTheWeightLimit() {
        List<TaskSpec> specs = IntStream.range(0, 32)
                .mapToObj(index -> new TaskSpec(index, 1, "worker-" + index % 2, null))
                .toList();
        AtomicInteger finishedCount = new AtomicInteger();

        Map<Integer, String> results =
                runTasks(2, specs, dispatcher -> dispatcher.limitWorkerWeight(1.125), (worker, _) -> {
                    stallOn("worker-0", worker);
                    if (finishedCount.incrementAndGet() == 18) {
                        scheduler.startTimer(Duration.ofMillis(300)).thenRun(() -> stallEnd.complete(true));
                    }
                });

        assertThat(results.values()).filteredOn("worker-1"::equals).hasSize(18);
    }

    /** Worker 0 holds the input of all tasks and stalls, so each export waits for it. */
    @Test
    void sourceSendsTheInputOfOneTaskMoreThanItHasSlots() {
        List<TaskSpec> specs = IntStream.range(0, 24)
                .mapToObj(index -> new TaskSpec(index, 1, "worker-0", null))
                .toList();
        AtomicInteger stalledExportCount = new AtomicInteger();

        Map<Integer, String> results =
                runTasks(8, specs, dispatcher -> dispatcher.protectSources(_ -> true), (worker, _) -> {
                    if (!worker.equals("worker-0") && !stallEnd.isDone() && stalledExportCount.incrementAndGet() == 3) {
                        scheduler.startTimer(Duration.ofMillis(600)).thenRun(() -> stallEnd.complete(true));
                    }
                    stallEnd.join();
                });

        assertThat(results).hasSize(24);
        assertThat(stalledExportCount).hasValue(3);
    }

    /** Speculation is postponed during the scan that replaces worker 0, whose first task removes it from the sources and the builders. */
    @Test
    void runningTasksOfAReplacedHolderAreDuplicatedAtOnce() {
        AtomicBoolean isReplaced = new AtomicBoolean();
        Map<Integer, String> results = new TreeMap<>();
        TaskDispatcher<String> dispatcher = new TaskDispatcher<>(
                scheduler,
                () -> new TreeMap<>(isReplaced.get() ? Map.of("worker-1", 2) : Map.of("worker-0", 2, "worker-1", 2)),
                _ -> false,
                StragglerMonitor.NONE,
                /* allowsStealing= */ true,
                (worker, _) -> {
                    isReplaced.set(true);
                    stallOn("worker-0", worker);
                    return worker;
                },
                results::put);
        dispatcher.protectSources(_ -> !isReplaced.get());
        dispatcher.postponeSpeculationWhile(() -> true);

        dispatcher.runSpecs(List.of(new TaskSpec(0, 1, "worker-0", null)), () -> {});

        assertThat(results).containsOnly(Map.entry(0, "worker-1"));
    }

    private void stallOn(String stalledWorker, String worker) {
        if (worker.equals(stalledWorker)) {
            stallEnd.join();
        }
    }

    private Map<Integer, String> runTasks(int workerCount, int taskCount, BiConsumer<String, Integer> behavior) {
        return runTasks(
                workerCount,
                IntStream.range(0, taskCount)
                        .mapToObj(index -> new TaskSpec(index, 1, null, null))
                        .toList(),
                behavior);
    }

    private Map<Integer, String> runTasks(int workerCount, List<TaskSpec> specs, BiConsumer<String, Integer> behavior) {
        return runTasks(workerCount, specs, _ -> {}, behavior);
    }

    /** Returns the result of each task, after checking that none was delivered twice. */
    private Map<Integer, String> runTasks(
            int workerCount,
            List<TaskSpec> specs,
            Consumer<TaskDispatcher<String>> configurer,
            BiConsumer<String, Integer> behavior) {
        SequencedMap<String, Integer> slotCounts = new TreeMap<>();
        IntStream.range(0, workerCount).forEach(index -> slotCounts.put("worker-" + index, 2));
        Map<Integer, String> results = new TreeMap<>();
        TaskDispatcher<String> dispatcher = new TaskDispatcher<>(
                scheduler,
                () -> slotCounts,
                _ -> false,
                StragglerMonitor.NONE,
                /* allowsStealing= */ true,
                (worker, index) -> {
                    behavior.accept(worker, index);
                    return worker;
                },
                (index, worker) -> assertThat(results.put(index, worker)).isNull());
        configurer.accept(dispatcher);
        dispatcher.runSpecs(specs, () -> {});
        return results;
    }
}
