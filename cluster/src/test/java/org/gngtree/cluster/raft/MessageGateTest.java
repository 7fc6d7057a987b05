package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plays two leaders against one real follower. */
class MessageGateTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private RatisOptions options;
    private RatisMember follower;

    /** While a truncation is queued behind a stalled flush, the flush index still covers the replaced entries. */
    @Test
    void acknowledgesNoRetransmissionBeforeQueuedTruncation(@TempDir Path directory) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember member = startFollower(group)) {
            assertThat(appendEntries(1, 0, 4)).succeedsWithin(TIMEOUT);
            CompletableFuture<AppendEntriesReplyProto> replacement;
            // The log's writer needs this monitor before each flush.
            synchronized (member.getSynchronizer()) {
                appendEntries(1, 5, 5);
                replacement = appendEntries(2, 1, 2);
                assertThat(appendEntries(2, 1, 2).handle((_, failure) -> failure != null))
                        .succeedsWithin(TIMEOUT)
                        .as("the retransmission is refused")
                        .isEqualTo(true);
            }
            assertThat(replacement.join().getMatchIndex()).isEqualTo(2);
            assertThat(appendEntries(2, 1, 2).join().getMatchIndex()).isEqualTo(2);
        }
    }

    /** A heartbeat repeats a lost acknowledgement, under the same conditions as a retransmission. */
    @Test
    void heartbeatAcknowledgesOnlyFlushedEntries(@TempDir Path directory) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember member = startFollower(group)) {
            assertThat(appendEntries(1, 0, 4)).succeedsWithin(TIMEOUT);
            assertThat(sendHeartbeat(1, TermIndex.valueOf(1, 3)))
                    .as("an earlier entry")
                    .isEqualTo(3);
            assertThat(sendHeartbeat(1, TermIndex.valueOf(1, 5)))
                    .as("a missing entry")
                    .isNegative();
            assertThat(sendHeartbeat(1, TermIndex.valueOf(2, 4)))
                    .as("a conflicting entry")
                    .isNegative();
            CompletableFuture<AppendEntriesReplyProto> replacement;
            synchronized (member.getSynchronizer()) {
                appendEntries(1, 5, 5);
                assertThat(sendHeartbeat(1, TermIndex.valueOf(1, 5)))
                        .as("an unflushed entry")
                        .isNegative();
                replacement = appendEntries(2, 1, 2);
                assertThat(sendHeartbeat(2, TermIndex.valueOf(2, 2)))
                        .as("an entry behind a queued truncation")
                        .isNegative();
            }
            assertThat(replacement).succeedsWithin(TIMEOUT);
            assertThat(sendHeartbeat(2, TermIndex.valueOf(2, 2)))
                    .as("the last entry")
                    .isEqualTo(2);
            assertThat(sendHeartbeat(1, TermIndex.valueOf(1, 0)))
                    .as("a deposed leader")
                    .isNegative();
        }
    }

    /** A leader appends without passing the gate, so only the flush index shows that the write is pending. */
    @Test
    void heartbeatAcknowledgesNoUnflushedEntryOfDeposedLeader(@TempDir Path directory) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember member = startFollower(group)) {
            assertThat(appendEntries(1, 0, 4)).succeedsWithin(TIMEOUT);
            CompletableFuture<Long> write;
            synchronized (member.getSynchronizer()) {
                write = member.getDivision().getRaftLog().appendEntry(createEntry(1, 5));
                assertThat(sendHeartbeat(2, TermIndex.valueOf(1, 5))).isNegative();
            }
            assertThat(write).succeedsWithin(TIMEOUT);
            assertThat(sendHeartbeat(2, TermIndex.valueOf(1, 5))).isEqualTo(5);
        }
    }

    /** The leader omits the previous entry while entries are in flight. Protobuf then reads its index as 0. */
    @Test
    void heartbeatWithoutPreviousEntryAcknowledgesNothing(@TempDir Path directory) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3);
                RatisMember member = startFollower(group)) {
            assertThat(appendEntries(1, 0, 4)).succeedsWithin(TIMEOUT);

            AppendEntriesReplyProto reply = member.getGate()
                    .handleAppendRequest(createRequest(2).build())
                    .join();

            assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
            assertThat(reply.getMatchIndex()).isNegative();
        }
    }

    /** Ratis has forgotten its commit index after the restart, and would truncate the log. */
    @Test
    void leaderCannotReplaceEntryAppliedBeforeRestart(@TempDir Path directory) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(directory, 3)) {
            try (RatisMember member = startFollower(group)) {
                assertThat(appendEntries(1, 0, 4)).succeedsWithin(TIMEOUT);
                member.getGate()
                        .handleAppendRequest(createRequest(1)
                                .setPreviousLog(TermIndex.valueOf(1, 4).toProto())
                                .setLeaderCommit(2)
                                .build());
                LoopbackGroup.waitUntil(
                        "index 2 is applied",
                        () -> member.getDivision().getInfo().getLastAppliedIndex() == 2);
            }
            try (RatisMember member = startFollower(group)) {
                assertThat(appendEntries(2, 3, 3))
                        .as("replacement of uncommitted entries")
                        .succeedsWithin(TIMEOUT);

                assertThatThrownBy(() -> appendEntries(2, 2, 3)).hasMessageContaining("--force-recovery");

                assertThat(group.hasFailed(0)).isTrue();
                assertThat(member.getDivision().getRaftLog().getTermIndex(2).getTerm())
                        .isEqualTo(1);
            }
        }
    }

    private RatisMember startFollower(LoopbackGroup group) throws IOException {
        options = group.createOptions(0);
        follower = group.startUnsupervisedMember(0);
        follower.getGate().setOpen(true);
        return follower;
    }

    /** Returns the match index of the reply. */
    private long sendHeartbeat(int term, TermIndex previous) throws IOException {
        return follower.getGate()
                .handleAppendRequest(
                        createRequest(term).setPreviousLog(previous.toProto()).build())
                .join()
                .getMatchIndex();
    }

    /** The member with the index {@code term} is the leader. */
    private AppendEntriesRequestProto.Builder createRequest(int term) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(
                                ByteString.copyFromUtf8(options.getMemberNames().get(term)))
                        .setReplyId(ByteString.copyFromUtf8(options.name()))
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(options.clusterId()))))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
    }

    /** The entry before {@code firstIndex} has term 1. */
    private CompletableFuture<AppendEntriesReplyProto> appendEntries(int term, int firstIndex, int lastIndex)
            throws IOException {
        AppendEntriesRequestProto.Builder request = createRequest(term);
        if (firstIndex > 0) {
            request.setPreviousLog(TermIndex.valueOf(1, firstIndex - 1).toProto());
        }
        for (int index = firstIndex; index <= lastIndex; index++) {
            request.addEntries(createEntry(term, index));
        }
        return follower.getGate().handleAppendRequest(request.build());
    }

    private static LogEntryProto createEntry(int term, int index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.emptyClientId().toByteString())
                        .setLogData(StateMachineAdapter.BARRIER.getContent()))
                .build();
    }
}
