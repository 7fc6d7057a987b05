package org.gngtree.cluster.column;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ChunkLocator;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.jspecify.annotations.Nullable;

/**
 * Provides the labels and attributes of all answers to one request. Values that take little memory are fetched at once, in id order,
 * which shares their reads. Otherwise a {@link ColumnStream} fetches them while the response is written.
 */
public final class ColumnLookup {
    /** One round covers the largest kNN answer. */
    private static final int ROUND_PIECE_COUNT = 5;

    /** Bounds the response to one request. Answers that have a row in common count its values once. */
    private static final long MAX_TOTAL_CHAR_COUNT = 128 << 20;

    /** So many requests can hold all their labels at the same time. */
    private static final int MIN_HOLDING_REQUEST_COUNT = 8;

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;

    private final EditCache edits;

    public ColumnLookup(NodeContext node, HedgePolicy hedgePolicy, EditCache edits) {
        this.edits = edits;
        this.node = node;
        this.hedgePolicy = hedgePolicy;
    }

    /** Returns the values of the existing row {@code id} of {@code chunk}, by name. {@code attributes} must not be empty. */
    public Map<String, @Nullable Object> fetchRow(
            Catalog catalog, Chunk chunk, long id, List<AttributeDefinition> attributes) {
        ColumnReader.Piece piece = fetchValues(
                catalog,
                chunk,
                id,
                attributes.stream().map(DatasetColumns::toSelector).toList());
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        attributes.forEach(attribute -> values.put(attribute.name(), piece.getValue(values.size(), id)));
        return values;
    }

    /** Returns whether the existing row {@code id} of {@code chunk} passes {@code filter}. */
    public boolean testRow(Catalog catalog, Chunk chunk, long id, RowFilter filter) {
        List<ColumnSelector> columns = filter.listColumns();
        if (columns.isEmpty()) {
            return filter.isUnconditional();
        }
        ColumnReader.Piece piece = fetchValues(catalog, chunk, id, columns);
        return filter.acceptsRow(column -> piece.getValue(columns.indexOf(column), id));
    }

    private ColumnReader.Piece fetchValues(Catalog catalog, Chunk chunk, long id, List<ColumnSelector> columns) {
        ColumnReader.Sources sources = new ColumnReader.Sources(
                _ -> List.of(new ChunkLocator.IdRange(chunk, 0, 1)),
                name -> catalog.requireBlob(name).replicas(),
                edits::loadCorrections);
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS);
                Deadline deadline = Deadline.start(node.scheduler(), null)) {
            return new ColumnReader(node, hedgePolicy, sources, memory).fetchPiece(columns, new long[] {id}, deadline);
        }
    }

    /** Returns the labels and the {@code attributes} of {@code answers}. They are valid while {@code memory} is open. */
    public AnswerColumns fetchColumns(
            Snapshot snapshot,
            List<AttributeDefinition> attributes,
            List<Hits> answers,
            Deadline deadline,
            RequestMemory memory) {
        boolean hasLabels = snapshot.hasLabels();
        if (!hasLabels && attributes.isEmpty()) {
            return AnswerColumns.NONE;
        }
        List<ColumnSelector> columns = new ArrayList<>();
        attributes.forEach(attribute -> columns.add(DatasetColumns.toSelector(attribute)));
        if (hasLabels) {
            columns.add(ColumnSelector.LABEL);
        }
        long maxRowBytes = ColumnSelector.computeMaxRowBytes(columns);
        ChunkLocator locator = new ChunkLocator(node, snapshot);
        ColumnReader reader = new ColumnReader(
                node,
                hedgePolicy,
                new ColumnReader.Sources(locator::groupByChunk, locator::getReplicas, edits::loadCorrections),
                memory);
        long[] sortedIds = ColumnReader.sortDistinctIds(concatenateIds(answers, memory));
        long maxHeldBytes = node.memory().getLimitBytes(MemoryPool.LARGE_REQUESTS) / MIN_HOLDING_REQUEST_COUNT;
        NavigableMap<Long, ColumnReader.Piece> piecesByFirstId = new TreeMap<>();
        long charCount = 0;
        long byteCount = 0;
        boolean holdsValues = true;
        // Once the values are known to be too large to hold, pieces are fetched only while they could exceed the limit.
        for (int idCount = 0;
                idCount < sortedIds.length
                        && (holdsValues
                                || charCount + (sortedIds.length - idCount) * maxRowBytes > MAX_TOTAL_CHAR_COUNT); ) {
            for (ColumnReader.Piece piece : fetchRound(reader, columns, sortedIds, idCount, deadline)) {
                piecesByFirstId.put(piece.sortedIds()[0], piece);
                idCount += piece.sortedIds().length;
                charCount += piece.countChars();
                byteCount += piece.estimateBytes();
            }
            if (charCount > MAX_TOTAL_CHAR_COUNT) {
                throw createLimitError(
                        attributes.isEmpty() ? "labels" : "labels and attributes",
                        sortedIds.length,
                        answers.size(),
                        snapshot.findPagingVersion());
            }
            holdsValues &= idCount == sortedIds.length || byteCount * sortedIds.length / idCount <= maxHeldBytes;
            if (!holdsValues) {
                piecesByFirstId.values().forEach(reader::releasePiece);
                piecesByFirstId.clear();
            }
        }
        if (holdsValues) {
            AnswerColumns.Source source =
                    (column, _, ids, index) -> Objects.requireNonNull(piecesByFirstId.floorEntry(ids[index]))
                            .getValue()
                            .getValue(column, ids[index]);
            return new AnswerColumns(attributes, hasLabels, source, byteCount, 0);
        }
        memory.reserveAhead(ColumnReader.MAX_FETCH_BYTES, deadline.limitWait(RequestMemory.MAX_WAIT));
        ColumnStream stream = new ColumnStream(node, reader);
        AnswerColumns.Source source =
                (column, answerIndex, ids, index) -> stream.getValue(columns.get(column), answerIndex, ids, index);
        return new AnswerColumns(attributes, hasLabels, source, 0, ColumnReader.MAX_FETCH_BYTES);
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

    /** The first round of a larger answer is one piece, which shows the size of its values. */
    private List<ColumnReader.Piece> fetchRound(
            ColumnReader reader, List<ColumnSelector> columns, long[] sortedIds, int start, Deadline deadline) {
        int pieceIdCount = ColumnReader.computePieceIdCount(columns);
        int roundIdCount = ROUND_PIECE_COUNT * pieceIdCount;
        int end = start == 0 && sortedIds.length > roundIdCount
                ? pieceIdCount
                : Math.min(sortedIds.length, start + roundIdCount);
        List<long[]> pieceIds = new ArrayList<>();
        for (int index = start; index < end; index += pieceIdCount) {
            pieceIds.add(Arrays.copyOfRange(sortedIds, index, Math.min(end, index + pieceIdCount)));
        }
        return node.tasks().mapParallel(pieceIds, ROUND_PIECE_COUNT, ids -> reader.fetchPiece(columns, ids, deadline));
    }

    private static ApiException createLimitError(
            String subject, int hitCount, int answerCount, @Nullable Long version) {
        String advice = answerCount > 1
                ? "send fewer queries at once"
                : "page through them with " + (version == null ? "" : "\"version\": " + version + ", ")
                        + "\"limit\" and \"after_id\"";
        return new ApiException(
                ErrorCode.TOO_MANY_HITS,
                "the " + subject + " of the " + hitCount + " hits exceed " + MAX_TOTAL_CHAR_COUNT + " characters; "
                        + advice);
    }
}
