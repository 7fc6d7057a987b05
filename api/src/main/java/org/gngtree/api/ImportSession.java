package org.gngtree.api;

import java.util.List;

/**
 * An import. Each chunk holds 1 to {@code maxChunkRowCount} rows.
 *
 * @param open false if the idempotency key belongs to an import that is already committed or aborted
 * @param unacknowledged true if the import is committed, but no client has acknowledged that
 * @param storedChunkIndexes the chunks whose rows a resumed import need not send again
 * @param chunkEndpoints the workers' base URLs. Element {@code i % size} stores chunk {@code i} while the available
 *     workers stay the same. Every other node accepts the chunk too, and forwards it.
 */
public record ImportSession(
        long id,
        int maxChunkRowCount,
        boolean open,
        boolean unacknowledged,
        List<Integer> storedChunkIndexes,
        List<String> chunkEndpoints) {
    /** The upper limit of a chunk's size for any dimension. */
    public static final int MAX_CHUNK_BYTES = 32 << 20;
}
