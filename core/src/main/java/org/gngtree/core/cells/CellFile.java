package org.gngtree.core.cells;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.ShardSummary;

/**
 * One byte per value of a shard, along the input axes and column by column, so that a box reads only its most selective axes. The codes
 * of the index are rotated, and would have to be decoded. See {@link CellFileWriter} and journal/box-cells.md. Every read is
 * checksummed. Thread-safe.
 */
public final class CellFile implements Closeable {
    private final ByteSource source;
    private final List<CellGroup> groups;
    private final int groupRowCount;

    private CellFile(ByteSource source, List<CellGroup> groups, int groupRowCount) {
        this.source = source;
        this.groups = groups;
        this.groupRowCount = groupRowCount;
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
        reader.extendSalt(CellFileWriter.computeContentKey(expected.decodeSubtrees(), isExact));
        int groupRowCount = CellFileWriter.getGroupRowCount(dimension);
        List<CellGroup> groups = new ArrayList<>();
        for (int firstRow = 0; firstRow < expected.getRowCount(); firstRow += groupRowCount) {
            int rowCount = (int) Math.min(groupRowCount, expected.getRowCount() - firstRow);
            CellGrid grid = CellGrid.fromBytes(reader.readFrame());
            BlockLayout firstColumn = reader.skipRecords(Long.SIZE, Math.ceilDiv(rowCount, Long.SIZE));
            reader.skipBytes(
                    (firstColumn.getEndPosition() - firstColumn.position()) * (isExact ? dimension - 1 : dimension));
            groups.add(new CellGroup(source, firstRow, grid, firstColumn, isExact));
        }
        reader.checkEndOfFile();
        return new CellFile(source, groups, groupRowCount);
    }

    /** Narrows the rows of {@code filter}, which must have some. */
    public void filterRows(BoxFilter filter) throws IOException {
        filter.rankAxes();
        for (CellGroup group :
                groups.subList(filter.getFirstRow() / groupRowCount, Math.ceilDiv(filter.getEndRow(), groupRowCount))) {
            filter.filterGroup(group);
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

    /** Closes the source. */
    @Override
    public void close() throws IOException {
        source.close();
    }
}
