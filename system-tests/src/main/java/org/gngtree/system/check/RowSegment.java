package org.gngtree.system.check;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.system.history.RowBatch;

/** The rows of one append, which form one file and have consecutive ids from {@code firstId}. */
public record RowSegment(long fileId, long firstId, RowBatch rows) {
    boolean containsRow(long id) {
        return id >= firstId && id < getEndId();
    }

    long getEndId() {
        return firstId + rows.rowCount();
    }

    /** Returns a stream that regenerates the rows block by block, and can be made parallel. */
    Stream<RowBlock> streamBlocks(int dimension, int maxBlockRowCount) {
        RowGenerator generator = rows.createGenerator(dimension);
        return LongStream.range(0, Math.ceilDiv(rows.rowCount(), maxBlockRowCount))
                .mapToObj(blockIndex -> {
                    long offset = blockIndex * maxBlockRowCount;
                    int rowCount = (int) Math.min(maxBlockRowCount, rows.rowCount() - offset);
                    float[] values = new float[rowCount * dimension];
                    generator.generateRows(rows.firstRow() + offset, rowCount, values);
                    return RowBlock.wrap(dimension, firstId + offset, values);
                });
    }
}
