package org.gngtree.core.rows;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.SubtreeSummary;

/**
 * Writes the same bytes as {@link RowFileWriter} for an existing index, from batches of its rows. The caller flushes and
 * closes the output. Not thread-safe.
 */
public final class RowFileAssembler {
    private final RowFileWriter writer;
    private final ShardSummary summary;
    private final Iterator<SubtreeSummary> subtrees;
    private final int blockRowCount;
    /** The added rows that do not fill a block yet. */
    private RowBlock pendingRows;
    /** The rows of the current subtree that are not written yet. */
    private int remainingRowCount;

    private long addedRowCount;
    private long rowChecksum;

    public RowFileAssembler(OutputStream output, String instanceId, ShardSummary summary) throws IOException {
        this.writer = new RowFileWriter(output, instanceId);
        this.summary = summary;
        this.subtrees = summary.decodeSubtrees().iterator();
        int recordSize = RowFileWriter.getRecordSize(startNextSubtree());
        this.blockRowCount = new BlockLayout(0, recordSize, 0, 0).getBlockRecordCount();
        this.pendingRows = new RowBlock(recordSize / Float.BYTES, 0);
    }

    /** Adds any number of the next rows in index order, with their ids. */
    public void addRows(RowBlock batch) throws IOException {
        addedRowCount += batch.getRowCount();
        rowChecksum += RowChecksum.sumRows(batch);
        RowBlock rows = pendingRows;
        rows.addRows(batch);
        int row = 0;
        for (int count = countWritableRows(rows.getRowCount());
                count > 0;
                count = countWritableRows(rows.getRowCount() - row)) {
            int firstRow = row;
            writer.writeRows(rows, count, record -> firstRow + record);
            row += count;
            remainingRowCount -= count;
            if (remainingRowCount == 0 && subtrees.hasNext()) {
                startNextSubtree();
            }
        }
        pendingRows = new RowBlock(rows.getDimension(), 0);
        for (; row < rows.getRowCount(); row++) {
            pendingRows.addRow(rows, row);
        }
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

    private SubtreeSummary startNextSubtree() {
        SubtreeSummary subtree = subtrees.next();
        writer.startSubtree(subtree.hash());
        remainingRowCount = subtree.rowCount();
        return subtree;
    }

    /** Only the last block of a subtree may be partial. */
    private int countWritableRows(int availableRowCount) {
        return availableRowCount >= remainingRowCount
                ? remainingRowCount
                : availableRowCount - availableRowCount % blockRowCount;
    }
}
