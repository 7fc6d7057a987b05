package org.gngtree.cluster.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.cluster.raft.MemberState.Integrity;

/**
 * The states that one poll collected, the polling member's own included, and the rejoin rules, which are pure
 * functions of those states.
 *
 * @param localName the polling member
 * @param states another member that is {@link MemberState#isSetAsideBy set aside} is listed as {@link MemberState#LOST}.
 *     So is a departed one whose recovery is abandoned; any other departed member is omitted
 * @param configuredNames the members in the options, except those removed for good; they form the group while every log is empty
 */
record PollResult(String localName, Map<String, MemberState> states, List<String> configuredNames) {
    private static final String FORCED_RECOVERY_STEP =
            "stop all coordinators and run 'gngtree coordinator --force-recovery' on the one with the highest log position";

    static PollResult fromReplies(String localName, Map<String, MemberState> replies, List<String> configuredNames) {
        Map<String, MemberState> states = new TreeMap<>();
        replies.forEach((name, state) -> {
            if (!state.hasDeparted()) {
                boolean isSetAside =
                        !name.equals(localName) && replies.values().stream().anyMatch(state::isSetAsideBy);
                states.put(name, isSetAside ? MemberState.LOST : state);
            } else if (isRecoveryAbandoned(name, state, replies.values())) {
                states.put(name, MemberState.LOST.withIntegrity(Integrity.DEPARTED));
            }
        });
        return new PollResult(localName, states, configuredNames);
    }

    /** The operator recovers the highest log or, after a conflict, that of a witness. */
    private static boolean isRecoveryAbandoned(String name, MemberState departed, Collection<MemberState> states) {
        return states.stream()
                        .anyMatch(state ->
                                !state.hasDeparted() && departed.position().isBefore(state.position()))
                && states.stream().noneMatch(state -> state.witnesses().contains(name));
    }

    /** Returns the operator's steps for the conflict between the members {@code name} and {@code otherName}. */
    static String describeConflict(String name, MemberState state, String otherName, MemberState otherState) {
        return state.isSetAsideBy(otherState)
                ? ("the history of %s, which stems from an old copy, conflicts with"
                                + " that of %s. To rejoin, start %1$s with an empty data directory and the current"
                                + " cluster.json. To keep its history instead, stop all coordinators and run 'gngtree"
                                + " coordinator --force-recovery' on it")
                        .formatted(name, otherName)
                : AppliedHistory.describeConflict(name, otherName);
    }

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

    /** Returns whether a majority of the voters has stored the claims of the poll. */
    boolean hasMajorityStoredClaims() {
        long departedCount =
                states.values().stream().filter(MemberState::hasDeparted).count();
        return 2 * (getMissingNames().size() + departedCount) < getVoters().size();
    }

    /** Returns whether the best log contains every committed entry, even if one disk is stale. */
    boolean isSufficient() {
        return findObstacle().isEmpty();
    }

    /** Returns why the poll is not sufficient, with the operator's recovery step. */
    Optional<String> findObstacle() {
        return findConflict()
                .or(this::checkEpoch)
                .or(this::checkWitnesses)
                .or(() -> checkVoters(getVoters()))
                .or(() -> checkVoters(getBestState().previousVoters()));
    }

    /**
     * Returns the term to which a second poll must move the members before its result is used, or 0 if this result is
     * final. A missing voter may hold a vote or an acknowledgement that a stale disk has forgotten. Its term is at most
     * one above the poll's, so two terms later it can complete neither an election nor a commit.
     */
    long getFenceTerm() {
        return getMissingNames().isEmpty() ? 0 : getMaxTerm() + 2;
    }

    /**
     * Returns whether the member {@code name} must start with an empty log: a forced recovery has superseded its log,
     * or that log is outdated and makes it the sole voter, which Ratis elects without a vote request.
     */
    boolean requiresEmptyLog(String name) {
        MemberState state = getState(name);
        return !state.position().equals(LogPosition.EMPTY)
                && state.position().isBefore(getBestState().position())
                && (isSuperseded(state)
                        || (state.hasSoleVoter() && state.voters().contains(name)));
    }

    /** Returns whether {@code name} is a voter that must count as damaged until it has caught up. */
    boolean requiresDamageMarker(String name) {
        return getVoters().contains(name) && !isBootstrap() && hasLostEntries(getState(name));
    }

