package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Explores {@link RejoinModel}. A scenario lists the members, the initial voters, the kind of disk faults, and the maximum
 * counts of commands, elections, fences, restarts, disk faults, membership changes, forced recoveries, replacements,
 * duplications and final removals.
 */
class RejoinModelTest {
    private static final String OLD_COPY_OF_SOLE_VOTER = "3 1 TOLERATED 0 1 0 0 1 1 0";
    private static final String ERASED_MAJORITY = "3 3 DETECTABLE 1 1 0 1 1 0 0";
    private static final String LOWERED_VOTE_FLOOR = "5 5 TOLERATED 1 1 1 0 1 0 0";
    private static final String SECOND_RECOVERY = "3 3 TOLERATED 0 1 0 0 0 0 2";
    private static final String OLD_CONFIGURATION = "3 1 OLD_CONFIGURATION 0 1 0 1 1 2 0";
    private static final String TWO_PROCESSES = "3 3 TOLERATED 1 1 0 0 0 0 0 1";
    private static final String EQUAL_GENERATIONS = "3 3 TOLERATED 1 1 0 0 0 0 0 0 1";
    private static final String GROWTH_AFTER_FINAL_REMOVAL = "3 2 TOLERATED 0 1 0 0 1 2 0 0 0 1";
    private static final String SECOND_HISTORY = "2 1 UNRESTRICTED 1 2 0 0 1 1 0";

    @ParameterizedTest
    @ValueSource(
            strings = {OLD_COPY_OF_SOLE_VOTER, ERASED_MAJORITY, "5 5 DETECTABLE 1 1 0 0 1 0 0", LOWERED_VOTE_FLOOR})
    void releasedRulesLoseCommittedEntry(String scenario) {
        assertThat(exploreScenario(scenario, RejoinRules.RELEASED).violation()).isEqualTo(RejoinModel.LOST_ENTRY);
    }

    @Test
    void rulesOfRelease030HaveViolations() {
        assertThat(Stream.of(SECOND_RECOVERY, OLD_CONFIGURATION, TWO_PROCESSES))
                .extracting(scenario ->
                        exploreScenario(scenario, RejoinRules.RELEASE_0_3_0).violation())
                .containsExactly(RejoinModel.DISCARDED_RECOVERY, RejoinModel.NEEDLESS_STOP, RejoinModel.LOST_ENTRY);
    }

    @Test
    void rulesWithoutClaimsLoseCommittedEntry() {
        assertThat(exploreScenario(EQUAL_GENERATIONS, RejoinRules.WITHOUT_CLAIMS)
                        .violation())
                .isEqualTo(RejoinModel.LOST_ENTRY);
    }

    @Test
    void reversibleRemovalsLoseCommittedEntry() {
        assertThat(exploreScenario(GROWTH_AFTER_FINAL_REMOVAL, RejoinRules.WITH_REVERSIBLE_REMOVALS)
                        .violation())
                .isEqualTo(RejoinModel.LOST_ENTRY);
    }

    @Test
    void releasedRulesReplaceAppliedEntry() {
        assertThat(exploreScenario(SECOND_HISTORY, RejoinRules.RELEASED).violation())
                .isEqualTo(RejoinModel.REPLACED_ENTRY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                OLD_COPY_OF_SOLE_VOTER,
                ERASED_MAJORITY,
                LOWERED_VOTE_FLOOR,
                SECOND_HISTORY,
                SECOND_RECOVERY,
                OLD_CONFIGURATION,
                TWO_PROCESSES,
                EQUAL_GENERATIONS,
                GROWTH_AFTER_FINAL_REMOVAL,
                "3 3 TOLERATED 0 1 0 1 0 2 0 0 0 1",
                "1 0 TOLERATED 2 3 0 2 1 0 1",
                "2 2 TOLERATED 0 2 0 0 1 1 1",
                "3 3 TOLERATED 0 1 0 1 0 1 1",
                "3 3 TOLERATED 1 2 0 1 0 0 1",
                "3 0 TOLERATED 0 2 0 1 1 0 0"
            })
    void currentRulesHaveNoViolation(String scenario) {
        RejoinModel.Result result = exploreScenario(scenario, RejoinRules.CURRENT);

        assertThat(result.violation()).as("after %s", result.steps()).isNull();
        assertThat(result.stateCount()).isGreaterThan(1000);
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = "gngtree.model.large", matches = "true")
    @ValueSource(
            strings = {
                "3 1 TOLERATED 0 1 0 1 2 2 0",
                "3 1 UNRESTRICTED 0 1 0 0 2 1 0",
                "3 3 TOLERATED 0 2 0 1 0 1 2",
                "3 3 TOLERATED 1 2 0 1 0 0 0 1",
                "5 5 TOLERATED 1 1 1 0 0 0 0 1",
                "3 3 TOLERATED 1 1 0 1 0 0 0 0 1",
                "5 5 TOLERATED 1 1 1 0 0 0 0 0 1",
                "3 3 TOLERATED 0 1 0 1 1 1 1",
                "3 3 TOLERATED 0 1 0 1 1 3 0",
                "3 3 TOLERATED 0 2 0 0 1 2 1",
                "3 3 TOLERATED 1 2 0 2 2 0 0",
                "3 3 UNRESTRICTED 1 1 0 0 3 0 0",
                "4 3 TOLERATED 0 1 1 0 1 1 0",
                "5 0 TOLERATED 0 1 1 0 1 0 0",
                "5 5 DETECTABLE 0 2 1 0 1 0 0",
                "5 5 DETECTABLE 1 1 1 0 1 0 0",
                "5 5 TOLERATED 0 1 0 0 1 1 0",
                "5 5 TOLERATED 1 1 1 1 1 0 0",
                "5 5 TOLERATED 1 1 2 0 1 0 0",
                "5 5 TOLERATED 1 2 1 0 1 0 0"
            })
    void currentRulesHaveNoViolationWithinLargeBounds(String scenario) {
        currentRulesHaveNoViolation(scenario);
    }

    private static RejoinModel.Result exploreScenario(String scenario, RejoinRules rules) {
        RejoinModel.Result result = new RejoinModel(ModelScenario.parseScenario(scenario), rules).exploreStates();
        System.out.println(rules + " " + scenario + ": " + result);
        return result;
    }
}
