package org.gngtree.system.check;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.formats.RowGenerator;
import org.gngtree.system.history.RowBatch;

/** Regenerates the rows of consecutive batches, so that the checker's memory does not depend on their number. */
public record DatasetRows(int dimension, List<RowBatch> batches) implements RowSource {
    /** Returns the first {@code rowCount} rows, if a batch ends there. */
    Optional<DatasetRows> findPrefix(long rowCount) {
        long endRow = 0;
        for (int index = 0; index < batches.size(); index++) {
            endRow += batches.get(index).rowCount();
            if (endRow == rowCount) {
                return Optional.of(new DatasetRows(dimension, batches.subList(0, index + 1)));
            }
        }
        return Optional.empty();
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public long getRowCount() {
        return batches.stream().mapToLong(RowBatch::rowCount).sum();
    }

    /** Every batch ends with a block. */
    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        long firstId = 0;
        for (RowBatch batch : batches) {
            RowGenerator generator = batch.createGenerator(dimension);
            for (long offset = 0; offset < batch.rowCount(); offset += maxBlockRowCount) {
                int rowCount = (int) Math.min(maxBlockRowCount, batch.rowCount() - offset);
                float[] values = new float[rowCount * dimension];
                generator.generateRows(batch.firstRow() + offset, rowCount, values);
                consumer.acceptBlock(RowBlock.wrap(dimension, firstId + offset, values));
            }
            firstId += batch.rowCount();
        }
    }
}
