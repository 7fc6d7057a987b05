package org.gngtree.cluster.raft;

import java.util.List;

/**
 * A member's Raft state, as far as other members need it.
 *
 * @param voters the latest configuration in the log; empty if the log is empty
 * @param previousVoters the old configuration during a membership change, otherwise empty
 * @param appliedRanges the member's {@link AppliedHistory}
 * @param witnesses the members that have reported a conflicting history or a later epoch since this member last joined
 */
record MemberState(
        long term,
        LogPosition position,
        List<String> voters,
        List<String> previousVoters,
        Integrity integrity,
        List<AppliedRange> appliedRanges,
        List<String> witnesses) {
    MemberState withTerm(long newTerm) {
        return new MemberState(newTerm, position, voters, previousVoters, integrity, appliedRanges, witnesses);
    }

    MemberState withWitnesses(List<String> newWitnesses) {
        return new MemberState(term, position, voters, previousVoters, integrity, appliedRanges, newWitnesses);
    }

    boolean conflictsWith(MemberState other) {
        return appliedRanges.stream()
                .anyMatch(range -> other.appliedRanges.stream().anyMatch(range::conflictsWith));
    }

    /** What a member knows about the completeness of its own log. */
    enum Integrity {
        /** The log was erased or a repair dropped entries, and the member has not caught up since. */
        DAMAGED,
        /** The disk may be an old copy. */
        UNVERIFIED,
        /** The log is empty because the member awaits the first entry of a new group. The disk may be an old copy. */
        BOOTSTRAPPING,
        /** The member has caught up, or has a {@link RecoveryPermit}. */
        VERIFIED
    }
}
