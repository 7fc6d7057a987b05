package org.gngtree.cluster.raft;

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

            assertThatThrownBy(() -> RatisLog.forceRecovery(group.createOptions(leader)))
                    .hasMessageContaining("is damaged after position")
                    .hasMessageContaining("another coordinator");

            group.acceptLoss(List.of());
            RatisLog.forceRecovery(group.createOptions(leader));
            group.startMembers(leader);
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
        RatisLog.forceRecovery(group.createOptions(leader));
        group.startMembers(leader);
        group.awaitLeader();
        group.startMembers(group.listOthers(leader));
        group.awaitConvergence();
    }
}
