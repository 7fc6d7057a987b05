package org.gngtree.api;

/**
 * An import that is neither committed nor aborted. Byte counts refer to one replica.
 *
 * @param reservedBytes the estimated size of the missing rows, which other imports cannot claim; 0 once it is idle
 * @param idleSeconds the time since its last chunk or keepalive, at most since the last leader change
 */
public record OpenImport(
        long id,
        String dataset,
        long expectedRowCount,
        long storedRowCount,
        long storedBytes,
        long reservedBytes,
        long idleSeconds,
        boolean resumable) {}
