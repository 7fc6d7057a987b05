package org.gngtree.cli.query;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeRowSource;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;

/** The rows of vector files, with their labels and attributes as payloads. */
public record FileRows(VectorFiles files) implements AttributeRowSource, ValueReader {
    private static final int SAMPLE_ROW_COUNT = 256;
    private static final int BLOCK_ROW_COUNT = 1024;

    @Override
    public int getDimension() {
        return files.getDimension();
    }

    @Override
    public long getRowCount() {
        return files.getRowCount();
    }

    @Override
    public List<ColumnSelector> listColumns() {
        return DatasetColumns.listColumns(files.getSchema().attributeColumns());
    }

    /** Measures the first rows of the first file that has any. */
    @Override
    public long estimateColumnBytesPerRow() throws IOException {
        List<ColumnBuilder> attributes = FileChunks.createBuilders(files.getSchema());
        VectorFile file = files.getFiles().stream()
                .filter(candidate -> candidate.rowCount() > 0)
                .findFirst()
                .orElse(null);
        if (file == null || (attributes.isEmpty() && files.getSchema().labelColumn() == null)) {
            return 0;
        }
        int rowCount = (int) Math.min(SAMPLE_ROW_COUNT, file.rowCount());
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            long labelBytes = cursor.readRows(0, rowCount, new float[rowCount * getDimension()], 0, attributes).stream()
                    .mapToLong(label -> (long) Integer.BYTES + label.getBytes(StandardCharsets.UTF_8).length)
                    .sum();
            return Math.ceilDiv(
                    labelBytes
                            + attributes.stream()
                                    .mapToLong(ColumnBuilder::countBytes)
                                    .sum(),
                    rowCount);
        }
    }

    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        List<ColumnSelector> columns = listColumns();
        files.readBlocksWithColumns(maxBlockRowCount, (block, values) -> {
            new PayloadEncoder(columns, values, block.getRowCount()).attachPayloads(block, 0);
            consumer.acceptBlock(block);
        });
    }

    @Override
    public void readValues(long[] sortedIds, List<ColumnSelector> columns, LocalIndex.ValueConsumer consumer)
            throws IOException {
        readBlocks(BLOCK_ROW_COUNT, block -> {
            int[] rows = IntStream.range(0, block.getRowCount())
                    .filter(row -> Arrays.binarySearch(sortedIds, block.getId(row)) >= 0)
                    .toArray();
            long[] ids = Arrays.stream(rows).mapToLong(block::getId).toArray();
            Map<String, AttributeColumn> values = PayloadDecoder.decodeColumns(listColumns(), block, rows);
            for (ColumnSelector column : columns) {
                if (values.containsKey(column.key())) {
                    consumer.acceptValues(column, ids, values.get(column.key()));
                }
            }
        });
    }
}
