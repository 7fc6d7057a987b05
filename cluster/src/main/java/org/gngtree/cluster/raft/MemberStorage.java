package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.util.FileUtils;
import org.gngtree.cluster.raft.MemberState.Integrity;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.io.FileByteSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's files while Ratis is not running: repairs them, reports their state and adopts a term. */
final class MemberStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberStorage.class);
    private static final Pattern TERM_PROPERTY = Pattern.compile("^term=(\\d{1,18})$", Pattern.MULTILINE);

    private final RatisOptions options;
    private final StorageLayout layout;
    private volatile MemberState state;

    private MemberStorage(RatisOptions options, StorageLayout layout, MemberState state) {
        this.options = options;
        this.layout = layout;
        this.state = state;
    }

    /**
     * Reduces the files to their consistent prefix and makes them durable.
     *
     * @param allowLoss whether to drop damaged entries although no other member can supply them
     */
    static MemberStorage openStorage(RatisOptions options, boolean allowLoss) throws IOException {
        return openStorage(options, allowLoss, FileByteSource::open);
    }

    /** Like the other overload; {@code opener} serves the search for unreadable sectors. */
    static MemberStorage openStorage(RatisOptions options, boolean allowLoss, UnreadableFiles.Opener opener)
            throws IOException {
        StorageLayout layout = StorageLayout.fromOptions(options);
        DurableFiles.createDirectories(layout.getLogDirectory());
        DurableFiles.createDirectories(layout.getSnapshotDirectory());
        UnreadableFiles unreadableFiles = new UnreadableFiles(layout, opener);
        if (allowLoss) {
            unreadableFiles.replaceFiles();
        } else {
            unreadableFiles.checkFiles();
        }
        StorageScan scan = StorageScan.scanFiles(layout);
        List<String> voters = listNames(scan.getConfiguration().getPeersList());
        List<AppliedRange> appliedRanges = AppliedHistory.readRanges(
                layout.getAppliedHistoryFile(),
                Epochs.getEpoch(scan.getPosition().term()));
        // A member applies only entries that it has fsynced, which also covers a log without a flush marker.
        long flushedIndex = appliedRanges.stream()
                .mapToLong(AppliedRange::lastIndex)
                .reduce(FlushMarker.readIndex(layout.getFlushMarkerFile()), Math::max);
        // An earlier repair must keep its backup.
        boolean lacksFlushedEntry = !Files.exists(layout.getDamageMarkerFile())
                && flushedIndex > scan.getPosition().index();
        if (allowLoss) {
            checkNoOverlap(options, readOverlappingNames(layout));
            checkNoOverlap(options, SegmentFile.listMixedSegments(layout.getLogDirectory()));
        }
        if (scan.damaged() || lacksFlushedEntry) {
            List<String> overlappingNames = SegmentFile.listMixedSegments(layout.getLogDirectory());
            boolean isSoleMember = voters.size() <= 1 && options.members().size() == 1;
            if (isSoleMember) {
                checkNoOverlap(options, overlappingNames);
            }
            if (!allowLoss && isSoleMember) {
                throw new CorruptDataException(
                        "the Raft log in %s is damaged after position (%s) and the group has no other member; restore the directory, or force a recovery to drop the damaged entries"
                                .formatted(options.directory(), scan.getPosition()));
            }
            LOGGER.warn(
                    "The Raft log in {} is damaged after position ({}); dropping the later entries",
                    options.directory(),
                    scan.getPosition());
            copyToBackup(layout);
            writeDamageMarker(layout, overlappingNames);
        }
        // A recovered cluster began with a log, so its empty members must never form a new group.
        if (scan.getPosition().equals(LogPosition.EMPTY)
                && !layout.getClusterId().equals(options.clusterId())) {
            writeDamageMarker(layout, List.of());
        }
        Integrity integrity = readIntegrity(layout, scan.getPosition());
        long term = readTerm(layout, scan.getPosition().term());
        MemberStorage storage = new MemberStorage(
                options,
                layout,
                new MemberState(
                        term,
                        scan.getPosition(),
                        voters,
                        listNames(scan.getConfiguration().getOldPeersList()),
                        integrity,
                        appliedRanges,
                        readLines(layout.getWitnessFile())));

        storage.retainFiles(scan);
        FlushMarker.writeFile(layout.getFlushMarkerFile(), scan.getPosition().index());
        return storage;
    }

    MemberState getState() {
        return state;
    }

    StorageLayout getLayout() {
        return layout;
    }

    void raiseTerm(long term) throws IOException {
        if (term > state.term()) {
            writeTerm(term);
            state = state.withTerm(term);
        }
    }

    void markDamaged() throws IOException {
        writeDamageMarker(layout, List.of());
    }

    void markBootstrap() throws IOException {
        DurableFiles.writeFile(layout.getBootstrapMarkerFile(), new byte[0]);
    }

    /** It may be called while Ratis is running. */
    void addWitness(String name) throws IOException {
        if (!state.witnesses().contains(name)) {
            List<String> names =
                    Stream.concat(state.witnesses().stream(), Stream.of(name)).toList();
            DurableFiles.writeFile(
                    layout.getWitnessFile(), String.join("\n", names).getBytes(StandardCharsets.UTF_8));
            state = state.withWitnesses(names);
        }
    }

    void clearWitnesses() throws IOException {
        if (Files.deleteIfExists(layout.getWitnessFile())) {
            DurableFiles.syncPath(options.directory());
        }
        state = state.withWitnesses(List.of());
    }

    /** Moves the log to the backup directory. */
    void discardLog() throws IOException {
        Files.deleteIfExists(layout.getAppliedHistoryFile());
        FlushMarker.writeFile(layout.getFlushMarkerFile(), LogPosition.EMPTY.index());
        DurableFiles.syncPath(options.directory());
        // After a crash, a partly deleted log would replace the complete backup, so the move is atomic.
        FileUtils.deleteFully(layout.getBackupDirectory());
        DurableFiles.renameFile(layout.groupDirectory(), layout.getBackupDirectory());
        DurableFiles.createDirectories(layout.getLogDirectory());
        DurableFiles.createDirectories(layout.getSnapshotDirectory());
        retainFiles(new StorageScan(null, List.of(), false));
        state = new MemberState(
                state.term(), LogPosition.EMPTY, List.of(), List.of(), state.integrity(), List.of(), state.witnesses());
    }

    /** Deletes everything but the scanned log, and regenerates the files that Ratis stores without a checksum. */
    private void retainFiles(StorageScan scan) throws IOException {
        Set<Path> retained = new HashSet<>(Set.of(
                layout.groupDirectory(),
                layout.getLogDirectory(),
                layout.getSnapshotDirectory(),
                layout.getTermFile()));
        writeTerm(state.term());
        SnapshotFile snapshot = scan.snapshot();
        if (snapshot != null) {
            retained.add(snapshot.writeFile(layout.getSnapshotDirectory()));
            DurableFiles.writeFile(
                    layout.getConfigurationFile(), snapshot.configuration().toByteArray());
            retained.add(layout.getConfigurationFile());
            DurableFiles.syncPath(layout.groupDirectory());
        }
        for (SegmentFile segment : scan.segments()) {
            retained.add(segment.closeFile());
        }
        for (Path path : DurableFiles.listTree(layout.groupDirectory()).reversed()) {
            if (!retained.contains(path)) {
                Files.delete(path);
            }
        }
        DurableFiles.syncTree(layout.groupDirectory());
        DurableFiles.syncPath(options.directory());
        DurableFiles.syncPath(options.directory().resolve(".."));
    }

    /** Records a vote for this member, because an earlier process may have voted in {@code term}. */
    private void writeTerm(long term) throws IOException {
        String content = "term=" + term + "\nvotedFor=" + options.name() + "\n";
        DurableFiles.writeFile(layout.getTermFile(), content.getBytes(StandardCharsets.UTF_8));
    }

    private static void checkNoOverlap(RatisOptions options, List<String> overlappingNames) throws IOException {
        if (!overlappingNames.isEmpty()) {
            throw new CorruptDataException(
                    "the Raft log in %s mixes two copies: later segments overlap or follow %s; use one copy in an empty data directory, or delete each log_inprogress_N but the last, which selects the newer copy"
                            .formatted(options.directory(), overlappingNames));
        }
    }

    /** The marker keeps {@code overlappingNames} after the repair has deleted the files, until the member catches up. */
    private static void writeDamageMarker(StorageLayout layout, List<String> overlappingNames) throws IOException {
        List<String> names = overlappingNames.isEmpty() ? readOverlappingNames(layout) : overlappingNames;
        DurableFiles.writeFile(
                layout.getDamageMarkerFile(), String.join("\n", names).getBytes(StandardCharsets.UTF_8));
    }

    private static List<String> readOverlappingNames(StorageLayout layout) throws IOException {
        return readLines(layout.getDamageMarkerFile()).stream()
                .filter(line -> line.startsWith("log_"))
                .toList();
    }

    private static Integrity readIntegrity(StorageLayout layout, LogPosition position) throws IOException {
        if (!position.equals(LogPosition.EMPTY)) {
            Files.deleteIfExists(layout.getBootstrapMarkerFile());
        }

        if (Files.exists(layout.getDamageMarkerFile())) {
            return Integrity.DAMAGED;
        }
        if (Files.exists(layout.getBootstrapMarkerFile())) {
            return Integrity.BOOTSTRAPPING;
        }
        return Integrity.UNVERIFIED;
    }

    private static List<String> readLines(Path file) throws IOException {
        // Files.readAllLines would throw on a damaged file, and thus prevent a forced recovery.
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        return new String(bytes, StandardCharsets.UTF_8).lines().toList();
    }

    /** Returns {@code logTerm} if the stored term is missing or implausible. The poll restores the actual term. */
    private static long readTerm(StorageLayout layout, long logTerm) throws IOException {
        if (!Files.exists(layout.getTermFile())) {
            return logTerm;
        }
        Matcher property = TERM_PROPERTY.matcher(Files.readString(layout.getTermFile(), StandardCharsets.ISO_8859_1));
        long term = property.find() ? Long.parseLong(property.group(1)) : 0;
        return Epochs.getEpoch(term) == Epochs.getEpoch(logTerm) ? Math.max(term, logTerm) : logTerm;
    }

    private static void copyToBackup(StorageLayout layout) throws IOException {
        FileUtils.deleteFully(layout.getBackupDirectory());
        for (Path path : DurableFiles.listTree(layout.groupDirectory())) {
            Files.copy(
                    path,
                    layout.getBackupDirectory().resolve(layout.groupDirectory().relativize(path)));
        }
        // The caller deletes the originals next.
        DurableFiles.syncTree(layout.getBackupDirectory());
        DurableFiles.syncPath(layout.getBackupDirectory().resolveSibling("."));
    }

    static List<String> listNames(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
    }
}
