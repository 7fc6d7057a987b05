package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The rows or the labels of a chunk, durable on all their replicas. Only rows carry a {@code fileName}.
 *
 * @param digest the {@link SequenceDigest} of the contents, if they come from a file whose identity the commit checks
 */
public record StoredChunk(
        int index,
        int rowCount,
        Blob blob,
        @Nullable String fileName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String digest) {
    public StoredChunk(int index, int rowCount, Blob blob) {
        this(index, rowCount, blob, null, null);
    }

    public StoredChunk withFileName(@Nullable String newFileName) {
        return new StoredChunk(index, rowCount, blob, newFileName, digest);
    }

    public StoredChunk withDigest(@Nullable String newDigest) {
        return new StoredChunk(index, rowCount, blob, fileName, newDigest);
    }
}
