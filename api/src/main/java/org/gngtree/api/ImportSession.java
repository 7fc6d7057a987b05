package org.gngtree.api;

/** An open import. Each chunk holds 1 to {@code maxChunkRowCount} rows. */
public record ImportSession(long id, int maxChunkRowCount) {
    /** The upper limit of a chunk's size for any dimension. */
    public static final int MAX_CHUNK_BYTES = 32 << 20;
}
