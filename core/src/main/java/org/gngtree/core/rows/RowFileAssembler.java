package org.gngtree.core.rows;

import java.io.IOException;
import java.io.OutputStream;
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
    private long addedRowCount;
    private long rowChecksum;

    public RowFileAssembler(OutputStream output, String instanceId, ShardSummary summary) throws IOException {
        this.writer = new RowFileWriter(output, instanceId, ShardShape.fromSummaries(summary.decodeSubtrees()));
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
        writer.writeTrailer();
    }
}
