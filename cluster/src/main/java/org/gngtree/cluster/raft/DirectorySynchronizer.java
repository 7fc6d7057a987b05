package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Fsyncs the log directory after Ratis has created, renamed or deleted files in it, which Ratis itself never does. */
final class DirectorySynchronizer {
    private final StorageLayout layout;
    private List<Path> syncedFiles = List.of();

    DirectorySynchronizer(StorageLayout layout) {
        this.layout = layout;
    }

    /** Called before each log flush. A listing costs microseconds, and changes only when a segment does. */
    synchronized void syncChangedSegments() throws IOException {
        List<Path> files = DurableFiles.listDirectory(layout.getLogDirectory());
        if (!files.equals(syncedFiles)) {
            DurableFiles.syncPath(layout.getLogDirectory());
            syncedFiles = files;
        }
    }

    /** Ratis replaces the term file by a rename, which does not change the listing. */
    void syncTermFile() throws IOException {
        DurableFiles.syncPath(layout.getLogDirectory());
    }

    /** Makes the rename of a received snapshot directory durable. */
    void syncInstalledSnapshot() throws IOException {
        DurableFiles.syncPath(layout.groupDirectory());
    }
}
