package org.gngtree.cluster.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Filters the Raft messages of a member whose disk may be stale.
 *
 * <p>The <em>vote floor</em> is the highest log position that the start-up poll found, so a log that reaches it
 * contains every entry committed before this process started. Until its own log reaches the floor, the member is no
 * candidate and votes for no candidate below the floor. It accepts entries at once: an acknowledgement covers only
 * entries that it has fsynced, and it already has the term of the poll.
 */
final class MessageGate {
    private final String name;
    private final long epoch;
    private final AppliedHistory history;
    private final DirectorySynchronizer synchronizer;
    private final Consumer<Throwable> failureHandler;
    /** Serializes incoming messages, which may arrive on several streams. */
    private final ReentrantLock messageLock = new ReentrantLock();

    private volatile LogPosition voteFloor;
    /** Ratis reports a received snapshot only after loading it, but drops the log before that. */
    private volatile LogPosition installedSnapshot = LogPosition.EMPTY;

    private volatile RaftServer.@Nullable Division gatedDivision;
    /** The reply to the latest request that changed the log. Before it, the flush index may cover replaced entries. */
    private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    private volatile boolean open;
    private volatile boolean stalled;
    private volatile long earliestCandidacyNanoTime = System.nanoTime();

    MessageGate(
            String name,
            long term,
            LogPosition voteFloor,
            AppliedHistory history,
            DirectorySynchronizer synchronizer,
            Consumer<Throwable> failureHandler) {
        this.name = name;
        this.epoch = Epochs.getEpoch(term);
        this.voteFloor = voteFloor;
        this.history = history;
        this.synchronizer = synchronizer;
        this.failureHandler = failureHandler;
    }

    void setDivision(RaftServer.Division division) {
        gatedDivision = division;
    }

    /** A closed gate refuses all messages. */
    void setOpen(boolean open) {
        this.open = open;
    }

    void setStalled(boolean stalled) {
        this.stalled = stalled;
    }

    void suspendCandidacy(Duration duration) {
        earliestCandidacyNanoTime = System.nanoTime() + duration.toNanos();
    }

    long getEpoch() {
        return epoch;
    }

    void reportFailure(Throwable cause) {
        open = false;
        failureHandler.accept(cause);
    }

    boolean isBelowVoteFloor(LogPosition position) {
        return position.isBefore(voteFloor) && !isCaughtUp();
    }

    /** {@code position} must come from a poll on which the member could also start. */
    synchronized void lowerVoteFloor(LogPosition position) {
        if (position.isBefore(voteFloor)) {
            voteFloor = position;
        }
    }

    boolean isCaughtUp() {
        RaftServer.Division division = gatedDivision;
        if (division == null || getPosition(division).isBefore(voteFloor)) {
            return false;
        }
        // From here on, only a leader can truncate the log, and a leader has every committed entry.
        lowerVoteFloor(LogPosition.EMPTY);
        return true;
    }

    LogPosition getPosition(RaftServer.Division division) {
        LogPosition position = LogPosition.max(
                LogPosition.fromTermIndex(division.getRaftLog().getLastEntryTermIndex()), installedSnapshot);
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        return snapshot == null
                ? position
                : LogPosition.max(position, LogPosition.fromTermIndex(snapshot.getTermIndex()));
    }

