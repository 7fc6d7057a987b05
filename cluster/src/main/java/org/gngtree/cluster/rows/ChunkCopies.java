package org.gngtree.cluster.rows;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.shard.ChunkFile;

/** The rules by which a worker reads single rows from a chunk, or from the partial file that holds its surviving rows. */
public final class ChunkCopies {
    private ChunkCopies() {}

    /** Returns the name of the local file that holds the rows of {@code chunkName}. */
    public static String selectFileName(Catalog catalog, BlobStore store, String chunkName) {
        return store.isIntact(chunkName)
                ? chunkName
                : PartialChunks.findBlob(catalog, chunkName).map(Blob::name).orElse(chunkName);
    }

    /** Throws if {@code values} is the placeholder with which a partial file marks a missing row. */
    public static void checkRowPresent(float[] values, String chunkName, int offset) {
        if (Float.isNaN(values[0])) {
            throw createLostError(chunkName, offset);
        }
    }

    /** Returns the index of an existing row. The partial file of a chunk with id gaps omits the missing rows. */
    public static int requireRow(ChunkFile file, String chunkName, int offset) {
        int row = file.getIds().findRow(offset);
        if (row < 0) {
            throw createLostError(chunkName, offset);
        }
        return row;
    }

    private static ApiException createLostError(String chunkName, int offset) {
        return new ApiException(ErrorCode.UNAVAILABLE, "row " + offset + " of " + chunkName + " is lost");
    }
}
