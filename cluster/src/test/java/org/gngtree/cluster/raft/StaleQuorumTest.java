package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Creates the situations in which stale disks form a quorum, and checks that no second history replaces the first. */
@Execution(ExecutionMode.CONCURRENT)
class StaleQuorumTest {
    @TempDir
    Path root;

    @Test
    void copyOfSoleVoterWaitsForAddedMembers() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(5);
            group.saveDisk(0);
            group.addMember();
            group.addMember();
            group.getOperator().startVoters(1, 2);
            growAndRestoreFirstMember(group);
        }
    }

    /** The copy is taken before the first start. */
    @Test
    void copyAfterForcedRecoveryWaitsForOtherMembers() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            group.stopMembers(0, 1, 2);
            group.getOperator().forceRecovery(0);
            group.saveDisk(0);
            completeRecovery(group);
            growAndRestoreFirstMember(group);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5, false", "3, true"})
    void erasedOrDamagedMajorityRequiresForcedRecovery(int memberCount, boolean damaged) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, memberCount)) {
            group.startGroup(5);
            List<Long> retainedIds = group.getStateMachine(0).getIds();
            int[] majority = IntStream.range(memberCount / 2, memberCount).toArray();
            group.stopMembers(IntStream.range(0, memberCount / 2).toArray());
            group.commitCommands(5);
            group.stopMembers(majority);
            for (int index : majority) {
                if (damaged) {
                    group.damageFirstEntry(index);
                    // The repair must not hide the damage from the next start.
                    MemberStorage.openStorage(group.createOptions(index), false);
                } else {
                    group.eraseDisk(index);
                }
            }

            group.startMembers(group.listIndexes());
            group.assertNoLeader();

            recoverFirstMember(group, retainedIds);
            completeRecovery(group);
        }
    }

    /** The leader holds an acknowledgement of the erased member, whose later polls do not reach the leader. */
    @Test
    void voteFloorIsNotLoweredWhileUnreachableLeaderCanCommit() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            group.startGroup(10);
            LoopbackGroup.sleepMillis(3000);
            int leader = group.awaitLeader();
            int[] others = group.listOthers(leader);
            int erased = others[0];
            int late = others[1];
            group.retainRaftLinks((source, destination) -> source == leader && destination == erased);
            CompletableFuture<Boolean> command = group.appendCommand(leader, 200);
            // An isolated Ratis leader stays the leader while it receives commands.
            Thread.startVirtualThread(() -> {
                while (!command.isDone()) {
                    group.appendCommand(leader, 200);
                    LoopbackGroup.sleepMillis(1000);
                }
            });
            LoopbackGroup.sleepMillis(700);
            group.blockRaftLink(leader, erased);
            group.stopMembers(erased);
            group.eraseDisk(erased);
            group.startMembers(erased);
            group.awaitOpenPort(erased);
            group.blockLink(erased, leader);
            LoopbackGroup.sleepMillis(3000);

            group.retainRaftLinks((source, destination) -> source == leader && destination == late);
            command.join();
            group.stopMembers(leader, late);
            group.healLinks();

            group.awaitConvergence();
        }
    }

    /** Four old copies cannot be told from a restart. The fifth member is the only evidence of the lost commands. */
    @Test
    void intactMemberStopsGroupOfOldCopiesAndKeepsItsLog() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            List<Long> appliedIds = commitOnOldCopies(group);
            exposeOldCopies(group);

            recoverFirstMember(group, appliedIds);
            completeRecovery(group);
        }
    }

    /** An old copy stops while it handles the poll of the intact member, so its reply may never be sent. */
    @Test
    void recoveryOfIntactMemberTakesEffectAfterLostPollReplies() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            List<Long> appliedIds = commitOnOldCopies(group);
            group.dropPollReplies(0);
            exposeOldCopies(group);
            recoverFirstMember(group, appliedIds);
            group.startMembers(group.listOthers(0));
            LoopbackGroup.waitUntil(
                    "the old copies answer polls",
                    () -> IntStream.of(group.listOthers(0)).allMatch(index -> group.pollMember(index) != null));
            group.stopMembers(group.listOthers(0));
            completeRecovery(group);
        }
    }

    /** A supervisor restarts the old copies while the operator has stopped the intact member for its recovery. */
    @Test
    void restartedOldCopiesRememberConflict() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            List<Long> appliedIds = commitOnOldCopies(group);
            exposeOldCopies(group);
            recoverFirstMember(group, appliedIds);

            group.startMembers(group.listOthers(0));

            assertOthersWaitForFirstMember(group);
        }
    }

    /** Only member 1 meets the intact member. The three others would be a majority without its vote. */
    @Test
    void waitingOldCopiesRememberConflict() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            List<Long> appliedIds = commitOnOldCopies(group);
            List<Long> conflictingIds =
                    group.getStateMachine(group.awaitLeader()).getIds();
            LoopbackGroup.waitUntil(
                    "member 1 has applied the conflicting ids",
                    () -> group.getStateMachine(1).getIds().containsAll(conflictingIds));
            group.stopMembers(group.listOthers(0));
            group.startMembers(0, 1);
            group.assertNoLeader();
            group.stopMembers(0);
            group.getOperator().forceRecovery(0);
            group.acceptLoss(appliedIds);

            group.startMembers(2, 3, 4);

            assertOthersWaitForFirstMember(group);
        }
    }

    /** Member 0 has the address of a voter of the other four, which send it their polls and entries. */
    @Test
    void recoveredMemberAndRunningGroupExchangeNoCommand() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            group.startGroup(5);
            List<Long> sharedIds = group.getStateMachine(0).getIds();
            group.stopMembers(0);
            group.getOperator().forceRecovery(0);
            group.awaitConvergence();

            group.getOperator().startRecoveredMember(0);
            LoopbackGroup.waitUntil(
                    "member 0 leads", () -> group.getLog(0).getLeaderTerm().isPresent());
            group.awaitPolls(0, 5);

            assertThat(group.getStateMachine(0).getIds()).isEqualTo(sharedIds);
            assertThat(group.hasFailed(0)).isFalse();
            group.stopMembers(0);
            group.awaitConvergence();
        }
    }

    /** After the conflict, a member restarts without the former witness again. */
    @Test
    void erasingIntactMemberResolvesConflict() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            List<Long> appliedIds = commitOnOldCopies(group);
            group.acceptLoss(group.getStateMachine(group.awaitLeader()).getIds());
            exposeOldCopies(group);
            group.stopMembers(group.listIndexes());
            group.eraseDisk(0);

            group.startGroup(1);
            assertThat(group.getStateMachine(0).getIds()).doesNotContain(appliedIds.getLast());

            group.stopMembers(0, 1);
            group.startMembers(1);
            group.awaitConvergence();
        }
    }

    /** Only the first leader has an entry, as after two erasures, but the other two have bootstrap markers. */
    @Test
    void crashDuringFirstElectionRequiresNoForcedRecovery() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.retainRaftLinks((source, destination) -> false);
            writeFirstEntryOfNewGroup(group);
            group.healLinks();

            group.startGroup(1);
        }
    }

    /** The first leader stops before it has sent its entry, and the others keep running with empty logs. */
    @Test
    void runningMembersOfNewGroupDoNotCountAsErased() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.retainRaftLinks((source, destination) -> false);
            writeFirstEntryOfNewGroup(group);
            group.startMembers(0, 1, 2);
            IntStream.range(0, 3).forEach(group::awaitOpenPort);
            LoopbackGroup.waitUntil(
                    "the members have adopted term 1",
                    () -> group.pollMember(1).term() > 0 && group.pollMember(2).term() > 0);
            group.stopMembers(0);
            group.healLinks();

            group.startMembers(0);

            group.awaitConvergence();
        }
    }

    /** The restored member cannot be polled until it has committed a command of its own. */
    @Test
    void copyOfSoleVoterWithOldOptionsStopsOnlyItself() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            restoreSoleVoterWithOldOptions(group);
            group.isolateMember(0);
            group.startMembers(0);
            LoopbackGroup.waitUntil(
                    "member 0 leads", () -> group.getLog(0).getLeaderTerm().isPresent());
            group.getLog(0).awaitReadBarrier().join();

            group.healLinks();
            LoopbackGroup.waitUntil("member 0 stops", () -> group.hasFailed(0));
            group.stopMembers(0);
            group.awaitConvergence();

            group.stopMembers(1);
            group.startMembers(0, 1);
            LoopbackGroup.waitUntil("member 1 votes again", group.getLog(1)::isVoting);
            assertThat(group.getLog(0).isVoting()).isFalse();
            group.stopMembers(0);
            group.eraseDisk(0);
            group.configureMembers(0, 0, 1, 2);
            group.startMembers(0);
            group.awaitConvergence();
        }
    }

    private static void restoreSoleVoterWithOldOptions(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        group.saveDisk(0);
        group.addMember();
        group.addMember();
        group.getOperator().startVoters(1, 2);
        group.awaitConvergence();
        group.stopMembers(0);
        group.awaitConvergence();
        group.restoreDisk(0);
        group.configureMembers(0, 0);
    }

    /** Needs blocked Raft links. Leaves all members stopped, with bootstrap markers on those that have no entry. */
    private static void writeFirstEntryOfNewGroup(LoopbackGroup group) throws IOException {
        group.startMembers(0, 1, 2);
        IntStream.range(0, 3).forEach(group::awaitOpenPort);
        group.stopMembers(0, 1, 2);
        RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
        group.createOptions(0)
                .members()
                .forEach(member ->
                        configuration.addPeers(RatisSettings.createPeer(member).getRaftPeerProto()));
        MemberStorage.openStorage(group.createOptions(0), false);
        SegmentFile.writeFile(
                group.getLayout(0).getLogDirectory(),
                LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setConfigurationEntry(configuration)
                        .build());
    }

    /** Runs all members but the first from old copies, and returns the ids that the stopped first member has applied. */
    private static List<Long> commitOnOldCopies(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        int[] restored = group.listOthers(0);
        for (int index : restored) {
            group.saveDisk(index);
        }
        group.awaitConvergence();
        List<Long> appliedIds = group.getStateMachine(0).getIds();
        group.stopMembers(group.listIndexes());
        for (int index : restored) {
            group.restoreDisk(index);
        }
        group.startMembers(restored);
        group.commitCommands(10);
        return appliedIds;
    }

    private static void exposeOldCopies(LoopbackGroup group) {
        group.startMembers(0);
        LoopbackGroup.waitUntil(
                "the old copies stop",
                () -> IntStream.of(group.listOthers(0)).filter(group::hasFailed).count() >= 3);
        assertThat(group.getLog(0).isVoting()).isFalse();
    }

    private static void recoverFirstMember(LoopbackGroup group, List<Long> retainedIds) throws IOException {
        group.stopMembers(group.listIndexes());
        group.getOperator().forceRecovery(0);
        group.acceptLoss(retainedIds);
    }

    private static void assertOthersWaitForFirstMember(LoopbackGroup group) throws IOException {
        group.assertNoLeader();
        group.stopMembers(group.listOthers(0));
        completeRecovery(group);
    }

    private static void completeRecovery(LoopbackGroup group) throws IOException {
        group.getOperator().startRecoveredMember(0);
        group.getOperator().joinRecoveredCluster(0, group.listOthers(0));
        group.awaitConvergence();
    }

    private static void growAndRestoreFirstMember(LoopbackGroup group) throws IOException {
        group.awaitConvergence();
        group.commitCommands(5);
        group.stopMembers(0, 1, 2);
        group.restoreDisk(0);

        group.startMembers(0);
        group.assertNoLeader();

        group.startMembers(1, 2);
        group.awaitConvergence();
    }
}
