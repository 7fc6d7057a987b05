package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Checks that a member whose storage fails or hangs while it runs does not block the group. */
@Execution(ExecutionMode.CONCURRENT)
class StorageFailureTest {
    @TempDir
    Path root;

    @Test
    void leaderWithWriteErrorFailsAndOthersContinue() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);

            group.eraseDisk(leader);
            group.commitCommands(10);

            LoopbackGroup.waitUntil("onFatalError is called", () -> group.hasFailed(leader));
            assertThat(group.getLog(leader).isVoting()).isFalse();
            group.stopMembers(leader);
            group.startMembers(leader);
            group.awaitConvergence();
        }
    }

    @Test
    void stalledLeaderStepsDownAndCatchesUpLater() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);

            CompletableFuture<Void> applyPermission =
                    group.getStateMachine(leader).blockCommands();
            try {
                group.commitCommands(10);
                assertThat(group.awaitLeader()).isNotEqualTo(leader);
            } finally {
                applyPermission.complete(null);
            }

            group.awaitConvergence();
        }
    }

    @Test
    void commitTimeoutCoversFourCommitsAsSlowAsTheLatest() {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            Duration commitDuration = Duration.ofSeconds(3);
            CompletableFuture<Void> applyPermission = group.getStateMachine(0).blockCommands();
            CompletableFuture<byte[]> acknowledgement = group.getLog(0).appendCommand(new byte[Long.BYTES]);

            LoopbackGroup.sleepMillis(commitDuration.toMillis());
            applyPermission.complete(null);
            acknowledgement.join();

            assertThat(group.getLog(0).getCommitTimeout()).isGreaterThan(commitDuration.multipliedBy(4));
            LoopbackGroup.waitUntil("the timeout falls", () -> {
                group.commitCommands(1);
                return group.getLog(0).getCommitTimeout().compareTo(commitDuration.multipliedBy(4)) < 0;
            });
        }
    }

    @Test
    void largeCommandsTriggerSnapshot() {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            group.commitCommands(23, 3 << 20);

            LoopbackGroup.waitUntil(
                    "a snapshot exists",
                    () -> group.getLayout(0).getSnapshotDirectory().toFile().list().length > 0);
        }
    }

    @Test
    void hungFlushIsStallButSlowProgressIsNot() {
        StallDetector detector = new StallDetector();
        for (long flushIndex = 1; flushIndex < 5; flushIndex++) {
            assertThat(detector.recordCheck(new StallDetector.Progress(flushIndex, 100, 0, 0, 1, 1)))
                    .isZero();
        }
        assertThat(detector.recordCheck(new StallDetector.Progress(4, 100, 0, 0, 1, 1)))
                .isEqualTo(1);
        assertThat(detector.recordCheck(null)).isEqualTo(2);
        assertThat(detector.recordCheck(new StallDetector.Progress(100, 100, 0, 0, 1, 2)))
                .isZero();
        assertThat(detector.recordCheck(new StallDetector.Progress(100, 100, 0, 0, 1, 2)))
                .as("term is not stored")
                .isEqualTo(1);
    }
}
