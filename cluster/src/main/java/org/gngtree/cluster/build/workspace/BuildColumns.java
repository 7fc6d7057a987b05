package org.gngtree.cluster.build.workspace;

import java.util.List;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.ColumnSelector;

/**
 * The labels and attributes that a build carries as payloads.
 *
 * @param columns the dataset's. Nodes can differ in columns at the end, which were added later and are null in all input rows.
 * @param bytesPerRow the mean size in the column files, which is about that of decoded values. It omits corrections, and bounds no part of the rows
 */
public record BuildColumns(List<ColumnSelector> columns, int bytesPerRow) {
    /** For an index format without columns. */
    public static final BuildColumns NONE = new BuildColumns(List.of(), 0);

    /** Returns the columns of the input of {@code build}. */
    public static BuildColumns fromCatalog(Catalog catalog, Build build) {
        long byteCount = 0;
        for (Chunk chunk : catalog.getInput(build.id())) {
            byteCount += ColumnSizes.getStoredBytes(catalog, chunk);
        }
        return new BuildColumns(
                DatasetColumns.listColumns(
                        catalog.requireDataset(build.specification().dataset())
                                .getSchema()
                                .attributeColumns()),
                (int) Math.ceilDiv(byteCount, Math.max(1, build.specification().rowCount())));
    }

    /** Returns the payloads or the frames of {@code rowCount} rows of the mean size. */
    public long estimateEncodedBytes(long rowCount) {
        return rowCount * bytesPerRow;
    }

    /** Returns the memory of {@code rowCount} rows of the mean size; see {@link #estimateMemoryBytes(long, long)}. */
    public long estimateMemoryBytes(long rowCount) {
        return estimateMemoryBytes(rowCount, estimateEncodedBytes(rowCount));
    }

    /** Returns the memory of {@code payloadBytes} in {@code rowCount} rows with their handles, and of their values while they are encoded. */
    public static long estimateMemoryBytes(long rowCount, long payloadBytes) {
        return payloadBytes == 0 ? 0 : rowCount * 2L * Long.BYTES + 3 * payloadBytes;
    }
}
