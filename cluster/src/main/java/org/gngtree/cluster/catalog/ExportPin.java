package org.gngtree.cluster.catalog;

/**
 * The state of a dataset when an export began. Its files are those that a build with the export's id would read, and no chunk is replaced
 * while it is open.
 */
public record ExportPin(long revision, long nextRowId, long lastFileId) {}
