package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a dataset with ascending ids, which only its files list. Its first and last id always belong to a row.
 *  {@code firstId} and {@code labelBlobName} are assigned when the import commits.
 *
 * @param labelBlobName the column file, if the rows have labels or attributes
 * @param absentIdCount the number of ids between the first and the last that no row has; null for 0, and up to catalog format 5
 * @param omitsLabels true if the column file has only attributes, and otherwise null
 * @param deletions those whose rows the files still hold, in revision order. The other rows are <i>live</i>
 * @param corrections those that are not folded into the column file yet, in revision order
 */
public record Chunk(
        String blobName,
        long firstId,
        int rowCount,
        @Nullable String labelBlobName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer absentIdCount,
        @Nullable Boolean omitsLabels,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ChunkDeletion> deletions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ChunkCorrection> corrections) {
    public Chunk {
        deletions = Objects.requireNonNullElse(deletions, List.of());
        corrections = Objects.requireNonNullElse(corrections, List.of());
    }

    /** Creates a chunk without corrections. */
    public Chunk(
            String blobName,
            long firstId,
            int rowCount,
            @Nullable String labelBlobName,
            @Nullable Integer absentIdCount,
            @Nullable Boolean omitsLabels,
            List<ChunkDeletion> deletions) {
        this(blobName, firstId, rowCount, labelBlobName, absentIdCount, omitsLabels, deletions, List.of());
    }

    /** Creates a chunk with consecutive ids. */
    public Chunk(String blobName, long firstId, int rowCount, @Nullable String labelBlobName) {
        this(blobName, firstId, rowCount, labelBlobName, null, null, List.of());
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

    /** Returns the revision up to which the column file has all corrections, or 0 if it has none. */
    public long findFoldedRevision() {
        return BlobNames.getFoldedRevision(blobName);
    }

    /** Returns the names of the row file and the column file. */
    public List<String> listBlobNames() {
        return labelBlobName == null ? List.of(blobName) : List.of(blobName, labelBlobName);
    }

    public int countLiveRows() {
        int liveCount = rowCount;
        for (ChunkDeletion deletion : deletions) {
            liveCount -= deletion.rowCount();
        }
        return liveCount;
    }

    /** Returns the part of {@link #getContentHash} that the live rows contribute. */
    public long computeLiveContentHash() {
        return getContentHash()
                - deletions.stream().mapToLong(ChunkDeletion::contentHash).sum();
    }

    public long findFirstLiveId() {
        return deletions.isEmpty() ? firstId : deletions.getLast().firstLiveId();
    }

    public long findLastLiveId() {
        return deletions.isEmpty() ? getLastId() : deletions.getLast().lastLiveId();
    }

    public boolean hasEdits() {
        return !deletions.isEmpty() || !corrections.isEmpty();
    }

    /** Returns whether a row can have a label or an attribute. */
    public boolean hasValues() {
        return labelBlobName != null || !corrections.isEmpty();
    }

    /** Returns the revisions of the deletions and the corrections. */
    public LongStream streamEditRevisions() {
        return LongStream.concat(
                deletions.stream().mapToLong(ChunkDeletion::revision),
                corrections.stream().mapToLong(ChunkCorrection::revision));
    }

    /** Returns this chunk without the edits after {@code revision}. */
    public Chunk selectRevision(long revision) {
        return hasEdits()
                ? withEdits(
                        deletions.stream()
                                .filter(deletion -> deletion.revision() <= revision)
                                .toList(),
                        corrections.stream()
                                .filter(correction -> correction.revision() <= revision)
                                .toList())
                : this;
    }

    public Chunk withEdits(List<ChunkDeletion> newDeletions, List<ChunkCorrection> newCorrections) {
        return new Chunk(
                blobName, firstId, rowCount, labelBlobName, absentIdCount, omitsLabels, newDeletions, newCorrections);
    }
}
