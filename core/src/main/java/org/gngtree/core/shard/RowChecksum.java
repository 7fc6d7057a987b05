package org.gngtree.core.shard;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;

/**
 * An order-independent checksum of (id, row) pairs. The checksums of disjoint sets add up, with wrapping, to the checksum
 * of their union. It detects lost, repeated, altered and mislabelled rows; it is not cryptographic.
 */
public final class RowChecksum {
    private RowChecksum() {}

    public static long sumRows(RowBlock rows) {
        return sumRows(rows, 0, rows.getRowCount());
    }

    /** Returns the checksum of {@code rowCount} consecutive rows. */
    static long sumRows(RowBlock rows, int firstRow, int rowCount) {
        int dimension = rows.getDimension();
        long sum = 0;
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            sum += Hashes.combine(Hashes.hashRow(rows.getValues(), row * dimension, dimension), rows.getIds()[row]);
        }
        return sum;
    }
}
