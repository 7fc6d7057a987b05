package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.util.FileUtils;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster with a new id, whose only voter is one stopped coordinator. No entry or vote passes between it and the
 * former cluster, so a recovery that is given up has no effect. See journal/cluster-identity.md.
 */
public final class LogRecovery {
    private LogRecovery() {}

    /** Returns the id of the cluster to which the directory of {@code options} belongs. */
    public static UUID readClusterId(RatisOptions options) throws IOException {
        return StorageLayout.fromOptions(options).getClusterId();
    }

    /**
     * Continues the log of this coordinator; the commands that it lacks are lost. The call that first finds the log damaged
     * fails if there are other voters, since the operator chose this coordinator without that knowledge.
     */
    public static RecoveryResult forceRecovery(RatisOptions options) throws IOException {
        boolean isDamageKnown = Files.exists(StorageLayout.fromOptions(options).getDamageMarkerFile());
        MemberStorage storage = MemberStorage.openStorage(options, true);
        MemberState state = storage.getState();
        LogPosition position = state.position();
        if (position.equals(LogPosition.EMPTY)) {
            throw new IOException("the Raft log in " + options.directory()
                    + " is empty; force the recovery on a coordinator that has data");
        }
        if (!isDamageKnown
                && state.integrity() == MemberState.Integrity.DAMAGED
                && state.voters().size() > 1) {
            throw new IOException(
                    "the Raft log in %s is damaged after position (%s); force the recovery on another coordinator if its log is longer, or repeat this command to drop the later entries"
                            .formatted(options.directory(), position));
        }
        if (FormerCluster.readFile(storage.getLayout()).isEmpty()) {
            new FormerCluster(storage.getLayout().getClusterId(), position).writeFile(storage.getLayout());
        }
        // No crash may leave a sole voter in the former cluster, or the former voters in the new one.
        storage.markDamaged();
        StorageLayout layout = storage.getLayout().moveToCluster(UUID.randomUUID());
        LogEntryProto entry = createFirstEntry(options, Epochs.getEpoch(state.term()), position.index() + 1);
        SegmentFile.writeFile(layout.getLogDirectory(), entry);
        Files.deleteIfExists(layout.getDamageMarkerFile());
        Files.deleteIfExists(layout.getWitnessFile());
        DurableFiles.syncPath(options.directory());
        return new RecoveryResult(layout.getClusterId(), position.toString(), entry.getTerm());
    }

    /**
     * Starts a log with {@code snapshot}, a state of {@code epoch} in the cluster {@code formerId}, which is null for that of the options. The directory
     * must be empty, apart from an interrupted restore.
     */
    public static RecoveryResult restoreSnapshot(
            RatisOptions options, byte[] snapshot, long epoch, @Nullable UUID formerId) throws IOException {
        StorageLayout staged = new StorageLayout(options.directory().resolve("restoring"));
        FileUtils.deleteFully(staged.groupDirectory());
        if (!DurableFiles.listDirectory(options.directory()).isEmpty()) {
            throw new IOException(
                    "%s has the log of cluster %s, but a restore needs an empty data directory; move this one aside"
                            .formatted(options.directory(), readClusterId(options)));
        }
        LogEntryProto entry = createFirstEntry(options, epoch, 1);
        LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
        DurableFiles.createDirectories(staged.getSnapshotDirectory());
        new SnapshotFile(position, entry, snapshot).writeFile(staged.getSnapshotDirectory());
        StorageLayout layout = staged.moveToCluster(UUID.randomUUID());
        // To the former coordinators, this member is the empty disk that it was before the restore.
        new FormerCluster(Objects.requireNonNullElse(formerId, options.clusterId()), LogPosition.EMPTY)
                .writeFile(layout);
        return new RecoveryResult(layout.getClusterId(), position.toString(), entry.getTerm());
    }

    /** Throws if an earlier release, which kept the cluster id, has forced a recovery that the other coordinators may not have followed. */
    static void checkRecoveryCompleted(RatisOptions options, MemberStorage storage) throws IOException {
        MemberState state = storage.getState();
        long epoch = Epochs.getEpoch(state.position().term());
        if (storage.getLayout().getClusterId().equals(options.clusterId())
                && epoch > 0
                && options.members().size() > 1
                && state.voters().equals(List.of(options.name()))
                && (state.position().term() == Epochs.getFirstTerm(epoch)
                        || !state.witnesses().isEmpty())) {
            throw new IOException(
                    "an earlier release has forced a recovery on %s that was not completed; repeat 'gngtree coordinator --force-recovery' to keep its log, or start it with an empty data directory"
                            .formatted(options.name()));
        }
    }

    private static LogEntryProto createFirstEntry(RatisOptions options, long previousEpoch, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(Epochs.getFirstTerm(previousEpoch + 1))
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(RatisSettings.createPeer(options.getLocalMember())
                                .getRaftPeerProto()))
                .build();
    }
}
