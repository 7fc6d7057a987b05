package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.OrphanReport;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the leader periodically.
 *
 * @param volumeId equal for the nodes of one host that share their disk space
 * @param reconciledRevision the catalog revision against which the node last compared its files
 * @param missingBlobs the files that this revision places on the node, and that are absent or damaged
 * @param failedBlobs those of them whose live sources the node does not reach
 * @param unlistedBlobs the files of this revision that the node holds although they are placed elsewhere
 * @param unreleasedFileCount the files on its disk, listed or not, that may hold the last copy of a row
 * @param orphans null unless the catalog was ever restored or recovered
 * @param heapBytes null below feature level 2
 */
public record Heartbeat(
        String node,
        long usableDiskBytes,
        long volumeId,
        long reconciledRevision,
        Set<String> missingBlobs,
        Set<String> failedBlobs,
        Set<String> unlistedBlobs,
        int unreleasedFileCount,
        @Nullable OrphanReport orphans,
        @Nullable Long heapBytes) {
    public static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

    /** Limits the leader to about 330 heartbeats per second. See journal/control-plane-scale.md. */
    private static final Duration INTERVAL_PER_MEMBER = Duration.ofMillis(3);

    /** Creates a heartbeat without {@link #heapBytes}. */
    public Heartbeat(
            String node,
            long usableDiskBytes,
            long volumeId,
            long reconciledRevision,
            Set<String> missingBlobs,
            Set<String> failedBlobs,
            Set<String> unlistedBlobs,
            int unreleasedFileCount,
            @Nullable OrphanReport orphans) {
        this(
                node,
                usableDiskBytes,
                volumeId,
                reconciledRevision,
                missingBlobs,
                failedBlobs,
                unlistedBlobs,
                unreleasedFileCount,
                orphans,
                null);
    }

    Heartbeat withHeapBytes(long byteCount) {
        return new Heartbeat(
                node,
                usableDiskBytes,
                volumeId,
                reconciledRevision,
                missingBlobs,
                failedBlobs,
                unlistedBlobs,
                unreleasedFileCount,
                orphans,
                byteCount);
    }

    /** Returns {@link #reconciledRevision}, or -1 if that belongs to another history than {@code catalog}. */
    public long findReconciledRevision(Catalog catalog) {
        return catalog.findHistoryId().equals(orphans == null ? "" : orphans.historyId()) ? reconciledRevision : -1;
    }

    /** Returns the pause between two heartbeats of a worker in a cluster of {@code memberCount} nodes. */
    public static Duration getInterval(int memberCount) {
        return Collections.max(List.of(MIN_INTERVAL, INTERVAL_PER_MEMBER.multipliedBy(memberCount)));
    }
}
