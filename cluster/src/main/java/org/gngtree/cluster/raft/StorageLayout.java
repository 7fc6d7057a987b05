package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.DurableFiles;

/** The paths that Ratis uses for one group below its storage directory. */
record StorageLayout(Path groupDirectory) {
    private static final Pattern CLUSTER_ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** The name of the group's directory is the cluster id, so a rename changes the id of a whole log atomically. */
    static StorageLayout fromOptions(RatisOptions options) throws IOException {
        Path directory = options.directory().toAbsolutePath();
        List<Path> groups = Files.isDirectory(directory)
                ? DurableFiles.listDirectory(directory).stream()
                        .filter(path -> CLUSTER_ID
                                .matcher(path.getFileName().toString())
                                .matches())
                        .toList()
                : List.of();
        if (groups.size() > 1) {
            throw new CorruptDataException(
                    "%s mixes two copies: it has the logs %s; move the data directory aside, and use an empty one"
                            .formatted(directory, groups));
        }
        return new StorageLayout(
                groups.isEmpty() ? directory.resolve(options.clusterId().toString()) : groups.getFirst());
    }

    UUID getClusterId() {
        return UUID.fromString(groupDirectory.getFileName().toString());
    }

    /** Durably renames the group's directory, and returns the new layout. */
    StorageLayout moveToCluster(UUID clusterId) throws IOException {
        Path target = groupDirectory.resolveSibling(clusterId.toString());
        DurableFiles.renameFile(groupDirectory, target);
        return new StorageLayout(target);
    }

    Path getLogDirectory() {
        return groupDirectory.resolve("current");
    }

    /** Holds the current term and the vote. */
    Path getTermFile() {
        return getLogDirectory().resolve("raft-meta");
    }

    Path getConfigurationFile() {
        return getLogDirectory().resolve("raft-meta.conf");
    }

    Path getLockFile() {
        return groupDirectory.resolve("in_use.lock");
    }

    Path getSnapshotDirectory() {
        return groupDirectory.resolve("sm");
    }

    /** Receives snapshots from the leader. */
    Path getTemporaryDirectory() {
        return groupDirectory.resolve("tmp");
    }

    Path getAppliedHistoryFile() {
        return groupDirectory.resolveSibling("applied-history");
    }

    /** Holds the {@link FlushMarker}. */
    Path getFlushMarkerFile() {
        return groupDirectory.resolveSibling("flushed-index");
    }

    /** Exists from the detection of lost entries until the member has caught up. */
    Path getDamageMarkerFile() {
        return groupDirectory.resolveSibling("damaged");
    }

    /** Exists from the start of a new group until the first entry arrives, and shows that the log was not erased. */
    Path getBootstrapMarkerFile() {
        return groupDirectory.resolveSibling("bootstrap");
    }

    /** Lists {@link MemberState#witnesses}, one name per line. */
    Path getWitnessFile() {
        return groupDirectory.resolveSibling("witnesses");
    }

    /** Holds the {@link MemberGenerations}. */
    Path getGenerationFile() {
        return groupDirectory.resolveSibling("generations");
    }

    /** Holds the {@link FormerCluster}. */
    Path getFormerClusterFile() {
        return groupDirectory.resolveSibling("former-cluster");
    }

    /** Is written by the {@link TermWriteProbe}, and never read. */
    Path getProbeFile() {
        return groupDirectory.resolveSibling("probe");
    }

    /** Holds a copy of the files as they were before the latest repair. Ratis does not read it. */
    Path getBackupDirectory() {
        return groupDirectory.resolveSibling("backup");
    }

    /** Holds the originals of the {@link UnreadableFiles} that a forced recovery has replaced. */
    Path getUnreadableDirectory() {
        return groupDirectory.resolveSibling("unreadable");
    }
}
