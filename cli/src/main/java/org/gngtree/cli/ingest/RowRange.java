package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;

/** Consecutive rows of a file. {@code labels} is empty if the file has none. */
record RowRange(long firstRow, int dimension, float[] values, List<String> labels) {
    static RowRange readRows(VectorFile.RowCursor cursor, long firstRow, int rowCount, int dimension)
            throws IOException {
        float[] values = new float[rowCount * dimension];
        return new RowRange(firstRow, dimension, values, cursor.readRows(firstRow, rowCount, values, 0));
    }

    /** Returns a copy of the row at {@code index}. */
    float[] copyRow(int index) {
        return Arrays.copyOfRange(values, index * dimension, (index + 1) * dimension);
    }

    /** Returns the checksum of the rows from index {@code start} to before {@code end}, with their numbers in the file as ids. */
    long sumRows(int start, int end) {
        return RowChecksum.sumRows(RowBlock.wrap(
                dimension, firstRow + start, Arrays.copyOfRange(values, start * dimension, end * dimension)));
    }
}
