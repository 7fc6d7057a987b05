package org.gngtree.cluster.catalog;

/** One Parquet file of an export: the live rows of one chunk, whose column file had {@code columnBytes}. */
public record ExportedPart(String name, String sha256, int rowCount, long firstId, long lastId, long columnBytes) {}
