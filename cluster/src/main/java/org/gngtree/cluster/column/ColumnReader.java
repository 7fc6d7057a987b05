package org.gngtree.cluster.column;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ChunkLocator;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.jspecify.annotations.Nullable;

/**
 * Fetches labels and attributes from the workers in pieces of bounded size, with the failover and hedging of a search and
 * without a coordinator. Thread-safe.
 */
final class ColumnReader {
    private static final int MAX_PIECE_ID_COUNT = 2048;

    /** Bounds the values of one reply. */
    private static final int MAX_PIECE_BYTES = MAX_PIECE_ID_COUNT * AttributeColumn.MAX_STRING_BYTES;

    /** A row's id and its position in a reply, with an allowance for its offsets. */
    private static final int REPLY_BYTES_PER_ROW = 64;

    /** A reply exists encoded and decoded. */
    private static final int REPLY_COPY_COUNT = 2;

    /** The memory for a piece of the longest strings, its replies and one duplicate of them. */
    static final long MAX_FETCH_BYTES =
            3L * (MAX_PIECE_ID_COUNT * REPLY_BYTES_PER_ROW + REPLY_COPY_COUNT * MAX_PIECE_BYTES);

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;
    private final Sources sources;
    private final RequestMemory memory;

    ColumnReader(NodeContext node, HedgePolicy hedgePolicy, Sources sources, RequestMemory memory) {
        this.node = node;
        this.hedgePolicy = hedgePolicy;
        this.sources = sources;
        this.memory = memory;
    }

    /** Sorts {@code ids} in place, and returns the distinct ones. {@code LongStream.distinct} would box every id. */
    static long[] sortDistinctIds(long[] ids) {
        Arrays.sort(ids);
        int distinctCount = 0;
        for (long id : ids) {
            if (distinctCount == 0 || id != ids[distinctCount - 1]) {
                ids[distinctCount++] = id;
            }
        }
        return distinctCount == ids.length ? ids : Arrays.copyOf(ids, distinctCount);
    }

    static int computePieceIdCount(List<ColumnSelector> columns) {
        return Math.min(MAX_PIECE_ID_COUNT, MAX_PIECE_BYTES / ColumnSelector.computeMaxRowBytes(columns));
    }

    /** Returns the values of at most {@link #computePieceIdCount} ids. They count as used until {@link #releasePiece}. */
    Piece fetchPiece(List<ColumnSelector> columns, long[] sortedIds, Deadline deadline) {
        ColumnFileStore.@Nullable ReadReply[] replies = new ColumnFileStore.ReadReply[sortedIds.length];
        int[] replyRows = new int[sortedIds.length];
        CompletableFuture<Void> completion = new CompletableFuture<>();
        try {
            new Scatter<ColumnFileStore.FileRows, ColumnFileStore.ReadReply>(
                            (worker, files) -> node.peers()
                                    .startCall(
                                            worker,
                                            ColumnFileStore.READ,
                                            new ColumnFileStore.ReadRequest(columns, files))
                                    .thenApply(reply -> {
                                        // The reply to a hedged call can arrive after the piece is complete, and is
                                        // then discarded.
                                        if (!completion.isDone()) {
                                            long byteCount = countReply(reply, deadline);
                                            completion.thenRun(() -> memory.removeBytes(byteCount));
                                        }
                                        return reply;
                                    }),
                            node.scheduler(),
                            hedgePolicy,
                            rows -> node.peers().orderForQueries(sources.replicaFinder.apply(rows.blobName())))
                    .abortOn(deadline.getExpiry())
                    .streamReplies(groupByFile(sortedIds), reply -> {
                        for (int index = 0; index < reply.ids().length; index++) {
                            int position = Arrays.binarySearch(sortedIds, reply.ids()[index]);
                            replies[position] = reply;
                            replyRows[position] = index;
                        }
                    });
            Corrections[] corrections = loadCorrections(sortedIds, deadline);
            List<AttributeColumn> values = new ArrayList<>();
            for (ColumnSelector column : columns) {
                ColumnBuilder builder = new ColumnBuilder(column.type());
                for (int position = 0; position < sortedIds.length; position++) {
                    ColumnFileStore.ReadReply reply = replies[position];
                    AttributeColumn corrected = corrections[position].findValue(sortedIds[position], column.key());
                    if (corrected != null) {
                        builder.addRow(corrected, 0);
                    } else if (reply == null) {
                        builder.addNull();
                    } else {
                        builder.addRow(reply.columns().get(values.size()), replyRows[position]);
                    }
                }
                values.add(builder.buildColumn());
            }
            Piece piece = new Piece(sortedIds, values);
            memory.addBytes(piece.estimateBytes());
            return piece;
        } finally {
            completion.complete(null);
        }
    }

    void releasePiece(Piece piece) {
        memory.removeBytes(piece.estimateBytes());
    }

    private long countReply(ColumnFileStore.ReadReply reply, Deadline deadline) {
        long byteCount =
                (long) reply.ids().length * REPLY_BYTES_PER_ROW + REPLY_COPY_COUNT * countBytes(reply.columns());
        memory.addReplyBytes(byteCount, deadline);
        return byteCount;
    }

    /** Returns the corrections of the chunk of each of {@code sortedIds}. */
    private Corrections[] loadCorrections(long[] sortedIds, Deadline deadline) {
        Corrections[] corrections = new Corrections[sortedIds.length];
        Arrays.fill(corrections, Corrections.NONE);
        List<ChunkLocator.IdRange> ranges = sources.chunkFinder.apply(sortedIds).stream()
                .filter(range -> !range.chunk().corrections().isEmpty())
                .toList();
        return ranges.isEmpty()
                ? corrections
                : deadline.runWithDeadline(() -> {
                    ranges.forEach(range -> Arrays.fill(
                            corrections, range.start(), range.end(), sources.correctionLoader.apply(range.chunk())));
                    return corrections;
                });
    }

    private List<ColumnFileStore.FileRows> groupByFile(long[] sortedIds) {
        List<ColumnFileStore.FileRows> groups = new ArrayList<>();
        for (ChunkLocator.IdRange range : sources.chunkFinder.apply(sortedIds)) {
            Chunk chunk = range.chunk();
            if (chunk.labelBlobName() != null) {
                groups.add(new ColumnFileStore.FileRows(
                        chunk.labelBlobName(),
                        chunk.firstId(),
                        Arrays.copyOfRange(sortedIds, range.start(), range.end())));
            }
        }
        return groups;
    }

    private static long countBytes(List<AttributeColumn> columns) {
        return columns.stream().mapToLong(AttributeColumn::countBytes).sum();
    }

    /** Finds the chunks of ascending ids, and the replicas of a column file, as a {@link ChunkLocator} does. */
    record Sources(
            Function<long[], List<ChunkLocator.IdRange>> chunkFinder,
            Function<String, List<String>> replicaFinder,
            Function<Chunk, Corrections> correctionLoader) {}

    /** The values of ascending ids. */
    record Piece(long[] sortedIds, List<AttributeColumn> columns) {
        @Nullable
        Object getValue(int column, long id) {
            return columns.get(column).getJsonValue(Arrays.binarySearch(sortedIds, id));
        }

        /** Returns the length of all strings in UTF-16, plus 8 for every other value. */
        long countChars() {
            long charCount = 0;
            for (AttributeColumn column : columns) {
                charCount += new String(column.text(), StandardCharsets.UTF_8).length()
                        + (long) column.numbers().length * Long.BYTES;
            }
            return charCount;
        }

        long estimateBytes() {
            return (long) sortedIds.length * Long.BYTES + countBytes(columns);
        }
    }
}
