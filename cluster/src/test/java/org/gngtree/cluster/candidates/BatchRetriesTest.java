package org.gngtree.cluster.candidates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BatchRetriesTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Deadline deadline = Deadline.start(scheduler, null);
    private final AtomicInteger attemptCount = new AtomicInteger();

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void repeatsARefusedBatchOnlyIfAnotherHasSucceededOrStillCan() {
        BatchRetries retries = new BatchRetries(scheduler, deadline, 1);
        assertThatThrownBy(() -> retries.runWithRetries(() -> failAt(1, ErrorCode.OVERLOADED)))
                .hasMessage("failed");

        retries.recordSuccess();
        assertThat(retries.runWithRetries(() -> failAt(2, ErrorCode.OVERLOADED)))
                .isEqualTo(3);
        assertThat(new BatchRetries(scheduler, deadline, 2).runWithRetries(() -> failAt(4, ErrorCode.OVERLOADED)))
                .isEqualTo(5);
    }

    @Test
    void otherErrorsAndCancellationsEndTheRetries() {
        BatchRetries retries = new BatchRetries(scheduler, deadline, 12);
        assertThatThrownBy(() -> retries.runWithRetries(() -> failAt(1, ErrorCode.UNAVAILABLE)))
                .hasMessage("failed");

        deadline.cancelRequest();
        assertThatThrownBy(() -> retries.runWithRetries(() -> failAt(2, ErrorCode.OVERLOADED)))
                .isInstanceOf(ApiException.class);
        assertThat(attemptCount).hasValue(2);
    }

    private int failAt(int attemptNumber, ErrorCode code) {
        if (attemptCount.incrementAndGet() == attemptNumber) {
            throw new ApiException(code, "failed");
        }
        return attemptCount.get();
    }
}
