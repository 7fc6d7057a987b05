package org.gngtree.cluster.catalog;

/**
 * The rows that one {@link Edit} has deleted from one chunk. Their ids are in the edit file.
 *
 * @param contentHash their part of {@link Chunk#getContentHash}
 * @param firstLiveId the lowest id that remains in the chunk afterwards; it exceeds {@code lastLiveId} if none does
 */
public record ChunkDeletion(
        long revision, String editFileName, int rowCount, long contentHash, long firstLiveId, long lastLiveId) {}
