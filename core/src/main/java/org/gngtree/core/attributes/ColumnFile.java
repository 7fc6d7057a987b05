package org.gngtree.core.attributes;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;

/**
 * An immutable file with the labels and attributes of one chunk, and their names, types and ids. Reading a value verifies
 * at most five blocks of 1 KiB, whatever the size of the file. Not thread-safe.
 */
public final class ColumnFile implements FilterTable {
    private static final String FORMAT_NAME = "labels";

    /**
     * Has only labels, with consecutive ids. Such a file is still written in this version, because its name depends on the
     * labels alone and must never stand for other bytes.
     */
    private static final int VERSION_INITIAL = 1;

    private static final int VERSION_NAMED_COLUMNS = 2;
    private static final int TEXT_RECORD_SIZE = 64;

    /** A multiple of 64. So many strings take at most 4 MiB. */
    private static final int PIECE_ROW_COUNT = 4096;

    private final ChunkIds ids;
    private final Map<String, StoredColumn> columns = new TreeMap<>();

    /** Checks the header, the directory and the file size. Values are verified as they are read. */
    public ColumnFile(ByteSource source, String instanceId) throws IOException {
        int version = Math.clamp(FileHeader.readHeader(source).formatVersion(), VERSION_INITIAL, VERSION_NAMED_COLUMNS);
        SectionReader reader = new SectionReader(source, new FileHeader(FORMAT_NAME, version, instanceId));
        List<Entry> entries = new ArrayList<>();
        ByteBuffer directory = Buffers.wrap(reader.readFrame());
        if (version == VERSION_INITIAL) {
            ids = ChunkIds.createConsecutive(directory.getInt());
            entries.add(new Entry(ColumnSet.LABEL_NAME, AttributeType.STRING, 0, directory.getInt()));
        } else {
            while (directory.hasRemaining()) {
                entries.add(Entry.readFrom(directory));
            }
            ids = ChunkIds.fromBytes(reader.readFrame());
        }
        for (Entry entry : entries) {
            BlockLayout nullBits = reader.skipRecords(Long.BYTES, entry.nullWordCount);
            BlockLayout values = entry.type == AttributeType.STRING
                    ? reader.skipRecords(Integer.BYTES, ids.getRowCount() + 1)
                    : reader.skipRecords(Long.BYTES, ids.getRowCount());
            BlockLayout text = reader.skipRecords(TEXT_RECORD_SIZE, Math.ceilDiv(entry.textSize, TEXT_RECORD_SIZE));
            columns.put(
                    entry.name,
                    new StoredColumn(
                            entry.type,
                            new SectionCursor(source, nullBits),
                            new SectionCursor(source, values),
                            new SectionCursor(source, text)));
        }
        reader.checkEndOfFile();
    }

    /**
     * Writes the header, a frame with an {@link Entry} per column, and a frame with {@code ids}. Each column follows as
     * three record sections: its int64 words of null bits, its int64 numbers or int32 offsets, and its text in zero-padded
     * records of 64 bytes. The initial version has one frame, with int32 row count and int32 text size.
     *
     * @return the size of the file
     */
    public static long writeColumns(OutputStream output, String instanceId, ColumnSet columns, ChunkIds ids)
            throws IOException {
        if (columns.countRows() != ids.getRowCount()) {
            throw new IllegalArgumentException(
                    "got %d rows but %d ids".formatted(columns.countRows(), ids.getRowCount()));
        }
        int version = columns.hasOnlyLabels() && !ids.hasGaps() ? VERSION_INITIAL : VERSION_NAMED_COLUMNS;
        SectionWriter writer = new SectionWriter(output, new FileHeader(FORMAT_NAME, version, instanceId));
        if (version == VERSION_INITIAL) {
            int textSize = columns.columns().sequencedValues().getFirst().text().length;
            writer.writeFrame(Buffers.encode(
                    2 * Integer.BYTES, shape -> shape.putInt(ids.getRowCount()).putInt(textSize)));
        } else {
            ByteArrayOutputStream directory = new ByteArrayOutputStream();
            columns.columns()
                    .forEach((name, column) -> directory.writeBytes(
                            new Entry(name, column.type(), column.nullBits().length, column.text().length).toBytes()));
            writer.writeFrame(directory.toByteArray());
            writer.writeFrame(ids.toBytes());
        }
        for (AttributeColumn column : columns.columns().values()) {
            writeSections(writer, column);
        }
        return writer.getPosition();
    }

    private static void writeSections(SectionWriter writer, AttributeColumn column) throws IOException {
        for (long[] words : List.of(column.nullBits(), column.numbers())) {
            writer.writeBlocks(
                    Long.BYTES,
                    words.length,
                    (first, count, bytes, offset) ->
                            Buffers.wrap(bytes).position(offset).asLongBuffer().put(words, first, count));
        }
        writer.writeBlocks(
                Integer.BYTES,
                column.offsets().length,
                (first, count, bytes, offset) ->
                        Buffers.wrap(bytes).position(offset).asIntBuffer().put(column.offsets(), first, count));
        byte[] text = column.text();
        writer.writeRecords(TEXT_RECORD_SIZE, Math.ceilDiv(text.length, TEXT_RECORD_SIZE), (record, bytes, offset) -> {
            int size = Math.min(TEXT_RECORD_SIZE, text.length - record * TEXT_RECORD_SIZE);
            System.arraycopy(text, record * TEXT_RECORD_SIZE, bytes, offset, size);
            Arrays.fill(bytes, offset + size, offset + TEXT_RECORD_SIZE, (byte) 0);
        });
    }

