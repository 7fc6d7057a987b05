package org.gngtree.cluster.catalog;

/** The {@code rowCount} rows of one chunk to which an {@link Edit} has given values that the column file lacks. */
public record ChunkCorrection(long revision, String editFileName, long rowCount) {}
