package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A recovery is forced on a member that starts only after the others have acknowledged more commands. */
@Execution(ExecutionMode.CONCURRENT)
class AbandonedRecoveryTest {
    @TempDir
    Path root;

    @Test
    void laterRecoveryWithLowerEpochStaysInEffect() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            abandonRecoveryOfLastMember(group);

            group.startMembers(2);

            assertRunningMajorityCommits(group);
            assertOnlyLastMemberStops(group);
        }
    }

    @Test
    void groupThatContinuedWithoutRecoveryStaysInEffect() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);

            group.startMembers(2);

            assertRunningMajorityCommits(group);
            assertOnlyLastMemberStops(group);
        }
    }

    /** To the other members, an isolated leader equals a paused one. */
    @Test
    void groupWhoseLeaderIsPausedStaysInEffect() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.isolateMember(group.awaitLeader());

            group.startMembers(2);

            assertRunningMajorityCommits(group);
            assertOnlyLastMemberStops(group);
        }
    }

    @Test
    void restartedGroupWithoutLeaderStaysInEffect() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            group.startMembers(0, 1);
            LoopbackGroup.waitUntil("member 0 answers polls", () -> group.pollMember(0) != null);

            group.startMembers(2);

            assertOnlyLastMemberStops(group);
        }
    }

    @Test
    void restartedMajorityCommitsBesideAbandonedRecovery() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.startMembers(2);
            group.awaitPolls(2, 10);
            group.stopMembers(0, 1);

            group.startMembers(0, 1);

            group.awaitPolls(0, 30);
            assertThat(LoopbackPorts.isPortOpen(group.getRaftPort(0))).isTrue();
            group.commitCommands(1);
            assertThat(group.getLog(2).isVoting()).isFalse();
        }
    }

    /** Member 0 and the recovered log alone have the last commands, and member 0 returns as an old copy. */
    @Test
    void oldCopyDoesNotCommitBesideRecoveryOfLongerLog() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            group.stopMembers(1);
            group.saveDisk(0);
            group.commitCommands(5);
            group.stopMembers(0, 2);
            group.restoreDisk(0);
            group.getOperator().forceRecovery(2);

            group.startMembers(0, 1, 2);

            assertFormerClusterWaits(group);
        }
    }

    @Test
    void adoptedRecoveryAnswersNoPollOfFormerClusterAfterRestart() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            group.getOperator().startRecoveredMember(2);
            group.stopMembers(2);

            group.startMembers(0, 1, 2);

            assertFormerClusterWaits(group);
        }
    }

    @Test
    void restartedMajorityCommitsBesideRepeatedAbandonedRecovery() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.getOperator().forceRecovery(2);

            group.startMembers(2);

            assertOnlyLastMemberStops(group);
        }
    }

    /** Member 2 has the same disk, and gets the same replies, as after the loss of the other two. */
    @Test
    void recentRecoveryWaitsForStoppedGroup() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            RatisOptions options = group.createOptions(2);
            MemberState state = MemberStorage.openStorage(options, false).getState();
            assertThat(PollResult.fromReplies(options.name(), Map.of(options.name(), state), options.getMemberNames())
                            .isSufficient())
                    .isFalse();

            group.startMembers(2);
            group.assertNoLeader();
            group.startMembers(0, 1);

            assertOnlyLastMemberStops(group);
        }
    }

    @Test
    void repeatedRecoverySupersedesHigherLogsOfRunningMembers() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            group.getOperator().forceRecovery(2);
            group.acceptLoss(List.of());
            group.startMembers(0, 1);
            LoopbackGroup.waitUntil("member 0 answers polls", () -> group.pollMember(0) != null);
            group.getOperator().startRecoveredMember(2);
            group.stopMembers(0, 1);
            group.getOperator().joinRecoveredCluster(2, 0, 1);
            group.awaitConvergence();
        }
    }

    /** Member 2 has led alone beside the group, and the operator then chooses its history. */
    @Test
    void repeatedRecoverySupersedesTheConflictingEpoch() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            abandonRecoveryOfLastMember(group);
            group.getOperator().startRecoveredMember(2);
            LoopbackGroup.waitUntil(
                    "member 2 leads", () -> group.getLog(2).getLeaderTerm().isPresent());
            List<Long> retainedIds = group.getStateMachine(2).getIds();
            group.awaitPolls(2, 3);
            group.stopMembers(2);
            group.awaitConvergence();

            group.stopMembers(0, 1);
            group.getOperator().forceRecovery(2);
            group.acceptLoss(retainedIds);

            group.getOperator().startRecoveredMember(2);
            group.awaitConvergence();
            group.getOperator().joinRecoveredCluster(2, 0, 1);
            group.awaitConvergence();
        }
    }

    /** Member 2 misses the second of two recoveries. */
    @Test
    void completedRecoveryOfEarlierReleaseSupersedesLowerEpochs() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            group.stopMembers(0, 1, 2);
            recoverFirstMember(group, 1, 2);
            group.stopMembers(0, 1, 2);
            recoverFirstMember(group, 1);
            group.stopMembers(0, 1);
            restoreConfiguredId(group);

            group.startMembers(0, 1);
            group.awaitConvergence();
            group.getOperator().startVoters(2);

            group.awaitConvergence();
        }
    }

    @Test
    void unusedRecoveryOfEarlierReleaseDoesNotStart() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            restoreConfiguredId(group);

            group.startMembers(0, 1, 2);

            LoopbackGroup.waitUntil("member 2 stops", () -> group.hasFailed(2));
            replaceLastMember(group);
        }
    }

    /** Up to release 0.4.0, a recovery kept the cluster id. */
    private static void restoreConfiguredId(LoopbackGroup group) throws IOException {
        for (int index : group.listIndexes()) {
            group.getLayout(index).moveToCluster(group.createOptions(index).clusterId());
        }
    }

    private static void recoverFirstMember(LoopbackGroup group, int... joiningIndexes) throws IOException {
        group.getOperator().forceRecovery(0);
        group.getOperator().startRecoveredMember(0);
        group.getOperator().joinRecoveredCluster(0, joiningIndexes);
        group.awaitConvergence();
    }

    private static void continueWithoutRecoveredMember(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        group.stopMembers(2);
        group.getOperator().forceRecovery(2);
        group.awaitConvergence();
    }

    private static void abandonRecoveryOfLastMember(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        group.stopMembers(0, 1, 2);
        group.getOperator().forceRecovery(2);
        recoverFirstMember(group, 1);
    }

    private static void assertFormerClusterWaits(LoopbackGroup group) {
        LoopbackGroup.waitUntil("member 2 answers polls", () -> group.pollMember(2) != null);
        group.awaitPolls(0, 10);
        group.awaitPolls(1, 10);
        assertThat(List.of(0, 1)).noneMatch(index -> LoopbackPorts.isPortOpen(group.getRaftPort(index)));
    }

    private static void assertRunningMajorityCommits(LoopbackGroup group) {
        group.awaitPolls(2, 10);
        group.healLinks();
        group.commitCommands(1);
    }

    private static void assertOnlyLastMemberStops(LoopbackGroup group) throws IOException {
        group.awaitPolls(2, 10);
        assertThat(List.of(0, 1)).noneMatch(group::hasFailed).noneMatch(group::hasWitness);
        group.healLinks();
        group.stopMembers(0, 1);
        group.startMembers(0, 1);
        group.commitCommands(1);
        assertThat(group.getLog(2).isVoting()).isFalse();
        replaceLastMember(group);
    }

    private static void replaceLastMember(LoopbackGroup group) throws IOException {
        group.stopMembers(2);
        group.getOperator().joinRecoveredCluster(0, 2);
        group.awaitConvergence();
    }
}
