package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the operator's procedures: replacing, removing and adding coordinators, and the forced recovery. */
@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
    @TempDir
    Path root;

    @Test
    void replacementAtNewAddressesJoinsWithoutRestartOfOthers() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int replaced = group.startGroup(10);
            group.stopMembers(replaced);
            group.commitCommands(10);
            group.eraseDisk(replaced);
            group.changeAddresses(replaced);

            group.startMembers(replaced);
            group.awaitConvergence();

            // The replacement is now part of the only quorum.
            group.stopMembers(group.awaitLeader());
            group.awaitConvergence();
        }
    }

    @Test
    void memberRejoinsBesideMissingVoterWhileTermWritesAreSlow() {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            int[] followers = group.listOthers(group.startGroup(10));
            group.stopMembers(followers[0], followers[1]);
            group.setFenceReplyDelay(Duration.ofSeconds(4));

            group.startMembers(followers[0]);

            LoopbackGroup.waitUntil("the restarted member votes", group.getLog(followers[0])::isVoting);
            group.awaitConvergence();
        }
    }

    /** For a restored copy of the group, the address in the log is that of the original's member. */
    @Test
    void voterThatOptionsOmitGetsNoEntryUntilItHasPolled() {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            group.startGroup(10);
            int[] others = group.listOthers(4);
            group.stopMembers(others);
            group.blockPolls(4);
            for (int index : others) {
                group.configureMembers(index, others);
            }
            group.startMembers(others);
            int entryCount = group.getStateMachine(4).getIds().size();

            group.commitCommands(10);
            group.awaitPolls(group.awaitLeader(), 5);

            assertThat(group.getStateMachine(4).getIds()).hasSize(entryCount);
            group.unblockPolls(4);
            group.awaitConvergence();
        }
    }

    @Test
    void leaderRefusesItsOwnRemoval() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            String name = "coordinator-" + leader;

            assertThatThrownBy(() -> group.getLog(leader).removeMember(name).join())
                    .hasMessageContaining(name + " steps down before its removal");

            group.commitCommands(1);
            group.awaitConvergence();
            for (int index : group.listIndexes()) {
                assertThat(group.getLog(index).listVoters()).hasSize(3).contains(name);
                assertThat(group.getLog(index).isRemoved(name)).isFalse();
            }
        }
    }

    @Test
    void removedMemberIsNotAwaitedAndJoinsWithEmptyDisk() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            int removed = (leader + 1) % 3;
            group.stopMembers(removed);
            RatisLog log = group.getLog(leader);
            log.removeMember("coordinator-" + removed).join();
            log.removeMember("coordinator-" + removed).join();

            group.stopMembers(group.listOthers(removed));
            group.startMembers(group.listOthers(removed));
            group.awaitConvergence();

            group.eraseDisk(removed);
            group.getOperator().startVoters(removed);
            group.awaitConvergence();
        }
    }

    @Test
    void successorJoinsInPlaceOfVoterThatItsOptionsOmit() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(1);
            group.addMember();
            group.configureMembers(3, 0, 2, 3);
            group.getOperator().removeMember(1);
            group.getOperator().startVoters(3);
            group.awaitConvergence();

            group.stopMembers(0);
            group.startMembers(0);
            group.awaitConvergence();
        }
    }

    /** The options of member 1 predate its successor 3. All generations are 0, as release 0.3.0 left them. */
    @Test
    void retiredMemberRemovesNoVoterThatItsOptionsOmit() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(1);
            group.addMember();
            group.configureMembers(1, 0, 1, 2);
            group.configureMembers(3, 0, 2, 3);
            group.getOperator().removeMember(1);
            group.getOperator().startVoters(3);
            group.awaitConvergence();
            group.stopMembers(3);

            group.startMembers(1);

            // Member 1 polls ten times a second, and a change of the voters takes two commits.
            for (int check = 0; check < 50; check++) {
                group.commitCommands(1);
                assertThat(group.pollMember(2).voters()).contains("coordinator-3");
                LoopbackGroup.sleepMillis(100);
            }
            group.stopMembers(1);
            group.startMembers(3);
            group.awaitConvergence();
        }
    }

    /** The other members have the old options, and restart, so only their disks know of the replacement. */
    @Test
    void replacedProcessStopsWhenItStartsAgain() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(0);
            int replacement = group.addReplacement(0);
            group.startMembers(replacement);
            group.awaitConvergence();
            group.stopMembers(1, 2, replacement);

            group.startMembers(0, 1, 2);

            LoopbackGroup.waitUntil(
                    "member 0 stops or votes",
                    () -> group.hasFailed(0) || group.getLog(0).isVoting());
            assertThat(group.hasFailed(0)).isTrue();
            group.stopMembers(0);
            group.startMembers(replacement);
            group.awaitConvergence();
        }
    }

    /** No poll tells the replaced process, and its Raft port stays connected to the member with which it is a majority. */
    @Test
    void replacedProcessThatKeepsRunningIsNoPartOfQuorum() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int replaced = group.startGroup(10);
            int[] others = group.listOthers(replaced);
            int replacement = group.addReplacement(replaced);
            group.blockPolls(replaced);
            group.startMembers(replacement);
            LoopbackGroup.waitUntil("the replacement votes", group.getLog(replacement)::isVoting);

            group.stopMembers(replacement, others[0]);

            LoopbackGroup.waitUntil("no leader exists", () -> group.findLeader().isEmpty());
            group.assertNoLeader();
        }
    }

    /** The options of the others keep the former address. Release 0.3.0 stored no claims. */
    @ParameterizedTest(name = "replaced before an upgrade: {0}")
    @ValueSource(booleans = {false, true})
    void processAtFormerAddressCountsAsReplaced(boolean isUpgraded) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(0);
            int replacement = group.addDuplicate(0);
            group.startMembers(replacement);
            group.awaitConvergence();
            group.stopMembers(1, 2, replacement);
            for (int index : isUpgraded ? group.listIndexes() : new int[0]) {
                Files.deleteIfExists(group.getLayout(index).getGenerationFile());
            }
            group.startMembers(1, 2, replacement);
            group.awaitConvergence();

            group.startMembers(0);

            LoopbackGroup.waitUntil(
                    "member 0 stops or votes",
                    () -> group.hasFailed(0) || group.getLog(0).isVoting());
            assertThat(group.hasFailed(0)).isTrue();
            group.stopMembers(0);
            group.awaitConvergence();
        }
    }

    /** The clone has an outdated copy of the disk. No poll tells the original, whose Raft port stays connected. */
    @Test
    void originalThatKeepsRunningBesideItsCloneIsNoPartOfQuorum() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int original = group.startGroup(10);
            int[] others = group.listOthers(original);
            group.saveDisk(original);
            group.commitCommands(10);
            int clone = group.addDuplicate(original);
            group.restoreDisk(clone, original);
            group.blockPolls(original);
            group.startMembers(clone);
            LoopbackGroup.waitUntil("the clone votes", group.getLog(clone)::isVoting);

            group.stopMembers(clone, others[0]);

            LoopbackGroup.waitUntil("no leader exists", () -> group.findLeader().isEmpty());
            group.assertNoLeader();
        }
    }

    /** The copy predates a restart, so the others know a later claim than it holds. */
    @Test
    void oldCopyOfDiskJoinsAtNewAddresses() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            group.stopMembers(0);
            group.saveDisk(0);
            group.startMembers(0);
            group.awaitConvergence();
            group.stopMembers(0);

            group.restoreDisk(0);
            group.changeAddresses(0);
            group.startMembers(0);

            group.awaitConvergence();
        }
    }

    @Test
    void groupGrowsFromOneToThreeMembers() {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT);
            group.addMember();
            group.addMember();
            group.getOperator().startVoters(1, 2);
            group.awaitConvergence();

            group.stopMembers(0);
            group.awaitConvergence();
        }
    }

    /** The survivor lags, so the members that return hold committed entries which conflict with the new log. */
    @Test
    void forcedRecoveryRestartsFromOneSurvivor() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            long term = group.getLog(leader).getLeaderTerm().orElseThrow();
            int survivor = (leader + 1) % 3;
            List<Long> retainedIds = group.getStateMachine(survivor).getIds();
            group.stopMembers(survivor);
            group.commitCommands((int) RatisSettings.SNAPSHOT_ENTRY_COUNT);
            group.stopMembers(group.listOthers(survivor));

            group.getOperator().forceRecovery(survivor);
            group.acceptLoss(retainedIds);
            group.getOperator().startRecoveredMember(survivor);
            group.awaitConvergence();
            assertThat(group.getLog(survivor).getLeaderTerm().orElseThrow()).isGreaterThan(term);

            group.getOperator().joinRecoveredCluster(survivor, group.listOthers(survivor));
            group.awaitConvergence();
            group.stopMembers(survivor);
            group.awaitConvergence();
        }
    }

    @Test
    void runningMemberVotesOnlyAfterItIsAdded() {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            group.addMember();
            group.startMembers(1);
            group.awaitOpenPort(1);
            group.awaitPolls(1, 4);
            assertThat(group.getLog(0).listVoters()).containsExactly("coordinator-0");

            group.getOperator().addVoters(1, 1);

            group.awaitConvergence();
        }
    }

    /** The former leader may or may not have stepped down when the recovered member starts. */
    @ParameterizedTest(name = "the running member was the leader: {0}")
    @ValueSource(booleans = {false, true})
    void memberThatRunsDuringForcedRecoveryRejoinsWithEmptyDisk(boolean wasLeader) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int running = (group.startGroup(10) + (wasLeader ? 0 : 1)) % 3;
            int recovered = group.listOthers(running)[0];
            group.stopMembers(group.listOthers(running));
            group.getOperator().forceRecovery(recovered);

            group.getOperator().startRecoveredMember(recovered);
            assertThat(group.getOperator().adoptCluster(running, recovered)).isFalse();
            group.stopMembers(running);
            group.getOperator().joinRecoveredCluster(recovered, running);

            group.awaitConvergence();
        }
    }
}
