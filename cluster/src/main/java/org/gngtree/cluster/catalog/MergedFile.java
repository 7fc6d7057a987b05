package org.gngtree.cluster.catalog;

import java.util.Arrays;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportedFile;

/**
 * An imported file whose rows share a chunk with those of its neighbours.
 *
 * @param identity the file as it was imported
 * @param storedRowCount its rows that are not erased, the deleted ones included
 */
public record MergedFile(FileIdentity identity, long firstRowId, int storedRowCount) {
    /** Returns the id after that of the file's last imported row. */
    public long findEndRowId() {
        return firstRowId + identity.countRows();
    }

    /** {@code deletedIds} are the ascending ids of the deletions of the file's chunk. */
    int countLiveRows(long[] deletedIds) {
        return storedRowCount - findPosition(deletedIds, findEndRowId()) + findPosition(deletedIds, firstRowId);
    }

    /** A file without a row loses its name, and stays held. */
    MergedFile withStoredRowCount(int rowCount, boolean keepsPathDigest) {
        return new MergedFile(
                rowCount == 0 ? toEditedFile().eraseName(keepsPathDigest).identity() : identity, firstRowId, rowCount);
    }

    ImportedFile toStatus(boolean hasLabels, long[] deletedIds) {
        long rowCount = identity.countRows();
        return new ImportedFile(
                identity.id(),
                identity.name(),
                firstRowId,
                rowCount,
                hasLabels,
                false,
                identity.fingerprint(),
                rowCount - countLiveRows(deletedIds));
    }

    EditedFile toEditedFile() {
        return new EditedFile(identity, firstRowId);
    }

    private static int findPosition(long[] sortedIds, long id) {
        int position = Arrays.binarySearch(sortedIds, id);
        return position >= 0 ? position : -position - 1;
    }
}
