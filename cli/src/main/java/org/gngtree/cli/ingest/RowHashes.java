package org.gngtree.cli.ingest;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;

/** The hashes of a row, independent of its position. {@code prefix} omits the last value, inside which a partial copy can end. */
record RowHashes(long whole, long prefix) {
    static RowHashes hashValues(float[] values) {
        float[] prefix = values.clone();
        prefix[prefix.length - 1] = 0;
        return new RowHashes(hashRow(values), hashRow(prefix));
    }

    static long hashRow(float[] values) {
        return RowChecksum.sumRows(RowBlock.wrap(values.length, 0, values));
    }
}
