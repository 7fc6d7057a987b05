package org.gngtree.cluster.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JavaUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a member that Ratis has closed, storage that hangs and connections that have gone unresponsive. A leader commits
 * only what it has flushed itself but keeps sending heartbeats, so its hung or slow disk would block the whole group.
 */
final class MemberWatchdog {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    static final int FAILURE_CHECK_COUNT = 120;
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberWatchdog.class);

    private final RatisMember member;
    private final StallDetector detector = new StallDetector();

    private FlushLagDetector lagDetector = new FlushLagDetector();
    private CompletableFuture<StallDetector.Progress> progress;

    /** The checks of the current stall that precede the end of a snapshot's decoding, which can take minutes. */
    private int decodingCheckCount;

    MemberWatchdog(RatisMember member) {
        this.member = member;
        progress = readProgress(member.getDivision());
    }

    /** Called once per {@link #CHECK_INTERVAL}. Throws an exception if the member has failed. */
    void checkMember() throws IOException {
        RaftServer.Division division = member.getDivision();
        if (!division.getInfo().isAlive()) {
            throw new IOException("Ratis has closed the member " + division.getId());
        }
        StallDetector.Progress current = progress.getNow(null);
        int stalledCheckCount = detector.recordCheck(current);
        if (current != null) {
            progress = readProgress(division);
        }
        if (stalledCheckCount == 0 || ((StateMachineAdapter) division.getStateMachine()).isDecodingSnapshot()) {
            decodingCheckCount = stalledCheckCount;
        }
        if (stalledCheckCount - decodingCheckCount >= FAILURE_CHECK_COUNT) {
            throw new IOException("the Raft storage has made no progress for "
                    + CHECK_INTERVAL.multipliedBy(stalledCheckCount).toSeconds() + " s: " + current);
        }
        boolean stalled = CHECK_INTERVAL.multipliedBy(stalledCheckCount).compareTo(member.getStallTimeout()) >= 0;
        member.getGate().setStalled(stalled);
        if (stalled
                && division.getInfo().isLeader()
                && division.getRaftConf().getCurrentPeers().size() > 1) {
            LOGGER.warn("The Raft storage is stalled; stepping down: {}", current);
            RatisMember.stepDown(division);
        }
        if (current != null) {
            checkFlushLag(division, current);
        }
        member.snapshotIfLogIsLarge();
        GatedRpc.fromDivision(division)
                .getRunningAppenders()
                .forEach(RewindingLogAppender::resetConnectionIfUnresponsive);
    }

    private void checkFlushLag(RaftServer.Division division, StallDetector.Progress current) {
        long[] followerIndexes = division.getInfo().getFollowerMatchIndices();
        if (followerIndexes == null) {
            lagDetector = new FlushLagDetector();
        } else if (lagDetector.recordCheck(
                current.lastIndex(), division.getRaftLog().getFlushIndex(), followerIndexes)) {
            LOGGER.warn("The Raft storage is slower than that of a majority; stepping down: {}", current);
            member.handOverLeadership();
        }
    }

    /** Reading needs a lock that a thread blocked on the disk may hold. */
    private static CompletableFuture<StallDetector.Progress> readProgress(RaftServer.Division division) {
        return CompletableFuture.supplyAsync(
                () -> JavaUtils.callAsUnchecked(
                        () -> StallDetector.Progress.readProgress(division), CompletionException::new),
                RatisMember.BACKGROUND);
    }
}
