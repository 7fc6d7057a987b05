package org.gngtree.cluster.deletion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.ChunkIds;

/**
 * Finds the rows of a deletion in two steps, because the two files of a chunk have different replicas: a replica of the column file
 * evaluates the filter, and a replica of the rows sums the checksums of the live matches. Thread-safe.
 */
final class RowMatcher {
    private static final RpcMethod<FilterRequest, FilterReply> FILTER = RpcMethod.define(
            "deletion.filter",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            FilterRequest.class,
            FilterReply.class);
    private static final RpcMethod<SumRequest, SumReply> SUM = RpcMethod.define(
            "deletion.sum", RpcMethod.Purpose.LARGE_QUERY, RpcMethod.LONG_TIMEOUT, SumRequest.class, SumReply.class);

    /** Matches that are closer than this are read together with the rows between them. */
    private static final int MAX_SKIPPED_BYTES = 128 << 10;

    /** The ids of a chunk in a few arrays, per row. */
    private static final int BYTES_PER_ROW = 32;

    /** A piece of a column, or a block of rows. */
    private static final int BUFFER_BYTES = 4 << 20;

    /** Bounds the ids that this node holds for one edit. At 2 bytes per scattered id, that is 16 million rows at least. */
    private static final int MAX_ID_BYTES = 32 << 20;

    /** The ids exist as the selection, as its live rows, as their union, and in a message or the edit file. */
    private static final int ID_COPY_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final EditCache edits;

    RowMatcher(NodeContext node, BlobStore store, EditCache edits) {
        this.node = node;
        this.store = store;
        this.edits = edits;
        node.rpc().registerHandler(FILTER, this::filterLocalChunks);
        node.rpc().registerHandler(SUM, this::sumLocalChunks);
        ReplyAdmission admission = new ReplyAdmission(node.memory(), node.rpc());
        admission.holdRequests(FILTER, ChunkColumnService.FILTER_COPY_COUNT);
        admission.holdRequests(SUM, ID_COPY_COUNT);
    }

    /**
     * Returns the encoded {@link IdSet} of the stored rows that pass {@code filter}, by the name of each of {@code chunks} that has one. The
     * result, and what an edit derives from it, stays counted in the memory of the current request.
     */
    Map<String, byte[]> filterChunks(Catalog catalog, List<Chunk> chunks, RowFilter filter) {
        return RequestMemory.callWithCurrent(node.memory(), memory -> filterChunks(catalog, chunks, filter, memory));
    }

    private Map<String, byte[]> filterChunks(
            Catalog catalog, List<Chunk> chunks, RowFilter filter, RequestMemory memory) {
        long filterBytes = filter.countEncodedBytes();
        memory.addBytes(filterBytes);
        byte[] encodedFilter = filter.toBytes();
        Map<String, byte[]> idsByChunk = new HashMap<>();
        AtomicLong idBytes = new AtomicLong();
        this.<Chunk, FilterReply>createScatter(
                        catalog,
                        ChunkColumnService::getFilteredFileName,
                        (worker, group) -> memory.holdMessage(
                                filterBytes,
                                () -> node.tasks()
                                        .forkTask(() -> node.peers()
                                                .callNode(worker, FILTER, new FilterRequest(encodedFilter, group)))))
                .limitConcurrency(memory.computeCallLimit(filterBytes))
                .streamReplies(chunks, reply -> {
                    long replyBytes = reply.idsByChunk.values().stream()
                            .mapToLong(ids -> ids.length)
                            .sum();
                    checkIdBytes(idBytes.addAndGet(replyBytes));
                    memory.addBytes(ID_COPY_COUNT * replyBytes);
                    idsByChunk.putAll(reply.idsByChunk);
                });
        memory.removeBytes(filterBytes);
        return idsByChunk;
    }

    /** Throws if {@code idBytes}, the size of some encoded ids of one edit, exceeds the limit. */
    static void checkIdBytes(long idBytes) {
        if (idBytes > MAX_ID_BYTES) {
            throw new ApiException(
                    ErrorCode.TOO_MANY_HITS,
                    "the ids of the matching rows take at least " + idBytes + " bytes, but one request holds "
                            + MAX_ID_BYTES + "; divide the filter into several requests");
        }
    }

    /** Returns the live rows among {@code selections}, for each chunk that has one. */
    List<LiveMatch> sumRows(Catalog catalog, int dimension, List<Selection> selections) {
        List<LiveMatch> matches = new ArrayList<>();
        this.<Selection, SumReply>createScatter(
                        catalog,
                        selection -> selection.chunk.blobName(),
                        (worker, group) -> node.tasks()
                                .forkTask(() -> node.peers().callNode(worker, SUM, new SumRequest(dimension, group))))
                .streamReplies(selections, reply -> matches.addAll(reply.matches));
        return matches;
    }

    /** Like {@link #sumRows}, for a correction. That needs no checksums, and so no replica of the rows. */
    List<LiveMatch> selectLiveRows(List<Selection> selections) {
        List<LiveMatch> matches = new ArrayList<>();
        for (Selection selection : selections) {
            Chunk chunk = selection.chunk;
            long[] deletedIds = edits.listDeletedIds(chunk);
            long[] ids = Arrays.stream(IdSet.fromBytes(selection.ids).listIds(chunk.firstId(), chunk.getLastId()))
                    .filter(id -> Arrays.binarySearch(deletedIds, id) < 0)
                    .toArray();
            if (ids.length > 0) {
                matches.add(new LiveMatch(
                        new EditCommands.MatchedRows(chunk.blobName(), chunk.countLiveRows(), ids.length, 0, 0, 0),
                        IdSet.fromIds(ids).toBytes()));
            }
        }
        return matches;
    }

