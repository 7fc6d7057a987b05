package org.gngtree.cluster.catalog;

import org.gngtree.api.FileIdentity;

/**
 * A file that an exported dataset holds or has removed, so that the restored one recognizes it too.
 *
 * @param identity the file as it was imported, before any deletion or correction
 * @param partCount the number of consecutive parts that have its remaining rows
 */
public record ExportedFile(FileIdentity identity, long firstRowId, int partCount) {}
