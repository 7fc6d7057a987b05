package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a dataset. {@code firstId} and {@code labelBlobName} are assigned when the import commits.
 *
 * @param labelBlobName the file with one label per row, if the rows have labels
 */
public record Chunk(
        String blobName,
        long firstId,
        int rowCount,
        @Nullable String labelBlobName) {
    /** Returns the row checksum that the import recorded, for which the rows are numbered from 0. */
    @JsonIgnore
    public long getContentHash() {
        return BlobNames.getContentHash(blobName);
    }

    /** Returns the names of the row file and the label file. */
    public List<String> listBlobNames() {
        return labelBlobName == null ? List.of(blobName) : List.of(blobName, labelBlobName);
    }
}
