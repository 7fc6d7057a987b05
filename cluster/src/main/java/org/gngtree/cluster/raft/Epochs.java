package org.gngtree.cluster.raft;

import org.gngtree.cluster.runtime.ReplicatedLog;

/**
 * Divides the terms into epochs. A restore or a forced recovery starts a new one, whose first term is the floor of its
 * ids. Up to release 0.4.0 a recovery kept the cluster id, so within one id a log supersedes those of lower epochs.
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
}
