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

    /** Returns the first term of a later epoch than that of {@code term}. No two members get the same epoch. */
    static long getRecoveryTerm(long term, int memberIndex, int memberCount) {
        long epoch = getEpoch(term);
        return (epoch + 1 + Math.floorMod(memberIndex - epoch, memberCount)) * ReplicatedLog.TERMS_PER_EPOCH;
    }
}
