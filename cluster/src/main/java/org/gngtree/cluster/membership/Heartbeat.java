package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Set;

/**
 * What a node tells the leader every second.
 *
 * @param reconciledRevision the catalog revision against which the node last compared its files
 * @param missingBlobs the files that this revision places on the node, and that are absent or damaged
 */
public record Heartbeat(String node, long usableDiskBytes, long reconciledRevision, Set<String> missingBlobs) {
    public static final Duration INTERVAL = Duration.ofSeconds(1);
}
