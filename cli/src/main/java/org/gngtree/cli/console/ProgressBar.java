package org.gngtree.cli.console;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows the completed fraction, the phase and the estimated remaining time of an operation. On a terminal it redraws
 * one line. Elsewhere it prints a line when the phase changes, and every ten seconds.
 */
public final class ProgressBar implements AutoCloseable {
    private static final int BAR_WIDTH = 20;
    private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final String DISABLE_LINE_WRAP = "\033[?7l";
    private static final String ENABLE_LINE_WRAP = "\033[?7h";
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter writer;
    private final boolean terminal;
    private final String title;
    private final LongSupplier nanoClock;
    private @Nullable String printedPhase;
    private long printedNanos;

    /** The origin of the rate estimate: the first update, or the last one at zero, so that queueing is left out. */
    private long startNanos;

    private double startFraction;

    ProgressBar(PrintWriter writer, boolean terminal, String title, LongSupplier nanoClock) {
        this.writer = writer;
        this.terminal = terminal;
        this.title = title;
        this.nanoClock = nanoClock;
    }

    public void updateProgress(double fraction, String phase) {
        long nowNanos = nanoClock.getAsLong();
        if (printedPhase == null || fraction == 0) {
            startNanos = nowNanos;
            startFraction = fraction;
        }
        long intervalNanos = terminal ? REDRAW_INTERVAL_NANOS : LOG_INTERVAL_NANOS;
        if (phase.equals(printedPhase) && nowNanos - printedNanos < intervalNanos) {
            return;
        }
        printedPhase = phase;
        printedNanos = nowNanos;
        int filledWidth = (int) (fraction * BAR_WIDTH);
        String line = "%s [%s%s] %3d%% %s remaining, %s"
                .formatted(
                        title,
                        "#".repeat(filledWidth),
                        ".".repeat(BAR_WIDTH - filledWidth),
                        (int) (fraction * 100),
                        formatRemainingTime(fraction, nowNanos),
                        phase);
        writer.print(terminal ? CLEAR_LINE + DISABLE_LINE_WRAP + line + ENABLE_LINE_WRAP : line + "\n");
        writer.flush();
    }

    /** Erases the bar from a terminal. */
    @Override
    public void close() {
        if (terminal && printedPhase != null) {
            writer.print(CLEAR_LINE);
            writer.flush();
        }
    }

    private String formatRemainingTime(double fraction, long nowNanos) {
        if (fraction <= startFraction && fraction < 1) {
            return "-:--";
        }
        long seconds = (long) Math.ceil((nowNanos - startNanos) / 1e9 * (1 - fraction) / (fraction - startFraction));
        return String.format(Locale.ROOT, "%d:%02d", seconds / 60, seconds % 60);
    }
}
