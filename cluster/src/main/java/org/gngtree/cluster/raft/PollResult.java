package org.gngtree.cluster.raft;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The states that one poll collected, the polling member's own included, and the rule that decides whether they are
 * enough for that member to start.
 *
 * @param configuredNames the members in the options; they form the group while every log is empty
 */
record PollResult(Map<String, MemberState> states, List<String> configuredNames) {
    /** Returns the state with the highest log. */
    MemberState getBestState() {
        return Collections.max(states.values(), Comparator.comparing(MemberState::position));
    }

    long getMaxTerm() {
        return states.values().stream().mapToLong(MemberState::term).max().orElseThrow();
    }

    List<String> getVoters() {
        List<String> voters = getBestState().voters();
        return voters.isEmpty() ? configuredNames : voters;
    }

    /** Returns the voters, of the old configuration too, that did not reply. */
    List<String> getMissingNames() {
        return Stream.concat(getVoters().stream(), getBestState().previousVoters().stream())
                .filter(name -> !states.containsKey(name))
                .distinct()
                .toList();
    }

    /** Returns whether the best log contains every committed entry, even if one disk is an old copy. */
    boolean isSufficient() {
        return hasEnoughReplies(getVoters()) && hasEnoughReplies(getBestState().previousVoters());
    }

    /**
     * A majority plus one of the voters intersects every commit quorum in two members, of which one may be stale. Each
     * empty log beyond the first is one more stale disk, so a first start requires all members.
     */
    private boolean hasEnoughReplies(List<String> voters) {
        List<MemberState> replies =
                voters.stream().map(states::get).filter(Objects::nonNull).toList();
        long emptyCount = replies.stream()
                .filter(state -> state.position().equals(LogPosition.EMPTY))
                .count();
        return replies.size() >= Math.min(voters.size(), voters.size() / 2 + 1 + Math.max(1, emptyCount));
    }

    /** Lists each member's log position, for the operator. */
    String describePositions() {
        return new TreeMap<>(states)
                .entrySet().stream()
                        .map(entry -> entry.getKey() + ": " + entry.getValue().position())
                        .collect(Collectors.joining(", "));
    }
}
