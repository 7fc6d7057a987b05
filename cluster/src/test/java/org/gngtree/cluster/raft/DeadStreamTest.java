package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.PeerProxyMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The leader replaces a stream that no connection reset ends, and does not mistake a stopped follower for one. */
@Execution(ExecutionMode.CONCURRENT)
class DeadStreamTest {
    /** Covers two resets of an unresponsive connection. */
    private static final Duration MIN_TERM_DURATION = Duration.ofSeconds(9);

    @TempDir
    Path directory;

    /** The other follower keeps the leader's majority, so nothing else replaces the appender. */
    @Test
    void followerBehindDeadStreamCatchesUp() throws Exception {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember first = group.startUnsupervisedMember(0);
                RatisMember second = group.startUnsupervisedMember(1);
                RatisMember third = group.startUnsupervisedMember(2)) {
            List<RatisMember> members = List.of(first, second, third);
            members.forEach(member -> member.getGate().setOpen(true));
            RatisMember leader = LoopbackGroup.awaitLeaderAmong(members);
            RatisMember follower = leader == first ? second : first;
            awaitCommit(members, follower, 0);

            closeProxyWithoutReplacement(leader, follower.getDivision().getId());

            awaitCommit(members, follower, leader.getDivision().getRaftLog().getNextIndex());
        }
    }

    @Test
    void stoppedFollowerEndsNoTerm() {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3)) {
            group.stopMembers((group.startGroup(1) + 1) % 3);

            // An overloaded machine may end a term too, so one term of this duration is enough.
            LoopbackGroup.waitUntil("a term lasts " + MIN_TERM_DURATION, () -> {
                RatisLog leader = group.getLog(group.awaitLeader());
                OptionalLong term = leader.getLeaderTerm();
                LoopbackGroup.sleepMillis(MIN_TERM_DURATION.toMillis());
                return term.isPresent() && term.equals(leader.getLeaderTerm());
            });
        }
    }

    /** Meanwhile appends entries on whichever member leads, and checks the connections as the watchdog does. */
    private static void awaitCommit(List<RatisMember> members, RatisMember follower, long index) {
        LoopbackGroup.waitUntil("the follower has committed index " + index, () -> {
            for (RatisMember member : members) {
                member.awaitReadBarrier();
                GatedRpc.fromDivision(member.getDivision())
                        .getRunningAppenders()
                        .forEach(RewindingLogAppender::resetConnectionIfUnresponsive);
            }
            return follower.getDivision().getRaftLog().getLastCommittedIndex() >= index;
        });
    }

    /**
     * Leaves the state that Ratis' error handler sees if a reset closes the proxy just after the handler's lookup. The
     * handler then fails before it has discarded the stream. No public method holds that state for long enough.
     */
    private static void closeProxyWithoutReplacement(RatisMember leader, RaftPeerId followerId) throws Exception {
        Field peersField = PeerProxyMap.class.getDeclaredField("peers");
        peersField.setAccessible(true);
        Object proxies = GatedRpc.fromDivision(leader.getDivision()).getSender().getProxies();
        Object entry = ((Map<?, ?>) peersField.get(proxies)).get(followerId);
        Method closeMethod = entry.getClass().getDeclaredMethod("setNullProxyAndClose");
        closeMethod.setAccessible(true);
        if (((Optional<?>) closeMethod.invoke(entry)).orElse(null) instanceof Closeable proxy) {
            proxy.close();
        }
    }
}
