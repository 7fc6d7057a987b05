package org.gngtree.cluster.column;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;

/**
 * Reads the column file of a chunk in bulk, for builds and scans. That file can have other replicas than the rows, so every method
 * calls a replica, preferably this node, and must not run in a unit of work. Thread-safe.
 */
public final class ChunkColumnService {
    /** The reply has the int32 count of the first rows that it covers, their int64 {@link AttributeChecksum} and their payloads. */
    private static final RpcMethod<PayloadRequest, ByteBuffer> READ_PAYLOADS =
            RpcMethod.defineBulk("columns.read-payloads", RpcMethod.Purpose.SHUFFLE, PayloadRequest.class);

    private static final RpcMethod<SelectRequest, SelectReply> SELECT_ROWS = RpcMethod.define(
            "columns.select-rows",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            SelectRequest.class,
            SelectReply.class);

    /** A received filter exists in its message, as bytes, and twice once it is decoded. */
    public static final int FILTER_COPY_COUNT = 4;

    /** Bounds the values that are converted at once, if all strings have the largest size. */
    private static final int MAX_PIECE_BYTES = 2 << 20;

    private final NodeContext node;

    public ChunkColumnService(NodeContext node) {
        this.node = node;
    }

    static void registerHandlers(NodeContext node, BlobStore store, EditCache edits) {
        node.rpc()
                .registerHandler(
                        READ_PAYLOADS,
                        request -> node.rpc()
                                .produceBulkReply(() -> store.readBlob(
                                        request.blobName,
                                        Scheduler.WorkClass.BACKGROUND,
                                        source -> readPayloads(
                                                new ColumnFile(source, request.blobName),
                                                request,
                                                node.settings().transferBytes()))));
        node.rpc().registerHandler(SELECT_ROWS, request -> {
            Matches matches = selectLocalRows(
                    store, edits, request.chunk, RowFilter.fromBytes(request.filter), Scheduler.WorkClass.BACKGROUND);
            return new SelectReply(matches.rows.toByteArray(), matches.ids.toBytes());
        });
        new ReplyAdmission(node.memory(), node.rpc())
                .holdRequests(SELECT_ROWS, MemoryPool.ROW_SELECTIONS, FILTER_COPY_COUNT);
    }

    /** Returns the file whose replicas can filter {@code chunk}. Without a column file, the row file supplies the ids. */
    public static String getFilteredFileName(Chunk chunk) {
        return Objects.requireNonNullElse(chunk.labelBlobName(), chunk.blobName());
    }

    /** Evaluates {@code filter} on the corrected values of all stored rows of {@code chunk}, on a replica of {@link #getFilteredFileName}. */
    public static Matches selectLocalRows(
            BlobStore store, EditCache edits, Chunk chunk, RowFilter filter, Scheduler.WorkClass workClass) {
        Corrections corrections = edits.loadCorrections(chunk);
        String name = getFilteredFileName(chunk);
        return store.readBlob(name, workClass, source -> {
            ColumnFile columns = chunk.labelBlobName() == null ? null : new ColumnFile(source, name);
            ChunkIds ids = columns == null ? ChunkFile.open(source, name).getIds() : columns.getIds();
            FilterTable stored = columns == null ? FilterTable.fromColumns(Map.of(), chunk.rowCount()) : columns;
            IntToLongFunction idFunction = row -> chunk.firstId() + ids.getOffset(row);
            return new Matches(
                    filter.selectRows(corrections.applyTo(
                            stored, idFunction, () -> corrections.selectRows(chunk.rowCount(), idFunction))),
                    ids);
        });
    }

    /** Returns the ids of the stored rows of {@code chunk}. */
    public ChunkIds fetchIds(Chunk chunk) {
        return ChunkIds.fromBytes(callReplica(
                        getFilteredFileName(chunk), SELECT_ROWS, new SelectRequest(chunk, RowFilter.All.ROWS.toBytes()))
                .ids);
    }

    /** Returns a test of whether the row of {@code chunk} with an id passes {@code encodedFilter}, which the caller need not keep decoded. */
    public LongPredicate selectIds(Chunk chunk, byte[] encodedFilter) {
        if (encodedFilter.length == 0) {
            return _ -> true;
        }
        SelectReply reply;
        // With the copies of the replica, which is mostly this node, so that the calls of a scan do not refuse each
        // other.
        try (var _ = node.memory()
                .reserveBytes(MemoryPool.BACKGROUND_SEARCHES, (2 + FILTER_COPY_COUNT) * (long) encodedFilter.length)) {
            if (!chunk.hasValues()) {
                boolean passes = RowFilter.fromBytes(encodedFilter).acceptsRow(_ -> null);
                return _ -> passes;
            }
            reply = callReplica(getFilteredFileName(chunk), SELECT_ROWS, new SelectRequest(chunk, encodedFilter));
        } catch (ApiException error) {
            throw error.getCode() == ErrorCode.NOT_FOUND
                    ? new ApiException(
                            ErrorCode.UNAVAILABLE, "chunk " + chunk.blobName() + " was replaced during the scan", error)
                    : error;
        }
        BitSet rows = BitSet.valueOf(reply.rows);
        ChunkIds ids = ChunkIds.fromBytes(reply.ids);
        return id -> rows.get(ids.findRow(Math.toIntExact(id - chunk.firstId())));
    }

