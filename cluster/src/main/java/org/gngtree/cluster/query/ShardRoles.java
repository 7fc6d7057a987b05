package org.gngtree.cluster.query;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;

/** Determines which of this worker's shards queries will reach, and thus what is worth its memory. Thread-safe. */
public final class ShardRoles {
    private final NodeContext node;
    private final Set<String> builtNames = ConcurrentHashMap.newKeySet();

    public ShardRoles(NodeContext node) {
        this.node = node;
    }

    /** Records that this worker is building shard {@code name}, and will therefore be its first replica. */
    void markBuiltShard(String name) {
        builtNames.add(name);
    }

    /** Drops the marks of the builds that have ended. */
    void removeObsoleteMarks() {
        Catalog catalog = node.getCatalog();
        builtNames.removeIf(name -> !catalog.isOwnerActive(BlobNames.getOwnerId(name)));
    }

    /** Returns whether shard {@code name} belongs to a latest version or to a running build. */
    boolean isCurrent(String name) {
        Catalog catalog = node.getCatalog();
        return isInLatestVersion(catalog, name) || catalog.isOwnerActive(BlobNames.getOwnerId(name));
    }

    boolean isPublished(String name) {
        return node.getCatalog().blobs().containsKey(name);
    }

    /** Returns whether this worker is the first healthy replica of shard {@code name} of a latest or upcoming version. */
    boolean isPreferred(String name) {
        Catalog catalog = node.getCatalog();
        Blob blob = catalog.blobs().get(name);
        return blob == null
                ? builtNames.contains(name)
                : isInLatestVersion(catalog, name)
                        && node.peers().orderByHealth(blob.replicas()).indexOf(node.getName()) == 0;
    }

    private static boolean isInLatestVersion(Catalog catalog, String name) {
        long buildId = BlobNames.getOwnerId(name);
        return catalog.datasets().values().stream()
                .flatMap(dataset -> dataset.findLatestVersion().stream())
                .anyMatch(version -> version.buildId() == buildId);
    }
}
