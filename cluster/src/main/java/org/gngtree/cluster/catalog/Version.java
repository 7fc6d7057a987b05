package org.gngtree.cluster.catalog;

/** A published tree. Its files belong to build {@code buildId}. */
public record Version(long number, long buildId, int shardCount, String treeDigest) {
    /** Stands for the version of a dataset that has none. No file is an input of its build. */
    public static final Version NONE = new Version(0, -1, 0, "");
}
