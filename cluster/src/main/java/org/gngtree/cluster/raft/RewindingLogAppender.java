package org.gngtree.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replicates the leader's log to one follower, which may have lost entries that it had acknowledged. */
final class RewindingLogAppender extends GrpcLogAppender {
    private static final Logger LOGGER = LoggerFactory.getLogger(RewindingLogAppender.class);
    private static final long MAX_WAIT_MILLIS = 50;
    private static final long MIN_RESET_INTERVAL_MILLIS = 3_500;
    private static final long MAX_RESET_INTERVAL_MILLIS = 30_000;

    private final MessageGate gate;
    /** The duration of silence at which the connection is reset next. Used by the watchdog's thread only. */
    private long nextResetMillis = MIN_RESET_INTERVAL_MILLIS;
    /** True from the watchdog's reset of the connection until this appender requests the new one. */
    private volatile boolean reconnectPending;

    RewindingLogAppender(
            RaftServer.Division division, LeaderState leaderState, FollowerInfo follower, MessageGate gate) {
        super(division, leaderState, follower);
        this.gate = gate;
    }

    /**
     * The interval between resets doubles, so that a large message on a slow link is eventually delivered.
     *
     * <p>A reset makes a working appender request the new connection, even if the follower is down. But a reset that
     * coincides with the start or the failure of a stream can leave Ratis with a dead stream on the old connection,
     * which it keeps for the rest of the term. Only a new term replaces the appender.
     */
    void resetConnectionIfUnresponsive() {
        long silenceMillis = getFollower().getLastRpcResponseTime().elapsedTimeMs();
        if (silenceMillis < MIN_RESET_INTERVAL_MILLIS) {
            nextResetMillis = MIN_RESET_INTERVAL_MILLIS;
            reconnectPending = false;
        } else if (silenceMillis >= nextResetMillis) {
            nextResetMillis = silenceMillis + Math.min(silenceMillis, MAX_RESET_INTERVAL_MILLIS);
            if (reconnectPending) {
                LOGGER.warn(
                        "The stream to {} did not end when its connection was reset; stepping down", getFollowerId());
                RatisMember.stepDown(getServer());
            }
            reconnectPending = true;
            GatedRpc.fromDivision(getServer()).resetConnection(getFollowerId());
        }
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        reconnectPending = false;
        return GatedRpc.fromDivision(getServer()).getSender();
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

    /** Ratis spins after an error if it has nothing to send, and misses a signal that arrives just before it waits. */
    @Override
    public long getWaitTimeMs() {
        return Math.clamp(
                super.getWaitTimeMs(),
                hasAppendEntries() && isSendable(getFollower().getNextIndex()) ? 0 : 1,
                MAX_WAIT_MILLIS);
    }

    /** Ratis derives the interval from the leader's election timeout, but a follower may have a shorter one. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        long timeoutMillis = RatisSettings.MIN_ELECTION_TIMEOUT.toMillis();
        return Math.min(
                super.getHeartbeatWaitTimeMs(),
                Math.max(
                        timeoutMillis / 2
                                - getFollower().getLastRpcResponseTime().elapsedTimeMs(),
                        timeoutMillis / 4
                                - getFollower().getLastHeartbeatSendTime().elapsedTimeMs()));
    }

    /** Returns null if nothing should be sent. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        // Ratis would send an unresponsive follower one heartbeat per new entry.
        if (heartbeat && getHeartbeatWaitTimeMs() > 0) {
            return null;
        }
        try {
            AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
            return request == null ? null : prepareRequest(request);
        } catch (RaftLogIOException exception) {
            // The entries were purged just now, so the next iteration sends the snapshot.
            if (getFollower().getNextIndex() < getRaftLog().getStartIndex()) {
                return null;
            }
            throw exception;
        }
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
        Iterable<InstallSnapshotRequestProto> requests = super.newInstallSnapshotRequests(requestId, snapshot);
        return () -> StreamSupport.stream(requests.spliterator(), false)
                .map(request -> request.toBuilder()
                        .setServerRequest(GatedRpc.fromDivision(getServer()).stampHeader(request.getServerRequest()))
                        .build())
                .iterator();
    }

    /** Ratis would replace a failed appender with one whose acknowledgements the leader's commit rule ignores. */
    @Override
    public void run() {
        Set<RewindingLogAppender> runningAppenders =
                GatedRpc.fromDivision(getServer()).getRunningAppenders();
        runningAppenders.add(this);
        try {
            super.run();
        } catch (IOException | RuntimeException exception) {
            if (isRunning()) {
                LOGGER.warn("Replication to {} failed; stepping down", getFollowerId(), exception);
                RatisMember.stepDown(getServer());
            }
        } finally {
            runningAppenders.remove(this);
        }
    }

    /** Stamps {@code request} and keeps its sendable entries. Returns null if it had only others. */
    private @Nullable AppendEntriesRequestProto prepareRequest(AppendEntriesRequestProto request) {
        List<LogEntryProto> entries = request.getEntriesList().stream()
                .takeWhile(entry -> isSendable(entry.getIndex()))
                .toList();
        if (entries.isEmpty() && request.getEntriesCount() > 0) {
            return null;
        }
        return request.toBuilder()
                .setServerRequest(GatedRpc.fromDivision(getServer()).stampHeader(request.getServerRequest()))
                .clearEntries()
                .addAllEntries(entries)
                .build();
    }

    /** A sole voter that lost an entry in a crash, while a follower has it, could not be told from an old copy. */
    private boolean isSendable(long index) {
        RaftConfiguration configuration = getServer().getRaftConf();
        return index <= getRaftLog().getFlushIndex()
                || (configuration.getCurrentPeers().size() != 1
                        && configuration.getPreviousPeers().size() != 1);
    }
}