    /** Returns whether no member shows that the group has ever had an entry. */
    boolean isBootstrap() {
        return getBestState().position().equals(LogPosition.EMPTY)
                && states.values().stream().noneMatch(state -> state.integrity() == Integrity.DAMAGED);
    }

    private MemberState getState(String name) {
        return Objects.requireNonNull(states.get(name));
    }

    private Optional<String> findConflict() {
        List<String> names = states.keySet().stream()
                .filter(name -> !isSuperseded(getState(name)))
                .sorted(Comparator.comparing(name -> !name.equals(localName)))
                .toList();
        return names.stream()
                .flatMap(first -> names.stream()
                        .filter(second -> getState(first).conflictsWith(getState(second)))
                        .map(second -> describeConflict(first, getState(first), second, getState(second))))
                .findFirst();
    }

    private Optional<String> checkEpoch() {
        MemberState best = getBestState();
        if (Epochs.getEpoch(getMaxTerm()) > Epochs.getEpoch(best.position().term())) {
            return Optional.of(
                    "no coordinator with the log of the latest forced recovery has replied. Start one or, if they are lost, "
                            + FORCED_RECOVERY_STEP);
        }
        return Optional.empty();
    }

    /** The absence of a witness resolves nothing: only its reply or a log of a later epoch does. */
    private Optional<String> checkWitnesses() {
        List<String> witnesses = states.values().stream()
                .filter(state -> !isSuperseded(state))
                .flatMap(state -> state.witnesses().stream())
                .distinct()
                .toList();
        return checkReplies(witnesses, witnesses.size())
                .map(obstacle -> witnesses + " reported a conflicting history or a forced recovery, so " + obstacle);
    }

    private Optional<String> checkVoters(List<String> voters) {
        if (isBootstrap()) {
            return checkReplies(voters, voters.size());
        }
        List<String> lostNames = voters.stream()
                .filter(name -> states.containsKey(name) && hasLostEntries(getState(name)))
                .toList();
        int majorityCount = voters.size() / 2 + 1;
        if (lostNames.size() >= majorityCount) {
            return Optional.of("the logs of " + lostNames
                    + ", a majority of the voters, are empty, damaged or outdated. Start them with their original disks, or "
                    + FORCED_RECOVERY_STEP);
        }
        // No other voter can show that the group has grown since a sole voter's disk was copied.
        MemberState soleVoter = getVoters().size() == 1 ? states.get(getVoters().getFirst()) : null;
        if (soleVoter != null
                && soleVoter.integrity() != Integrity.VERIFIED
                && !states.keySet().containsAll(configuredNames)) {
            return checkReplies(configuredNames, configuredNames.size())
                    .map(obstacle -> obstacle + ". After a restore or a forced recovery, run 'gngtree adopt' instead");
        }
        // The replies must intersect every commit quorum in one member more than there are stale disks.
        return checkReplies(voters, Math.min(voters.size(), majorityCount + Math.max(1, lostNames.size())));
    }

    private Optional<String> checkReplies(List<String> names, int requiredCount) {
        List<String> missingNames =
                names.stream().filter(name -> !states.containsKey(name)).toList();
        int awaitedCount = requiredCount - (names.size() - missingNames.size());
        return awaitedCount <= 0
                ? Optional.empty()
                : Optional.of(awaitedCount + " of the coordinators " + missingNames
                        + " must reply first. Start them. In place of a lost one, start an empty data directory under its"
                        + " name, or run 'gngtree node remove NAME' if a leader exists. Only if a majority is lost, "
                        + FORCED_RECOVERY_STEP);
    }

    private boolean hasLostEntries(MemberState state) {
        return state.integrity() == Integrity.DAMAGED
                || state.hasDeparted()
                || isSuperseded(state)
                || (state.position().equals(LogPosition.EMPTY) && state.integrity() == Integrity.UNVERIFIED)
                || (state.hasSoleVoter()
                        && state.position().isBefore(getBestState().position()));
    }

    private boolean isSuperseded(MemberState state) {
        return Epochs.getEpoch(state.position().term())
                < Epochs.getEpoch(getBestState().position().term());
    }

    /** Lists each member's log position, for the operator. */
    String describePositions() {
        return new TreeMap<>(states)
                .entrySet().stream()
                        .map(entry -> entry.getKey() + ": " + entry.getValue().position())
                        .collect(Collectors.joining(", "));
    }
}
