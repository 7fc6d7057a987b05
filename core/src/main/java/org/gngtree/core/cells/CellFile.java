package org.gngtree.core.cells;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;

/**
 * One byte per value of a shard, along the input axes and column by column, so that a box reads only its most selective axes. The codes
 * of the index are rotated, and would have to be decoded. See {@link CellFileWriter} and journal/box-cells.md. Every read is
 * checksummed. Thread-safe.
 */
public final class CellFile implements Closeable {
    private final ByteSource source;
    private final List<CellGroup> groups;
    private final int[] firstRows;

    private CellFile(ByteSource source, List<CellGroup> groups) {
        this.source = source;
        this.groups = groups;
        firstRows = groups.stream().mapToInt(CellGroup::firstRow).toArray();
    }

    /**
     * Opens a cell file. If this fails, the caller closes {@code source}.
     *
     * @throws CorruptDataException if the file is truncated or was written for other subtrees than {@code expected}
     */
    public static CellFile open(ByteSource source, String instanceId, ShardSummary expected) throws IOException {
        SectionReader reader = new SectionReader(source, CellFileWriter.createHeader(instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        boolean isExact = shape.get() == 1;
        ShardShape shard = ShardShape.fromSummaries(expected.decodeSubtrees());
        reader.extendSalt(CellFileWriter.computeContentKey(shard, isExact));
        List<CellGroup> groups = new ArrayList<>();
        ByteSource columns = source.mapContents();
        int firstRow = 0;
        for (int rowCount : CellFileWriter.divideRows(shard.sections(), dimension)) {
            CellGrid grid = CellGrid.fromBytes(reader.readFrame(), dimension);
            BlockLayout firstColumn = reader.skipRecords(Long.SIZE, Math.ceilDiv(rowCount, Long.SIZE));
            reader.skipBytes(
                    (firstColumn.getEndPosition() - firstColumn.position()) * (isExact ? dimension - 1 : dimension));
            groups.add(new CellGroup(columns, firstRow, firstRow + rowCount, grid, firstColumn, isExact));
            firstRow += rowCount;
        }
        reader.checkEndOfFile();
        return new CellFile(source, groups);
    }

    /** Narrows the rows of {@code filter}, which must have some. */
    public void filterRows(BoxFilter filter) throws IOException {
        try {
            filterGroups(filter);
        } catch (InternalError error) {
            throw new IOException("a mapped page of the cell file is truncated or unreadable", error);
        }
    }

    private void filterGroups(BoxFilter filter) throws IOException {
        int position = Arrays.binarySearch(firstRows, filter.getFirstRow());
        for (int index = position >= 0 ? position : -position - 2;
                index < firstRows.length && firstRows[index] < filter.getEndRow();
                index++) {
            filter.filterGroup(groups.get(index));
        }
    }

    /** Like {@link #filterRows}, but returns false if the file is unreadable, for callers that then scan the codes. */
    public boolean tryFilterRows(BoxFilter filter) {
        try {
            filterRows(filter);
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Reads all cells, and throws {@link CorruptDataException} if one fails its checksum. */
    public void checkCells() throws IOException {
        RecordReader reader = new RecordReader();
        for (CellGroup group : groups) {
            int columnCount = group.grid().origins().length + (group.isExact() ? 0 : 1);
            for (int index = 0; index < columnCount; index++) {
                BlockLayout column = group.getColumn(index);
                // A read of the mapping would report a truncation as an InternalError.
                reader.loadRecords(source, column, 0, column.recordCount());
                for (int record = 0; record < column.recordCount(); record += column.getBlockRecordCount()) {
                    reader.locateRecord(record);
                }
            }
        }
    }

    /** Closes the source. */
    @Override
    public void close() throws IOException {
        source.close();
    }
}
