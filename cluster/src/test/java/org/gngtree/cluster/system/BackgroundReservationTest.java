package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackgroundReservationTest {
    private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

    private long backgroundNanos;
    private boolean isBackgroundRunnable = true;
    private final BackgroundReservation reservation =
            new BackgroundReservation(1, BackgroundReservation.BACKGROUND_RATIO, this::sampleUsage);

    @Test
    void runnableBackgroundGetsAQuarterOfTheSearchTime() {
        runSearchSlices(1000);

        assertThat(runSearchSlices(10_000)).isBetween(2490, 2510);
    }

    @Test
    void burstOfASecondKeepsItsPriority() {
        assertThat(runSearchSlices(100)).isZero();
    }

    @Test
    void idleBackgroundLeavesNoLastingDebt() {
        reservation.chargeSearchNanos(Duration.ofHours(1).toNanos());
        assertThat(reservation.isSatisfied()).isFalse();
        isBackgroundRunnable = false;

        assertThat(runSearchSlices(10_000)).isLessThan(25);
    }

    /** Returns the number of slices without priority, during which a runnable background thread gets as much time as the search. */
    private int runSearchSlices(int sliceCount) {
        int demotedCount = 0;
        for (int slice = 0; slice < sliceCount; slice++) {
            if (!reservation.isSatisfied()) {
                demotedCount++;
                backgroundNanos += isBackgroundRunnable ? SLICE_NANOS : 0;
            }
            reservation.chargeSearchNanos(SLICE_NANOS);
        }
        return demotedCount;
    }

    private BackgroundReservation.Usage sampleUsage() {
        BackgroundReservation.Usage usage = new BackgroundReservation.Usage(backgroundNanos, isBackgroundRunnable);
        backgroundNanos = 0;
        return usage;
    }
}
