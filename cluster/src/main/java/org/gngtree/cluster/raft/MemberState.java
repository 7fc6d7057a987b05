package org.gngtree.cluster.raft;

import java.util.List;

/**
 * A member's Raft state, as far as other members need it.
 *
 * @param voters the latest configuration in the log; empty if the log is empty
 * @param previousVoters the old configuration during a membership change, otherwise empty
 * @param appliedRanges the member's {@link AppliedHistory}
 * @param witnesses the members that have reported a conflicting history or a later epoch since this member last joined
 *
 */
record MemberState(
        long term,
        LogPosition position,
        List<String> voters,
        List<String> previousVoters,
        Integrity integrity,
        List<AppliedRange> appliedRanges,
        List<String> witnesses) {
    /** Stands for a member whose log the group must not use. */
    static final MemberState LOST =
            new MemberState(0, LogPosition.EMPTY, List.of(), List.of(), Integrity.DAMAGED, List.of(), List.of());

    MemberState withTerm(long newTerm) {
        return new MemberState(newTerm, position, voters, previousVoters, integrity, appliedRanges, witnesses);
    }

    MemberState withWitnesses(List<String> newWitnesses) {
        return new MemberState(term, position, voters, previousVoters, integrity, appliedRanges, newWitnesses);
    }

    MemberState withIntegrity(Integrity newIntegrity) {
        return new MemberState(term, position, voters, previousVoters, newIntegrity, appliedRanges, witnesses);
    }

    boolean hasDeparted() {
        return integrity == Integrity.DEPARTED;
    }

    boolean hasSoleVoter() {
        return voters.size() == 1 && previousVoters.isEmpty();
    }

    /** Returns whether {@code name} is a voter in this log, but none in {@code other}, a later log of the same epoch. */
    boolean predatesRemoval(String name, MemberState other) {
        return voters.contains(name)
                && previousVoters.isEmpty()
                && Epochs.getEpoch(position.term()) == Epochs.getEpoch(other.position.term())
                && position.isBefore(other.position)
                && !other.voters.contains(name)
                && !other.previousVoters.contains(name);
    }

    /** Returns whether each history has commits that the other lacks. */
    boolean conflictsWith(MemberState other) {
        return appliedRanges.stream()
                .anyMatch(range -> other.appliedRanges.stream().anyMatch(range::conflictsWith));
    }

    /** Returns whether only this member stops at a conflict: one old disk suffices to create the history of a sole voter. */
    boolean isSetAsideBy(MemberState other) {
        return hasSoleVoter() && !other.hasSoleVoter() && conflictsWith(other);
    }

    /** What a member knows about the completeness of its own log. */
    enum Integrity {
        /** The log was erased or a repair dropped entries, and the member has not caught up since. */
        DAMAGED,
        /** The member has left by a forced recovery or a restore that is not adopted. Its position is that of its {@link FormerCluster}. */
        DEPARTED,
        /** The disk may be an old copy. */
        UNVERIFIED,
        /** The log is empty because the member awaits the first entry of a new group. The disk may be an old copy. */
        BOOTSTRAPPING,
        /** The member has caught up, or is a sole voter whose cluster the operator has just adopted. */
        VERIFIED
    }
}
