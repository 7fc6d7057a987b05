package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks network faults, and a seeded sequence of mixed faults under load. */
@Execution(ExecutionMode.CONCURRENT)
class PartitionTest {
    @TempDir
    Path root;

    /** The first barrier makes Ratis' own linearizable read answer later ones without contacting a follower. */
    @Test
    void isolatedLeaderCompletesNoReadBarrier() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            group.getLog(leader).awaitReadBarrier().join();

            group.isolateMember(leader);

            assertThat(group.getLog(leader)
                            .awaitReadBarrier()
                            .handle((result, error) -> error)
                            .join())
                    .isNotNull();
            group.commitCommands(10);
            group.healLinks();
            group.awaitConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWayPartitionOfLeaderDoesNotStopTheGroup(boolean outgoing) {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            for (int other : group.listOthers(leader)) {
                group.blockLink(outgoing ? leader : other, outgoing ? other : leader);
            }
            group.commitCommands(10);
            group.healLinks();
            group.awaitConvergence();
        }
    }

    /** The new leader's log, and with the larger count its snapshot, conflicts with thousands of uncommitted entries. */
    @ParameterizedTest
    @ValueSource(ints = {10, 1000})
    void deposedLeaderDropsLongUncommittedSuffix(int commandCount) {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT - 500);
            group.isolateMember(leader);
            IntStream.range(0, 3000).forEach(command -> group.appendCommand(leader, 200));
            LoopbackGroup.waitUntil(
                    "another member leads", () -> group.findLeader().orElse(leader) != leader);
            group.commitCommands(commandCount, 4000);

            group.healLinks();
            group.awaitConvergence();
            group.stopMembers(0, 1, 2);
            group.startGroup(1);
        }
    }

    /** Polls keep succeeding, so only the leader's own timeout can detect the unresponsive connection. */
    @Test
    void unresponsiveRaftConnectionIsReplaced() {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int leader = group.startGroup(10);
            LoopbackGroup.sleepMillis(1500);
            group.blockRaftLink(leader, (leader + 1) % 3);
            group.commitCommands(10);
            LoopbackGroup.sleepMillis(600);
            group.healLinks();
            group.awaitConvergence();
        }
    }

    /** Each round applies two random faults, of which at most one is a stale disk, while a client appends. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void randomFaultsUnderLoadLoseNoAcknowledgedCommand(int memberCount) throws IOException {
        Random random = new Random(Long.getLong("gngtree.test.seed", 1) + memberCount);
        try (LoopbackGroup group = new LoopbackGroup(root, memberCount)) {
            group.startGroup(10);
            Thread client = Thread.startVirtualThread(() -> appendUntilInterrupted(group));
            try {
                for (int round = 0; round < Integer.getInteger("gngtree.test.rounds", 5); round++) {
                    int stale = random.nextBoolean() ? group.awaitLeader() : random.nextInt(memberCount);
                    restartWithStaleDisk(group, stale, random);
                    LoopbackGroup.sleepMillis(random.nextInt(500));
                    applySecondFault(group, random.nextInt(memberCount), random);
                    group.awaitConvergence();
                }
            } finally {
                client.interrupt();
            }
        }
    }

    private static void restartWithStaleDisk(LoopbackGroup group, int index, Random random) throws IOException {
        group.stopMembers(index);
        if (random.nextBoolean()) {
            group.eraseDisk(index);
        } else {
            group.saveDisk(index);
            group.startMembers(index);
            LoopbackGroup.sleepMillis(random.nextInt(1500));
            group.stopMembers(index);
            group.restoreDisk(index);
        }
        group.startMembers(index);
    }

    private static void applySecondFault(LoopbackGroup group, int index, Random random) {
        if (random.nextInt(3) == 0) {
            group.isolateMember(index);
            LoopbackGroup.sleepMillis(random.nextInt(3000));
            group.healLinks();
        } else {
            int[] stopped = random.nextBoolean()
                    ? new int[] {index}
                    : random.nextBoolean() ? group.listOthers(index) : group.listIndexes();
            group.stopMembers(stopped);
            group.startMembers(stopped);
        }
    }

    private static void appendUntilInterrupted(LoopbackGroup group) {
        while (!Thread.currentThread().isInterrupted()) {
            group.findLeader().ifPresent(leader -> group.appendCommand(leader, 500));
            LockSupport.parkNanos(1_000_000);
        }
    }
}
