package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * A file that an exported dataset holds or has removed, so that the restored one recognizes it too.
 *
 * @param identity the file as it was imported, before any deletion or correction
 * @param partCount the number of consecutive parts that have its remaining rows
 * @param mergedRowCount its remaining rows, if it shares a part with its neighbours. Only the first of those counts that part
 * @param state see {@link DatasetEdits#recordedStates}
 */
public record ExportedFile(
        FileIdentity identity,
        long firstRowId,
        int partCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer mergedRowCount,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable FileState state) {
    ExportedFile(FileIdentity identity, long firstRowId, int partCount) {
        this(identity, firstRowId, partCount, null, null);
    }

    ExportedFile withState(@Nullable FileState newState) {
        return new ExportedFile(identity, firstRowId, partCount, mergedRowCount, newState);
    }
}
