package org.gngtree.cluster.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.gngtree.cluster.raft.ModelMember.Role;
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
    static final String NEEDLESS_STOP = "a poll of all members is insufficient although no disk has failed";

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
            if ((state.configuredMembers >> index & 1) == 0) {
                ModelState next = state.beginStep("CONFIGURE", index);
                next.configuredMembers |= 1 << index;
                successors.add(next);
                continue;
            }
            new ModelRaftSteps(scenario, rules, state, successors::add).addSteps(index);
            new ModelFaultSteps(scenario, state, successors::add).addSteps(index);
            if (!state.members[index].isCaughtUp() || state.members[index].fenceTerm != 0) {
                addPolls(state, index, successors::add);
            }
        }
        return successors;
    }

    /** The counterpart of {@link PeerPoller#pollMembers}. */
    private void addPolls(ModelState state, int index, Consumer<ModelState> successors) {
        List<MemberState> memberStates =
                Arrays.stream(state.members).map(ModelMember::toMemberState).toList();
        List<String> configuredNames = ModelMember.listNames(state.configuredMembers);
        long minTerm = state.members[index].fenceTerm;
        for (int subset = state.configuredMembers; subset != 0; subset = (subset - 1) & state.configuredMembers) {
            if ((subset >> index & 1) == 0) {
                continue;
            }
            ModelState next = state.beginStep(state.members[index].isStarted() ? "REPEAT_POLL" : "POLL", index);
            Map<String, MemberState> replies = new HashMap<>();
            for (int peer = 0; peer < state.members.length; peer++) {
                if ((subset >> peer & 1) != 0) {
                    next.editMember(peer).raiseTerm(minTerm);
                    if (peer == index || next.members[peer].term >= minTerm) {
                        replies.put(
                                Integer.toString(peer), memberStates.get(peer).withTerm(next.members[peer].term));
                    }
                }
            }
            next.members[index].fenceTerm = 0;
            evaluatePoll(next, index, new PollResult(replies, configuredNames), minTerm != 0, successors);
        }
    }

    /** The counterpart of {@link MemberStarter}. */
    private void evaluatePoll(
            ModelState next, int index, PollResult poll, boolean fenced, Consumer<ModelState> successors) {
        ModelMember member = next.members[index];
        if (!rules.isSufficient(poll)) {
            if (poll.states().size() == poll.configuredNames().size()
                    && next.getEventCount(Event.DISK_FAULT) == 0
                    && Arrays.stream(next.members).noneMatch(other -> other.stale)) {
                next.violation = NEEDLESS_STOP;
            }
            if (fenced || next.violation != null) {
                successors.accept(next);
            }
            return;
        }
        long fenceTerm = fenced ? 0 : rules.getFenceTerm(poll, member.isStarted());
        if (fenceTerm == 0) {
            adoptPoll(member, Integer.toString(index), poll);
            successors.accept(next);
        } else if (scenario.allowsEvent(next, Event.FENCE)) {
            ModelState fencing = next.beginStep(Event.FENCE, index);
            fencing.editMember(index).raiseTerm(fenceTerm);
            fencing.members[index].fenceTerm = fenceTerm;
            successors.accept(fencing);
        }
    }

    private void adoptPoll(ModelMember member, String name, PollResult poll) {
        LogPosition bestPosition = poll.getBestState().position();
        if (!member.isStarted()) {
            if (rules.requiresEmptyLog(poll, name)) {
                member.formerLog = member.log;
                member.log = ModelLog.EMPTY;
                member.appliedCount = 0;
            }
            member.term = poll.getMaxTerm();
            member.hasPermit = false;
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
