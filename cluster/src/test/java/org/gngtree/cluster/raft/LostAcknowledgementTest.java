package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of three members run, and their connection is reset between an entry and its acknowledgement. */
class LostAcknowledgementTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    /** A leader accepts no command before this commit, and its heartbeats prevent another election. */
    @Test
    void commitsFirstEntryOfTerm() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember first = group.startUnsupervisedMember(0);
                RatisMember second = group.startUnsupervisedMember(1)) {
            resetConnectionsBeforeFlush(first, second, 0, () -> openGates(first, second));

            assertThat(LoopbackGroup.awaitLeaderAmong(List.of(first, second)).awaitReadBarrier())
                    .succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void commitsCommandThatNoOtherFollows() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember first = group.startUnsupervisedMember(0);
                RatisMember second = group.startUnsupervisedMember(1)) {
            openGates(first, second);
            RatisMember leader = LoopbackGroup.awaitLeaderAmong(List.of(first, second));
            long index = leader.getState().position().index() + 1;

            resetConnectionsBeforeFlush(first, second, index, leader::awaitReadBarrier);

            LoopbackGroup.waitUntil(
                    "index " + index + " is committed",
                    () -> leader.getDivision().getRaftLog().getLastCommittedIndex() >= index);
        }
    }

    /** Blocks both members' flushes from before {@code appendEntry} until the entry at {@code index} has arrived. */
    private static void resetConnectionsBeforeFlush(
            RatisMember first, RatisMember second, long index, Runnable appendEntry) {
        // The log's writer needs this monitor before each flush.
        synchronized (first.getSynchronizer()) {
            synchronized (second.getSynchronizer()) {
                appendEntry.run();
                LoopbackGroup.waitUntil(
                        "both logs have index " + index, () -> hasEntry(first, index) && hasEntry(second, index));
                resetConnection(first, second);
                resetConnection(second, first);
                // The reset is asynchronous. This is shorter than the silence after which a leader steps down.
                LoopbackGroup.sleepMillis(500);
            }
        }
    }

    private static boolean hasEntry(RatisMember member, long index) {
        return member.getDivision().getRaftLog().getNextIndex() > index;
    }

    private static void resetConnection(RatisMember source, RatisMember destination) {
        GatedRpc.fromDivision(source.getDivision())
                .resetConnection(destination.getDivision().getId());
    }

    private static void openGates(RatisMember first, RatisMember second) {
        first.getGate().setOpen(true);
        second.getGate().setOpen(true);
    }
}
