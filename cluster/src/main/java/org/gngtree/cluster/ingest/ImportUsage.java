package org.gngtree.cluster.ingest;

import java.util.Collection;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;

/**
 * The disk space of an open import, for one replica.
 *
 * @param nextFileBytes the expected size of the next chunk, or of its labels if they are larger
 */
record ImportUsage(long storedRowCount, long storedBytes, long missingBytes, long nextFileBytes) {
    /** Covers the checksums within a chunk. */
    private static final double CHUNK_SIZE_FACTOR = 1.01;

    /** Estimates the missing bytes from the dimension, and from the mean size of the labels that are stored so far. */
    static ImportUsage measureImport(Catalog catalog, Import openImport) {
        long rowCount = countRows(openImport.chunks().values());
        long labelBytes = streamSizes(catalog, openImport.labels().values()).sum();
        double chunkBytesPerRow = openImport.dimension() * Float.BYTES * CHUNK_SIZE_FACTOR;
        double labelBytesPerRow =
                (double) labelBytes / Math.max(1, countRows(openImport.labels().values()));
        long missingRowCount = Math.max(0, openImport.options().expectedRowCount() - rowCount);
        long maxLabelFileBytes =
                streamSizes(catalog, openImport.labels().values()).max().orElse(0);
        return new ImportUsage(
                rowCount,
                streamSizes(catalog, openImport.chunks().values()).sum() + labelBytes,
                (long) (missingRowCount * (chunkBytesPerRow + labelBytesPerRow)),
                Math.max((long) (openImport.maxChunkRowCount() * chunkBytesPerRow), maxLabelFileBytes));
    }

    private static long countRows(Collection<Import.Part> parts) {
        return parts.stream().mapToLong(Import.Part::rowCount).sum();
    }

    private static LongStream streamSizes(Catalog catalog, Collection<Import.Part> parts) {
        return parts.stream()
                .mapToLong(part -> catalog.requireBlob(part.blobName()).size());
    }
}
