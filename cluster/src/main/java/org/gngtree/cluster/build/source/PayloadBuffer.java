package org.gngtree.cluster.build.source;

import java.util.function.Consumer;
import org.gngtree.core.data.RowBlock;

/** The payloads of rows that are about to be streamed. Loading them can block, which the stream's unit of work must not. Not thread-safe. */
final class PayloadBuffer {
    private final RowBlock rows;
    private int nextRow;

    PayloadBuffer(long[] ids) {
        rows = new RowBlock(1, ids.length);
        System.arraycopy(ids, 0, rows.getIds(), rows.reserveRows(ids.length), ids.length);
    }

    /** Returns the rows without their values, to which the caller attaches the payloads. */
    RowBlock getRows() {
        return rows;
    }

    /** Returns a consumer that gives consecutive blocks their payloads, and passes them to {@code consumer}. */
    Consumer<RowBlock> attachBefore(Consumer<RowBlock> consumer) {
        return block -> {
            block.copyPayloads(rows, nextRow, 0, block.getRowCount());
            nextRow += block.getRowCount();
            consumer.accept(block);
        };
    }
}
