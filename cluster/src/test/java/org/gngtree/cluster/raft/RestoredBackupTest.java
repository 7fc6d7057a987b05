package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forces a recovery on the copies of a group, of which one lacks acknowledged commands. */
class RestoredBackupTest {
    @TempDir
    Path root;

    @Test
    void copyWithoutItsLastSegmentIsRecoveredOnlyAtTheSecondRequest() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(5);
            group.stopMembers(0, 1, 2);
            group.startMembers(0, 1, 2);
            group.awaitConvergence();
            group.stopMembers(0, 1, 2);
            deleteLastSegment(group, leader);

            assertThatThrownBy(() -> group.getOperator().forceRecovery(leader))
                    .hasMessageContaining("is damaged after position")
                    .hasMessageContaining("another coordinator");

            group.acceptLoss(List.of());
            group.getOperator().forceRecovery(leader);
            group.getOperator().startRecoveredMember(leader);
            group.awaitConvergence();
        }
    }

    @Test
    void electedLeaderHasTheCommandsOfASegmentThatOneCopyLacks() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(5);
            group.awaitConvergence();
            group.stopMembers(0, 1, 2);
            deleteLastSegment(group, leader);

            recoverElectedLeader(group);
        }
    }

    @Test
    void electedLeaderHasTheCommandsThatFollowedTheStopOfTheFormerOne() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(5);
            group.awaitConvergence();
            group.stopMembers(leader);
            group.commitCommands(5);
            group.stopMembers(group.listOthers(leader));

            recoverElectedLeader(group);
        }
    }

    @Test
    void snapshotIsRestoredOnlyInAnEmptyDirectory() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            byte[] snapshot = group.getStateMachine(0).captureSnapshot().get();
            group.stopMembers(0, 1, 2);
            assertThatThrownBy(() -> LogRecovery.restoreSnapshot(group.createOptions(0), snapshot, 0, null))
                    .hasMessageContaining("needs an empty data directory");

            group.eraseDisk(0);
            Path interruptedDirectory =
                    Files.createDirectories(group.getDirectory(0).resolve("restoring/sm"));
            Files.write(interruptedDirectory.resolve("partial-snapshot-1"), new byte[3]);
            LogRecovery.restoreSnapshot(group.createOptions(0), snapshot, 0, null);
            group.getOperator().startRecoveredMember(0);
            group.getOperator().joinRecoveredCluster(0, 1, 2);
            group.stopMembers(0);

            group.awaitConvergence();
        }
    }

    @Test
    void restartedMajorityCommitsBesideAnAbandonedRestore() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            restoreOnLastMember(group);

            group.startMembers(0, 1, 2);

            group.commitCommands(1);
            assertThat(group.getLog(2).isVoting()).isFalse();
        }
    }

    /** The restored member counts as one lost disk, so an empty one beside it leaves no majority. */
    @Test
    void oneFormerLogDoesNotCommitBesideARestore() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            restoreOnLastMember(group);
            group.eraseDisk(1);

            group.startMembers(0, 1, 2);

            group.awaitPolls(0, 10);
            group.awaitPolls(1, 10);
            assertThat(List.of(0, 1)).noneMatch(index -> LoopbackPorts.isPortOpen(group.getRaftPort(index)));
        }
    }

    private static void restoreOnLastMember(LoopbackGroup group) throws IOException {
        group.startGroup(5);
        byte[] snapshot = group.getStateMachine(2).captureSnapshot().get();
        group.commitCommands(5);
        group.awaitConvergence();
        group.stopMembers(0, 1, 2);
        group.eraseDisk(2);
        Files.createDirectories(group.getDirectory(2));
        LogRecovery.restoreSnapshot(group.createOptions(2), snapshot, 0, null);
    }

    private static void deleteLastSegment(LoopbackGroup group, int index) throws IOException {
        Files.delete(SegmentFile.readDirectory(group.getLayout(index).getLogDirectory())
                .getLast()
                .file());
    }

    /** Follows the manual's restore procedure, and checks that no acknowledged command is lost. */
    private static void recoverElectedLeader(LoopbackGroup group) throws IOException {
        group.startMembers(0, 1, 2);
        int leader = group.awaitLeader();
        group.stopMembers(0, 1, 2);
        group.getOperator().forceRecovery(leader);
        group.getOperator().startRecoveredMember(leader);
        group.awaitLeader();
        group.getOperator().joinRecoveredCluster(leader, group.listOthers(leader));
        group.awaitConvergence();
    }
}
