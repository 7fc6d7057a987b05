package org.gngtree.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final StringWriter output = new StringWriter();
    private long nowSeconds;

    @Test
    void logsPhaseChangesAndEstimatesWithoutTheTimeInTheQueue() {
        try (ProgressBar progressBar = createProgressBar(false)) {
            updateAt(progressBar, 0, 0, "queued");
            updateAt(progressBar, 5, 0, "queued");
            updateAt(progressBar, 35, 0.25, "train");
            updateAt(progressBar, 40, 0.3, "train");
            updateAt(progressBar, 45, 0.5, "train");
        }

        assertThat(output.toString().lines())
                .containsExactly(
                        "build 1 [....................]   0% -:-- remaining, queued",
                        "build 1 [#####...............]  25% 1:30 remaining, train",
                        "build 1 [##########..........]  50% 0:40 remaining, train");
    }

    @Test
    void redrawsAndErasesOneLineOnTerminal() {
        try (ProgressBar progressBar = createProgressBar(true)) {
            updateAt(progressBar, 0, 0.5, "train");
            updateAt(progressBar, 1, 0.75, "train");
        }

        assertThat(output.toString())
                .contains("50%", "75% 0:01")
                .doesNotContain("\n")
                .endsWith("\r\033[K");
    }

    private ProgressBar createProgressBar(boolean terminal) {
        return new ProgressBar(
                new PrintWriter(output), terminal, "build 1", () -> TimeUnit.SECONDS.toNanos(nowSeconds));
    }

    private void updateAt(ProgressBar progressBar, long seconds, double fraction, String phase) {
        nowSeconds = seconds;
        progressBar.updateProgress(fraction, phase);
    }
}
