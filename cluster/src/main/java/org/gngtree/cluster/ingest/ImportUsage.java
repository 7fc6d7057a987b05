package org.gngtree.cluster.ingest;

import java.util.Collection;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;

/** The disk space of an open import, for one replica. */
record ImportUsage(long storedRowCount, long storedBytes, long missingBytes) {
    /** Covers the checksums within a chunk. */
    private static final double CHUNK_SIZE_FACTOR = 1.01;

    /** Estimates the missing bytes from the dimension, and from the mean size of the labels that are stored so far. */
    static ImportUsage measureImport(Catalog catalog, Import openImport) {
        long rowCount = countRows(openImport.chunks().values());
        long labelBytes = countBytes(catalog, openImport.labels().values());
        double bytesPerRow = openImport.dimension() * Float.BYTES * CHUNK_SIZE_FACTOR
                + (double) labelBytes
                        / Math.max(1, countRows(openImport.labels().values()));
        return new ImportUsage(rowCount, countBytes(catalog, openImport.chunks().values()) + labelBytes, (long)
                (Math.max(0, openImport.options().expectedRowCount() - rowCount) * bytesPerRow));
    }

    private static long countRows(Collection<Import.Part> parts) {
        return parts.stream().mapToLong(Import.Part::rowCount).sum();
    }

    private static long countBytes(Catalog catalog, Collection<Import.Part> parts) {
        return parts.stream()
                .mapToLong(part -> catalog.requireBlob(part.blobName()).size())
                .sum();
    }
}
