package org.gngtree.cluster.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.RowPairHashes;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;

/** Searches the stored files of an import for {@link RowPairHashes}, on the workers that hold them. Needs feature level 2. Thread-safe. */
final class RowPairScanner {
    private static final RpcMethod<ScanRequest, ScanReply> SCAN = RpcMethod.define(
            "chunk.scan-pairs",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            ScanRequest.class,
            ScanReply.class);

    /** A block of rows, and the reader's buffers. */
    private static final int BUFFER_BYTES = 4 << 20;

    private final NodeContext node;
    private final BlobStore store;

    RowPairScanner(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        node.rpc().registerHandler(SCAN, this::scanLocalChunks);
    }

    /** Returns the first of {@code files} with rows that have one of {@code hashes}. */
    Optional<InputFile> findMatchingFile(
            Catalog catalog, int dimension, List<InputFile> files, SortedSet<Long> hashes) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        Map<String, ChunkResult> resultsByName = new HashMap<>();
        new Scatter<Chunk, ScanReply>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        chunk -> node.peers()
                                .orderByHealth(
                                        catalog.requireBlob(chunk.blobName()).replicas()),
                        (worker, group) ->
                                node.peers().callNode(worker, SCAN, new ScanRequest(dimension, hashes, group)))
                .describeItemsWith(chunk -> "input file " + chunk.blobName())
                .collectReplies(
                        files.stream().flatMap(file -> file.chunks().stream()).toList())
                .forEach(reply -> reply.results.forEach(result -> resultsByName.put(result.chunkName, result)));
        return files.stream()
                .filter(file -> hasMatch(
                        hashes,
                        file.chunks().stream()
                                .map(chunk -> Objects.requireNonNull(resultsByName.get(chunk.blobName())))
                                .toList()))
                .findFirst();
    }

    /** A pair can span two chunks. */
    private static boolean hasMatch(Set<Long> hashes, List<ChunkResult> results) {
        return results.stream().anyMatch(ChunkResult::hasMatch)
                || IntStream.range(1, results.size())
                        .anyMatch(index -> RowPairHashes.matchesRows(
                                hashes, results.get(index - 1).lastRowHash, results.get(index).firstRowHash));
    }

    private ScanReply scanLocalChunks(ScanRequest request) {
        Set<Long> hashes = Set.copyOf(request.hashes);
        return new ScanReply(node.tasks()
                .mapParallel(request.chunks, node.scheduler().getCoreCount(), chunk -> {
                    try (var _ = node.memory()
                            .reserveBytes(
                                    MemoryPool.BACKGROUND_SEARCHES,
                                    BUFFER_BYTES + 2L * Long.BYTES * chunk.rowCount())) {
                        return ChunkReader.readChunk(
                                store, chunk, new long[0], request.dimension, Scheduler.WorkClass.DISK, reader -> {
                                    LongStream.Builder builder = LongStream.builder();
                                    reader.forEachBlock(
                                            0,
                                            chunk.rowCount(),
                                            block -> IntStream.range(0, block.getRowCount())
                                                    .forEach(row -> builder.add(RowPairHashes.hashRow(block, row))));
                                    long[] rowHashes = builder.build().toArray();
                                    return new ChunkResult(
                                            chunk.blobName(),
                                            RowPairHashes.matchesRows(hashes, rowHashes),
                                            rowHashes[0],
                                            rowHashes[rowHashes.length - 1]);
                                });
                    }
                }));
    }

    private record ChunkResult(String chunkName, boolean hasMatch, long firstRowHash, long lastRowHash) {}

    private record ScanRequest(int dimension, SortedSet<Long> hashes, List<Chunk> chunks) {}

    private record ScanReply(List<ChunkResult> results) {}
}
