package org.gngtree.system.check;

import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.Filter;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.system.history.RowBatch;
import org.jspecify.annotations.Nullable;

/** The rows of one append, which form one file and have consecutive ids from {@code firstId}. */
public record RowSegment(long fileId, long firstId, RowBatch rows) {
    boolean containsRow(long id) {
        return id >= firstId && id < getEndId();
    }

    /** Returns the test of whether the row with an id of this segment passes {@code filter}. */
    LongPredicate createRowTest(@Nullable Filter filter) {
        if (filter == null || !rows.labelled()) {
            boolean passes = filter == null || ReferenceFilter.acceptsRow(filter.json(), _ -> null);
            return _ -> passes;
        }
        return id -> ReferenceFilter.acceptsRow(filter.json(), column -> rows.findValue(column, id - firstId));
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