    /** Called before this member sends a vote request. */
    void checkCandidacy(RequestVoteRequestProto request) throws IOException {
        if (System.nanoTime() - earliestCandidacyNanoTime < 0) {
            throw new IOException(name + " is no candidate while it hands over the leadership");
        }
        if (!open
                || stalled
                || !lastWrite.isDone()
                || !isCaughtUp()
                || LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()))
                        .isBefore(installedSnapshot)) {
            throw new IOException(name + " is no candidate while it is stalled or its log is behind");
        }
        if (!request.getPreVote()) {
            synchronizer.syncTermFile();
        }
    }

    /** Called before a new leader appends. The only voter of an outdated configuration needs no vote request. */
    void checkLeadership() {
        if (!voteFloor.equals(LogPosition.EMPTY) && !isCaughtUp()) {
            IllegalStateException exception =
                    new IllegalStateException(name + " elected itself with a log before " + voteFloor);
            reportFailure(exception);
            throw exception;
        }
    }

    RequestVoteReplyProto handleVoteRequest(RequestVoteRequestProto request) throws IOException {
        messageLock.lock();
        try {
            RaftServer.Division division = checkMessage(request.getServerRequest(), request.getCandidateTerm());
            LogPosition requiredPosition = LogPosition.max(voteFloor, installedSnapshot);
            if (LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()))
                    .isBefore(requiredPosition)) {
                throw new IOException(name + " votes for no candidate whose log is before " + requiredPosition);
            }
            RequestVoteReplyProto reply = division.getRaftServer().requestVote(request);
            if (reply.getServerReply().getSuccess()) {
                // Adopting the term of a pre-vote keeps each candidate within one term of a majority, which bounds
                // the votes that a stale disk can have forgotten.
                raiseTerm(request.getCandidateTerm());
                synchronizer.syncTermFile();
            }
            // Candidates ignore a voter that reports an empty log, but the floor has made its vote safe. A member
            // that is no voter waits for its addition instead of being shut down.
            return reply.toBuilder().clearLastEntry().clearShouldShutdown().build();
        } finally {
            messageLock.unlock();
        }
    }

    CompletableFuture<AppendEntriesReplyProto> handleAppendRequest(AppendEntriesRequestProto request)
            throws IOException {
        messageLock.lock();
        try {
            RaftServer.Division division = checkMessage(request.getServerRequest(), request.getLeaderTerm());
            for (RaftProtos.LogEntryProto entry : request.getEntriesList()) {
                checkHistory(request.getServerRequest(), request.getLeaderTerm(), AppliedRange.fromEntry(entry));
            }
            boolean retransmission = containsLastEntry(division, request);
            boolean overtakesWrite = retransmission && !lastWrite.isDone();
            boolean repeatsAcknowledgement = isHeartbeatAfterFlushedEntry(division, request);
            CompletableFuture<AppendEntriesReplyProto> pendingReply =
                    division.getRaftServer().appendEntriesAsync(request);
            if (!retransmission && containsLastEntry(division, request)) {
                lastWrite = pendingReply;
            }
            return pendingReply.thenApply(reply -> {
                // Ratis acknowledges a retransmitted entry before its flush. And a poll that raised the term in the
                // meantime may have read the log without these entries.
                if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                        && (overtakesWrite
                                || reply.getMatchIndex() > division.getRaftLog().getFlushIndex()
                                || division.getInfo().getCurrentTerm() != request.getLeaderTerm())) {
                    throw new CompletionException(new IOException(name + " cannot acknowledge index "
                            + reply.getMatchIndex() + " in term " + request.getLeaderTerm()));
                }
                return switch (reply.getResult()) {
                    case SUCCESS ->
                        repeatsAcknowledgement
                                ? reply.toBuilder()
                                        .setMatchIndex(request.getPreviousLog().getIndex())
                                        .build()
                                : reply;
                    case INCONSISTENCY -> LogReconciler.skipConflictingEntries(division.getRaftLog(), reply);
                    default -> reply;
                };
            });
        } finally {
            messageLock.unlock();
        }
    }

    InstallSnapshotReplyProto handleSnapshotRequest(InstallSnapshotRequestProto request) throws IOException {
        messageLock.lock();
        try {
            RaftServer.Division division = checkMessage(request.getServerRequest(), request.getLeaderTerm());
            LogPosition snapshot = LogPosition.fromTermIndex(
                    TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
            checkHistory(
                    request.getServerRequest(),
                    request.getLeaderTerm(),
                    AppliedRange.fromPosition(snapshot.term(), snapshot.index()));
            raiseTerm(request.getLeaderTerm());
            if (request.getLeaderTerm() == division.getInfo().getCurrentTerm()) {
                LogReconciler.prepareInstallation(division, snapshot, !lastWrite.isDone());
            }
            InstallSnapshotReplyProto reply = division.getRaftServer()
                    .installSnapshot(LogReconciler.omitUnneededConfiguration(division.getRaftLog(), request));
            if (request.getSnapshotChunk().getDone() && reply.getResult() == RaftProtos.InstallSnapshotResult.SUCCESS) {
                installedSnapshot = snapshot;
                synchronizer.syncInstalledSnapshot();
            }
            return reply;
        } finally {
            messageLock.unlock();
        }
    }

    /** Moves to {@code term}, if it is higher than the current one, by casting this member's vote in it for itself. */
    void raiseTerm(long term) throws IOException {
        RaftServer.Division division = getDivision(term);
        if (term <= division.getInfo().getCurrentTerm()) {
            return;
        }
        ByteString id = division.getId().toByteString();
        division.getRaftServer()
                .requestVote(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(id)
                                .setReplyId(id)
                                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                        division.getMemberId().getGroupId())))
                        .setCandidateTerm(term)
                        .setCandidateLastEntry(TermIndex.valueOf(term, 0).toProto())
                        .build());
        synchronizer.syncTermFile();
    }

    /**
     * In Ratis, the reply to a heartbeat acknowledges nothing, and an entry whose reply was lost is not sent again. A
     * leader accepts no command before its first entry commits, so it would wait forever.
     */
    private boolean isHeartbeatAfterFlushedEntry(RaftServer.Division division, AppendEntriesRequestProto request) {
        return request.getEntriesCount() == 0
                && request.hasPreviousLog()
                && lastWrite.isDone()
                && request.getPreviousLog().getIndex() <= division.getRaftLog().getFlushIndex();
    }

    private static boolean containsLastEntry(RaftServer.Division division, AppendEntriesRequestProto request) {
        return request.getEntriesCount() > 0
                && division.getRaftLog()
                        .contains(TermIndex.valueOf(request.getEntriesList().getLast()));
    }

    /** Stops the member if a current leader's {@code range} contradicts an applied entry. Ratis refuses other leaders. */
    private void checkHistory(RaftRpcRequestProto header, long leaderTerm, AppliedRange range) throws IOException {
        if (history.conflictsWith(range)
                && leaderTerm >= getDivision(leaderTerm).getInfo().getCurrentTerm()) {
            IOException exception = new IOException(AppliedHistory.describeConflict(
                    name, header.getRequestorId().toStringUtf8()));
            reportFailure(exception);
            throw exception;
        }
    }

    /** Ratis ignores the destination, so it would answer for a member that used to have this address. */
    private RaftServer.Division checkMessage(RaftRpcRequestProto header, long term) throws IOException {
        String destination = header.getReplyId().toStringUtf8();
        if (!destination.equals(name)) {
            throw new IOException(name + " received a message for " + destination);
        }
        RaftServer.Division division = getDivision(term);
        if (!ProtoUtils.toRaftGroupId(header.getRaftGroupId())
                .equals(division.getMemberId().getGroupId())) {
            throw new IOException(name + " received a message from another cluster");
        }
        return division;
    }

    private RaftServer.Division getDivision(long term) throws IOException {
        RaftServer.Division division = gatedDivision;
        if (division == null || !open) {
            throw new IOException(name + " is not running");
        }
        if (Epochs.getEpoch(term) != epoch) {
            throw new IOException(name + " is in epoch " + epoch + " and refuses term " + term);
        }
        return division;
    }
}
