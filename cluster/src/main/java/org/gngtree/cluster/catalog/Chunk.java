package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a dataset with ascending ids, which only its files list. Its first and last id always belong to a row.
 *  {@code firstId} and {@code labelBlobName} are assigned when the import commits.
 *
 * @param labelBlobName the column file, if the rows have labels or attributes
 * @param absentIdCount the number of ids between the first and the last that no row has; null for 0, and up to catalog format 5
 * @param omitsLabels true if the column file has only attributes, and otherwise null
 */
public record Chunk(
        String blobName,
        long firstId,
        int rowCount,
        @Nullable String labelBlobName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer absentIdCount,
        @Nullable Boolean omitsLabels) {
    /** Creates a chunk with consecutive ids. */
    public Chunk(String blobName, long firstId, int rowCount, @Nullable String labelBlobName) {
        this(blobName, firstId, rowCount, labelBlobName, null, null);
    }

    public boolean hasLabels() {
        return labelBlobName != null && omitsLabels == null;
    }

    public boolean hasGaps() {
        return absentIdCount != null;
    }

    @JsonIgnore
    public long getLastId() {
        return firstId + rowCount + (absentIdCount == null ? 0 : absentIdCount) - 1;
    }

    /** Returns whether {@code id} is from the first to the last id. It may lie in a gap. */
    public boolean spansId(long id) {
        return id >= firstId && id <= getLastId();
    }

    /** Returns the row checksum that the import recorded, for which ids count from the first id. */
    @JsonIgnore
    public long getContentHash() {
        return BlobNames.getContentHash(blobName);
    }

    /** Returns the names of the row file and the column file. */
    public List<String> listBlobNames() {
        return labelBlobName == null ? List.of(blobName) : List.of(blobName, labelBlobName);
    }
}
