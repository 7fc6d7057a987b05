package org.gngtree.cluster.column;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.ChunkIds;

/** The complete column file {@code name} of a chunk with {@code rowCount} rows, in memory. */
public record ColumnUpload(String name, int rowCount, boolean hasLabels, byte[] contents) {
    /** Encodes the {@code columns} of rows with consecutive ids. */
    public static ColumnUpload encodeFile(long importId, int chunkIndex, ColumnSet columns) {
        return encodeFile(importId, chunkIndex, columns, ChunkIds.createConsecutive(columns.countRows()));
    }

    /** The name does not depend on {@code ids}, which the import must fix for each chunk index. */
    public static ColumnUpload encodeFile(long importId, int chunkIndex, ColumnSet columns, ChunkIds ids) {
        String name = BlobNames.getLabelsName(importId, chunkIndex, columns.computeHash());
        try {
            // A first pass finds the size, where a growing buffer would hold the file up to three times.
            long size = ColumnFile.writeColumns(OutputStream.nullOutputStream(), name, columns, ids);
            var output = new ByteArrayOutputStream(Math.toIntExact(size)) {
                byte[] getBuffer() {
                    return buf;
                }
            };
            ColumnFile.writeColumns(output, name, columns, ids);
            return new ColumnUpload(
                    name, columns.countRows(), columns.columns().containsKey(ColumnSet.LABEL_NAME), output.getBuffer());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
