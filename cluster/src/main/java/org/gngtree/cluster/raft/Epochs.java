package org.gngtree.cluster.raft;

import org.gngtree.cluster.runtime.ReplicatedLog;

/**
 * Divides the terms into epochs. A forced recovery starts a new epoch, because logs of earlier epochs may hold
 * committed entries that the recovered log lacks. Terms keep increasing, so fencing by term stays valid.
 */
final class Epochs {

    private Epochs() {}

    static long getEpoch(long term) {
        return term / ReplicatedLog.TERMS_PER_EPOCH;
    }

    /** Returns the term of the entry that a forced recovery appends. No leader has this term. */
    static long getFirstTerm(long epoch) {
        return epoch * ReplicatedLog.TERMS_PER_EPOCH;
    }

    /** Returns a higher epoch than {@code epoch}. No two members get the same one. */
    static long getRecoveryEpoch(long epoch, int memberIndex, int memberCount) {
        return epoch + 1 + Math.floorMod(memberIndex - epoch, memberCount);
    }
}
