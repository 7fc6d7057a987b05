package org.gngtree.cli.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a file. {@code labels} is empty if the file has none, and {@code attributes} has normalized names. */
record RowRange(float[] values, List<String> labels, Map<String, AttributeColumn> attributes) {
    static RowRange readRows(VectorFile.RowCursor cursor, long firstRow, int rowCount, int dimension)
            throws IOException {
        float[] values = new float[rowCount * dimension];
        DatasetSchema schema = cursor.getFile().getSchema();
        List<ColumnBuilder> builders = FileChunks.createBuilders(schema);
        List<String> labels = cursor.readRows(firstRow, rowCount, values, 0, builders);
        return new RowRange(values, labels, FileChunks.buildColumns(schema, builders));
    }

    /** Returns the checksum that the cluster records for the column file of these rows, or null if they need none. */
    @Nullable
    String computeColumnChecksum() {
        Map<String, AttributeColumn> columns = new HashMap<>(attributes);
        if (!labels.isEmpty()) {
            columns.put(ColumnSet.LABEL_NAME, encodeLabels(labels));
        }
        return columns.isEmpty()
                ? null
                : Long.toHexString(ColumnSet.fromColumns(columns).computeHash());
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
}
