package org.gngtree.cluster.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.cluster.raft.ModelMember.Role;
import org.gngtree.cluster.raft.ModelScenario.DiskFaults;
import org.gngtree.cluster.raft.ModelState.Event;
import org.jspecify.annotations.Nullable;

/**
 * Explores, breadth first, every execution of a small group within the bounds of a {@link ModelScenario}. No step is
 * mandatory and a poll may reach any subset of the members, which covers all partitions and pauses. A poll reads its
 * members at one instant, but other steps can precede the second poll of a fence.
 */
record RejoinModel(ModelScenario scenario, RejoinRules rules) {
    static final String LOST_ENTRY = "a leader lacks a committed entry of its epoch";
    static final String REPLACED_ENTRY = "a member replaced an entry that it had applied";
    static final String REMOVED_VOTER = "a leader added a member whose removal is final";
    static final String NEEDLESS_STOP = "a poll of all members is insufficient although the intact ones could continue";
    static final String DISCARDED_RECOVERY =
            "a member discarded the log of a forced recovery for that of another one, without an adoption";

    /** Stops at the first violation, whose trace is then a shortest one. */
    Result exploreStates() {
        Queue<ModelState> queue = new ArrayDeque<>(List.of(scenario.createInitialState()));
        Set<String> visitedKeys = new HashSet<>(Set.of(queue.element().computeKey()));
        while (!queue.isEmpty()) {
            for (ModelState next : listSuccessors(queue.remove())) {
                if (next.violation != null) {
                    return new Result(visitedKeys.size(), next.violation, next.listSteps());
                }
                if (visitedKeys.add(next.computeKey())) {
                    queue.add(next);
                }
            }
        }
        return new Result(visitedKeys.size(), null, List.of());
    }

    private List<ModelState> listSuccessors(ModelState state) {
        List<ModelState> successors = new ArrayList<>();
        for (int index = 0; index < state.members.length; index++) {
            if ((state.configuredMembers >> state.getNameIndex(index) & 1) == 0) {
                ModelState next = state.beginStep("CONFIGURE", index);
                next.configuredMembers |= 1 << index;
                successors.add(next);
                continue;
            }
            new ModelRaftSteps(scenario, rules, state, successors::add).addSteps(index);
            new ModelFaultSteps(scenario, state, successors::add).addSteps(index);
            if (!state.members[index].isCaughtUp()
                    || state.members[index].fenceTerm != 0
                    || state.members[index].finalRemovals != state.finalRemovals) {
                addPolls(state, index, successors::add);
            }
        }
        return successors;
    }

    /** A poll reaches each subset of the names, and for the replaced name either of its processes. */
    private void addPolls(ModelState state, int index, Consumer<ModelState> successors) {
        for (int subset = state.configuredMembers; subset != 0; subset = (subset - 1) & state.configuredMembers) {
            int replacedSubset =
                    (subset & state.replacedName) == 0 ? 0 : subset ^ state.replacedName | 1 << state.nameCount;
            for (int processes : List.of(subset, replacedSubset)) {
                if ((processes >> index & 1) != 0) {
                    pollProcesses(state, index, processes, successors);
                }
            }
        }
    }

    /** The counterpart of {@link PeerPoller#pollMembers}. */
    private void pollProcesses(ModelState state, int index, int processes, Consumer<ModelState> successors) {
        int[] peers = IntStream.range(0, state.members.length)
                .filter(peer -> (processes >> peer & 1) != 0)
                .toArray();
        if (rules.checksClusterIds()
                && IntStream.of(peers)
                        .anyMatch(peer -> !state.members[peer].answersCluster(state.members[index].cluster))) {
            return;
        }
        int latestClaim = IntStream.of(peers)
                .map(peer -> state.members[peer].knownClaim)
                .max()
                .orElseThrow();
        if (rules.checksGenerations() && IntStream.of(peers).anyMatch(peer -> state.isReplaced(peer, latestClaim))) {
            return;
        }
        int finalRemovals = IntStream.of(peers)
                .map(peer -> state.members[peer].finalRemovals)
                .reduce(0, (first, second) -> first | second);
        if (rules.refusesRemovedNames() && (processes & finalRemovals) != 0) {
            return;
        }
        ModelState next = state.beginStep(state.members[index].isStarted() ? "REPEAT_POLL" : "POLL", index);
        ModelMember member = next.editMember(index);
        long minTerm = member.fenceTerm;
        Map<String, MemberState> replies = new HashMap<>();
        for (int peer : peers) {
            if (rules.checksClusterIds() && state.members[peer].cluster != member.cluster) {
                replies.put(Integer.toString(state.getNameIndex(peer)), state.members[peer].toDepartedState(minTerm));
                continue;
            }
            ModelMember replier = peer == index ? member : next.editMember(peer);
            replier.raiseTerm(minTerm);
            replier.knownClaim = Math.max(replier.knownClaim, state.members[index].knownClaim);
            replier.finalRemovals |= state.members[index].finalRemovals;
            if (peer == index || replier.term >= minTerm) {
                MemberState reply = replier.toMemberState();
                replies.put(Integer.toString(state.getNameIndex(peer)), reply);
            }
        }
        member.knownClaim = latestClaim;
        member.finalRemovals = finalRemovals;
        member.fenceTerm = 0;
        List<String> configuredNames = ModelMember.listNames(
                member.hasOldConfiguration ? 1 << index : state.configuredMembers & ~finalRemovals);
        PollResult poll = rules.createPoll(Integer.toString(state.getNameIndex(index)), replies, configuredNames);
        evaluatePoll(next, index, poll, minTerm != 0, successors);
    }

