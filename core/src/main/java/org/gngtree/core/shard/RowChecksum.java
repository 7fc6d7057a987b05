package org.gngtree.core.shard;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;

/**
 * An order-independent checksum of (id, row) pairs. The checksums of disjoint sets add up, with wrapping, to the checksum
 * of their union. It detects lost, repeated, altered and misnumbered rows; it is not cryptographic.
 */
public final class RowChecksum {
    private RowChecksum() {}

    public static long sumRows(RowBlock rows) {
        return Hashes.sumRows(rows, 0, rows.getRowCount());
    }
}
