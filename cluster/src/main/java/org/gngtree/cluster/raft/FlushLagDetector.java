package org.gngtree.cluster.raft;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Detects a leader whose flushes keep delaying commits that a majority of the voters could make without it. An entry is
 * overdue once two checks have passed since it was in the log. Like {@link StallDetector}, this counts checks and not time.
 */
final class FlushLagDetector {
    private static final int WINDOW_CHECK_COUNT = 20;
    /** A single flush reaches this count no earlier than it counts as a stall. */
    private static final int LAGGING_CHECK_COUNT = 8;

    private final Deque<Lag> recentLags = new ArrayDeque<>();
    private long overdueIndex = RaftLog.INVALID_LOG_INDEX;

    /**
     * Returns whether the leader should step down.
     *
     * @param previousLastIndex the end of the log at the previous check, since reading it can block
     * @param followerIndexes the match index of each other voter
     */
    boolean recordCheck(long previousLastIndex, long flushIndex, long... followerIndexes) {
        long currentFollowerCount = Arrays.stream(followerIndexes)
                .filter(index -> index >= overdueIndex)
                .count();
        if (2 * currentFollowerCount <= followerIndexes.length + 1) {
            recentLags.addLast(Lag.FOLLOWERS);
        } else {
            recentLags.addLast(flushIndex < overdueIndex ? Lag.LEADER : Lag.NONE);
        }
        if (recentLags.size() > WINDOW_CHECK_COUNT) {
            recentLags.removeFirst();
        }
        overdueIndex = previousLastIndex;
        // Equally slow followers can be a whole flush ahead, so they must have kept up throughout the window.
        return recentLags.getLast() == Lag.LEADER
                && !recentLags.contains(Lag.FOLLOWERS)
                && Collections.frequency(recentLags, Lag.LEADER) >= LAGGING_CHECK_COUNT;
    }

    /** The side that lacks an overdue entry. */
    private enum Lag {
        NONE,
        LEADER,
        FOLLOWERS
    }
}
