package org.gngtree.core.rows;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;

/**
 * Writes the same bytes as {@link RowFileWriter} for an existing index, from batches of its rows. The caller flushes and
 * closes the output. Not thread-safe.
 */
public final class RowFileAssembler {
    private final RowFileWriter writer;
    private final ShardSummary summary;
    private final long[] ids;
    private long addedRowCount;
    private long rowChecksum;

    /** Starts the file of the index with {@code summary}, whose rows have {@code ids} in index order. */
    public RowFileAssembler(
            OutputStream output, String instanceId, RowFileFormat format, ShardSummary summary, long[] ids)
            throws IOException {
        ShardShape shape = ShardShape.fromSummaries(summary.decodeSubtrees());
        this.writer = new RowFileWriter(output, instanceId, format, RowFileLayout.fromIds(shape, Arrays.stream(ids)));
        this.ids = ids;
        this.summary = summary;
    }

    /** Adds any number of the next rows in index order, with their ids. */
    public void addRows(RowBlock batch) throws IOException {
        addedRowCount += batch.getRowCount();
        rowChecksum += RowChecksum.sumRows(batch);
        writer.addRows(batch);
    }

    /**
     * Ends the file.
     *
     * @throws CorruptDataException if the added rows are not those of the summary; the output then cannot be opened
     */
    public void finishFile() throws IOException {
        if (addedRowCount != summary.getRowCount() || rowChecksum != summary.getRowChecksum()) {
            throw new CorruptDataException("got %d rows with the checksum %016x, expected %d rows with %016x"
                    .formatted(addedRowCount, rowChecksum, summary.getRowCount(), summary.getRowChecksum()));
        }
        writer.writeTrailer(Arrays.stream(ids).iterator()::nextLong);
    }
}
