package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushLagDetectorTest {
    private static final int NEVER = Integer.MAX_VALUE;

    @Test
    void slowLeaderStepsDownOnlyIfTheOthersAreAFastMajority() {
        assertThat(detectsLag(4, 0, 0)).isTrue();
        assertThat(detectsLag(4, 0, 0, 0, NEVER)).isTrue();
        assertThat(detectsLag(4, 0, 0, NEVER, NEVER)).isFalse();
        assertThat(detectsLag(4, 0, NEVER)).isFalse();
        assertThat(detectsLag(8, 4, 4)).isFalse();
        assertThat(detectsLag(4, 0)).isFalse();
        assertThat(detectsLag(4)).isFalse();
        assertThat(detectsLag(2, 0, 0)).isFalse();
    }

    @Test
    void rareSlowFlushesAreTolerated() {
        FlushLagDetector detector = new FlushLagDetector();
        for (int checkIndex = 0; checkIndex < 200; checkIndex++) {
            long flushIndex = checkIndex % 40 < 9 ? checkIndex / 40 * 40 : checkIndex;
            assertThat(detector.recordCheck(checkIndex - 1, flushIndex, checkIndex, checkIndex))
                    .isFalse();
        }
    }

    @Test
    void slowFollowersThatAreOneFlushAheadDoNotDeposeTheLeader() {
        FlushLagDetector detector = new FlushLagDetector();
        for (int checkIndex = 0; checkIndex < 40; checkIndex++) {
            long followerIndex = checkIndex < 9 ? 0 : 1;
            assertThat(detector.recordCheck(1, checkIndex < 18 ? 0 : 1, followerIndex, followerIndex))
                    .isFalse();
        }
    }

    /** Appends one entry per check, which each member stores after its delay, in checks. */
    private static boolean detectsLag(int leaderDelay, int... followerDelays) {
        FlushLagDetector detector = new FlushLagDetector();
        return IntStream.range(0, 100)
                .anyMatch(index -> detector.recordCheck(
                        index - 1,
                        index - leaderDelay,
                        Arrays.stream(followerDelays)
                                .mapToLong(delay -> index - delay)
                                .toArray()));
    }
}
