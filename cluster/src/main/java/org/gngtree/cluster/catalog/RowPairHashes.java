package org.gngtree.cluster.catalog;

import java.io.IOException;
import java.util.Set;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.shard.ChunkFile;

/**
 * Identifies a row of a lost import by its vector and that of a neighbor, which no chunk boundary changes. One vector alone can be in
 * unrelated files. Datasets store these hashes. See journal/K1161-lost-source-with-other-chunks.md.
 */
public final class RowPairHashes {
    /** An element of the {@link DatasetEdits#lostContentHashes} that have such hashes. Only then does a commit read its rows. */
    public static final long MARKER = 0;

    private static final int BATCH_VALUE_COUNT = 1 << 16;

    private RowPairHashes() {}

    public static long hashRow(RowBlock rows, int row) {
        return Hashes.hashRow(rows.getValues(), row * rows.getDimension(), rows.getDimension());
    }

    /** Hashes the pair of different vectors that ends the run of equal ones at {@code row}, or else starts it. A chunk without one has the hash of its vector. */
    public static long hashNearestPair(ChunkFile file, int row) throws IOException {
        long rowHash = hashRow(file.readRows(row, 1, 0), 0);
        int batchRowCount = Math.ceilDiv(BATCH_VALUE_COUNT, file.getDimension());
        for (int start = row + 1; start < file.getRowCount(); start += batchRowCount) {
            RowBlock rows = file.readRows(start, Math.min(batchRowCount, file.getRowCount() - start), 0);
            for (int index = 0; index < rows.getRowCount(); index++) {
                if (hashRow(rows, index) != rowHash) {
                    return Hashes.combine(rowHash, hashRow(rows, index));
                }
            }
        }
        for (int end = row; end > 0; end -= batchRowCount) {
            int rowCount = Math.min(batchRowCount, end);
            RowBlock rows = file.readRows(end - rowCount, rowCount, 0);
            for (int index = rowCount - 1; index >= 0; index--) {
                if (hashRow(rows, index) != rowHash) {
                    return Hashes.combine(hashRow(rows, index), rowHash);
                }
            }
        }
        return rowHash;
    }

    /** Returns whether {@code hashes} has a {@link #hashNearestPair} of the consecutive rows with {@code rowHashes}. */
    public static boolean matchesRows(Set<Long> hashes, long... rowHashes) {
        for (int row = 0; row < rowHashes.length; row++) {
            if ((rowHashes[row] != MARKER && hashes.contains(rowHashes[row]))
                    || (row > 0 && hashes.contains(Hashes.combine(rowHashes[row - 1], rowHashes[row])))) {
                return true;
            }
        }
        return false;
    }
}
