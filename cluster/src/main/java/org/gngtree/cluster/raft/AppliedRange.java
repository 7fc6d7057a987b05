package org.gngtree.cluster.raft;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Consecutive entries of one term. Stale disks can elect a second leader in a term, so the term alone does not identify
 * the entries.
 *
 * @param leaderId a random id of the process that appended the entries, or {@link #UNKNOWN_LEADER}
 */
record AppliedRange(long term, long leaderId, long firstIndex, long lastIndex) {
    /** Configuration entries and snapshots do not name their leader. */
    static final long UNKNOWN_LEADER = 0;

    static AppliedRange fromPosition(long term, long index) {
        return new AppliedRange(term, UNKNOWN_LEADER, index, index);
    }

    /** Only the leader's own process submits commands, so their Ratis client id identifies it. */
    static AppliedRange fromEntry(LogEntryProto entry) {
        var clientId = entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer();
        long leaderId = clientId.hasRemaining() ? clientId.getLong() : UNKNOWN_LEADER;
        return new AppliedRange(entry.getTerm(), leaderId, entry.getIndex(), entry.getIndex());
    }

    /** Returns the range that spans this one and {@code other}, which has the same term. */
    AppliedRange mergeRange(AppliedRange other) {
        return new AppliedRange(
                term,
                leaderId == UNKNOWN_LEADER ? other.leaderId : leaderId,
                Math.min(firstIndex, other.firstIndex),
                Math.max(lastIndex, other.lastIndex));
    }

    /** Returns whether the ranges have the same epoch although no log can contain both. */
    boolean conflictsWith(AppliedRange other) {
        if (term == other.term) {
            return leaderId != other.leaderId && leaderId != UNKNOWN_LEADER && other.leaderId != UNKNOWN_LEADER;
        }
        return Epochs.getEpoch(term) == Epochs.getEpoch(other.term)
                && (term < other.term ? lastIndex >= other.firstIndex : other.lastIndex >= firstIndex);
    }
}
