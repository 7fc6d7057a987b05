package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The marker must cover every acknowledged entry, and no entry that the files may lack after a crash. */
class FlushMarkerTest {
    @TempDir
    Path root;

    @Test
    void followsTheAppendsAndTruncationsOfRatis() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3);
                RatisMember member = group.startUnsupervisedMember(0)) {
            RaftLog log = member.getDivision().getRaftLog();
            Path file = group.getLayout(0).getFlushMarkerFile();
            for (int index = 0; index < 5; index++) {
                log.appendEntry(createEntry(index)).join();
                assertThat(FlushMarker.readIndex(file)).isEqualTo(index);
            }

            log.truncate(2).join();
            assertThat(FlushMarker.readIndex(file)).isEqualTo(1);

            log.appendEntry(createEntry(2)).join();
            assertThat(FlushMarker.readIndex(file)).isEqualTo(2);
        }
    }

    @Test
    void omitsEntriesThatQueuedTruncationRemoves() throws IOException {
        Path file = root.resolve("marker");
        try (FlushMarker marker = new FlushMarker(file)) {
            marker.beginTruncation(4);
            marker.recordFlush(9);
        }

        assertThat(FlushMarker.readIndex(file)).isEqualTo(3);
    }

    @Test
    void damagedFileCoversNoEntry() throws IOException {
        Path file = root.resolve("marker");
        FlushMarker.writeFile(file, 9);
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);

        assertThat(FlushMarker.readIndex(file)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
    }

    private static LogEntryProto createEntry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(StateMachineAdapter.BARRIER.getContent()))
                .build();
    }
}
