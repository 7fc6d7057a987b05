package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.core.io.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Member 0 has the files of two copies of its log, as after a second backup into one directory. */
@Execution(ExecutionMode.CONCURRENT)
class MixedLogTest {
    private static final String STALE_SEGMENT_NAME = "log_inprogress_0";

    @TempDir
    Path root;

    @Test
    void soleVoterIsRefusedUntilStaleSegmentIsDeleted() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(5);
            group.stopMembers(0);
            group.startGroup(5);
            group.stopMembers(0);
            Path staleSegment = writeStaleSegment(group);
            List<Path> expectedFiles = DurableFiles.listTree(root);

            assertThatThrownBy(() -> MemberStorage.openStorage(group.createOptions(0), false))
                    .hasMessageContaining(STALE_SEGMENT_NAME);
            assertRecoveryIsRefused(group);

            assertThat(DurableFiles.listTree(root)).hasSameElementsAs(expectedFiles);
            Files.delete(staleSegment);
            group.getOperator().forceRecovery(0);
            group.startGroup(1);
        }
    }

    /** The restore procedure starts the coordinators, which truncates their logs, before it forces a recovery. */
    @Test
    void truncatedMemberCannotBeRecoveredUntilItCatchesUp() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(5);
            group.stopMembers(0, 1, 2);
            group.startGroup(5);
            group.stopMembers(0);
            writeStaleSegment(group);

            assertRecoveryIsRefused(group);
            MemberStorage.openStorage(group.createOptions(0), false).markDamaged();
            assertRecoveryIsRefused(group);

            group.startMembers(0);
            group.awaitConvergence();
            LoopbackGroup.waitUntil(
                    "the damage marker is deleted",
                    () -> !Files.exists(group.getLayout(0).getDamageMarkerFile()));
            group.stopMembers(0, 1, 2);
            group.getOperator().forceRecovery(0);
        }
    }

    @Test
    void staleSegmentBelowSnapshotIsRefused() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(5);
            group.stopMembers(0);
            byte[] staleBytes = readFirstSegment(group);
            group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT + 2000);
            group.awaitSnapshot(0);
            group.stopMembers(0);
            Files.write(getStaleSegmentFile(group), staleBytes);

            assertRecoveryIsRefused(group);
        }
    }

    private static void assertRecoveryIsRefused(LoopbackGroup group) {
        assertThatThrownBy(() -> group.getOperator().forceRecovery(0))
                .hasMessageContainingAll("mixes two copies", STALE_SEGMENT_NAME);
    }

    private static Path writeStaleSegment(LoopbackGroup group) throws IOException {
        return Files.write(getStaleSegmentFile(group), readFirstSegment(group));
    }

    private static Path getStaleSegmentFile(LoopbackGroup group) {
        return group.getLayout(0).getLogDirectory().resolve(STALE_SEGMENT_NAME);
    }

    private static byte[] readFirstSegment(LoopbackGroup group) throws IOException {
        return SegmentFile.readDirectory(group.getLayout(0).getLogDirectory())
                .getFirst()
                .validBytes();
    }
}
