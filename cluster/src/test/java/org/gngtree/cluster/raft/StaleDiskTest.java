package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.io.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Brings members back with empty, old or damaged disks, in the situations where plain Ratis loses acknowledged
 * commands. {@link LoopbackGroup#awaitConvergence} fails if one is lost.
 */
@Execution(ExecutionMode.CONCURRENT)
class StaleDiskTest {
    @TempDir
    Path root;

    /** The lagging member and the old copy are a majority, but only the stopped leader has the last commands. */
    @Test
    void oldCopyAndLaggingMemberElectNoLeader() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(6);
            int restored = (leader + 1) % 3;
            group.saveDisk(restored);
            group.isolateMember((leader + 2) % 3);
            group.commitCommands(4);
            group.stopMembers(leader, restored);
            group.restoreDisk(restored);
            group.healLinks();

            group.startMembers(restored);
            group.assertNoLeader();
            assertThat(group.getLog(restored).isVoting()).isFalse();

            group.startMembers(leader);
            group.awaitConvergence();
        }
    }

    /** The restored member has polled both others, but the leader stops before it has sent the missing entries. */
    @Test
    void memberInMiddleOfRejoinVotesForNoShorterLog() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(6);
            int restored = (leader + 1) % 3;
            group.saveDisk(restored);
            for (int other : group.listOthers(leader)) {
                group.blockRaftLink(other, leader);
            }
            group.blockRaftLink(leader, (leader + 2) % 3);
            group.commitCommands(4);
            group.blockRaftLink(leader, restored);
            group.stopMembers(restored);
            group.restoreDisk(restored);
            group.startMembers(restored);
            group.awaitOpenPort(restored);
            group.stopMembers(leader);
            group.healLinks();

            group.assertNoLeader();
            assertThat(group.getLog(restored).isVoting()).isFalse();

            group.startMembers(leader);
            group.awaitConvergence();
        }
    }

    /** Nothing shows that the third log is complete, so the operator must decide. */
    @Test
    void twoEmptyDisksAdoptTheThirdLogOnlyAfterForcedRecovery() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT);
            group.stopMembers(0, 1, 2);
            group.eraseDisk(0);
            group.eraseDisk(1);

            group.startMembers(0, 1);
            group.assertNoLeader();

            group.startMembers(2);
            group.assertNoLeader();

            group.stopMembers(2);
            group.getOperator().forceRecovery(2);
            group.getOperator().startRecoveredMember(2);
            assertThat(List.of(0, 1)).allMatch(index -> group.getOperator().adoptCluster(index, 2));
            group.getOperator().addVoters(0, 1);
            group.awaitConvergence();
        }
    }

    /** The leader has recorded the follower's acknowledgements, and has purged the entries that it needs again. */
    @Test
    void runningLeaderRestoresOldCopyAndEmptyDisk() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            int follower = (leader + 1) % 3;
            group.saveDisk(follower);
            for (int commandCount : List.of(10, 2 * (int) RatisSettings.SNAPSHOT_ENTRY_COUNT)) {
                group.commitCommands(commandCount, 1000);
                group.stopMembers(follower);
                group.restoreDisk(follower);
                group.startMembers(follower);
                LoopbackGroup.waitUntil("the old copy catches up while idle", group.getLog(follower)::isVoting);
                group.awaitConvergence();

                group.stopMembers(follower);
                group.eraseDisk(follower);
                group.startMembers(follower);
                group.awaitConvergence();
            }
            assertThat(SegmentFile.readDirectory(group.getLayout(leader).getLogDirectory())
                            .getFirst()
                            .firstIndex())
                    .isPositive();
        }
    }

    /** The last commands are on two members only, and one of those two disks is damaged while all are down. */
    @ParameterizedTest
    @ValueSource(strings = {"log_.*", "snapshot-.*", "raft-meta.*", ".*"})
    void damagedFilesAfterPowerLossAreReplaced(String fileNamePattern) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT + 2000);
            IntStream.of(group.listIndexes()).forEach(group::awaitSnapshot);
            group.isolateMember((leader + 1) % 3);
            group.commitCommands(10);
            for (boolean truncated : List.of(false, true)) {
                group.stopMembers(0, 1, 2);
                group.healLinks();
                damageFiles(group.getLayout(leader).groupDirectory(), fileNamePattern, truncated);
                group.startGroup(10);
            }
        }
    }

    /** With one of five members unreachable, the others must leave every term in which it may hold a lost promise. */
    @Test
    void pollWithoutOneMemberRaisesTheTermByTwo() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            int leader = group.startGroup(10);
            long term = group.getLog(leader).getLeaderTerm().orElseThrow();
            int erased = (leader + 1) % 5;
            group.stopMembers(erased, (leader + 2) % 5);
            group.commitCommands(10);
            group.eraseDisk(erased);

            group.startMembers(erased);
            group.awaitOpenPort(erased);
            group.awaitConvergence();

            assertThat(group.getLog(group.awaitLeader()).getLeaderTerm().orElseThrow())
                    .isGreaterThan(term + 2);
        }
    }

    @Test
    void fiveMembersRecoverFromFourButNotFromThree() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 5)) {
            group.startGroup(10);
            group.saveDisk(0);
            group.stopMembers(1, 2);
            group.commitCommands(10);
            group.stopMembers(0, 3, 4);
            group.restoreDisk(0);

            group.startMembers(0, 1, 2);
            group.assertNoLeader();

            group.startMembers(3);
            group.awaitConvergence();
        }
    }

    private static void damageFiles(Path directory, String fileNamePattern, boolean truncated) throws IOException {
        List<Path> files = DurableFiles.listTree(directory).stream()
                .filter(file -> Files.isRegularFile(file)
                        && file.getFileName().toString().matches(fileNamePattern))
                .toList();
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, bytes.length / 2, Math.min(bytes.length, bytes.length / 2 + 16), (byte) 0xA5);
            Files.write(file, truncated ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
        }
    }
}