    private <I, R> Scatter<I, R> createScatter(
            Catalog catalog, Function<I, String> fileFunction, Scatter.CallStarter<I, R> callStarter) {
        return new Scatter<>(
                        callStarter,
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        item -> node.peers()
                                .orderByHealth(catalog.requireBlob(fileFunction.apply(item))
                                        .replicas()))
                .repeatRefusedCalls()
                .describeItemsWith(item -> "input file " + fileFunction.apply(item));
    }

    private FilterReply filterLocalChunks(FilterRequest request) {
        RowFilter filter = RowFilter.fromBytes(request.filter);
        Map<String, byte[]> idsByChunk = new ConcurrentSkipListMap<>();
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.MERGES)) {
            node.tasks().mapParallel(request.chunks, node.scheduler().getCoreCount(), chunk -> {
                try (var _ = reserveMemory(chunk)) {
                    long[] ids = filterChunk(chunk, filter);
                    if (ids.length > 0) {
                        byte[] encodedIds = IdSet.fromIds(ids).toBytes();
                        memory.addBytes(2L * encodedIds.length);
                        idsByChunk.put(chunk.blobName(), encodedIds);
                    }
                    return true;
                }
            });
            node.rpc().awaitSendQueues(FILTER.purpose());
            return new FilterReply(idsByChunk);
        }
    }

    private long[] filterChunk(Chunk chunk, RowFilter filter) {
        ChunkColumnService.Matches matches =
                ChunkColumnService.selectLocalRows(store, edits, chunk, filter, Scheduler.WorkClass.DISK);
        return matches.rows().stream()
                .mapToLong(row -> chunk.firstId() + matches.ids().getOffset(row))
                .toArray();
    }

    private SumReply sumLocalChunks(SumRequest request) {
        return new SumReply(node
                .tasks()
                .mapParallel(request.selections, node.scheduler().getCoreCount(), selection -> {
                    long[] deletedIds = edits.listDeletedIds(selection.chunk);
                    try (var _ = reserveMemory(selection.chunk)) {
                        return ChunkReader.readChunk(
                                store,
                                selection.chunk,
                                deletedIds,
                                request.dimension,
                                Scheduler.WorkClass.DISK,
                                reader -> sumLiveRows(reader, selection, request.dimension));
                    }
                })
                .stream()
                .flatMap(Optional::stream)
                .toList());
    }

    private static Optional<LiveMatch> sumLiveRows(ChunkReader reader, Selection selection, int dimension)
            throws IOException {
        Chunk chunk = selection.chunk;
        IdSet selectedIds = IdSet.fromBytes(selection.ids);
        ChunkIds liveIds = reader.getIds();
        IntToLongFunction idFunction = row -> chunk.findFirstLiveId() + liveIds.getOffset(row);
        BitSet rows = new BitSet();
        IntStream.range(0, chunk.countLiveRows())
                .filter(row -> selectedIds.containsId(idFunction.applyAsLong(row)))
                .forEach(rows::set);
        if (rows.isEmpty()) {
            return Optional.empty();
        }
        LongAdder contentHash = new LongAdder();
        int maxSkippedCount = MAX_SKIPPED_BYTES / (dimension * Float.BYTES);
        for (int start = rows.nextSetBit(0), end; start >= 0; start = rows.nextSetBit(end)) {
            end = rows.nextClearBit(start);
            for (int next = rows.nextSetBit(end);
                    next >= 0 && next - end <= maxSkippedCount;
                    next = rows.nextSetBit(end)) {
                end = rows.nextClearBit(next);
            }
            reader.forEachBlock(
                    start,
                    end - start,
                    block -> contentHash.add(
                            InputChecksum.sumContents(chunk.firstId(), block, selectedIds::containsId)));
        }
        int lastLiveRow = rows.previousClearBit(chunk.countLiveRows() - 1);
        return Optional.of(new LiveMatch(
                new EditCommands.MatchedRows(
                        chunk.blobName(),
                        chunk.countLiveRows(),
                        rows.cardinality(),
                        contentHash.sum(),
                        lastLiveRow < 0 ? 0 : idFunction.applyAsLong(rows.nextClearBit(0)),
                        lastLiveRow < 0 ? -1 : idFunction.applyAsLong(lastLiveRow)),
                IdSet.fromIds(rows.stream().mapToLong(idFunction).toArray()).toBytes()));
    }

    private MemoryBudget.Reservation reserveMemory(Chunk chunk) {
        return node.memory()
                .reserveBytes(MemoryPool.BACKGROUND_SEARCHES, BUFFER_BYTES + (long) chunk.rowCount() * BYTES_PER_ROW);
    }

    /** The encoded {@link IdSet} of some stored rows of {@code chunk}. */
    record Selection(Chunk chunk, byte[] ids) {}

    /** The summary and the encoded {@link IdSet} of the live rows of a selection. */
    record LiveMatch(EditCommands.MatchedRows rows, byte[] ids) {}

    private record FilterRequest(byte[] filter, List<Chunk> chunks) {}

    private record FilterReply(Map<String, byte[]> idsByChunk) {}

    private record SumRequest(int dimension, List<Selection> selections) {}

    private record SumReply(List<LiveMatch> matches) {}
}
