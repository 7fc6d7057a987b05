package org.gngtree.cluster.catalog;

/** Consecutive rows of a dataset. {@code firstId} is assigned when the import commits. */
public record Chunk(String blobName, long firstId, int rowCount) {}
