package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sole voter adds the second one. A crash must not leave the follower with an entry that the voter has lost. */
class SoleVoterTest {
    @Test
    void followerReceivesNoEntryBeforeItsFlush(@TempDir Path root) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            group.stopMembers(0);
            group.addMember();
            try (RatisMember voter = group.startUnsupervisedMember(0);
                    RatisMember follower = group.startUnsupervisedMember(1)) {
                voter.getGate().setOpen(true);
                follower.getGate().setOpen(true);
                LoopbackGroup.awaitLeaderAmong(List.of(voter));
                long flushIndex = voter.getState().position().index();
                // The log's writer needs this monitor before each flush.
                synchronized (voter.getSynchronizer()) {
                    LoopbackGroup.waitUntil("the voter has appended the joint configuration", () -> {
                        voter.addMember("coordinator-1", Optional.of(createPoll(group, follower)));
                        return voter.getState().position().index() > flushIndex;
                    });
                    awaitHeartbeat(voter);
                    awaitHeartbeat(voter);

                    assertThat(follower.getState().position().index()).isLessThanOrEqualTo(flushIndex);
                }
                LoopbackGroup.waitUntil("the follower votes", follower::isVoting);
            }
        }
    }

    @Test
    void additionSucceedsOnlyOnceAMemberWithAHigherTermIsAVoter(@TempDir Path root) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1)) {
            group.startGroup(1);
            group.stopMembers(0);
            group.addMember();
            try (RatisMember voter = group.startUnsupervisedMember(0);
                    RatisMember follower = group.startUnsupervisedMember(1)) {
                voter.getGate().setOpen(true);
                follower.getGate().setOpen(true);
                LoopbackGroup.awaitLeaderAmong(List.of(voter));
                follower.getGate().raiseTerm(voter.getState().term() + 2);
                assertThat(follower.getState().term())
                        .isGreaterThan(voter.getState().term());

                LoopbackGroup.waitUntil(
                        "the addition succeeds",
                        () -> voter.addMember("coordinator-1", Optional.of(createPoll(group, follower)))
                                .handle((_, error) -> error == null)
                                .join());

                assertThat(voter.getState().voters()).containsExactlyInAnyOrder("coordinator-0", "coordinator-1");
            }
        }
    }

    /** The leader sends a heartbeat only after it has had nothing else to send. */
    private static void awaitHeartbeat(RatisMember leader) {
        FollowerInfo follower = GatedRpc.fromDivision(leader.getDivision())
                .getRunningAppenders()
                .iterator()
                .next()
                .getFollower();
        Timestamp start = Timestamp.currentTime();
        LoopbackGroup.waitUntil(
                "a heartbeat is sent", () -> follower.getLastHeartbeatSendTime().compareTo(start) > 0);
    }

    private static PeerMessage createPoll(LoopbackGroup group, RatisMember follower) {
        RatisOptions options = group.createOptions(1);
        return new PeerMessage(
                PeerMessage.FORMAT_VERSION,
                options.clusterId(),
                options.getLocalMember(),
                UUID.randomUUID(),
                true,
                follower.getState(),
                Map.of(),
                options.getMemberNames(),
                0,
                0);
    }
}
