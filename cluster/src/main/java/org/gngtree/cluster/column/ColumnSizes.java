package org.gngtree.cluster.column;

import java.util.List;
import java.util.Optional;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;

/**
 * The size of a chunk's labels and attributes once its corrections are expanded. An import bounds that size, but a correction can give a value
 * to each row of a chunk of any length. Such an <i>oversized</i> chunk is split before anything expands it. The methods can wait for edit
 * files, so they must not run in a unit of work. Thread-safe. See journal/K740-correction-memory.md.
 */
public record ColumnSizes(NodeContext node, EditCache edits) {
    /** What an import allows in a full chunk: {@link ImportSession#MAX_CHUNK_BYTES} for 32,000 rows. */
    public static final int MAX_MEAN_ROW_BYTES = 1048;

    /** Above what one import and one folded correction can store. */
    private static final long MAX_STORED_BYTES = 2L * ImportSession.MAX_CHUNK_BYTES;

    public static long getStoredBytes(Catalog catalog, Chunk chunk) {
        return chunk.labelBlobName() == null
                ? 0
                : catalog.requireBlob(chunk.labelBlobName()).size();
    }

    /** Returns whether the compaction can replace a chunk by several. */
    public static boolean canSplitChunks(Catalog catalog) {
        return catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    /** Returns an upper bound of what the corrections of {@code chunk} add to its column file. */
    public long estimateCorrectedBytes(Chunk chunk) {
        return edits.loadCorrections(chunk).estimateBytes(chunk);
    }

    public long estimateColumnBytes(Catalog catalog, Chunk chunk) {
        return getStoredBytes(catalog, chunk) + estimateCorrectedBytes(chunk);
    }

    /** Returns the limit of {@link #estimateCorrectedBytes}. */
    public long computeMaxCorrectedBytes(int dimension) {
        return (long) computeMaxRowCount(dimension) * MAX_MEAN_ROW_BYTES;
    }

    /** Returns whether {@code chunk} is oversized if its column files have {@code storedBytes}. */
    public boolean isOversized(Chunk chunk, int dimension, long storedBytes) {
        return chunk.rowCount() > 1
                && (storedBytes > MAX_STORED_BYTES
                        || estimateCorrectedBytes(chunk) > computeMaxCorrectedBytes(dimension));
    }

    public boolean isOversized(Catalog catalog, Chunk chunk, int dimension) {
        return isOversized(chunk, dimension, getStoredBytes(catalog, chunk));
    }

    /** Returns why work on all of {@code chunks} has to wait, if the compaction will split one of them. */
    public Optional<String> findPendingSplit(Catalog catalog, List<Chunk> chunks, int dimension) {
        return chunks.stream()
                .filter(chunk -> canSplitChunks(catalog) && isOversized(catalog, chunk, dimension))
                .findFirst()
                .map(chunk -> "a correction has enlarged chunk " + chunk.blobName()
                        + ", which is split as soon as no build or export of the dataset runs");
    }

    /** Returns the length of the id ranges into which the oversized {@code chunk} is split. A part that is still oversized is split again. */
    public long choosePartIdCount(Chunk chunk, int dimension, long storedBytes) {
        long partCount = Math.ceilDiv(storedBytes + estimateCorrectedBytes(chunk), computeMaxCorrectedBytes(dimension));
        return Math.ceilDiv(
                chunk.getLastId() - chunk.firstId() + 1,
                Math.max(partCount, Math.ceilDiv(chunk.rowCount(), computeMaxRowCount(dimension))));
    }

    /** Returns the most rows of a chunk that is imported with columns. */
    public int computeMaxRowCount(int dimension) {
        return node.settings().computeMaxChunkRowCount(dimension, true);
    }
}
