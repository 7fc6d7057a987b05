package org.gngtree.api;

import java.util.List;

/**
 * An import. Each chunk holds 1 to {@code maxChunkRowCount} rows.
 *
 * @param open false if the idempotency key belongs to an import that is already committed or aborted
 * @param storedChunkIndexes the chunks whose rows a resumed import need not send again
 * @param chunkEndpoints the workers' base URLs. Element {@link #selectWorkerIndex} stores a chunk while the available
 *     workers stay the same. Every other node accepts the chunk too, and forwards it.
 */
public record ImportSession(
        long id, int maxChunkRowCount, boolean open, List<Integer> storedChunkIndexes, List<String> chunkEndpoints) {

    /** The upper limit of a chunk's size for any dimension. */
    public static final int MAX_CHUNK_BYTES = 32 << 20;

    /** 2^32 divided by the golden ratio, whose multiples spread evenly modulo 2^32. */
    private static final int GOLDEN_MULTIPLIER = 0x9E3779B9;

    /**
     * Returns which of {@code workerCount} workers stores a chunk. Each round of {@code workerCount} consecutive chunks gives
     * every worker one. Rounds start at different workers, so that uploads of regularly spaced indexes do not meet at one.
     */
    public static int selectWorkerIndex(int chunkIndex, int workerCount) {
        long roundHash = Integer.toUnsignedLong(chunkIndex / workerCount * GOLDEN_MULTIPLIER);
        return Math.floorMod(chunkIndex + ((roundHash * workerCount) >>> Integer.SIZE), workerCount);
    }
}
