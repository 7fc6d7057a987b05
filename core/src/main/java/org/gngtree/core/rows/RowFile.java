package org.gngtree.core.rows;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
import org.gngtree.core.shard.IdColumn;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard in the order of its index; see {@link RowFileWriter}. Rows are verified as they are
 * read, so damage causes a {@link CorruptDataException} and never a wrong value. Thread-safe.
 */
public final class RowFile implements RowReader, Closeable {
    /** Reading this much takes about as long as another request to the device. */
    private static final int MAX_STREAMED_GAP_SIZE = 128 << 10;

    /** A mapping saves two system calls per row, but needs page faults and a check of each mebibyte. See journal/batch-scan.md. */
    private static final long MAX_MAPPED_BYTES_PER_ROW = 512 << 10;

    private static final int MIN_MAPPED_ROW_COUNT = 32;

    private final ByteSource source;
    private volatile @Nullable ByteSource mapping;

    private final BlockLayout[] sections;
    /** The row index at which each section starts, followed by the row count. */
    private final int[] firstRows;

    private final int dimension;

    /** Null if the file has no ids, or was opened as damaged. */
    private final @Nullable BlockLayout idSection;

    private final long minId;

    private RowFile(ByteSource source, BlockLayout[] sections, @Nullable BlockLayout idSection, long minId) {
        this.minId = minId;
        this.source = source;
        this.sections = sections;
        this.idSection = idSection;
        this.firstRows = new int[sections.length + 1];
        for (int index = 0; index < sections.length; index++) {
            firstRows[index + 1] = firstRows[index] + sections[index].recordCount();
        }
        this.dimension = sections[0].recordSize() / Float.BYTES;
    }

    /**
     * Opens a row file. If this fails, the caller closes {@code source}.
     *
     * @throws CorruptDataException if the file is truncated or was written for other subtrees than {@code expected}
     */
    public static RowFile open(ByteSource source, String instanceId, ShardSummary expected) throws IOException {
        RowFileFormat format = RowFileFormat.readFormat(source);
        SectionReader reader = new SectionReader(source, format.createHeader(instanceId));
        RowFileLayout layout = format == RowFileFormat.WITH_IDS ? RowFileLayout.fromBytes(reader.readFrame()) : null;
        BlockLayout[] sections = skipRowSections(reader, ShardShape.fromSummaries(expected.decodeSubtrees()));
        RowFile file = layout == null
                ? new RowFile(source, sections, null, 0)
                : new RowFile(source, sections, layout.skipIdSection(reader), layout.minId());
        reader.readFrame();
        reader.checkEndOfFile();
        return file;
    }

    /**
     * Opens a row file without any check, so that its intact blocks of rows can be read.
     *
     * @param expectedFormat applies if the header is damaged
     */
    public static RowFile openDamaged(
            ByteSource source, String instanceId, ShardShape shape, RowFileFormat expectedFormat) throws IOException {
        RowFileFormat format;
        try {
            format = RowFileFormat.readFormat(source);
        } catch (CorruptDataException error) {
            format = expectedFormat;
        }
        SectionReader reader = SectionReader.openDamaged(source, format.createHeader(instanceId));
        if (format == RowFileFormat.WITH_IDS) {
            reader.skipFrame(RowFileLayout.computeEncodedSize(shape));
        }
        return new RowFile(source, skipRowSections(reader, shape), null, 0);
    }

    /** Returns this file on another {@code newSource}, without a read. Each block's checksum still reveals other contents. */
    public RowFile withSource(ByteSource newSource) {
        return new RowFile(newSource, sections, idSection, minId);
    }

    /** Returns the layout of each subtree's rows. */
    static BlockLayout[] skipRowSections(SectionReader reader, ShardShape shape) throws IOException {
        BlockLayout[] sections = new BlockLayout[shape.sections().size()];
        for (int index = 0; index < sections.length; index++) {
            ShardShape.Section subtree = shape.sections().get(index);
            reader.extendSalt(subtree.contentKey());
            sections[index] = reader.skipRecords(shape.dimension() * Float.BYTES, subtree.rowCount());
        }
        return sections;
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
        long rowBytes = (long) firstRows[sections.length] * dimension * Float.BYTES;
        boolean isDense =
                request.roundRowCount() >= Math.max(MIN_MAPPED_ROW_COUNT, rowBytes / MAX_MAPPED_BYTES_PER_ROW);
        try {
            visitRows(
                    isDense ? getMapping() : source,
                    request.rowIndexes(),
                    (index, values) -> measurements[index] = query.measureRow(values, 0));
        } catch (InternalError error) {
            throw new IOException("a mapped page of the row file is truncated or unreadable", error);
        }
        return measurements;
    }

