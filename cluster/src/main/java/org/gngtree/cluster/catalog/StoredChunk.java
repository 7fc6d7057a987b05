package org.gngtree.cluster.catalog;

import org.jspecify.annotations.Nullable;

/** The rows or the labels of a chunk, durable on all their replicas. Only rows carry a {@code fileName}. */
public record StoredChunk(
        int index, int rowCount, Blob blob, @Nullable String fileName) {

    public StoredChunk(int index, int rowCount, Blob blob) {
        this(index, rowCount, blob, null);
    }

    public StoredChunk withFileName(@Nullable String newFileName) {
        return new StoredChunk(index, rowCount, blob, newFileName);
    }
}
