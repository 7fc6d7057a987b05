package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a group of any size can retire a member, and that the member stays out. */
@Execution(ExecutionMode.CONCURRENT)
class RetirementTest {
    @TempDir
    Path root;

    /** All options keep listing five members. */
    @Test
    void groupShrinksFromFiveMembersToOne() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            group.startGroup(10);
            for (int retired = 4; retired >= 2; retired--) {
                group.stopMembers(retired);
                group.getOperator().removeMember(retired);
                assertStartIsRefused(group, retired);
            }
            group.getOperator().removeMember(1);
            group.stopMembers(0, 1);

            group.startMembers(0);
            group.awaitConvergence();

            group.eraseDisk(4);
            assertStartIsRefused(group, 4);
        }
    }

    @ParameterizedTest(name = "it is the leader: {0}")
    @ValueSource(booleans = {false, true})
    void oneOfTwoMembersIsRemovedWhileItRuns(boolean isLeader) {
        try (LoopbackGroup group = new LoopbackGroup(root, 2)) {
            int leader = group.startGroup(10);
            int retired = isLeader ? leader : 1 - leader;

            group.getOperator().removeMember(retired);

            LoopbackGroup.waitUntil("the removed member stops", () -> group.hasFailed(retired));
            group.stopMembers(retired);
            assertStartIsRefused(group, retired);
            group.getOperator().startVoters(group.addReplacement(retired));
            group.awaitConvergence();
        }
    }

    @Test
    void removalOutlivesDiskOfLeader() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(2);
            group.getOperator().removeMember(2);
            int leader = group.awaitLeader();
            group.stopMembers(0, 1);
            group.eraseDisk(leader);

            group.startMembers(0, 1);

            assertStartIsRefused(group, 2);
        }
    }

    /** Member 3 has started before the removal. Its polls then reach the leader, but it gets no poll and no reply. */
    @Test
    void memberIsAddedOnlyAfterItHasStoredTheRemovals() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            BiPredicate<Integer, PeerMessage> reportsRemoval = (receiver, message) ->
                    receiver == 3 && message.claims().values().stream().anyMatch(NameClaim::isRemoval);
            group.dropPollMessages(reportsRemoval.or(
                    (_, message) -> message.started() && message.sender().name().equals("coordinator-3")));
            group.addMember();
            group.startMembers(3);
            group.awaitOpenPort(3);
            group.stopMembers(2);
            group.getOperator().removeMember(2);

            group.dropPollMessages(reportsRemoval);

            group.awaitPolls(3, 8);
            assertThat(group.getOperator().tryAddVoter(3)).isFalse();
            assertThat(group.getLog(group.awaitLeader()).listVoters()).doesNotContain("coordinator-3");
            group.dropPollMessages((_, _) -> false);
            group.getOperator().addVoters(3);
            group.awaitConvergence();
        }
    }

    @Test
    void emptyDiskIsRefusedOnceOptionsOmitItsName() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            retireLastMemberAndStopGroup(group);
            group.eraseDisk(2);

            group.startMembers(0, 1);

            assertStartIsRefused(group, 2);
        }
    }

    @Test
    void memberRetiredBeforeUpgradeIsRefused() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            retireLastMemberBeforeUpgrade(group);

            group.startMembers(0, 1);

            assertStartIsRefused(group, 2);
        }
    }

    /** The first start may precede the election of a leader. */
    @ParameterizedTest(name = "a leader exists: {0}")
    @ValueSource(booleans = {false, true})
    void memberRetiredBeforeUpgradeIsRefusedAlthoughAllOptionsListIt(boolean hasLeader) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            retireLastMemberBeforeUpgrade(group);
            IntStream.of(0, 1).forEach(index -> group.configureMembers(index, 0, 1, 2));

            group.startMembers(0, 1);
            if (hasLeader) {
                group.awaitConvergence();
            }

            assertStartIsRefused(group, 2);
            assertStartIsRefused(group, 2);
        }
    }

    @Test
    void emptyDiskOfMemberRetiredBeforeUpgradeIsRefused() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            retireLastMemberBeforeUpgrade(group);
            group.eraseDisk(2);

            group.startMembers(0, 1);

            assertStartIsRefused(group, 2);
        }
    }

    @Test
    void memberRetiredBeforeUpgradeJoinsWithHigherGeneration() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            retireLastMemberBeforeUpgrade(group);
            group.saveDisk(2);
            int replacement = group.addReplacement(2);
            group.restoreDisk(replacement, 2);

            group.startMembers(0, 1, replacement);
            group.getOperator().addVoters(replacement);

            LoopbackGroup.waitUntil("the replacement votes", group.getLog(replacement)::isVoting);
            group.awaitConvergence();
        }
    }

    @Test
    void voterThatWasRemovedForItsSuccessorIsRefused() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(1);
            group.addMember();
            group.configureMembers(3, 0, 2, 3);
            group.getOperator().removeMember(1);
            group.getOperator().startVoters(3);
            group.awaitConvergence();

            assertStartIsRefused(group, 1);
        }
    }

    /** The options of member 2 predate member 3. Its log is empty and the generations are equal, as for a successor. */
    @Test
    void removedMemberDoesNotEvictRestartingVoter() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(2);
            group.getOperator().removeMember(2);
            group.eraseDisk(2);
            group.configureMembers(2, 0, 1, 2);
            group.addMember();
            group.getOperator().startVoters(3);
            group.awaitConvergence();
            group.stopMembers(3);
            group.awaitPolls(group.awaitLeader(), 3);

            group.startMembers(2);

            group.awaitPolls(2, 10);
            group.commitCommands(1);
            assertThat(group.getLog(group.awaitLeader()).listVoters()).contains("coordinator-3");
        }
    }

    /** Release 0.3.0 stored no claims. */
    private static void retireLastMemberBeforeUpgrade(LoopbackGroup group) throws IOException {
        retireLastMemberAndStopGroup(group);
        for (int index : group.listIndexes()) {
            Files.delete(group.getLayout(index).getGenerationFile());
        }
    }

    private static void retireLastMemberAndStopGroup(LoopbackGroup group) {
        group.startGroup(10);
        group.stopMembers(2);
        group.getOperator().removeMember(2);
        group.stopMembers(0, 1);
        IntStream.of(0, 1).forEach(index -> group.configureMembers(index, 0, 1));
    }

    private static void assertStartIsRefused(LoopbackGroup group, int index) {
        group.startMembers(index);
        LoopbackGroup.waitUntil(
                "member " + index + " stops or votes",
                () -> group.hasFailed(index) || group.getLog(index).isVoting());
        assertThat(group.hasFailed(index)).as("member %d has stopped", index).isTrue();
        group.stopMembers(index);
        group.awaitConvergence();
        assertThat(group.getLog(group.awaitLeader()).listVoters()).doesNotContain("coordinator-" + index);
    }
}
