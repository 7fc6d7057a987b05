package org.gngtree.cluster.rows;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.storage.BlobStore;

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
    public static void checkRowPresent(float[] values, String chunkName, int rowIndex) {
        if (Float.isNaN(values[0])) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "row " + rowIndex + " of " + chunkName + " is lost");
        }
    }
}
