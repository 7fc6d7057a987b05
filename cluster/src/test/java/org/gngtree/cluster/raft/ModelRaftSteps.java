package org.gngtree.cluster.raft;

import java.util.function.Consumer;
import org.gngtree.cluster.raft.ModelLog.Entry;
import org.gngtree.cluster.raft.ModelMember.Role;
import org.gngtree.cluster.raft.ModelState.Event;

/**
 * The steps of Ratis behind the {@link MessageGate}: pre-vote, election, replication and joint consensus. A vote or an
 * acknowledgement reaches its receiver at once and stays there, also if the sender's disk then forgets it.
 */
record ModelRaftSteps(ModelScenario scenario, RejoinRules rules, ModelState state, Consumer<ModelState> successors) {
    void addSteps(int index) {
        ModelMember member = state.members[index];
        if (member.role == Role.LEADER) {
            appendEntries(index);
            for (int follower = 0; follower < state.members.length; follower++) {
                if (canSend(index, follower) && state.members[follower].acceptsTerm(member.term)) {
                    replicateEntry(index, follower);
                }
            }
        } else if (member.isCaughtUp() && scenario.allowsEvent(state, Event.ELECTION)) {
            startElection(index);
        }
        if (member.role == Role.CANDIDATE) {
            collectVotes(index);
        }
    }

    /** The counterpart of {@link MemberGenerations#checkSender}. A replaced process that learns of it has stopped. */
    private boolean canSend(int sender, int receiver) {
        int claim = state.members[sender].knownClaim;
        boolean isAccepted = claim >= state.members[receiver].knownClaim
                && !state.isReplaced(receiver, claim)
                && (state.members[receiver].finalRemovals & ~state.members[sender].finalRemovals) == 0;
        return state.members[sender].cluster == state.members[receiver].cluster
                && state.getNameIndex(sender) != state.getNameIndex(receiver)
                && (isAccepted || !rules.checksGenerations());
    }

    private int toNames(int processes) {
        return (processes & state.configuredMembers) | (processes >> state.nameCount) * state.replacedName;
    }

    private Entry getConfiguration(ModelMember member) {
        return member.log.getSize() == 0 ? new Entry(0, state.configuredMembers, 0) : member.log.getLastEntry();
    }

    /** Each quorum that can grant the pre-vote, and thereby adopts the candidate's term, gives one successor. */
    private void startElection(int index) {
        ModelMember member = state.members[index];
        Entry configuration = getConfiguration(member);
        int supporters = 0;
        for (int voter = 0; voter < state.members.length; voter++) {
            if ((voter == index || canSend(index, voter))
                    && state.members[voter].acceptsCandidate(member)
                    && (toNames(1 << voter) & (configuration.voters() | configuration.previousVoters())) != 0) {
                supporters |= 1 << voter;
            }
        }
        for (int quorum = supporters; quorum != 0; quorum = (quorum - 1) & supporters) {
            if ((quorum >> index & 1) == 0 || !configuration.isQuorum(toNames(quorum))) {
                continue;
            }
            ModelState next = state.beginStep(Event.ELECTION, index);
            for (int voter = 0; voter < state.members.length; voter++) {
                if ((quorum >> voter & 1) != 0) {
                    next.editMember(voter).raiseTerm(member.term);
                }
            }
            ModelMember candidate = next.editMember(index);
            candidate.term++;
            candidate.setRole(Role.CANDIDATE);
            candidate.votes = toNames(1 << index);
            successors.accept(next);
        }
    }

    private void collectVotes(int index) {
        ModelMember candidate = state.members[index];
        for (int voter = 0; voter < state.members.length; voter++) {
            if (canSend(index, voter)
                    && state.members[voter].term < candidate.term
                    && state.members[voter].acceptsCandidate(candidate)) {
                ModelState next = state.beginStep("VOTE", voter);
                next.editMember(voter).raiseTerm(candidate.term);
                next.editMember(index).votes |= toNames(1 << voter);
                successors.accept(next);
            }
        }
        Entry configuration = getConfiguration(candidate);
        if (configuration.isQuorum(candidate.votes)) {
            ModelState next = state.beginStep("LEAD", index);
            checkLeaderCompleteness(next, candidate);
            next.editMember(index).setRole(Role.LEADER);
            appendEntry(next, index, configuration.voters(), configuration.previousVoters());
        }
    }

    private void appendEntries(int index) {
        ModelMember leader = state.members[index];
        Entry last = leader.log.getLastEntry();
        if (leader.commitCount > 0 && scenario.allowsEvent(state, Event.COMMAND)) {
            appendEntry(state.beginStep(Event.COMMAND, index), index, last.voters(), last.previousVoters());
        }
        if (leader.commitCount < leader.log.getSize()) {
            return;
        }
        if (last.previousVoters() == 0
                && last.voters() == 1 << index
                && scenario.allowsEvent(state, Event.FINAL_REMOVAL)) {
            recordFinalRemovals(index);
        }
        if (last.previousVoters() != 0) {
            appendEntry(state.beginStep("END_JOINT_CONFIGURATION", index), index, last.voters(), 0);
        } else if (scenario.allowsEvent(state, Event.MEMBERSHIP_CHANGE)) {
            for (int other = 0; other < state.nameCount; other++) {
                int voters = last.voters() ^ (1 << other);
                if (((voters & last.voters()) >> state.getNameIndex(index) & 1) != 0
                        && (voters < last.voters() || canAddVoter(leader, other))) {
                    ModelState next = state.beginStep(Event.MEMBERSHIP_CHANGE, other);
                    if (rules.refusesRemovedNames() && (voters & state.finalRemovals) != 0) {
                        next.violation = RejoinModel.REMOVED_VOTER;
                    }
                    if (voters > last.voters()) {
                        // A poll between the two starts the addition.
                        next.editMember(other).finalRemovals |= leader.finalRemovals;
                    }
                    appendEntry(next, index, voters, last.voters());
                }
            }
        }
    }

