package org.gngtree.cluster.orphan;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.OrphanedRows;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileIds;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.ShardShape;
import org.jspecify.annotations.Nullable;

/** Decodes a page of the rows of a file without a catalog. Every block is verified against its checksum. */
final class OrphanReader {
    private static final int MAX_ROW_COUNT = 4096;
    private static final int MAX_VALUE_COUNT = 1 << 18;

    private OrphanReader() {}

    static OrphanedRows readRows(ByteSource source, String name, int firstRow) throws IOException {
        return switch (BlobKind.fromName(name)) {
            case CHUNK, PARTIAL -> readChunk(ChunkFile.open(source, name), firstRow);
            case LABELS -> readColumns(new ColumnFile(source, name), firstRow);
            case ROWS -> readRowFile(source, name, firstRow);
            case EDIT, INDEX, CELLS, CODEBOOKS, SHARD, MANIFEST, CHECKPOINT -> throw createRefusal(name);
        };
    }

    /** Reads all of a chunk, a column file or an edit file. */
    static void checkContents(ByteSource source, String name) throws IOException {
        if (BlobKind.EDIT.matchesName(name)) {
            ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(source.getSize()));
            source.readFully(0, contents);
            new EditFile(name, contents.array()).decodeSections();
            return;
        }
        int firstRow = 0;
        OrphanedRows page;
        do {
            page = readRows(source, name, firstRow);
            firstRow += page.rows().size();
        } while (firstRow < page.rowCount());
    }

    /** Returns the first row of the column file {@code name} that passes {@code filter}, or -1. */
    static int findMatchingRow(ByteSource source, String name, RowFilter filter) throws IOException {
        ColumnFile file = new ColumnFile(source, name);
        try {
            return filter.selectRows(file).nextSetBit(0);
        } catch (IllegalArgumentException _) {
            // A column has another type than in the filter, so the file is from another dataset.
            return -1;
        }
    }

    /** A row that a partial chunk lacks has no vector. */
    private static OrphanedRows readChunk(ChunkFile file, int firstRow) throws IOException {
        List<OrphanedRows.Row> rows = new ArrayList<>();
        file.visitRows(
                selectRows(firstRow, file.getRowCount(), file.getDimension()),
                (values, _) -> rows.add(new OrphanedRows.Row(
                        null, Float.isNaN(values[0]) ? null : Arrays.copyOf(values, file.getDimension()), null, null)));
        return new OrphanedRows(file.getRowCount(), rows);
    }

    private static OrphanedRows readColumns(ColumnFile file, int firstRow) throws IOException {
        int rowCount = file.getIds().getRowCount();
        int pageRowCount = Math.clamp(rowCount - (long) firstRow, 0, MAX_ROW_COUNT / file.getColumnCount());
        ColumnSet page = file.readColumns(firstRow, firstRow + pageRowCount);
        List<OrphanedRows.Row> rows = new ArrayList<>();
        while (rows.size() < pageRowCount) {
            Map<String, @Nullable Object> values = new TreeMap<>();
            page.columns().forEach((name, column) -> values.put(name, column.getJsonValue(rows.size())));
            String label = (String) values.remove(ColumnSet.LABEL_NAME);
            rows.add(new OrphanedRows.Row(null, null, label, values.isEmpty() ? null : values));
        }
        return new OrphanedRows(rowCount, rows);
    }

    private static OrphanedRows readRowFile(ByteSource source, String name, int firstRow) throws IOException {
        if (RowFileFormat.readFormat(source) != RowFileFormat.WITH_IDS) {
            throw createRefusal(name);
        }
        RowFileIds ids = new RowFileIds(source, name);
        ShardShape shape = ids.getShape();
        int rowCount = Math.toIntExact(shape.getRowCount());
        int[] rowIndexes = selectRows(firstRow, rowCount, shape.dimension());
        List<OrphanedRows.Row> rows = new ArrayList<>();
        RowFile.openDamaged(source, name, shape, RowFileFormat.WITH_IDS)
                .visitRows(
                        rowIndexes,
                        (index, values) -> rows.add(new OrphanedRows.Row(
                                ids.readId(rowIndexes[index]), Arrays.copyOf(values, shape.dimension()), null, null)));
        if (ids.hasUnknownIds()) {
            throw new CorruptDataException("a block of ids fails its checksum");
        }
        return new OrphanedRows(rowCount, rows);
    }

    private static int[] selectRows(int firstRow, int rowCount, int valuesPerRow) {
        return IntStream.range(firstRow, rowCount)
                .limit(Math.min(MAX_ROW_COUNT, MAX_VALUE_COUNT / valuesPerRow))
                .toArray();
    }

    private static ApiException createRefusal(String name) {
        return new ApiException(
                ErrorCode.INVALID_REQUEST, "file " + name + " has no rows that can be read without its catalog");
    }
}
