package org.gngtree.cluster.catalog;

/** A published tree. Its files belong to build {@code buildId}. */
public record Version(long number, long buildId, int shardCount, String treeDigest) {}
