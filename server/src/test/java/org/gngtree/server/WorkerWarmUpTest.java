package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 50, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerWarmUpTest {
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    @Test
    void startAwaitsACompilationThatEndsInTime() {
        release.complete(true);

        WorkerWarmUp.awaitCompilation(() -> end.complete(release.join()), Duration.ofHours(1));

        assertThat(end).isDone();
    }

    @Test
    void slowCompilationContinuesAfterTheTimeout() {
        WorkerWarmUp.awaitCompilation(() -> end.complete(release.join()), Duration.ofMillis(10));

        assertThat(end).isNotDone();
        release.complete(true);
        assertThat(end.join()).isTrue();
    }
}
