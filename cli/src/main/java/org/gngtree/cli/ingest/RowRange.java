package org.gngtree.cli.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a file. {@code labels} is empty if the file has none, and {@code attributes} has normalized names. */
record RowRange(
        long firstRow, int dimension, float[] values, List<String> labels, Map<String, AttributeColumn> attributes) {
    static RowRange readRows(VectorFile.RowCursor cursor, long firstRow, int rowCount, int dimension)
            throws IOException {
        float[] values = new float[rowCount * dimension];
        DatasetSchema schema = cursor.getFile().getSchema();
        List<ColumnBuilder> builders = FileChunks.createBuilders(schema);
        List<String> labels = cursor.readRows(firstRow, rowCount, values, 0, builders);
        return new RowRange(firstRow, dimension, values, labels, FileChunks.buildColumns(schema, builders));
    }

    /** Returns the checksum that the cluster records for the column file of the first {@code rowCount} rows, or null if they need none. */
    @Nullable
    String computeColumnChecksum(int rowCount) {
        Map<String, AttributeColumn> columns = new HashMap<>();
        attributes.forEach((name, column) -> columns.put(
                name,
                AttributeColumn.copyValues(column.type(), column.viewValues().subList(0, rowCount))));
        if (!labels.isEmpty()) {
            columns.put(ColumnSet.LABEL_NAME, encodeLabels(labels.subList(0, rowCount)));
        }
        return columns.isEmpty()
                ? null
                : Long.toHexString(ColumnSet.fromColumns(columns).computeHash());
    }

    /** Returns the hash of the label of the row at {@code index}, or 0 if the file has no labels. */
    long hashLabel(int index) {
        return labels.isEmpty() ? 0 : encodeLabels(List.of(labels.get(index))).computeHash();
    }

    /** Does not validate {@code labels}, because the upload reports an invalid one with its row. */
    private static AttributeColumn encodeLabels(List<String> labels) {
        int[] offsets = new int[labels.size() + 1];
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (int row = 0; row < labels.size(); row++) {
            text.writeBytes(labels.get(row).getBytes(StandardCharsets.UTF_8));
            offsets[row + 1] = text.size();
        }
        return new AttributeColumn(AttributeType.STRING, new long[0], new long[0], offsets, text.toByteArray());
    }

    /** Returns a copy of the row at {@code index}. */
    float[] copyRow(int index) {
        return Arrays.copyOfRange(values, index * dimension, (index + 1) * dimension);
    }

    /** Returns the checksum of the rows from index {@code start} to before {@code end}, with their numbers in the file as ids. */
    long sumRows(int start, int end) {
        return RowChecksum.sumRows(RowBlock.wrap(
                dimension, firstRow + start, Arrays.copyOfRange(values, start * dimension, end * dimension)));
    }
}
