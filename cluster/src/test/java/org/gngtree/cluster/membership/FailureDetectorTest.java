package org.gngtree.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Advances a detector of 1,000 members second by second, and selects whose heartbeats reach it. */
class FailureDetectorTest {
    private static final int REPAIR_DELAY_SECONDS = 300;
    private static final List<String> MEMBERS =
            IntStream.range(0, 1000).mapToObj(index -> "worker-" + index).toList();

    private final FailureDetector detector = new FailureDetector(0, Duration.ofSeconds(REPAIR_DELAY_SECONDS));
    private long nanoTime;

    @Test
    void detectsFivePercentOfTheNodesAfterTheNormalTimeout() {
        advanceSeconds(10, 1000);

        advanceSeconds(7, 950);
        assertThat(detector.getTimedOutNodes()).isEmpty();
        advanceSeconds(1, 950);

        assertThat(detector.getTimedOutNodes()).containsExactlyInAnyOrderElementsOf(MEMBERS.subList(950, 1000));
        assertThat(detector.findHeartbeat("worker-999")).isEmpty();
    }

    @Test
    void waitsWhileTheNodesReachANewLeaderAndThenDetectsTheRest() {
        advanceSeconds(6, 0);
        for (int senderCount = 200; senderCount < 1000; senderCount += 200) {
            advanceSeconds(1, senderCount);
        }
        advanceSeconds(1, 990);
        assertThat(detector.getTimedOutNodes()).isEmpty();

        advanceSeconds(6, 990);

        assertThat(detector.getTimedOutNodes()).hasSize(10);
    }

    @Test
    void timesOutNoNodeAfterAPauseOfTheLeader() {
        advanceSeconds(10, 1000);
        nanoTime += Duration.ofSeconds(8).toNanos();

        advanceSeconds(1, 0);
        advanceSeconds(1, 900);

        assertThat(detector.getTimedOutNodes()).isEmpty();
    }

    @Test
    void detectsAMassFailureAfterTheExtendedTimeoutAndALaterOneAfterTheNormalTimeout() {
        advanceSeconds(10, 1000);

        advanceSeconds(33, 500);
        assertThat(detector.getTimedOutNodes()).hasSize(500);
        advanceSeconds(8, 499);

        assertThat(detector.getTimedOutNodes()).hasSize(501);
    }

    @Test
    void defersRepairsWhileNodesReturnFromALongOutage() {
        advanceSeconds(REPAIR_DELAY_SECONDS + 1, 0);
        assertThat(detector.isRepairDue("worker-999", nanoTime)).isTrue();

        advanceSeconds(1, 3);
        assertThat(detector.isRepairDue("worker-999", nanoTime)).isFalse();
        advanceSeconds(33, 999);

        assertThat(detector.getTimedOutNodes()).containsExactly("worker-999");
        assertThat(detector.isRepairDue("worker-999", nanoTime)).isTrue();
    }

    /** In each second, the first {@code senderCount} members send a heartbeat. */
    private void advanceSeconds(int secondCount, int senderCount) {
        for (int second = 0; second < secondCount; second++) {
            nanoTime += Duration.ofSeconds(1).toNanos();
            MEMBERS.subList(0, senderCount)
                    .forEach(name -> detector.recordHeartbeat(
                            new Heartbeat(name, 0, 0, 0, Set.of(), Set.of(), Set.of(), 0, null), nanoTime));
            detector.checkTimeouts(MEMBERS, nanoTime);
        }
    }
}
