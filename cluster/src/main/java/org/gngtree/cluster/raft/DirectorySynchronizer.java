package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;

/** Fsyncs the log directory after Ratis has created, renamed or deleted files in it, which Ratis itself never does. */
final class DirectorySynchronizer implements Closeable {
    private final StorageLayout layout;
    private List<Path> syncedFiles = List.of();

    /** Keeps the open segment's inode allocated, so that a file which replaces it has another file key. */
    private @Nullable FileChannel syncedSegment;

    private @Nullable Object syncedSegmentKey;

    DirectorySynchronizer(StorageLayout layout) {
        this.layout = layout;
    }

    /**
     * Called before each log flush; returns whether it had to fsync. A listing costs microseconds, but does not show that
     * Ratis has truncated the log at the start of its open segment, which it deletes and creates again under that name.
     */
    synchronized boolean syncChangedSegments() throws IOException {
        List<Path> files = DurableFiles.listDirectory(layout.getLogDirectory());
        Path segment =
                files.stream().filter(SegmentFile::isOpenSegment).findFirst().orElse(null);
        Object segmentKey = segment == null
                ? null
                : Files.readAttributes(segment, BasicFileAttributes.class).fileKey();
        if (files.equals(syncedFiles) && Objects.equals(segmentKey, syncedSegmentKey)) {
            return false;
        }
        DurableFiles.syncPath(layout.getLogDirectory());
        close();
        syncedSegment = segment == null ? null : FileChannel.open(segment);
        syncedSegmentKey = segmentKey;
        syncedFiles = files;
        return true;
    }

    /** Ratis replaces the term file by a rename, which does not change the listing. */
    void syncTermFile() throws IOException {
        DurableFiles.syncPath(layout.getLogDirectory());
    }

    /** Makes the rename of a received snapshot directory durable. */
    void syncInstalledSnapshot() throws IOException {
        DurableFiles.syncPath(layout.groupDirectory());
    }

    @Override
    public synchronized void close() throws IOException {
        if (syncedSegment != null) {
            syncedSegment.close();
        }
    }
}
