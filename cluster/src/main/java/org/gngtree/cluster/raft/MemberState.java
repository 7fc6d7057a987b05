package org.gngtree.cluster.raft;

import java.util.List;
import java.util.Set;

/**
 * A member's Raft state, as far as other members need it.
 *
 * @param voters the latest configuration in the log; empty if the log is empty
 * @param previousVoters the old configuration during a membership change, otherwise empty
 * @param appliedRanges the member's {@link AppliedHistory}
 * @param witnesses the members that have reported a conflicting history or a later epoch since this member last joined
 * @param supersededEpochs the entry of {@link KnownEpochs} for the epoch of {@code term}
 * @param leading whether the member is a leader whose first entry is committed
 */
record MemberState(
        long term,
        LogPosition position,
        List<String> voters,
        List<String> previousVoters,
        Integrity integrity,
        List<AppliedRange> appliedRanges,
        List<String> witnesses,
        Set<Long> supersededEpochs,
        boolean leading) {
    /** Stands for a member whose log the group must not use. */
    static final MemberState LOST = new MemberState(
            0, LogPosition.EMPTY, List.of(), List.of(), Integrity.DAMAGED, List.of(), List.of(), Set.of(), false);

    MemberState withTerm(long newTerm) {
        return new MemberState(
                newTerm,
                position,
                voters,
                previousVoters,
                integrity,
                appliedRanges,
                witnesses,
                supersededEpochs,
                leading);
    }

    MemberState withWitnesses(List<String> newWitnesses) {
        return new MemberState(
                term,
                position,
                voters,
                previousVoters,
                integrity,
                appliedRanges,
                newWitnesses,
                supersededEpochs,
                leading);
    }

    MemberState withSupersededEpochs(Set<Long> epochs) {
        return new MemberState(
                term, position, voters, previousVoters, integrity, appliedRanges, witnesses, epochs, leading);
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

    /** Returns whether the log ends with the entry of a forced recovery, so that it holds no leader's entry of its epoch. */
    boolean hasUnusedRecovery() {
        return position.term() > 0 && position.term() == Epochs.getFirstTerm(Epochs.getEpoch(position.term()));
    }

    /**
     * Returns whether the operator has given up the epoch of {@code other} for this one. A recovery that gets a witness
     * before its first leader counts as abandoned, and supersedes nothing.
     */
    boolean supersedesEpochOf(MemberState other) {
        long otherEpoch = Epochs.getEpoch(other.term);
        return otherEpoch < Epochs.getEpoch(term)
                && (otherEpoch == 0 || supersededEpochs.contains(otherEpoch))
                && (!hasUnusedRecovery() || witnesses.isEmpty());
    }

    /** Returns whether each history may hold commits that the other lacks, and no forced recovery has chosen one. */
    boolean conflictsWith(MemberState other) {
        if (Epochs.getEpoch(term) != Epochs.getEpoch(other.term)) {
            return !supersedesEpochOf(other) && !other.supersedesEpochOf(this);
        }
        return appliedRanges.stream()
                .anyMatch(range -> other.appliedRanges.stream().anyMatch(range::conflictsWith));
    }

    /**
     * Returns whether the conflict with {@code other} stops only this member, which keeps its log. One disk suffices to
     * create an unused recovery or the history of a sole voter, so neither may stop a group.
     */
    boolean yieldsTo(MemberState other) {
        return conflictsWith(other) && classifyHistory().compareTo(other.classifyHistory()) < 0;
    }

    /**
     * Returns what {@code peer} means for the log of the member {@code name}, which has this state.
     *
     * @param recoveredPosition see {@link MemberStorage#getRecoveredPosition}
     */
    Verdict judgePeer(String name, boolean started, LogPosition recoveredPosition, MemberState peer) {
        if (conflictsWith(peer)) {
            return peer.yieldsTo(this) ? Verdict.COMPATIBLE : Verdict.CONFLICTING;
        }
        // The operator stops all members for a recovery and chooses the highest log, so a leader or a higher log may
        // hold
        // commands that were acknowledged since.
        boolean hasContinued = peer.leading || (recoveredPosition.isBefore(peer.position) && !peer.hasUnusedRecovery());
        if (!started && hasUnusedRecovery() && voters.contains(name) && hasContinued && supersedesEpochOf(peer)) {
            return Verdict.CONFLICTING;
        }
        return Epochs.getEpoch(peer.position.term()) > Epochs.getEpoch(term) && !peer.hasUnusedRecovery()
                ? Verdict.SUPERSEDED
                : Verdict.COMPATIBLE;
    }

    private HistoryKind classifyHistory() {
        if (position.equals(LogPosition.EMPTY) && appliedRanges.isEmpty()) {
            return HistoryKind.NONE;
        }
        if (hasUnusedRecovery()) {
            return HistoryKind.UNUSED_RECOVERY;
        }
        return hasSoleVoter() ? HistoryKind.SOLE_VOTER : HistoryKind.GROUP;
    }

    /** Any verdict but the first makes the peer a witness, and stops a started member. */
    enum Verdict {
        COMPATIBLE,
        SUPERSEDED,
        CONFLICTING
    }

    /** In ascending order of precedence. */
    private enum HistoryKind {
        NONE,
        UNUSED_RECOVERY,
        SOLE_VOTER,
        GROUP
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
