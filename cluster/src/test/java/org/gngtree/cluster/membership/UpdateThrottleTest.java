package org.gngtree.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UpdateThrottleTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final UpdateThrottle throttle = new UpdateThrottle(scheduler);

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void passesASmallUpdateWhileTheLimitIsReached() {
        long transferId = beginOversizedTransfer();

        assertThat(throttle.beginTransfer(UpdateThrottle.MIN_THROTTLED_BYTES - 1))
                .isNull();
        assertThat(throttle.confirmReceipt(transferId)).isTrue();
        assertThat(throttle.confirmReceipt(transferId)).isFalse();
    }

    @Test
    void startsTheNextTransferOnlyAfterAnUnconfirmedOneHasExpired() {
        long firstId = beginOversizedTransfer();

        long secondId = beginOversizedTransfer();

        assertThat(throttle.confirmReceipt(firstId)).isFalse();
        assertThat(throttle.confirmReceipt(secondId)).isTrue();
    }

    private long beginOversizedTransfer() {
        return Objects.requireNonNull(throttle.beginTransfer(UpdateThrottle.MAX_IN_FLIGHT_BYTES + 1));
    }
}