    private ByteSource getMapping() {
        ByteSource view = mapping;
        if (view == null) {
            view = source.mapContents();
            mapping = view;
        }
        return view;
    }

    /** Passes the rows at the ascending {@code rowIndexes} to {@code visitor}. Rows that are close share one read. */
    public void visitRows(int[] rowIndexes, RowVisitor visitor) throws IOException {
        visitRows(source, rowIndexes, visitor);
    }

    private void visitRows(ByteSource view, int[] rowIndexes, RowVisitor visitor) throws IOException {
        List<SectionRecords> parts = splitBySection(rowIndexes);
        for (SectionRecords part : parts) {
            RecordReader.prefetchRows(view, part.section, part.records);
        }
        RecordReader reader = new RecordReader();
        for (SectionRecords part : parts) {
            reader.visitRows(
                    view,
                    part.section,
                    part.records,
                    (values, index) -> visitor.visitRow(part.firstIndex + index, values));
        }
    }

    /** Returns whether {@link #readIds} is supported. */
    public boolean hasIds() {
        return idSection != null;
    }

    /** Returns the ids of the rows at the ascending {@code rowIndexes}. */
    public long[] readIds(int[] rowIndexes) throws IOException {
        BlockLayout section = Objects.requireNonNull(idSection, "the row file has no ids");
        int maxLoadCount = RecordReader.getMaxLoadCount(section);
        RecordReader reader = new RecordReader();
        long[] ids = new long[rowIndexes.length];
        for (int index = 0; index < ids.length; ) {
            int endRow = Math.min(rowIndexes[index] + maxLoadCount, rowIndexes[ids.length - 1] + 1);
            reader.loadRecords(source, section, rowIndexes[index], endRow);
            for (; index < ids.length && rowIndexes[index] < endRow; index++) {
                int offset = reader.locateRecord(rowIndexes[index]);
                ids[index] = minId + IdColumn.decodeDifference(reader.getBytes(), offset, section.recordSize());
            }
        }
        return ids;
    }

    /**
     * Passes the rows at the strictly ascending {@code rowIndexes} to {@code visitor}, with large sequential reads.
     *
     * @param ids the id of each of those rows
     * @param blockRowCount the most rows in a block. Each block overwrites the last
     */
    public void streamRows(int[] rowIndexes, long[] ids, int blockRowCount, Consumer<RowBlock> visitor)
            throws IOException {
        RowBlock block = new RowBlock(dimension, blockRowCount);
        int maxDistance = 1 + MAX_STREAMED_GAP_SIZE / (dimension * Float.BYTES);
        for (SectionRecords part : splitBySection(rowIndexes)) {
            int[] records = part.records;
            for (int start = 0, end = 1; start < records.length; start = end++) {
                while (end < records.length && records[end] - records[end - 1] <= maxDistance) {
                    end++;
                }
                RecordReader.streamRows(
                        source,
                        part.section,
                        records[start],
                        records[end - 1] + 1,
                        block.getValues(),
                        (firstRecord, recordCount) -> {
                            int firstIndex = findCeiling(records, firstRecord);
                            int rowCount = findCeiling(records, firstRecord + recordCount) - firstIndex;
                            block.clear();
                            block.reserveRows(rowCount);
                            for (int row = 0; row < rowCount && rowCount < recordCount; ) {
                                int runLength = RowBlock.measureRun(records, firstIndex + row, firstIndex + rowCount);
                                block.copyRows(block, records[firstIndex + row] - firstRecord, row, runLength);
                                row += runLength;
                            }
                            System.arraycopy(ids, part.firstIndex + firstIndex, block.getIds(), 0, rowCount);
                            if (rowCount > 0) {
                                visitor.accept(block);
                            }
                        });
            }
        }
    }

    private static int findCeiling(int[] ascendingValues, int value) {
        int position = Arrays.binarySearch(ascendingValues, value);
        return position >= 0 ? position : -position - 1;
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

    /** Reads all rows and ids, and throws {@link CorruptDataException} if one fails its checksum. */
    public void checkRows() throws IOException {
        RecordReader reader = new RecordReader();
        for (BlockLayout section : sections) {
            reader.checkRecords(source, section);
        }
        if (idSection != null) {
            reader.checkRecords(source, idSection);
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
