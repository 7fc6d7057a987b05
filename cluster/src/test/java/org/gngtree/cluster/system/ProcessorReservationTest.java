package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProcessorReservationTest {
    private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

    private long nanoTime;
    private final ProcessorReservation reservation = new ProcessorReservation(0.25, () -> nanoTime);

    @Test
    void classThatRunsOnlyWithCreditGetsItsShare() {
        runSlices(1000, /* runsWithoutCredit= */ true);
        assertThat(runSlices(10_000, /* runsWithoutCredit= */ false)).isBetween(2490, 2500);
    }

    @Test
    void burstOfASecondKeepsItsCredit() {
        assertThat(runSlices(100, /* runsWithoutCredit= */ true)).isEqualTo(100);
    }

    @Test
    void useOfAnIdleCoreLeavesNoLastingDebt() {
        runSlices(100_000, /* runsWithoutCredit= */ true);
        assertThat(reservation.hasCredit()).isFalse();
        nanoTime += Duration.ofMillis(250).toNanos();
        assertThat(reservation.hasCredit()).isTrue();
    }

    /** Returns the number of slices that had credit. */
    private int runSlices(int sliceCount, boolean runsWithoutCredit) {
        int creditedCount = 0;
        for (int slice = 0; slice < sliceCount; slice++) {
            boolean hasCredit = reservation.hasCredit();
            creditedCount += hasCredit ? 1 : 0;
            nanoTime += SLICE_NANOS;
            reservation.chargeNanos(hasCredit || runsWithoutCredit ? SLICE_NANOS : 0);
        }
        return creditedCount;
    }
}