    private boolean canAddVoter(ModelMember leader, int index) {
        return state.members[index].cluster == leader.cluster
                && state.members[index].acceptsTerm(leader.term)
                && (!rules.refusesRemovedNames() || (leader.finalRemovals >> index & 1) == 0);
    }

    /** The counterpart of {@link MemberGenerations#recordRemoval}. Any former voter may have claimed its name again. */
    private void recordFinalRemovals(int index) {
        int formerVoters = ~(1 << index)
                & state.members[index].log.entries().stream()
                        .mapToInt(Entry::voters)
                        .reduce(0, (first, second) -> first | second);
        for (int names = formerVoters; names != 0; names = (names - 1) & formerVoters) {
            ModelState next = state.beginStep(Event.FINAL_REMOVAL, index);
            next.editMember(index).finalRemovals |= names;
            next.finalRemovals |= names;
            successors.accept(next);
        }
    }

    private void appendEntry(ModelState next, int index, int voters, int previousVoters) {
        ModelMember leader = next.editMember(index);
        leader.log = leader.log.appendEntry(new Entry(leader.term, voters, previousVoters));
        leader.hasBootstrapMarker = false;
        acknowledgeEntries(next, index, index, leader.log.getSize());
    }

    private void replicateEntry(int leaderIndex, int followerIndex) {
        ModelMember leader = state.members[leaderIndex];
        ModelState next = state.beginStep("REPLICATE", followerIndex);
        ModelMember follower = next.editMember(followerIndex);
        follower.term = leader.term;
        follower.setRole(Role.FOLLOWER);
        int sharedCount = leader.log.countSharedEntries(follower.log);
        if (sharedCount < leader.log.getSize()) {
            Entry entry = leader.log.entries().get(sharedCount);
            if (sharedCount < follower.appliedCount) {
                // Ratis never replaces an entry by one of the same term.
                if (entry.term() == follower.log.entries().get(sharedCount).term()
                        || rules.refusesEntry(
                                follower.toMemberState(), AppliedRange.fromPosition(entry.term(), sharedCount))) {
                    return;
                }
                next.violation = RejoinModel.REPLACED_ENTRY;
            }
            if (sharedCount < follower.log.getSize()) {
                follower.saveFormerLog();
            }
            follower.log = leader.log.getPrefix(++sharedCount);
            follower.hasBootstrapMarker = false;
            follower.finishCatchUp();
        }
        applyEntries(follower, Math.min(sharedCount, leader.commitCount));
        acknowledgeEntries(next, leaderIndex, followerIndex, sharedCount);
    }

    private void acknowledgeEntries(ModelState next, int leaderIndex, int memberIndex, int entryCount) {
        ModelMember leader = next.editMember(leaderIndex);
        leader.addAcknowledgement(state.getNameIndex(memberIndex), entryCount);
        for (int count = leader.log.getSize(); count > leader.commitCount; count--) {
            if (leader.log.entries().get(count - 1).term() == leader.term
                    && leader.log.getLastEntry().isQuorum(leader.getAcknowledgingMembers(count - 1))) {
                leader.acknowledgements >>>= Byte.SIZE * (count - leader.commitCount);
                leader.commitCount = count;
                applyEntries(leader, count);
                recordCommit(next, leader.log.getPrefix(count));
            }
        }
        successors.accept(next);
    }

    /** Otherwise no member records applied entries, so safety is shown without the {@link AppliedHistory}. */
    private void applyEntries(ModelMember member, int count) {
        if (scenario.permitsSecondHistory()) {
            member.appliedCount = Math.max(member.appliedCount, count);
        }
    }

    private void checkLeaderCompleteness(ModelState next, ModelMember leader) {
        long commitTerm = next.committedLog.getLastEntry().term();
        if (Epochs.getEpoch(leader.term) == Epochs.getEpoch(commitTerm)
                && leader.term >= commitTerm
                && leader.log.countSharedEntries(next.committedLog) < next.committedLog.getSize()) {
            reportLoss(next);
        }
    }

    private void recordCommit(ModelState next, ModelLog log) {
        ModelLog previous = next.committedLog;
        if (Epochs.getEpoch(log.getLastEntry().term())
                        == Epochs.getEpoch(previous.getLastEntry().term())
                && log.countSharedEntries(previous) < Math.min(log.getSize(), previous.getSize())) {
            reportLoss(next);
        }
        if (previous.getPosition().isBefore(log.getPosition())) {
            next.committedLog = log;
        }
    }

    private void reportLoss(ModelState next) {
        if (!scenario.permitsSecondHistory()) {
            next.violation = RejoinModel.LOST_ENTRY;
        }
    }
}
