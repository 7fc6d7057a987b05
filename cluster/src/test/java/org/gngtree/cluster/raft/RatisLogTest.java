package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks normal operation and restarts with intact disks. */
@Execution(ExecutionMode.CONCURRENT)
class RatisLogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void commandsSurviveRestartOfAllMembers(int memberCount) {
        try (LoopbackGroup group = new LoopbackGroup(root, memberCount)) {
            long term = group.getLog(group.startGroup(10)).getLeaderTerm().orElseThrow();
            group.commitCommands(2, 3 << 20);
            group.commitCommands((int) RatisSettings.SNAPSHOT_ENTRY_COUNT);
            group.stopMembers(group.listIndexes());

            int leader = group.startGroup(10);

            assertThat(group.getLog(leader).getLeaderTerm().orElseThrow()).isGreaterThan(term);
            group.getLog(leader).awaitReadBarrier().join();
        }
    }

    @Test
    void commandsCommitWhileASnapshotIsEncoded() {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            CompletableFuture<Void> encoding = group.getStateMachine(0).blockSnapshots();
            try {
                group.commitCommands((int) RatisSettings.SNAPSHOT_ENTRY_COUNT);
                group.commitCommands(10);
            } finally {
                encoding.complete(null);
            }

            group.awaitSnapshot(0);
            group.stopMembers(0);
            group.startGroup(1);
        }
    }

    @Test
    void storedLogHasAllCommandsWhileTheMemberWaitsForTheOthers() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT + 100);
            group.awaitSnapshot(leader);
            group.commitCommands(10);
            List<Long> expectedIds = group.getStateMachine(leader).getIds();
            group.stopMembers(group.listIndexes());
            group.startMembers(leader);
            LoopbackGroup.waitUntil(
                    "the files are open",
                    () -> group.getLog(leader)
                            .readStoredLog()
                            .handle((log, _) -> log != null)
                            .join());

            ReplicatedLog.StoredLog stored =
                    group.getLog(leader).readStoredLog().join();

            RecordingStateMachine replayed = new RecordingStateMachine();
            replayed.restoreSnapshot(stored.snapshot());
            stored.commands().forEach(command -> replayed.applyCommand(command.term(), command.bytes()));
            assertThat(replayed.getIds()).isEqualTo(expectedIds);
            assertThat(stored.voterSets())
                    .singleElement()
                    .satisfies(voters -> assertThat(voters).hasSize(3));
            assertThat(group.getLog(leader).isVoting()).isFalse();
        }
    }

    /** A poll that outlives its member could store a term or a witness in the files of the next start. */
    @Test
    void closeWaitsForPollsInProgress() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(1);
            // From here on, each message from member 0 to member 1 is a request, which the polling thread delivers.
            group.blockLink(1, 0);
            group.awaitPolls(1, 2);
            var pollStarted = new CompletableFuture<Void>();
            var pollPermission = new CompletableFuture<Void>();
            group.dropPollMessages((receiver, message) -> {
                if (receiver == 1 && message.sender().name().equals("coordinator-0")) {
                    pollStarted.complete(null);
                    pollPermission.join();
                }
                return false;
            });
            LoopbackGroup.waitUntil("member 0 polls", pollStarted::isDone);

            CompletableFuture<Void> closing =
                    CompletableFuture.runAsync(() -> group.stopMembers(0), RatisMember.BACKGROUND);
            try {
                group.awaitPolls(2, 3);
                assertThat(closing).isNotDone();
            } finally {
                pollPermission.complete(null);
            }
            closing.join();
        }
    }

    @Test
    void leaderAndFollowerRestartRepeatedly() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.startGroup(10);
            for (int round = 0; round < 4; round++) {
                int restarted = (group.awaitLeader() + round % 2) % 3;
                group.stopMembers(restarted);
                group.commitCommands(10);
                group.startMembers(restarted);
                group.awaitConvergence();
            }
        }
    }

    @Test
    void followerAndOversizedCommandsAreRefused() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(1);
            RatisLog follower = group.getLog((leader + 1) % 3);

            assertThat(follower.getLeaderTerm()).isEmpty();
            assertThatThrownBy(() -> follower.appendCommand(new byte[8]).join())
                    .hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(() -> follower.awaitReadBarrier().join()).hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(() -> group.getLog(leader)
                            .appendCommand(new byte[4 << 20])
                            .join())
                    .hasMessageContaining("the limit is");
            group.commitCommands(1, RatisSettings.MAX_COMMAND_BYTES);
            group.awaitConvergence();
        }
    }
}
