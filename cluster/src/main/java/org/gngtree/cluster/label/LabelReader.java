package org.gngtree.cluster.label;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ChunkLabels;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ChunkLocator;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;

/**
 * Fetches labels of one version from the workers in pieces of bounded size, with the failover and hedging of a search and
 * without a coordinator. Thread-safe.
 */
final class LabelReader {
    /** Bounds one reply to about 2 MiB. */
    static final int PIECE_ID_COUNT = 2048;

    /** The id, the string object and the references of one label in a reply. */
    private static final int REPLY_BYTES_PER_LABEL = 64;

    /** The memory for a piece of the longest labels, its replies and one duplicate of them. */
    static final long MAX_FETCH_BYTES =
            3L * PIECE_ID_COUNT * (REPLY_BYTES_PER_LABEL + Character.BYTES * ChunkLabels.MAX_LABEL_BYTES);

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;
    private final ChunkLocator locator;
    private final RequestMemory memory;

    LabelReader(NodeContext node, HedgePolicy hedgePolicy, ChunkLocator locator, RequestMemory memory) {
        this.node = node;
        this.hedgePolicy = hedgePolicy;
        this.locator = locator;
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

    /** Returns the labels of at most {@link #PIECE_ID_COUNT} ids. They count as used until {@link #releasePiece}. */
    Piece fetchPiece(long[] sortedIds, Deadline deadline) {
        String[] labels = new String[sortedIds.length];
        Arrays.fill(labels, "");
        CompletableFuture<Void> completion = new CompletableFuture<>();
        try {
            new Scatter<LabelStore.FileRows, LabelStore.ReadReply>(
                            (worker, files) -> node.peers()
                                    .startCall(worker, LabelStore.READ, new LabelStore.ReadRequest(files))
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
                            rows -> node.peers().orderByHealth(locator.getReplicas(rows.blobName())))
                    .abortOn(deadline.getExpiry())
                    .streamReplies(groupByFile(sortedIds), reply -> {
                        for (int index = 0; index < reply.ids().length; index++) {
                            labels[Arrays.binarySearch(sortedIds, reply.ids()[index])] =
                                    reply.labels().get(index);
                        }
                    });
            Piece piece = new Piece(sortedIds, new PackedStringList(), countChars(Arrays.asList(labels)));
            memory.addBytes(piece.estimateBytes());
            Collections.addAll(piece.labels, labels);
            return piece;
        } finally {
            completion.complete(null);
        }
    }

    void releasePiece(Piece piece) {
        memory.removeBytes(piece.estimateBytes());
    }

    private long countReply(LabelStore.ReadReply reply, Deadline deadline) {
        long byteCount =
                (long) reply.ids().length * REPLY_BYTES_PER_LABEL + Character.BYTES * countChars(reply.labels());
        deadline.abortOnFailure(() -> memory.addBytes(byteCount));
        return byteCount;
    }

    private List<LabelStore.FileRows> groupByFile(long[] sortedIds) {
        List<LabelStore.FileRows> groups = new ArrayList<>();
        for (ChunkLocator.IdRange range : locator.groupByChunk(sortedIds)) {
            Chunk chunk = range.chunk();
            if (chunk.labelBlobName() != null) {
                groups.add(new LabelStore.FileRows(
                        chunk.labelBlobName(),
                        chunk.firstId(),
                        Arrays.copyOfRange(sortedIds, range.start(), range.end())));
            }
        }
        return groups;
    }

    private static long countChars(List<String> labels) {
        long charCount = 0;
        for (String label : labels) {
            charCount += label.length();
        }
        return charCount;
    }

    /** The labels of ascending ids, which have {@code charCount} characters in all. */
    record Piece(long[] sortedIds, PackedStringList labels, long charCount) {
        String getLabel(long id) {
            return Objects.requireNonNull(labels.get(Arrays.binarySearch(sortedIds, id)));
        }

        long estimateBytes() {
            return (long) sortedIds.length * Long.BYTES + PackedStringList.estimateBytes(sortedIds.length, charCount);
        }
    }
}
