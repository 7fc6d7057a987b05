package org.gngtree.cluster.raft;

import java.nio.file.Path;

/** The paths that Ratis uses for one group below its storage directory. */
record StorageLayout(Path groupDirectory) {
    static StorageLayout fromOptions(RatisOptions options) {
        return new StorageLayout(
                options.directory().toAbsolutePath().resolve(options.clusterId().toString()));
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

    /** Holds the {@link KnownEpochs}. */
    Path getEpochFile() {
        return groupDirectory.resolveSibling("epochs");
    }

    /** Holds the {@link MemberGenerations}. */
    Path getGenerationFile() {
        return groupDirectory.resolveSibling("generations");
    }

    /** Is written by the {@link TermWriteProbe}, and never read. */
    Path getProbeFile() {
        return groupDirectory.resolveSibling("probe");
    }

    /** Holds {@link MemberStorage#getRecoveredPosition}. */
    Path getRecoveredPositionFile() {
        return groupDirectory.resolveSibling("recovered-position");
    }

    Path getRecoveryPermitFile() {
        return groupDirectory.resolveSibling("recovery-permit");
    }

    /** Holds a copy of the files as they were before the latest repair or forced recovery. Ratis does not read it. */
    Path getBackupDirectory() {
        return groupDirectory.resolveSibling("backup");
    }

    /** Holds the originals of the {@link UnreadableFiles} that a forced recovery has replaced. */
    Path getUnreadableDirectory() {
        return groupDirectory.resolveSibling("unreadable");
    }
}
