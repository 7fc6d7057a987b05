package org.gngtree.cluster.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/** Corrects how Ratis treats a follower whose log extends beyond the entries that it shares with the leader. */
final class LogReconciler {
    private LogReconciler() {}

    /**
     * Asks the leader to resume after the commit index. Ratis steps back one conflicting entry per failed request,
     * which takes minutes for the uncommitted entries of a deposed leader.
     */
    static AppendEntriesReplyProto skipConflictingEntries(RaftLog log, AppendEntriesReplyProto rejection) {
        return rejection.getNextIndex() < log.getNextIndex()
                ? rejection.toBuilder()
                        .setNextIndex(log.getLastCommittedIndex() + 1)
                        .build()
                : rejection;
    }

    /**
     * Removes the leader's configuration from a chunk that completes no installation. Ratis would write it to the file
     * that the thread applying the log writes too, and closes the member if that thread's rename fails.
     */
    static InstallSnapshotRequestProto omitUnneededConfiguration(RaftLog log, InstallSnapshotRequestProto request) {
        boolean installing = request.getSnapshotChunk().getDone()
                && log.getLastCommittedIndex()
                        < request.getSnapshotChunk().getTermIndex().getIndex();
        return installing
                ? request
                : request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
    }

    /**
     * Leaves the log either committed up to {@code snapshot}, so that Ratis skips the installation, or ending before
     * it, so that Ratis purges all of it. Ratis keeps any other log, conflicting entries included.
     *
     * @throws IOException if the leader should retry later
     */
    static void prepareInstallation(RaftServer.Division division, LogPosition snapshot, boolean writePending)
            throws IOException {
        RaftLog log = division.getRaftLog();
        // An installation discards queued writes, and one during the previous one's reload would be missed.
        if (writePending
                || log.getFlushIndex() < log.getNextIndex() - 1
                || division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
            throw new IOException(division.getId() + " is not ready for the snapshot at " + snapshot);
        }
        TermIndex entry = log.getTermIndex(snapshot.index());
        if (entry == null) {
            return;
        }
        if (entry.getTerm() == snapshot.term()) {
            log.updateCommitIndex(snapshot.index(), snapshot.term(), false);
        } else {
            log.truncate(snapshot.index()).join();
        }
    }
}
