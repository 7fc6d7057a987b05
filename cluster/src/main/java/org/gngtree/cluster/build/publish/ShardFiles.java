package org.gngtree.cluster.build.publish;

import java.util.List;
import java.util.function.UnaryOperator;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.build.ShardFileWriter;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Subtree;
import org.jspecify.annotations.Nullable;

/**
 * The index, row and cell file of a shard on a worker. Only a failure of the index file is an error. Not thread-safe.
 */
public final class ShardFiles implements AutoCloseable {
    private final Build build;
    private final String indexName;
    private final CacheFile rowFile;
    private final CacheFile cellFile;

    public ShardFiles(BlobStore store, Build build, String indexName) {
        this.build = build;
        this.indexName = indexName;
        rowFile = new CacheFile(store, BlobNames.getSiblingName(indexName, BlobKind.ROWS));
        cellFile = new CacheFile(store, BlobNames.getSiblingName(indexName, BlobKind.CELLS));
    }

    /**
     * Creates those of the row file and the cell file that leave {@code indexBytes} of usable space.
     *
     * @param cacheableBytes how much may be written through the page cache; the cell file goes first
     */
    public void createCacheFiles(List<Subtree> subtrees, long indexBytes, long cacheableBytes) {
        RowFilePlan plan = RowFilePlan.fromExecutionPlan(build.specification().plan());
        long rowCount = subtrees.stream()
                .mapToLong(subtree -> subtree.root().rowCount())
                .sum();
        int dimension = subtrees.getFirst().rows().getDimension();
        long rowBytes = plan.estimateDiskBytes(rowCount, dimension);
        long cellBytes = CellFileWriter.estimateFileSize(rowCount, dimension);
        boolean hasRowFile =
                plan.storesRows() && rowFile.createFile(indexBytes + rowBytes, cellBytes + rowBytes <= cacheableBytes);
        cellFile.createFile(indexBytes + (hasRowFile ? rowBytes : 0) + cellBytes, cellBytes <= cacheableBytes);
    }

    /** Writes all files, and commits none. Waits until {@code memory} has room for the writer's buffers, since the rows fill the task's slot. */
    public ShardSummary writeFiles(
            TemporaryFile indexFile,
            List<Subtree> subtrees,
            ColumnEncoder columnEncoder,
            UnaryOperator<ShardContent> codebookChooser,
            MemoryBudget memory) {
        try (var _ = memory.reserveBytes(MemoryPool.SORTS, IndexWriter.estimateBufferBytes(subtrees))) {
            return indexFile.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                ShardContent content =
                        codebookChooser.apply(ShardContent.create(build.resolveIndexFormat(), subtrees, columnEncoder));
                ShardSummary summary = new ShardFileWriter(
                                output, indexName, rowFile, build.resolveRowFileFormat(), cellFile)
                        .writeFiles(content, _ -> {});
                rowFile.finishOutput();
                cellFile.finishOutput();
                return summary;
            });
        }
    }

    /** Stores the row file and the cell file, as far as they were written. Returns the cell file, or null without one. */
    public @Nullable Blob commitCacheFiles() {
        rowFile.commitFile();
        return cellFile.commitFile();
    }

    @Override
    public void close() {
        rowFile.close();
        cellFile.close();
    }
}
