package org.gngtree.cluster.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A published tree. Its files belong to build {@code buildId}.
 *
 * @param provisional true if the cluster has submitted its build for the sake of queries, and otherwise null; see {@link Dataset#retainVersions}
 */
public record Version(
        long number,
        long buildId,
        int shardCount,
        String treeDigest,
        @Nullable Boolean provisional) {
    /** Stands for the version of a dataset that has none. No file is an input of its build. */
    public static final Version NONE = new Version(0, -1, 0, "", null);
}
