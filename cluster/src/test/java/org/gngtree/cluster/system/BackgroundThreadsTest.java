package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class BackgroundThreadsTest {
    private final BackgroundThreads threads = new BackgroundThreads();

    @Test
    void reportsTheProcessorTimeOfARunningThreadOnce() throws IOException {
        addCallingThread();
        threads.sampleUsage();
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long endCpuNanos =
                clock.getCurrentThreadCpuTime() + Duration.ofMillis(300).toNanos();
        while (clock.getCurrentThreadCpuTime() < endCpuNanos) {
            Thread.onSpinWait();
        }

        BackgroundThreads.Usage first = threads.sampleUsage();
        BackgroundThreads.Usage second = threads.sampleUsage();

        assertThat(first.runnableCount()).isEqualTo(1);
        assertThat(threads.isStillRunnable()).isTrue();
        assertThat(Duration.ofNanos(first.cpuNanos())).isBetween(Duration.ofMillis(250), Duration.ofMillis(500));
        assertThat(second.cpuNanos()).isLessThan(first.cpuNanos() / 2);
    }

    @Test
    void reportsTheTimeOfTheCompilerSeparately() throws IOException {
        threads.addCompilerThread(Path.of("/proc/thread-self").toRealPath());

        BackgroundThreads.Usage usage;
        do {
            usage = threads.sampleUsage();
            assertThat(usage.cpuNanos()).isZero();
        } while (usage.compilerNanos() == 0);

        assertThat(usage.runnableCount()).isEqualTo(1);
    }

    @Test
    void waitingAndEndedThreadsAreNotRunnable() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.submit(this::addCallingThread).get();
            awaitNoRunnableThread();
        }
        awaitNoRunnableThread();
        threads.addThread(Path.of("/proc/self/task/0"));

        assertThat(threads.sampleUsage().cpuNanos())
                .isLessThanOrEqualTo(Duration.ofMillis(20).toNanos());
    }

    private boolean addCallingThread() throws IOException {
        threads.addThread(Path.of("/proc/thread-self").toRealPath());
        return true;
    }

    private void awaitNoRunnableThread() throws InterruptedException {
        while (threads.sampleUsage().runnableCount() > 0) {
            Thread.sleep(10);
        }
    }
}
