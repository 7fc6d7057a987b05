package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.gngtree.cluster.raft.MemberState.Integrity;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.junit.jupiter.api.Test;

/** Checks how many replies a starting member requires. */
class PollResultTest {
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

    @Test
    void majorityPlusOneIsRequired() {
        assertThat(isSufficient(List.of("a"), List.of(), "a", "")).isTrue();
        assertThat(isSufficient(THREE, List.of(), "ab", "")).isFalse();
        assertThat(isSufficient(THREE, List.of(), "ab", "c")).isTrue();
        assertThat(isSufficient(FIVE, List.of(), "abc", "")).isFalse();
        assertThat(isSufficient(FIVE, List.of(), "abc", "d")).isTrue();
    }

    @Test
    void twoEmptyLogsRequireAllOfFive() {
        assertThat(isSufficient(FIVE, List.of(), "ab", "cd")).isFalse();
        assertThat(isSufficient(FIVE, List.of(), "", "abcd")).isFalse();
        assertThat(isSufficient(FIVE, List.of(), "", "abcde")).isTrue();
    }

    @Test
    void bothConfigurationsOfMembershipChangeCountAndOtherMembersDoNot() {
        assertThat(isSufficient(List.of("a", "b"), THREE, "ab", "")).isFalse();
        assertThat(isSufficient(List.of("a", "b"), THREE, "abc", "")).isTrue();
        assertThat(isSufficient(THREE, List.of(), "abd", "")).isFalse();
    }

    /** Member a may have completed the change alone, and added other members, before its disk was restored. */
    @Test
    void changeToSoleVoterRequiresAllConfiguredMembers() {
        MemberState state = new MemberState(
                1, new LogPosition(1, 5), List.of("a"), List.of("a", "b"), Integrity.UNVERIFIED, List.of(), List.of());

        assertThat(new PollResult("a", Map.of("a", state, "b", state), THREE)
                        .findObstacle()
                        .orElseThrow())
                .contains("[c]", "--force-recovery");
        assertThat(new PollResult("a", Map.of("a", state, "b", state, "c", state), THREE).findObstacle())
                .isEmpty();
    }

    @Test
    void termOfLaterEpochRequiresLogOfThatEpoch() {
        MemberState state = new MemberState(
                1, new LogPosition(1, 5), List.of("a", "b"), List.of(), Integrity.UNVERIFIED, List.of(), List.of());
        PollResult poll =
                new PollResult("a", Map.of("a", state, "b", state.withTerm(ReplicatedLog.TERMS_PER_EPOCH)), THREE);

        assertThat(poll.findObstacle().orElseThrow()).contains("latest forced recovery");
    }

    @Test
    void departedMemberCountsOnlyBesideHigherLogThatDoesNotNameItAsWitness() {
        MemberState state =
                new MemberState(1, new LogPosition(1, 5), THREE, List.of(), Integrity.UNVERIFIED, List.of(), List.of());

        assertThat(pollBesideDeparted(state, state, 4).isSufficient()).isTrue();
        assertThat(pollBesideDeparted(state, state, 5).isSufficient()).isFalse();
        assertThat(pollBesideDeparted(state, MemberState.LOST, 4).isSufficient())
                .isFalse();
        assertThat(pollBesideDeparted(state, state.withWitnesses(List.of("c")), 4)
                        .isSufficient())
                .isFalse();
    }

    @Test
    void departedMemberStoresNoClaims() {
        MemberState state =
                new MemberState(1, new LogPosition(1, 5), THREE, List.of(), Integrity.UNVERIFIED, List.of(), List.of());

        assertThat(pollBesideDeparted(state, state, 4).hasMajorityStoredClaims())
                .isTrue();
        assertThat(PollResult.fromReplies("a", Map.of("a", state, "c", createDepartedState(4)), THREE)
                        .hasMajorityStoredClaims())
                .isFalse();
    }

    private static PollResult pollBesideDeparted(MemberState first, MemberState second, long departedIndex) {
        return PollResult.fromReplies(
                "a", Map.of("a", first, "b", second, "c", createDepartedState(departedIndex)), THREE);
    }

    private static MemberState createDepartedState(long lastIndex) {
        return new FormerCluster(new UUID(0, 1), new LogPosition(1, lastIndex)).createState(0);
    }

    /** Each letter of {@code withLog} and {@code withoutLog} is a member that replied. */
    private static boolean isSufficient(
            List<String> voters, List<String> previousVoters, String withLog, String withoutLog) {
        Map<String, MemberState> states = new HashMap<>();
        withLog.chars()
                .forEach(name -> states.put(
                        Character.toString(name),
                        new MemberState(
                                1,
                                new LogPosition(1, 5),
                                voters,
                                previousVoters,
                                Integrity.VERIFIED,
                                List.of(),
                                List.of())));
        withoutLog
                .chars()
                .forEach(name -> states.put(
                        Character.toString(name),
                        new MemberState(
                                0,
                                LogPosition.EMPTY,
                                List.of(),
                                List.of(),
                                Integrity.UNVERIFIED,
                                List.of(),
                                List.of())));
        return new PollResult("a", states, FIVE).isSufficient();
    }
}
