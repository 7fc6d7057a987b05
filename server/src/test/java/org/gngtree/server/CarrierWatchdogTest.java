package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
    private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

    @Test
    void virtualThreadRunsWhileClassInitializationPinsAllCarriers() throws Exception {
        int parallelism = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
                .getParallelism();
        Semaphore startedPermits = new Semaphore(0);
        List<Thread> pinnedThreads = new ArrayList<>();
        try (var _ = CarrierWatchdog.startWatchdog(Duration.ofMillis(100))) {
            for (int index = 0; index < parallelism; index++) {
                pinnedThreads.add(Thread.startVirtualThread(() -> {
                    startedPermits.release();
                    assertThat(BlockedClass.IS_RELEASED).isTrue();
                }));
            }
            startedPermits.acquire(parallelism);
            Thread.startVirtualThread(() -> RELEASE.complete(true));
            for (Thread thread : pinnedThreads) {
                assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
            }
        } finally {
            RELEASE.complete(true);
        }
    }

    private static final class BlockedClass {
        static final boolean IS_RELEASED = RELEASE.join();
    }
}
