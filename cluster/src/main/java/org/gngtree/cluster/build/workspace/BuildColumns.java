package org.gngtree.cluster.build.workspace;

import java.util.List;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.ColumnSelector;

/**
 * The labels and attributes that a build carries as payloads.
 *
 * @param columns the dataset's. Nodes can differ in columns at the end, which were added later and are null in all input rows.
 * @param bytesPerRow the mean size in the column files, which is about that of decoded values and exceeds that of payloads and frames
 */
public record BuildColumns(List<ColumnSelector> columns, int bytesPerRow) {
    /** For an index format without columns. */
    public static final BuildColumns NONE = new BuildColumns(List.of(), 0);

    /** Returns the columns of the input of {@code build}. */
    public static BuildColumns fromCatalog(Catalog catalog, Build build) {
        long byteCount = 0;
        for (Chunk chunk : catalog.getInput(build.id())) {
            byteCount += chunk.labelBlobName() == null
                    ? 0
                    : catalog.requireBlob(chunk.labelBlobName()).size();
        }
        return new BuildColumns(
                DatasetColumns.listColumns(
                        catalog.requireDataset(build.specification().dataset())
                                .getSchema()
                                .attributeColumns()),
                (int) Math.ceilDiv(byteCount, Math.max(1, build.specification().rowCount())));
    }

    /** Returns an upper estimate of the payloads or the frames of {@code rowCount} rows. */
    public long estimateEncodedBytes(long rowCount) {
        return rowCount * bytesPerRow;
    }

    /** Returns the memory of the payloads of {@code rowCount} rows with their handles, and of their values while they are encoded. */
    public long estimateMemoryBytes(long rowCount) {
        return bytesPerRow == 0 ? 0 : rowCount * (2L * Long.BYTES + 3L * bytesPerRow);
    }
}
