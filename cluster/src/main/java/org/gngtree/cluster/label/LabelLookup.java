package org.gngtree.cluster.label;

import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ChunkLocator;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.jspecify.annotations.Nullable;

/**
 * Provides the labels of all answers to one request. Labels that take little memory are fetched at once, in id order,
 * which shares their reads. Otherwise a {@link LabelStream} fetches them while the response is written.
 */
public final class LabelLookup {
    /** One round covers the largest kNN answer. */
    private static final int ROUND_PIECE_COUNT = 5;

    /** Bounds the response to one request. Answers that have a row in common count its label once. */
    private static final long MAX_TOTAL_LABEL_LENGTH = 128 << 20;

    /** So many requests can hold all their labels at the same time. */
    private static final int MIN_HOLDING_REQUEST_COUNT = 8;

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;

    public LabelLookup(NodeContext node, HedgePolicy hedgePolicy) {
        this.node = node;
        this.hedgePolicy = hedgePolicy;
    }

    /** Returns the labels of {@code answers}, or null if {@code version} has none. They are valid while {@code memory} is open. */
    public @Nullable Labels fetchLabels(
            Catalog catalog, Version version, List<Hits> answers, Deadline deadline, RequestMemory memory) {
        Build.Specification specification =
                catalog.requireBuild(version.buildId()).specification();
        if (!specification.labelled()) {
            return null;
        }
        LabelReader reader =
                new LabelReader(node, hedgePolicy, new ChunkLocator(node, catalog, version.buildId()), memory);
        long[] sortedIds = LabelReader.sortDistinctIds(concatenateIds(answers, memory));
        long maxHeldBytes = node.memory().getLimitBytes(MemoryPool.LARGE_REQUESTS) / MIN_HOLDING_REQUEST_COUNT;
        NavigableMap<Long, LabelReader.Piece> piecesByFirstId = new TreeMap<>();
        long charCount = 0;
        long byteCount = 0;
        boolean holdsLabels = true;
        // Once the labels are known to be too large to hold, pieces are fetched only while they could exceed the limit.
        for (int idCount = 0;
                idCount < sortedIds.length
                        && (holdsLabels || canExceedLimit(charCount, sortedIds.length - idCount)); ) {
            for (LabelReader.Piece piece : fetchRound(reader, sortedIds, idCount, deadline)) {
                piecesByFirstId.put(piece.sortedIds()[0], piece);
                idCount += piece.sortedIds().length;
                charCount += piece.charCount();
                byteCount += piece.estimateBytes();
            }
            if (canExceedLimit(charCount, 0)) {
                throw createLimitError(sortedIds.length, answers.size(), version);
            }
            holdsLabels &= idCount == sortedIds.length || byteCount * sortedIds.length / idCount <= maxHeldBytes;
            if (!holdsLabels) {
                piecesByFirstId.values().forEach(reader::releasePiece);
                piecesByFirstId.clear();
            }
        }
        if (holdsLabels) {
            LabelSource source = (_, ids, index) -> Objects.requireNonNull(piecesByFirstId.floorEntry(ids[index]))
                    .getValue()
                    .getLabel(ids[index]);
            return new Labels(createLists(answers, source), byteCount, 0);
        }
        memory.reserveAhead(LabelReader.MAX_FETCH_BYTES, deadline.limitWait(RequestMemory.MAX_WAIT));
        return new Labels(
                createLists(answers, new LabelStream(node, reader)::getLabel), 0, LabelReader.MAX_FETCH_BYTES);
    }

    private static long[] concatenateIds(List<Hits> answers, RequestMemory memory) {
        int idCount = 0;
        for (Hits hits : answers) {
            idCount += hits.ids().length;
        }
        memory.addBytes(2L * idCount * Long.BYTES);
        LongBuffer ids = LongBuffer.allocate(idCount);
        answers.forEach(hits -> ids.put(hits.ids()));
        return ids.array();
    }

    /** The first round of a larger answer is one piece, which shows the size of its labels. */
    private List<LabelReader.Piece> fetchRound(LabelReader reader, long[] sortedIds, int start, Deadline deadline) {
        int roundIdCount = ROUND_PIECE_COUNT * LabelReader.PIECE_ID_COUNT;
        int end = start == 0 && sortedIds.length > roundIdCount
                ? LabelReader.PIECE_ID_COUNT
                : Math.min(sortedIds.length, start + roundIdCount);
        List<long[]> pieceIds = new ArrayList<>();
        for (int index = start; index < end; index += LabelReader.PIECE_ID_COUNT) {
            pieceIds.add(Arrays.copyOfRange(sortedIds, index, Math.min(end, index + LabelReader.PIECE_ID_COUNT)));
        }
        return node.tasks().mapParallel(pieceIds, ROUND_PIECE_COUNT, ids -> reader.fetchPiece(ids, deadline));
    }

    private static boolean canExceedLimit(long charCount, long remainingIdCount) {
        return charCount + remainingIdCount * ChunkLabels.MAX_LABEL_BYTES > MAX_TOTAL_LABEL_LENGTH;
    }

    private static ApiException createLimitError(int hitCount, int answerCount, Version version) {
        String advice = answerCount > 1
                ? "send fewer queries at once"
                : "page through them with \"version\": " + version.number() + ", \"limit\" and \"after_id\"";
        return new ApiException(
                ErrorCode.TOO_MANY_HITS,
                "the labels of the " + hitCount + " hits exceed " + MAX_TOTAL_LABEL_LENGTH + " characters; " + advice);
    }

    private static List<List<String>> createLists(List<Hits> answers, LabelSource source) {
        List<List<String>> lists = new ArrayList<>();
        for (Hits hits : answers) {
            int answerIndex = lists.size();
            lists.add(new AbstractList<>() {
                @Override
                public String get(int index) {
                    return source.getLabel(answerIndex, hits.ids(), Objects.checkIndex(index, size()));
                }

                @Override
                public int size() {
                    return hits.ids().length;
                }
            });
        }
        return lists;
    }

    /**
     * One label per id of each answer.
     *
     * @param heldBytes the memory that the lists hold
     * @param fetchBytes the reserved memory that they use while they are read
     */
    public record Labels(List<List<String>> lists, long heldBytes, long fetchBytes) {}

    @FunctionalInterface
    private interface LabelSource {
        String getLabel(int answerIndex, long[] ids, int index);
    }
}
