package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.Scheduler.WorkClass;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SystemSchedulerTest {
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

    /** Reads field 19 of proc_pid_stat(5). Field 3 is the first after the parenthesized thread name. */
    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ")[19 - 3]);
    }
}