    /**
     * Sets the uncorrected payloads of {@code rows}, which are any rows of {@code chunk} in id order, and returns their {@link AttributeChecksum}.
     *
     * @param columns those of the dataset
     */
    public long attachPayloads(long buildId, Chunk chunk, List<ColumnSelector> columns, RowBlock rows) {
        String name = chunk.labelBlobName();
        long checksum = 0;
        for (int row = 0; name != null && row < rows.getRowCount(); ) {
            byte[] ids = ChunkIds.fromIds(Arrays.copyOfRange(rows.getIds(), row, rows.getRowCount()))
                    .toBytes();
            ByteBuffer reply = callReplica(
                    name,
                    READ_PAYLOADS,
                    new PayloadRequest(buildId, name, chunk.firstId(), rows.getId(row), ids, columns));
            int rowCount = reply.getInt();
            checksum += reply.getLong();
            rows.requirePayloads().readPayloads(row, rowCount, reply);
            row += rowCount;
        }
        return checksum;
    }

    private <Q, R> R callReplica(String blobName, RpcMethod<Q, R> method, Q request) {
        List<String> replicas = new ArrayList<>(node.peers()
                .orderByHealth(node.catalogClient()
                        .lookUp(catalog -> node.readerHolds()
                                .findBlob(catalog, blobName)
                                .orElseGet(() -> catalog.requireBlob(blobName))
                                .replicas())));
        if (replicas.remove(node.getName())) {
            replicas.addFirst(node.getName());
        }
        return new Scatter<Q, R>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        _ -> replicas,
                        (worker, _) -> node.peers().callNode(worker, method, request))
                .describeItemsWith(_ -> blobName)
                .collectReplies(List.of(request))
                .getFirst();
    }

    /** Ends after the piece that reaches {@code maxSize}. */
    private static ByteBuffer readPayloads(ColumnFile file, PayloadRequest request, int maxSize) throws IOException {
        int pieceRowCount = MAX_PIECE_BYTES / ColumnSelector.computeMaxRowBytes(request.columns);
        List<ByteBuffer> pieces = new ArrayList<>();
        int size = Integer.BYTES + Long.BYTES;
        long checksum = 0;
        ChunkIds requested = ChunkIds.fromBytes(request.ids);
        IntUnaryOperator toFileRow = index -> file.getIds()
                .findRow(Math.toIntExact(request.firstId - request.chunkFirstId + requested.getOffset(index)));
        int rowCount = 0;
        while (rowCount < requested.getRowCount() && (pieces.isEmpty() || size < maxSize)) {
            int start = rowCount;
            int firstRow = toFileRow.applyAsInt(start);
            int[] rows = new int[Math.min(pieceRowCount, requested.getRowCount() - start)];
            int count = 0;
            for (int row;
                    count < rows.length && (row = toFileRow.applyAsInt(start + count) - firstRow) < pieceRowCount; ) {
                rows[count++] = row;
            }
            long[] ids = new long[count];
            Arrays.setAll(ids, index -> request.firstId + requested.getOffset(start + index));
            ColumnSet span = file.readColumns(firstRow, firstRow + rows[count - 1] + 1);
            Map<String, AttributeColumn> values =
                    (span.countRows() == count ? span : span.copyRows(Arrays.copyOf(rows, count))).columns();
            checksum += AttributeChecksum.sumColumns(values, ids);
            pieces.add(new PayloadEncoder(request.columns, values, count).encodePayloads());
            size += pieces.getLast().remaining();
            rowCount += count;
        }
        ByteBuffer reply = Codec.allocateBulk(size).putInt(rowCount).putLong(checksum);
        pieces.forEach(reply::put);
        return reply;
    }

    /** {@code ids} are the {@link ChunkIds} of the requested rows, and count from {@code firstId}. */
    private record PayloadRequest(
            long buildId, String blobName, long chunkFirstId, long firstId, byte[] ids, List<ColumnSelector> columns)
            implements TrafficMeter.Metered {
        @Override
        public long getOwnerId() {
            return buildId;
        }
    }

    /** The indexes of the rows that pass a filter, and the ids of all rows of their chunk. */
    public record Matches(BitSet rows, ChunkIds ids) {}

    private record SelectRequest(Chunk chunk, byte[] filter) {}

    /** {@code rows} has the form of {@link BitSet#toByteArray}, and {@code ids} are the {@link ChunkIds} of the file. */
    private record SelectReply(byte[] rows, byte[] ids) {}
}
