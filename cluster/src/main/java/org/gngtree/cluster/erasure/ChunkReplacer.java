package org.gngtree.cluster.erasure;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.membership.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has workers write the successors of a batch of chunks, and commits them. Thread-safe.
 *
 * @param committer commits a command, after which {@code catalogSupplier} reflects it
 * @param onFailure receives each chunk whose successor was not written
 */
record ChunkReplacer(
        NodeContext node,
        Supplier<Catalog> catalogSupplier,
        ToLongFunction<Command> committer,
        Consumer<Chunk> onFailure) {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkReplacer.class);

    /** Keeps a batch far below the idle timeout of its import and the size limit of a command. */
    private static final int BATCH_CHUNKS_PER_WORKER = 8;

    private static final int MAX_BATCH_CHUNK_COUNT = 1024;

    /** Returns whether a chunk was replaced. */
    boolean replaceChunks(Dataset dataset, List<Task> tasks, boolean recoversChunks) {
        if (tasks.isEmpty()) {
            return false;
        }
        long ownerId = committer.applyAsLong(
                EditCommands.createOwner(dataset, node.scheduler().getRandomLong()));
        Catalog catalog = catalogSupplier.get();
        List<Optional<ErasureCommands.Replacement>> results = node.tasks()
                .mapParallel(
                        IntStream.range(0, tasks.size()).boxed().toList(),
                        Math.max(1, catalog.listWorkers().size()),
                        index -> tryRewriteChunk(catalog, dataset, ownerId, index, tasks.get(index)));
        IntStream.range(0, tasks.size())
                .filter(index -> results.get(index).isEmpty())
                .forEach(index -> onFailure.accept(tasks.get(index).erasable.chunk()));
        try {
            return committer.applyAsLong(new ErasureCommands.ReplaceChunks(
                            ownerId,
                            dataset.name(),
                            results.stream().flatMap(Optional::stream).toList(),
                            recoversChunks))
                    > 0;
        } catch (ApiException error) {
            var _ = committer.applyAsLong(new ImportCommands.AbortImport(ownerId));
            throw error;
        }
    }

    private Optional<ErasureCommands.Replacement> tryRewriteChunk(
            Catalog catalog, Dataset dataset, long ownerId, int index, Task task) {
        Chunk chunk = task.erasable.chunk();
        var request = new ChunkRewriter.Request(
                ownerId,
                index,
                catalog.computeDatasetKey(dataset.name()),
                task.erasable,
                task.sources,
                dataset.input().listFileBoundaries(chunk));
        try {
            ChunkRewriter.Result result = ChunkRewriter.requestRewrite(node, request);
            return Optional.of(
                    new ErasureCommands.Replacement(chunk, result.chunk(), result.blobs(), result.rowCounts()));
        } catch (ApiException error) {
            LOG.warn("Compacting chunk {} failed: {}", task.erasable.chunk().blobName(), error.getMessage());
            return Optional.empty();
        }
    }

    static int countBatchChunks(Catalog catalog) {
        return Math.min(
                MAX_BATCH_CHUNK_COUNT,
                BATCH_CHUNKS_PER_WORKER * catalog.listWorkers().size());
    }

    /** {@code sources} is empty if no row remains. */
    record Task(InputReaders.ErasableChunk erasable, List<ChunkRewriter.Source> sources) {}
}
