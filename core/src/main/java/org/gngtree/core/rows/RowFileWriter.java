package org.gngtree.core.rows;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.LongBuffer;
import java.util.Iterator;
import java.util.function.LongSupplier;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardShape;

/**
 * Writes a {@link RowFile}: the header, one section of float32 records per subtree, and an empty frame.
 * {@link RowFileFormat#WITH_IDS} adds a {@link RowFileLayout} before the rows and a section of ids after them. Each subtree's hash
 * extends the salt of all later checksums, so the checksum of the last frame identifies the content of the whole file. The
 * caller flushes and closes the output.
 */
public final class RowFileWriter {
    private final RowFileFormat format;
    private final RowFileLayout layout;
    private final SectionWriter writer;
    private final Iterator<ShardShape.Section> sections;
    private final int blockRowCount;

    /** The added rows that do not fill a block yet. */
    private final RowBlock pendingRows;

    /** The rows of the current subtree that are not written yet. */
    private int remainingRowCount;

    /** Writes the header. The caller then adds the shard's rows in order, and writes the trailer. */
    RowFileWriter(OutputStream output, String instanceId, RowFileFormat format, RowFileLayout layout)
            throws IOException {
        this.format = format;
        this.layout = layout;
        writer = new SectionWriter(output, format.createHeader(instanceId));
        if (format == RowFileFormat.WITH_IDS) {
            writer.writeFrame(layout.toBytes());
        }
        ShardShape shape = layout.shape();
        sections = shape.sections().iterator();
        blockRowCount = new BlockLayout(0, shape.dimension() * Float.BYTES, 0, 0).getBlockRecordCount();
        pendingRows = new RowBlock(shape.dimension(), blockRowCount);
    }

    /** Returns an upper bound of the size of the records in any format, which counts eight bytes per id. */
    public static long estimateFileSize(long rowCount, int dimension) {
        return BlockLayout.computeSectionSize(dimension * Float.BYTES, rowCount)
                + BlockLayout.computeSectionSize(Long.BYTES, rowCount);
    }

    /** Starts a file, which is complete once the returned sink has received all rows of {@code content} in index order. */
    public static RowSink createSink(OutputStream output, String instanceId, RowFileFormat format, ShardContent content)
            throws IOException {
        RowFileLayout layout = RowFileLayout.fromContent(content);
        RowFileWriter file = new RowFileWriter(output, instanceId, format, layout);
        boolean hasIds = format == RowFileFormat.WITH_IDS;
        LongBuffer ids =
                LongBuffer.allocate(hasIds ? Math.toIntExact(layout.shape().getRowCount()) : 0);
        return rows -> {
            file.addRows(rows);
            ids.put(rows.getIds(), 0, hasIds ? rows.getRowCount() : 0);
            if (file.remainingRowCount == 0 && !file.sections.hasNext()) {
                file.writeTrailer(ids.flip()::get);
            }
        };
    }

    /** Adds any number of the next rows. Rows beyond the last subtree are ignored. */
    void addRows(RowBlock rows) throws IOException {
        for (int row = 0; row < rows.getRowCount() && (remainingRowCount > 0 || sections.hasNext()); ) {
            if (remainingRowCount == 0) {
                ShardShape.Section section = sections.next();
                writer.extendSalt(section.contentKey());
                remainingRowCount = section.rowCount();
            }
            int writtenCount = pendingRows.getRowCount() == 0 ? writeBlocks(rows, row) : 0;
            row += writtenCount;
            if (writtenCount == 0) {
                addPendingRow(rows, row++);
            }
        }
    }

    /** Ends the file. {@code ids} supplies the id of each row in index order, so that the writer need not buffer them. */
    void writeTrailer(LongSupplier ids) throws IOException {
        if (format == RowFileFormat.WITH_IDS) {
            writer.writeRecords(
                    layout.getIdSize(),
                    Math.toIntExact(layout.shape().getRowCount()),
                    (_, bytes, offset) -> Buffers.LONGS.set(bytes, offset, ids.getAsLong() - layout.minId()));
        }
        writer.writeFrame(new byte[0]);
    }

    private void addPendingRow(RowBlock rows, int row) throws IOException {
        pendingRows.addRow(rows, row);
        if (writeBlocks(pendingRows, 0) > 0) {
            pendingRows.clear();
        }
    }

    /** Writes the rows from {@code firstRow} on that fill blocks or end the subtree, and returns their number. */
    private int writeBlocks(RowBlock rows, int firstRow) throws IOException {
        int availableCount = rows.getRowCount() - firstRow;
        int rowCount = availableCount >= remainingRowCount
                ? remainingRowCount
                : availableCount - availableCount % blockRowCount;
        float[] values = rows.getValues();
        int dimension = rows.getDimension();
        writer.writeBlocks(
                dimension * Float.BYTES,
                rowCount,
                (record, count, bytes, offset) -> FloatCodec.encodeFloats(
                        values, (firstRow + record) * dimension, bytes, offset, count * dimension));
        remainingRowCount -= rowCount;
        return rowCount;
    }
}
