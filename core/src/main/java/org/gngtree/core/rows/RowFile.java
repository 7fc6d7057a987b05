package org.gngtree.core.rows;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowReader;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;

/**
 * The rows of one shard in the order of its index, without ids; see {@link RowFileWriter}. Rows are verified as they are
 * read, so damage causes a {@link CorruptDataException} and never a wrong value. Thread-safe.
 */
public final class RowFile implements RowReader, Closeable {
    private final ByteSource source;
    private final BlockLayout[] sections;
    /** The row index at which each section starts, followed by the row count. */
    private final int[] firstRows;

    private final int dimension;

    private RowFile(ByteSource source, BlockLayout[] sections, int[] firstRows) {
        this.source = source;
        this.sections = sections;
        this.firstRows = firstRows;
        this.dimension = sections[0].recordSize() / Float.BYTES;
    }

    /**
     * Opens a row file. If this fails, the caller closes {@code source}.
     *
     * @throws CorruptDataException if the file is truncated or was written for other subtrees than {@code expected}
     */
    public static RowFile open(ByteSource source, String instanceId, ShardSummary expected) throws IOException {
        SectionReader reader = new SectionReader(source, RowFileWriter.createHeader(instanceId));
        RowFile file = locateSections(source, reader, expected);
        reader.readFrame();
        reader.checkEndOfFile();
        return file;
    }

    /** Opens a row file without any check, so that its intact blocks can be read. */
    public static RowFile openDamaged(ByteSource source, String instanceId, ShardSummary expected) throws IOException {
        return locateSections(
                source, SectionReader.openDamaged(source, RowFileWriter.createHeader(instanceId)), expected);
    }

    private static RowFile locateSections(ByteSource source, SectionReader reader, ShardSummary expected)
            throws IOException {
        ShardShape shape = ShardShape.fromSummaries(expected.decodeSubtrees());
        BlockLayout[] sections = new BlockLayout[shape.sections().size()];
        int[] firstRows = new int[sections.length + 1];
        for (int index = 0; index < sections.length; index++) {
            ShardShape.Section subtree = shape.sections().get(index);
            reader.extendSalt(subtree.contentKey());
            sections[index] = reader.skipRecords(shape.dimension() * Float.BYTES, subtree.rowCount());
            firstRows[index + 1] = firstRows[index] + subtree.rowCount();
        }
        return new RowFile(source, sections, firstRows);
    }

    @Override
    public RowBlock readRows(int firstRow, long[] ids) throws IOException {
        RowBlock rows = new RowBlock(dimension, ids.length);
        visitRows(RowGroups.createRange(firstRow, ids.length), (index, values) -> rows.addRow(ids[index], values, 0));
        return rows;
    }

    /** Returns {@link Query#measureRow} for each row of {@code request}. */
    public double[] measureRows(RowRequest request) throws IOException {
        Query query = request.query();
        double[] measurements = new double[request.rowIndexes().length];
        visitRows(request.rowIndexes(), (index, values) -> measurements[index] = query.measureRow(values, 0));
        return measurements;
    }

    /** Passes the rows at the ascending {@code rowIndexes} to {@code visitor}. Rows that are close share one read. */
    public void visitRows(int[] rowIndexes, RowVisitor visitor) throws IOException {
        List<SectionRecords> parts = splitBySection(rowIndexes);
        for (SectionRecords part : parts) {
            RecordReader.prefetchRows(source, part.section, part.records);
        }
        RecordReader reader = new RecordReader();
        for (SectionRecords part : parts) {
            reader.visitRows(
                    source,
                    part.section,
                    part.records,
                    (values, index) -> visitor.visitRow(part.firstIndex + index, values));
        }
    }

    private List<SectionRecords> splitBySection(int[] rowIndexes) {
        List<SectionRecords> parts = new ArrayList<>();
        for (int end = 0; end < rowIndexes.length; ) {
            int start = end;
            int section = findSection(rowIndexes[start]);
            while (end < rowIndexes.length && rowIndexes[end] < firstRows[section + 1]) {
                end++;
            }
            int[] records = new int[end - start];
            Arrays.setAll(records, index -> rowIndexes[start + index] - firstRows[section]);
            parts.add(new SectionRecords(sections[section], start, records));
        }
        return parts;
    }

    /** Reads all rows, and throws {@link CorruptDataException} if one fails its checksum. */
    public void checkRows() throws IOException {
        RecordReader reader = new RecordReader();
        for (BlockLayout section : sections) {
            reader.visitRows(source, section, RowGroups.createRange(0, section.recordCount()), (_, _) -> {});
        }
    }

    private int findSection(int row) {
        int position = Arrays.binarySearch(firstRows, Objects.checkIndex(row, firstRows[sections.length]));
        return position >= 0 ? position : -position - 2;
    }

    /** Closes the source. */
    @Override
    public void close() throws IOException {
        source.close();
    }

    /** Receives the rows of {@link #visitRows}. */
    @FunctionalInterface
    public interface RowVisitor {
        /** Receives the row at {@code rowIndexes[index]}. The next call overwrites {@code values}. */
        void visitRow(int index, float[] values);
    }

    /** The requested rows of one section, of which the first has {@code firstIndex} in the request. */
    private record SectionRecords(BlockLayout section, int firstIndex, int[] records) {}
}
