package org.gngtree.cluster.raft;

import java.util.List;

/**
 * A member's Raft state, as far as other members need it.
 *
 * @param voters the latest configuration in the log; empty if the log is empty
 * @param previousVoters the old configuration during a membership change, otherwise empty
 */
record MemberState(long term, LogPosition position, List<String> voters, List<String> previousVoters) {
    MemberState withTerm(long newTerm) {
        return new MemberState(newTerm, position, voters, previousVoters);
    }
}
