package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.storage.ContentDigest;
import org.jspecify.annotations.Nullable;

/** Hashes ranges of stored rows on the workers that hold them, whatever their chunk boundaries. Needs feature level 2. Thread-safe. */
final class RowHasher {
    private static final RpcMethod<SumRequest, SumReply> SUM = RpcMethod.define(
            "chunk.sum-ranges",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            SumRequest.class,
            SumReply.class);

    /** A block of rows, and the reader's buffers. */
    private static final int BUFFER_BYTES = 4 << 20;

    private final NodeContext node;
    private final BlobStore store;

    RowHasher(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        node.rpc().registerHandler(SUM, this::sumLocalPieces);
    }

    /** The stored rows of {@code chunks}, deleted ones too, whose ids are from {@code firstId} below {@code endId}. */
    record Range(List<Chunk> chunks, long firstId, long endId) {}

    /**
     * Returns for each of {@code ranges} the sum of a hash of each row and its offset. Without a {@code salt} that is the checksum of a chunk with these
     * rows. With one the hash is SHA-256, so ranges that were stored before a random salt was drawn collide with a probability of 2^-64.
     */
    long[] sumRanges(Catalog catalog, int dimension, List<Range> ranges, @Nullable Long salt) {
        List<Piece> pieces = new ArrayList<>();
        for (int index = 0; index < ranges.size(); index++) {
            Range range = ranges.get(index);
            for (Chunk chunk : range.chunks) {
                if (chunk.firstId() < range.endId && chunk.getLastId() >= range.firstId) {
                    pieces.add(new Piece(index, chunk.withEdits(List.of(), List.of()), range.firstId, range.endId));
                }
            }
        }
        long[] sums = new long[ranges.size()];
        new Scatter<Piece, SumReply>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        piece -> node.peers()
                                .orderByHealth(catalog.requireBlob(piece.chunk.blobName())
                                        .replicas()),
                        (worker, group) -> node.peers().callNode(worker, SUM, new SumRequest(dimension, salt, group)))
                .describeItemsWith(piece -> "input file " + piece.chunk.blobName())
                .collectReplies(pieces)
                .forEach(reply -> reply.sums.forEach(part -> sums[part.rangeIndex] += part.sum));
        return sums;
    }

    private SumReply sumLocalPieces(SumRequest request) {
        return new SumReply(node.tasks()
                .mapParallel(request.pieces, node.scheduler().getCoreCount(), piece -> {
                    try (var _ = node.memory().reserveBytes(MemoryPool.BACKGROUND_SEARCHES, BUFFER_BYTES)) {
                        return ChunkReader.readChunk(
                                store,
                                piece.chunk,
                                new long[0],
                                request.dimension,
                                Scheduler.WorkClass.DISK,
                                reader -> {
                                    Chunk chunk = piece.chunk;
                                    int firstRow = chunk.hasGaps()
                                            ? 0
                                            : Math.clamp(piece.firstId - chunk.firstId(), 0, chunk.rowCount());
                                    int endRow = Math.clamp(piece.endId - chunk.firstId(), 0, chunk.rowCount());
                                    LongAdder sum = new LongAdder();
                                    reader.forEachBlock(
                                            firstRow,
                                            endRow - firstRow,
                                            block -> sum.add(sumBlock(block, piece, request.salt)));
                                    return new PieceSum(piece.rangeIndex, sum.sum());
                                });
                    }
                }));
    }

    private static long sumBlock(RowBlock block, Piece piece, @Nullable Long salt) {
        LongPredicate isInRange = id -> id >= piece.firstId && id < piece.endId;
        if (salt == null) {
            return InputChecksum.sumContents(piece.firstId, block, isInRange);
        }
        int dimension = block.getDimension();
        MessageDigest sha256 = ContentDigest.createDigest();
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES + dimension * Float.BYTES);
        FloatBuffer values = bytes.position(2 * Long.BYTES).asFloatBuffer();
        long sum = 0;
        for (int row = 0; row < block.getRowCount(); row++) {
            if (isInRange.test(block.getId(row))) {
                bytes.putLong(0, salt).putLong(Long.BYTES, block.getId(row) - piece.firstId);
                values.put(0, block.getValues(), row * dimension, dimension);
                sum += ByteBuffer.wrap(sha256.digest(bytes.array())).getLong();
            }
        }
        return sum;
    }

    private record Piece(int rangeIndex, Chunk chunk, long firstId, long endId) {}

    private record PieceSum(int rangeIndex, long sum) {}

    private record SumRequest(int dimension, @Nullable Long salt, List<Piece> pieces) {}

    private record SumReply(List<PieceSum> sums) {}
}
