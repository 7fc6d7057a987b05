package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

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

            assertOnlyLastMemberStops(group);
        }
    }

    @Test
    void groupThatContinuedWithoutRecoveryStaysInEffect() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);

            group.startMembers(2);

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
    void expiredRecoveryWaitsForStoppedGroup() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            Files.setLastModifiedTime(
                    group.getLayout(2).getRecoveryPermitFile(),
                    FileTime.from(Instant.now().minus(RecoveryPermit.LIFETIME).minusSeconds(1)));

            group.startMembers(2);

            group.assertNoLeader();
            group.startMembers(0, 1);
            assertOnlyLastMemberStops(group);
        }
    }

    /** Member 2 has the same disk, and gets the same replies, as after the loss of the other two. */
    @Test
    @ExpectedToFail("K37: an abandoned recovery takes effect if it starts within 15 minutes and reaches no other log")
    void recentRecoveryWaitsForStoppedGroup() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);

            assertThat(PollResult.fromReplies(
                                    "coordinator-2",
                                    Map.of(
                                            "coordinator-2",
                                            MemberStorage.openStorage(group.createOptions(2), false)
                                                    .getState()),
                                    group.createOptions(2).getMemberNames())
                            .isSufficient())
                    .isFalse();
        }
    }

    @Test
    void repeatedRecoverySupersedesHigherLogsOfRunningMembers() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            continueWithoutRecoveredMember(group);
            group.stopMembers(0, 1);
            RatisLog.forceRecovery(group.createOptions(2));
            group.acceptLoss(List.of());
            group.startMembers(0, 1);
            LoopbackGroup.waitUntil("member 0 answers polls", () -> group.pollMember(0) != null);

            group.startMembers(2);

            group.awaitConvergence();
        }
    }

    /** Member 2 has led alone, so the operator must choose. The second recovery on it is made in view of the other epoch. */
    @Test
    void repeatedRecoverySupersedesTheConflictingEpoch() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            abandonRecoveryOfLastMember(group);
            group.isolateMember(2);
            group.startMembers(2);
            LoopbackGroup.waitUntil(
                    "member 2 leads", () -> group.getLog(2).getLeaderTerm().isPresent());
            List<Long> retainedIds = group.getStateMachine(2).getIds();
            group.healLinks();
            LoopbackGroup.waitUntil("a member stops", () -> group.hasFailed(0) || group.hasFailed(2));
            assertThat(group.hasFailed(2)).isTrue();
            group.stopMembers(2);
            group.awaitConvergence();

            group.stopMembers(0, 1);
            RatisLog.forceRecovery(group.createOptions(2));
            group.acceptLoss(retainedIds);

            group.startMembers(2);
            group.awaitConvergence();
            group.startMembers(0, 1);
            group.awaitConvergence();
        }
    }

    /** Member 0 misses the first recovery, whose epoch only the workers report. Its second recovery has the higher epoch. */
    @Test
    void membersOfAddedSupersededEpochRejoin() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            List<Long> retainedIds = group.getStateMachine(0).getIds();
            group.stopMembers(0, 1, 2);
            RatisLog.forceRecovery(group.createOptions(1));
            group.startMembers(1, 2);
            group.awaitConvergence();
            long lostEpoch = Epochs.getEpoch(group.pollMember(1).term());
            group.stopMembers(1, 2);
            RatisLog.forceRecovery(group.createOptions(0));
            RatisLog.forceRecovery(group.createOptions(0));
            group.acceptLoss(retainedIds);
            group.startMembers(0);
            group.awaitConvergence();

            group.getLog(0).addSupersededEpochs(Set.of(lostEpoch)).join();

            group.startMembers(1, 2);
            group.awaitConvergence();
        }
    }

    @Test
    void supersededEpochsSurviveADamagedEpochFile() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(1);
            group.stopMembers(0, 1, 2);
            RatisLog.forceRecovery(group.createOptions(0));
            RatisLog.forceRecovery(group.createOptions(0));
            Set<Long> expectedEpochs = readSupersededEpochs(group);
            Path file = group.getLayout(0).getEpochFile();
            byte[] intactBytes = Files.readAllBytes(file);
            byte[] damagedBytes = intactBytes.clone();
            damagedBytes[damagedBytes.length / 2] ^= 4;

            Files.write(file, damagedBytes);

            assertThat(readSupersededEpochs(group)).isNotEmpty().isEqualTo(expectedEpochs);
            assertThat(file).hasBinaryContent(intactBytes);
        }
    }

    /** Member 2 misses the second of two recoveries. Release 0.3.0 wrote no epoch file. */
    @Test
    void completedRecoveryWithoutEpochFileSupersedesLowerEpochs() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            group.stopMembers(0, 1, 2);
            RatisLog.forceRecovery(group.createOptions(0));
            group.startGroup(1);
            group.stopMembers(0, 1, 2);
            RatisLog.forceRecovery(group.createOptions(0));
            group.startMembers(0, 1);
            group.awaitConvergence();
            group.stopMembers(0, 1);
            deleteEpochFiles(group);

            group.startMembers(0, 1);
            group.awaitConvergence();
            group.startMembers(2);

            LoopbackGroup.waitUntil(
                    "member 2 votes or a member stops",
                    () -> group.getLog(2).isVoting() || group.hasFailed(0) || group.hasFailed(1));
            group.awaitConvergence();
        }
    }

    @Test
    void unusedRecoveryWithoutEpochFileSupersedesNoLaterEpoch() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            abandonRecoveryOfLastMember(group);
            group.stopMembers(0, 1);
            deleteEpochFiles(group);

            MemberState abandoned =
                    MemberStorage.openStorage(group.createOptions(2), false).getState();
            MemberState completed =
                    MemberStorage.openStorage(group.createOptions(0), false).getState();

            assertThat(abandoned.yieldsTo(completed)).isTrue();
        }
    }

    private static Set<Long> readSupersededEpochs(LoopbackGroup group) throws IOException {
        return MemberStorage.openStorage(group.createOptions(0), false)
                .getState()
                .supersededEpochs();
    }

    private static void deleteEpochFiles(LoopbackGroup group) throws IOException {
        for (int index : group.listIndexes()) {
            Files.delete(group.getLayout(index).getEpochFile());
        }
    }

    private static void continueWithoutRecoveredMember(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        group.stopMembers(2);
        RatisLog.forceRecovery(group.createOptions(2));
        group.awaitConvergence();
    }

    private static void abandonRecoveryOfLastMember(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        group.stopMembers(0, 1, 2);
        RatisLog.forceRecovery(group.createOptions(2));
        RatisLog.forceRecovery(group.createOptions(0));
        group.startMembers(0, 1);
        group.awaitConvergence();
    }

    /** The restart of the others leaves member 2 a moment without a leader. */
    private static void assertOnlyLastMemberStops(LoopbackGroup group) throws IOException {
        LoopbackGroup.waitUntil(
                "a member detects the conflict", () -> group.hasFailed(0) || group.hasFailed(1) || group.hasWitness(2));
        assertThat(List.of(0, 1)).noneMatch(group::hasFailed);
        group.healLinks();
        group.stopMembers(0, 1);
        group.startMembers(0, 1);
        group.commitCommands(1);
        assertThat(group.getLog(2).isVoting()).isFalse();

        group.stopMembers(2);
        group.eraseDisk(2);
        group.startMembers(2);
        group.awaitConvergence();
    }
}
