package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.ImportKeepalive;
import org.gngtree.cluster.membership.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has workers write the successors of a batch of chunks, and commits them. Thread-safe.
 *
 * @param committer commits a command, after which {@code catalogSupplier} reflects it
 * @param onFailure receives each chunk whose successor was not written, with the cause, on any thread
 * @param acceptsOmission see {@link ChunkRewriter.Request#acceptsOmission}
 */
record ChunkReplacer(
        NodeContext node,
        EditCache edits,
        Supplier<Catalog> catalogSupplier,
        ToLongFunction<Command> committer,
        BiConsumer<Chunk, ApiException> onFailure,
        boolean acceptsOmission) {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkReplacer.class);

    /** Keeps a batch far below the size limit of a command. */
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
        AtomicInteger nextIndex = new AtomicInteger(tasks.size());
        List<Optional<ErasureCommands.Replacement>> results = ImportKeepalive.runWithKeepalive(
                node,
                ownerId,
                () -> node.tasks()
                        .mapParallel(
                                IntStream.range(0, tasks.size()).boxed().toList(),
                                Math.max(1, catalog.listWorkers().size()),
                                index -> tryRewriteChunk(
                                        catalog,
                                        dataset,
                                        ownerId,
                                        part -> part == 0 ? index : nextIndex.getAndIncrement(),
                                        tasks.get(index))));
        try {
            return committer.applyAsLong(new ErasureCommands.ReplaceChunks(
                                    ownerId,
                                    dataset.name(),
                                    results.stream().flatMap(Optional::stream).toList(),
                                    recoversChunks)
                            .adaptToFeatureLevel(catalogSupplier.get()))
                    > 0;
        } catch (ApiException error) {
            var _ = committer.applyAsLong(new ImportCommands.AbortImport(ownerId));
            throw error;
        }
    }

    /** {@code indexFunction} returns the index in the import of each part of the chunk. */
    private Optional<ErasureCommands.Replacement> tryRewriteChunk(
            Catalog catalog, Dataset dataset, long ownerId, IntUnaryOperator indexFunction, Task task) {
        try {
            List<ChunkRewriter.Result> results = new ArrayList<>();
            long[] fileBoundaries = dataset.input().listFileBoundaries(task.erasable.chunk());
            int[] rowCounts = new int[fileBoundaries.length - 1];
            for (long[] boundaryIds : divideChunk(catalog, dataset, task, fileBoundaries)) {
                results.add(ChunkRewriter.requestRewrite(
                        node,
                        new ChunkRewriter.Request(
                                ownerId,
                                indexFunction.applyAsInt(results.size()),
                                catalog.computeDatasetKey(dataset.name()),
                                task.erasable,
                                task.sources.stream()
                                        .filter(source -> source.lastUsedId() >= boundaryIds[0]
                                                && source.firstUsedId() < boundaryIds[boundaryIds.length - 1])
                                        .toList(),
                                boundaryIds,
                                acceptsOmission ? Boolean.TRUE : null)));
                int position = Arrays.binarySearch(fileBoundaries, boundaryIds[0]);
                int fileIndex = position >= 0 ? position : -position - 2;
                for (int rowCount : results.getLast().rowCounts()) {
                    rowCounts[fileIndex++] += rowCount;
                }
            }
            List<Chunk> successors = results.stream()
                    .flatMap(result -> Stream.ofNullable(result.chunk()))
                    .toList();
            return Optional.of(new ErasureCommands.Replacement(
                    task.erasable.chunk(),
                    successors.isEmpty() ? null : successors.getFirst(),
                    results.stream().flatMap(result -> result.blobs().stream()).toList(),
                    Arrays.stream(rowCounts).boxed().toList(),
                    successors.size() > 1 ? List.copyOf(successors.subList(1, successors.size())) : null));
        } catch (ApiException error) {
            LOG.warn("Compacting chunk {} failed: {}", task.erasable.chunk().blobName(), error.getMessage());
            onFailure.accept(task.erasable.chunk(), error);
            return Optional.empty();
        }
    }

    /** Returns the {@link ChunkRewriter.Request#boundaryIds} of each successor: whole files, or a part of one. */
    private List<long[]> divideChunk(Catalog catalog, Dataset dataset, Task task, long[] fileBoundaries) {
        Chunk chunk = task.erasable.chunk();

        ColumnSizes sizes = new ColumnSizes(node, edits);
        long storedBytes = task.sources.stream()
                .mapToLong(ChunkRewriter.Source::getColumnBytes)
                .sum();
        if (task.sources.isEmpty()
                || !ColumnSizes.canSplitChunks(catalog)
                || !sizes.isOversized(chunk, dataset.dimension(), storedBytes)) {
            return List.of(fileBoundaries);
        }
        long idCount = sizes.choosePartIdCount(chunk, dataset.dimension(), storedBytes);
        List<long[]> parts = new ArrayList<>();
        for (int start = 0, end = 1; end < fileBoundaries.length; start = end++) {
            while (end + 1 < fileBoundaries.length && fileBoundaries[end + 1] - fileBoundaries[start] <= idCount) {
                end++;
            }
            if (end - start > 1) {
                parts.add(Arrays.copyOfRange(fileBoundaries, start, end + 1));
            } else {
                for (long id = fileBoundaries[start]; id < fileBoundaries[end]; id += idCount) {
                    parts.add(new long[] {id, Math.min(id + idCount, fileBoundaries[end])});
                }
            }
        }
        return parts;
    }

    static int countBatchChunks(Catalog catalog) {
        return Math.min(
                MAX_BATCH_CHUNK_COUNT,
                BATCH_CHUNKS_PER_WORKER * catalog.listWorkers().size());
    }

    /** {@code sources} is empty if no row remains. */
    record Task(InputReaders.ErasableChunk erasable, List<ChunkRewriter.Source> sources) {}
}
