package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The longest consistent log that a member's files hold: the latest intact snapshot and the segments that continue it
 * without a gap. To the other members, a damaged disk is then the same as an old copy.
 *
 * @param damaged whether the files show that entries beyond {@link #getPosition} were fsynced
 *
 */
record StorageScan(@Nullable SnapshotFile snapshot, List<SegmentFile> segments, boolean damaged) {
    /** Reads the files without modifying them. */
    static StorageScan scanFiles(StorageLayout layout) throws IOException {
        // A crash during a snapshot installation leaves the snapshots in temporary directories.
        List<Path> snapshotFiles = SnapshotFile.selectFiles(DurableFiles.listTree(layout.groupDirectory()));
        SnapshotFile snapshot = readLatestSnapshot(snapshotFiles);
        LogPosition base = snapshot == null ? LogPosition.EMPTY : snapshot.position();

        List<SegmentFile> segments = new ArrayList<>();
        long nextIndex = base.index() + 1;
        boolean damaged = false;

        for (SegmentFile segment : SegmentFile.readDirectory(layout.getLogDirectory())) {
            if (segment.firstIndex() > nextIndex || (!segments.isEmpty() && segment.firstIndex() < nextIndex)) {
                damaged |= !segment.terms().isEmpty();

                break;
            }
            damaged = segment.damaged();
            if (segment.getLastIndex() >= nextIndex) {
                if (conflictsWithSnapshot(segment, base)) {
                    break;
                }
                segments.add(segment);
                nextIndex = segment.getLastIndex() + 1;
            }
        }
        damaged |= !snapshotFiles.isEmpty() && SnapshotFile.parseIndex(snapshotFiles.getFirst()) >= nextIndex;
        return new StorageScan(snapshot, segments, damaged);
    }

    LogPosition getPosition() {
        if (segments.isEmpty()) {
            return snapshot == null ? LogPosition.EMPTY : snapshot.position();
        }
        return new LogPosition(
                segments.getLast().terms().getLast(), segments.getLast().getLastIndex());
    }

    RaftConfigurationProto getConfiguration() {
        return Stream.concat(
                        segments.stream().map(SegmentFile::configuration),
                        Stream.ofNullable(snapshot).map(SnapshotFile::configuration))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(LogEntryProto::getIndex))
                .map(LogEntryProto::getConfigurationEntry)
                .orElse(RaftConfigurationProto.getDefaultInstance());
    }

    /** An installed snapshot supersedes a log whose entry at the snapshot's index has another term. */
    private static boolean conflictsWithSnapshot(SegmentFile segment, LogPosition base) {
        return segment.firstIndex() <= base.index()
                && segment.terms().get((int) (base.index() - segment.firstIndex())) != base.term();
    }

    private static @Nullable SnapshotFile readLatestSnapshot(List<Path> files) throws IOException {
        for (Path file : files) {
            try {
                return SnapshotFile.readFile(file);
            } catch (CorruptDataException exception) {
                LoggerFactory.getLogger(StorageScan.class).warn("Ignoring a Raft snapshot: {}", exception.getMessage());
            }
        }
        return null;
    }
}
