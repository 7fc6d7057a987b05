package org.gngtree.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replicates the leader's log to one follower, which may have lost entries that it had acknowledged. */
final class RewindingLogAppender extends GrpcLogAppender {
    private static final Logger LOGGER = LoggerFactory.getLogger(RewindingLogAppender.class);

    private final MessageGate gate;

    RewindingLogAppender(
            RaftServer.Division division, LeaderState leaderState, FollowerInfo follower, MessageGate gate) {
        super(division, leaderState, follower);
        this.gate = gate;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((GatedRpc) getServer().getRaftServer().getServerRpc()).getSender();
    }

    /** Ratis never sends entries up to the match index again, so a follower with an old disk would not catch up. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // This is the only method that can lower the match index.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /** Verifies the file first, so that a damaged snapshot stops this member and not the follower. */
    @Override
    public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(String requestId, SnapshotInfo snapshot) {
        try {
            SnapshotFile.readFile(snapshot.getFiles().getFirst().getPath());
        } catch (IOException exception) {
            // An interrupt means that this appender is being stopped.
            if (!Thread.currentThread().isInterrupted()) {
                gate.reportFailure(exception);
            }
            throw new UncheckedIOException(exception);
        }
        return super.newInstallSnapshotRequests(requestId, snapshot);
    }

    /** Ratis would replace a failed appender with one whose acknowledgements the leader's commit rule ignores. */
    @Override
    public void run() {
        try {
            super.run();
        } catch (IOException | RuntimeException exception) {
            if (isRunning()) {
                LOGGER.warn("Replication to {} failed; stepping down", getFollowerId(), exception);
                RatisMember.stepDown(getServer());
            }
        }
    }
}