    /** A departed member has lost its log for this cluster, as after a disk fault. */
    private boolean isStopNeedless(ModelState state, int index, PollResult poll) {
        int absentNames = rules.refusesRemovedNames() ? state.members[index].finalRemovals : 0;
        if (poll.states().values().stream()
                        .filter(reply -> !reply.hasDeparted())
                        .count()
                < Integer.bitCount(state.configuredMembers & ~absentNames)) {
            return false;
        }
        if (scenario.diskFaults() == DiskFaults.OLD_CONFIGURATION) {
            return !state.members[index].hasOldConfiguration;
        }
        return state.getEventCount(Event.DISK_FAULT) == 0 && state.replacedName == 0;
    }

    /** The counterpart of {@link MemberStarter}. */
    private void evaluatePoll(
            ModelState next, int index, PollResult poll, boolean fenced, Consumer<ModelState> successors) {
        ModelMember member = next.members[index];
        if (!rules.isSufficient(poll)) {
            if (isStopNeedless(next, index, poll)) {
                next.violation = NEEDLESS_STOP;
            }
            // Any other insufficient poll changes no state.
            if (fenced || next.violation != null || next.replacedName != 0 || next.finalRemovals != 0) {
                successors.accept(next);
            }
            return;
        }
        if (member.needsClaim && rules.claimsNames()) {
            claimName(next, index);
            successors.accept(next);
            return;
        }
        long fenceTerm = fenced ? 0 : rules.getFenceTerm(poll, member.isStarted());
        if (fenceTerm == 0) {
            long logEpoch = Epochs.getEpoch(member.log.getLastEntry().term());
            adoptPoll(member, poll.localName(), poll);
            if (logEpoch != 0 && logEpoch == member.cluster && Epochs.getEpoch(member.term) != logEpoch) {
                next.violation = DISCARDED_RECOVERY;
            }
            successors.accept(next);
        } else if (scenario.allowsEvent(next, Event.FENCE)) {
            ModelState fencing = next.beginStep(Event.FENCE, index);
            fencing.editMember(index).raiseTerm(fenceTerm);
            fencing.members[index].fenceTerm = fenceTerm;
            successors.accept(fencing);
        }
    }

    /** The parity stands for the incarnation, which orders concurrent claims. Any process may take the name over. */
    private static void claimName(ModelState next, int index) {
        ModelMember member = next.members[index];
        member.ownClaim = (member.knownClaim / 2 + 1) * 2 + index / next.nameCount;
        member.knownClaim = member.ownClaim;
        member.needsClaim = false;
    }

    private void adoptPoll(ModelMember member, String name, PollResult poll) {
        LogPosition bestPosition = poll.getBestState().position();
        if (!member.isStarted()) {
            if (rules.requiresEmptyLog(poll, name)) {
                member.saveFormerLog();
                member.log = ModelLog.EMPTY;
                member.appliedCount = 0;
            }
            member.term = poll.getMaxTerm();
            member.isAdopted = false;
            member.hasDeparted = false;
            member.hasBootstrapMarker |= poll.isBootstrap();
            member.damaged |= poll.requiresDamageMarker(name);
            member.setRole(Role.FOLLOWER);
            member.voteFloor = bestPosition;
        } else if (bestPosition.isBefore(member.voteFloor)) {
            member.voteFloor = bestPosition;
        }
        member.finishCatchUp();
    }

    /** {@code steps} lead to the violation; each names an action and a member. */
    record Result(int stateCount, @Nullable String violation, List<String> steps) {}
}
