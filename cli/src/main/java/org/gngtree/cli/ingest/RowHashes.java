package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;

/** The hashes of a row, independent of its position. {@code prefix} omits the last value, inside which a partial copy can end. */
record RowHashes(long whole, long prefix) {
    static final int BATCH_ROW_COUNT = 1024;

    static RowHashes hashValues(float[] values) {
        float[] prefix = values.clone();
        prefix[prefix.length - 1] = 0;
        return new RowHashes(hashRow(values), hashRow(prefix));
    }

    static long hashRow(float[] values) {
        return RowChecksum.sumRows(RowBlock.wrap(values.length, 0, values));
    }

    /** Returns the hashes of the first {@code rowCount} of {@code rows}. */
    static long[] hashRows(RowRange rows, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToLong(row -> hashRow(rows.copyRow(row)))
                .toArray();
    }

    /** Passes the hashes and the first row number of each batch to {@code consumer}. The last batch includes the remainder. */
    static void scanFile(VectorFile file, long rowCount, ObjLongConsumer<long[]> consumer) throws IOException {
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (long firstRow = 0; firstRow < rowCount; ) {
                int batchRowCount =
                        rowCount - firstRow < 2 * BATCH_ROW_COUNT ? (int) (rowCount - firstRow) : BATCH_ROW_COUNT;
                consumer.accept(
                        hashRows(RowRange.readRows(cursor, firstRow, batchRowCount, file.dimension()), batchRowCount),
                        firstRow);
                firstRow += batchRowCount;
            }
        }
    }
}
