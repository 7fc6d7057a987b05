package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.Scheduler.WorkClass;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SystemSchedulerTest {
    /** More than the threads of a pool of a scheduler with one core. */
    private static final int TASK_COUNT = 32;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @ParameterizedTest
    @EnumSource
    void returnsResultsAndFailuresUnchanged(WorkClass workClass) {
        var unchecked = new CompletionException(new IllegalStateException());
        var checked = new IOException();

        assertThat(scheduler.runWork(workClass, () -> 7)).isEqualTo(7);
        assertThatThrownBy(() -> scheduler.runWork(workClass, () -> {
                    throw unchecked;
                }))
                .isSameAs(unchecked);
        assertThatThrownBy(() -> scheduler.runWork(workClass, () -> {
                    throw checked;
                }))
                .isInstanceOf(UncheckedIOException.class)
                .hasCause(checked);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void lowersOnlyThePriorityOfBackgroundThreads() throws IOException {
        int processNiceValue = readNiceValue();

        assertThat(scheduler.runWork(WorkClass.BACKGROUND, SystemSchedulerTest::readNiceValue))
                .isEqualTo(ThreadPriority.BACKGROUND_NICE_VALUE);
        assertThat(scheduler.runWork(WorkClass.QUERY, SystemSchedulerTest::readNiceValue))
                .isEqualTo(processNiceValue);
        assertThat(scheduler.runWork(WorkClass.BATCH_QUERY, SystemSchedulerTest::readNiceValue))
                .isEqualTo(Math.max(processNiceValue, ThreadPriority.BATCH_QUERY_NICE_VALUE));
        assertThat(readNiceValue()).isEqualTo(processNiceValue);
    }

    /** Two full pools spin, so that they exceed the minimum share of the queries on an overloaded machine too. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(300)
    void searchesBeyondTheirShareWaitForABuildAndTheOtherClassDoesNot() throws InterruptedException {
        try (SystemScheduler oneCore = new SystemScheduler(1)) {
            List<Thread> expensiveThreads = startPoolThreads(oneCore, WorkClass.EXPENSIVE_QUERY);
            List<Thread> cheapThreads = startPoolThreads(oneCore, WorkClass.QUERY);
            AtomicBoolean isStopped = new AtomicBoolean();
            CompletableFuture<Boolean> build =
                    oneCore.startWork(WorkClass.BACKGROUND, () -> spinThread(oneCore, Duration.ofHours(1), isStopped));
            try {
                List<CompletableFuture<Boolean>> slices = new ArrayList<>();
                int cheapSliceCount = 0;
                while (cheapSliceCount < 20) {
                    slices.removeIf(CompletableFuture::isDone);
                    while (slices.size() < 2 * TASK_COUNT) {
                        for (WorkClass workClass : List.of(WorkClass.EXPENSIVE_QUERY, WorkClass.MERGE)) {
                            slices.add(oneCore.startWork(
                                    workClass, () -> spinThread(oneCore, Duration.ofMillis(20), isStopped)));
                        }
                    }
                    if (expensiveThreads.stream().anyMatch(SystemSchedulerTest::isAwaitingReservation)) {
                        CompletableFuture<Integer> cheapSlice = oneCore.startWork(WorkClass.QUERY, () -> 7);
                        while (!cheapSlice.isDone()) {
                            assertThat(cheapThreads).noneMatch(SystemSchedulerTest::isAwaitingReservation);
                            Thread.sleep(1);
                        }
                        assertThat(cheapSlice).isCompletedWithValue(7);
                        cheapSliceCount++;
                    }
                    Thread.sleep(1);
                }
                assertThat(build).isNotDone();
            } finally {
                isStopped.set(true);
            }
        }
    }

    @Test
    void stalledSourceReadsBlockNoOtherWork() {
        CompletableFuture<Boolean> reply = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> reads = Stream.generate(
                        () -> scheduler.startWork(WorkClass.SOURCE, reply::join))
                .limit(100)
                .toList();

        for (WorkClass workClass : WorkClass.values()) {
            assertThat(scheduler.startWork(workClass, () -> 7)).succeedsWithin(Duration.ofMinutes(1));
        }

        assertThat(reads).noneMatch(CompletableFuture::isDone);
        reply.complete(true);
    }

    @Test
    void completesTimerOnlyAfterItsDelay() {
        CompletableFuture<Void> distantTimer = scheduler.startTimer(Duration.ofDays(1_000_000));
        long startNanos = scheduler.getNanoTime();

        scheduler.startTimer(Duration.ofMillis(50)).join();

        assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
                .isGreaterThanOrEqualTo(Duration.ofMillis(50));
        assertThat(distantTimer).isNotDone();
    }

    /** A pool starts a thread for each task until it is full. */
    private static List<Thread> startPoolThreads(SystemScheduler owner, WorkClass workClass) {
        return Stream.generate(() -> owner.runWork(workClass, Thread::currentThread))
                .limit(TASK_COUNT)
                .distinct()
                .toList();
    }

    /** The reservation's poll is the only timed wait of a search thread. */
    private static boolean isAwaitingReservation(Thread thread) {
        return thread.getState() == Thread.State.TIMED_WAITING;
    }

    /** Returns false if {@code isStopped} was set before the calling thread had used {@code cpuTime}. */
    private static boolean spinThread(SystemScheduler owner, Duration cpuTime, AtomicBoolean isStopped) {
        long endCpuNanos = owner.getThreadCpuNanos() + cpuTime.toNanos();
        while (owner.getThreadCpuNanos() < endCpuNanos) {
            if (isStopped.get()) {
                return false;
            }
        }
        return true;
    }

    /** Reads field 19 of proc_pid_stat(5). Field 3 is the first after the parenthesized thread name. */
    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ")[19 - 3]);
    }
}
