package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.gngtree.cluster.runtime.ReplicatedLog;

/** Reads the log of a member from its files, whether or not Ratis is running on them. */
final class StoredLogReader {
    private StoredLogReader() {}

    /** Throws if the log is empty or is known to lack entries. A concurrent purge can look like that. */
    static ReplicatedLog.StoredLog readLog(StorageLayout layout) throws IOException {
        StorageScan scan = StorageScan.scanFiles(layout);
        LogPosition position = scan.getPosition();
        if (scan.damaged() || position.equals(LogPosition.EMPTY) || Files.exists(layout.getDamageMarkerFile())) {
            throw new IOException("the Raft log in " + layout.groupDirectory() + " is empty or damaged");
        }
        SnapshotFile snapshot = scan.snapshot();
        long snapshotIndex = (snapshot == null ? LogPosition.EMPTY : snapshot.position()).index();
        List<ReplicatedLog.StoredCommand> commands = new ArrayList<>();
        for (SegmentFile segment : scan.segments()) {
            for (LogEntryProto entry : segment.parseEntries()) {
                if (entry.getIndex() > snapshotIndex) {
                    StateMachineAdapter.decodeCommand(entry)
                            .ifPresent(
                                    command -> commands.add(new ReplicatedLog.StoredCommand(entry.getTerm(), command)));
                }
            }
        }
        RaftConfigurationProto configuration = scan.getConfiguration();
        List<List<String>> voterSets = Stream.of(configuration.getPeersList(), configuration.getOldPeersList())
                .filter(peers -> !peers.isEmpty())
                .map(MemberStorage::listNames)
                .toList();
        if (voterSets.isEmpty()) {
            throw new IOException("the Raft log in " + layout.groupDirectory() + " names no voters");
        }
        return new ReplicatedLog.StoredLog(
                position.term(), position.index(), voterSets, snapshot == null ? null : snapshot.state(), commands);
    }
}
