package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.gngtree.cluster.query.receiver.QueryAdmission.MIN_REQUEST_LIMIT;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.cluster.runtime.Deadline;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Nested searches stand for concurrent requests. */
class QueryAdmissionTest {
    private static final Duration LONG_BACKLOG = Duration.ofSeconds(3);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final Deadline deadline = Deadline.start(scheduler, null);
    private int nodeCount = 5;
    private final QueryAdmission admission = new QueryAdmission(scheduler, () -> nodeCount, 192);

    @Test
    void retriesOfRefusedRequestsAreNotAdmittedAsABurst() {
        holdRequests(MIN_REQUEST_LIMIT, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            for (int retry = 0; retry < 100; retry++) {
                assertThat(isAdmitted()).isFalse();
            }
        });
        holdRequests(MIN_REQUEST_LIMIT, () -> assertThat(isAdmitted()).isFalse());
        scheduler.advanceTime(LONG_BACKLOG);
        holdRequests(200, () -> assertThat(isAdmitted()).isTrue());
    }

    @Test
    void knnQueriesKeepAQuarterOfALimitThatRangeQueriesFill() {
        holdRequests(MIN_REQUEST_LIMIT + 4, () -> {
            scheduler.advanceTime(LONG_BACKLOG);

            assertThat(isAdmitted()).isFalse();
            assertThat(countAdmittedKnnQueries()).isEqualTo(MIN_REQUEST_LIMIT / 4);
            assertThat(countAdmittedKnnQueries()).isEqualTo(MIN_REQUEST_LIMIT / 4);
        });
    }

    @Test
    void nodesOfALargeClusterDivideTheLimit() {
        nodeCount = 32;
        holdRequests(4, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            assertThat(isAdmitted()).isTrue();
            holdRequests(1, () -> assertThat(isAdmitted()).isFalse());
        });
    }

    @Test
    void siblingHasItsOwnLimitsEvenInABurst() {
        QueryAdmission sibling = admission.createSibling(1);
        holdRequests(MIN_REQUEST_LIMIT, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            assertThat(isAdmitted()).isFalse();
            sibling.runKnnSearch(
                    Duration.ZERO,
                    deadline,
                    () -> assertThatThrownBy(() -> sibling.runKnnSearch(Duration.ZERO, deadline, () -> {}))
                            .hasMessageContaining("this node runs 1,"));
        });
    }

    @Test
    void admitsABurstAfterAnIdlePeriod() {
        scheduler.advanceTime(Duration.ofMinutes(1));
        holdRequests(200, () -> {
            scheduler.advanceTime(Duration.ofSeconds(1));
            assertThat(isAdmitted()).isTrue();
        });
    }

    @Test
    void refusesAtTheLimitOnlyWhileTheBacklogLasts() {
        holdRequests(MIN_REQUEST_LIMIT - 1, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            assertThat(isAdmitted()).isTrue();
            holdRequests(1, () -> assertThat(isAdmitted()).isFalse());
            assertThat(isAdmitted()).isTrue();
        });

        holdRequests(40, () -> assertThat(isAdmitted()).isTrue());
    }

    @Test
    void limitFollowsTheRequestsCompletedInTheLastSecond() {
        holdRequests(MIN_REQUEST_LIMIT - 1, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            for (int index = 0; index < MIN_REQUEST_LIMIT + 5; index++) {
                admission.runInteractiveSearch(Duration.ZERO, deadline, () -> {});
            }
            holdRequests(6, () -> assertThat(isAdmitted()).isFalse());
            scheduler.advanceTime(Duration.ofSeconds(2));
            holdRequests(1, () -> assertThat(isAdmitted()).isFalse());
        });
    }

    @Test
    void failedSearchesReleaseTheirPermitsAndDoNotRaiseTheLimit() {
        Runnable failingSearch = () -> {
            throw new ApiException(ErrorCode.UNAVAILABLE, "injected failure");
        };
        holdRequests(MIN_REQUEST_LIMIT - 1, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            for (int index = 0; index < 100; index++) {
                assertThatThrownBy(() -> admission.runInteractiveSearch(Duration.ZERO, deadline, failingSearch))
                        .hasMessage("injected failure");
            }
            holdRequests(1, () -> assertThat(isAdmitted()).isFalse());
        });
    }

    @Test
    void refusalsByWorkersHalveTheLimitOncePerRoundTripAndEndBursts() {
        Runnable refusedSearch = () -> {
            scheduler.advanceTime(Duration.ofMillis(1));
            throw new ApiException(ErrorCode.OVERLOADED, "a worker has a backlog");
        };
        Runnable refusedRequest = () -> admission.runInteractiveSearch(Duration.ZERO, deadline, refusedSearch);

        assertThatThrownBy(() -> holdRequests(3, refusedRequest)).hasMessageContaining("a worker");
        assertThat(countAdmittedRequests()).isEqualTo(MIN_REQUEST_LIMIT / 2);

        scheduler.advanceTime(OverloadWindow.DURATION);
        holdRequests(200, () -> assertThat(isAdmitted()).isTrue());
    }

    @Test
    void onlySlowSingleKnnQueriesHalveTheLimit() {
        Runnable slowSearch = () -> scheduler.advanceTime(LONG_BACKLOG);
        admission.runKnnSearch(Duration.ZERO, deadline, slowSearch);
        admission.limitKnnLatency().runInteractiveSearch(Duration.ZERO, deadline, slowSearch);
        holdRequests(MIN_REQUEST_LIMIT, () -> assertThat(isAdmitted()).isTrue());

        admission.runKnnSearch(Duration.ZERO, deadline, slowSearch);

        assertThat(countAdmittedRequests()).isEqualTo(MIN_REQUEST_LIMIT / 2);
    }

    @Test
    void slowRangeQueryDoesNotBlockKnnQueriesInTheSmallestWindow() {
        admission.limitKnnLatency();
        for (int round = 0; round < 4; round++) {
            admission.runKnnSearch(Duration.ZERO, deadline, () -> scheduler.advanceTime(LONG_BACKLOG));
        }

        holdRequests(1, () -> {
            assertThat(isAdmitted()).isFalse();
            assertThat(countAdmittedKnnQueries()).isEqualTo(1);
        });
    }

    /** K1072 */
    @Test
    void defaultTimeoutCountsAsOverloadOnlyInABacklog() {
        assertThat(runUntilTimeout(null, () -> {})).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(runUntilTimeout(10.0, this::causeRefusal)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(runUntilTimeout(null, this::causeRefusal)).isEqualTo(ErrorCode.OVERLOADED);
    }

    /** Returns the error code of a search that runs {@code action} after its timeout. */
    private ErrorCode runUntilTimeout(@Nullable Double timeoutSeconds, Runnable action) {
        scheduler.advanceTime(LONG_BACKLOG);
        try (Deadline timeout = Deadline.start(scheduler, timeoutSeconds)) {
            return catchThrowableOfType(
                            ApiException.class,
                            () -> admission.runInteractiveSearch(Duration.ZERO, timeout, () -> {
                                scheduler.advanceTime(Deadline.MAX_TIMEOUT);
                                action.run();
                                timeout.checkNotExpired();
                            }))
                    .getCode();
        }
    }

    private void causeRefusal() {
        holdRequests(MIN_REQUEST_LIMIT, () -> {
            scheduler.advanceTime(LONG_BACKLOG);
            assertThat(isAdmitted()).isFalse();
        });
    }

    /** Starts concurrent range queries until one is refused, or 100 run. */
    private int countAdmittedRequests() {
        AtomicInteger admittedCount = new AtomicInteger();
        try {
            holdRequests(100, admittedCount::incrementAndGet, () -> {});
        } catch (ApiException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        }
        return admittedCount.get();
    }

    /** Runs {@code action} while {@code requestCount} more requests are running. */
    private void holdRequests(int requestCount, Runnable action) {
        holdRequests(requestCount, () -> {}, action);
    }

    private void holdRequests(int requestCount, Runnable admissionListener, Runnable action) {
        if (requestCount == 0) {
            action.run();
        } else {
            admission.runInteractiveSearch(Duration.ZERO, deadline, () -> {
                admissionListener.run();
                holdRequests(requestCount - 1, admissionListener, action);
            });
        }
    }

    private boolean isAdmitted() {
        try {
            admission.runInteractiveSearch(Duration.ZERO, deadline, () -> {});
            return true;
        } catch (ApiException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            return false;
        }
    }

    /** Starts concurrent kNN queries until one is refused. */
    private int countAdmittedKnnQueries() {
        AtomicInteger admittedCount = new AtomicInteger();
        try {
            admission.runKnnSearch(Duration.ZERO, deadline, () -> admittedCount.set(1 + countAdmittedKnnQueries()));
        } catch (ApiException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        }
        return admittedCount.get();
    }
}
