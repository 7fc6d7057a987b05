package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * The rows or the column file of a chunk, durable on all their replicas. Only rows carry a {@code fileName}.
 *
 * @param digest the {@link SequenceDigest} of the contents, if they come from a file whose identity the commit checks
 * @param absentIdCount see {@link Chunk}, also for {@code omitsLabels}
 */
public record StoredChunk(
        int index,
        int rowCount,
        Blob blob,
        @Nullable String fileName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String digest,
        @Nullable Integer absentIdCount,
        @Nullable Boolean omitsLabels,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable SourceRevision sourceRevision) {
    /** Creates a chunk without a source revision. */
    public StoredChunk(
            int index,
            int rowCount,
            Blob blob,
            @Nullable String fileName,
            @Nullable String digest,
            @Nullable Integer absentIdCount,
            @Nullable Boolean omitsLabels) {
        this(index, rowCount, blob, fileName, digest, absentIdCount, omitsLabels, null);
    }

    public StoredChunk(int index, int rowCount, Blob blob) {
        this(index, rowCount, blob, null, null, null, null);
    }

    public StoredChunk withFileName(@Nullable String newFileName) {
        return new StoredChunk(index, rowCount, blob, newFileName, digest, absentIdCount, omitsLabels, sourceRevision);
    }

    public StoredChunk withDigest(@Nullable String newDigest) {
        return new StoredChunk(index, rowCount, blob, fileName, newDigest, absentIdCount, omitsLabels, sourceRevision);
    }

    public StoredChunk withSourceRevision(@Nullable SourceRevision newRevision) {
        return new StoredChunk(index, rowCount, blob, fileName, digest, absentIdCount, omitsLabels, newRevision);
    }
}