    public ChunkIds getIds() {
        return ids;
    }

    /**
     * Adds the value of {@code row} in column {@code name} to {@code destination}, or null if the file has no such column.
     * Ascending rows share their reads.
     */
    public void readValue(String name, int row, ColumnBuilder destination) throws IOException {
        Objects.checkIndex(row, ids.getRowCount());
        StoredColumn column = columns.get(name);
        if (column == null || column.isNull(row)) {
            destination.addNull();
            return;
        }
        switch (column.type) {
            case STRING -> destination.addText(column.readString(row));
            case INTEGER -> destination.addInteger(column.values.readLong(row));
            case DATE -> destination.addDate(column.values.readLong(row));
        }
    }

    @Override
    public int countRows() {
        return ids.getRowCount();
    }

    /** Reads the condition's column in pieces. The result has row indexes, which {@link #getIds} maps to ids. */
    @Override
    public BitSet selectRows(Condition condition) throws IOException {
        StoredColumn column = columns.get(condition.getColumn().key());
        if (column == null) {
            return condition.selectValues(null, countRows());
        }
        long[] words = new long[Math.ceilDiv(countRows(), Long.SIZE)];
        for (int firstRow = 0; firstRow < countRows(); firstRow += PIECE_ROW_COUNT) {
            AttributeColumn values = column.readRows(firstRow, Math.min(countRows(), firstRow + PIECE_ROW_COUNT));
            long[] pieceWords =
                    condition.selectValues(values, values.countRows()).toLongArray();
            System.arraycopy(pieceWords, 0, words, firstRow / Long.SIZE, pieceWords.length);
        }
        return BitSet.valueOf(words);
    }

    public int getColumnCount() {
        return columns.size();
    }

    /** Reads and verifies all columns of the rows from {@code firstRow} below {@code endRow}. */
    public ColumnSet readColumns(int firstRow, int endRow) throws IOException {
        Objects.checkFromToIndex(firstRow, endRow, countRows());
        Map<String, AttributeColumn> values = new TreeMap<>();
        for (Map.Entry<String, StoredColumn> column : columns.entrySet()) {
            values.put(column.getKey(), column.getValue().readRows(firstRow, endRow));
        }
        return ColumnSet.fromColumns(values);
    }

    /** Layout: int32 size of the name, the name in UTF-8, uint8 type, int32 count of null words and int32 text size. */
    private record Entry(String name, AttributeType type, int nullWordCount, int textSize) {
        byte[] toBytes() {
            byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
            return Buffers.encode(
                    3 * Integer.BYTES + 1 + nameBytes.length,
                    buffer -> buffer.putInt(nameBytes.length)
                            .put(nameBytes)
                            .put(type.toCode())
                            .putInt(nullWordCount)
                            .putInt(textSize));
        }

        static Entry readFrom(ByteBuffer buffer) {
            byte[] nameBytes = new byte[buffer.getInt()];
            buffer.get(nameBytes);
            return new Entry(
                    new String(nameBytes, StandardCharsets.UTF_8),
                    AttributeType.fromCode(buffer.get()),
                    buffer.getInt(),
                    buffer.getInt());
        }
    }

    /** @param values the numbers, or the offsets of the strings */
    private record StoredColumn(AttributeType type, SectionCursor nullBits, SectionCursor values, SectionCursor text) {
        boolean isNull(int row) throws IOException {
            return row / Long.SIZE < nullBits.getRecordCount()
                    && (nullBits.readLong(row / Long.SIZE) & (1L << row)) != 0;
        }

        AttributeColumn readRows(int firstRow, int endRow) throws IOException {
            int rowCount = endRow - firstRow;
            int firstWord = Math.min(firstRow / Long.SIZE, nullBits.getRecordCount());
            int endWord = Math.min(Math.ceilDiv(endRow, Long.SIZE), nullBits.getRecordCount());
            long[] nullWords = BitSet.valueOf(
                            nullBits.readBytes(firstWord * Long.BYTES, (endWord - firstWord) * Long.BYTES))
                    .get(firstRow % Long.SIZE, firstRow % Long.SIZE + rowCount)
                    .toLongArray();
            if (type != AttributeType.STRING) {
                long[] numbers = new long[rowCount];
                Buffers.wrap(values.readBytes(firstRow * Long.BYTES, rowCount * Long.BYTES))
                        .asLongBuffer()
                        .get(numbers);
                return new AttributeColumn(type, nullWords, numbers, new int[0], new byte[0]);
            }
            int[] offsets = new int[rowCount + 1];
            Buffers.wrap(values.readBytes(firstRow * Integer.BYTES, offsets.length * Integer.BYTES))
                    .asIntBuffer()
                    .get(offsets);
            int textStart = offsets[0];
            Arrays.setAll(offsets, row -> offsets[row] - textStart);
            return new AttributeColumn(
                    type, nullWords, new long[0], offsets, text.readBytes(textStart, offsets[rowCount]));
        }

        String readString(int row) throws IOException {
            ByteBuffer bounds = Buffers.wrap(values.readBytes(row * Integer.BYTES, 2 * Integer.BYTES));
            int start = bounds.getInt();
            return new String(text.readBytes(start, bounds.getInt() - start), StandardCharsets.UTF_8);
        }
    }
}
