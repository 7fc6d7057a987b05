package org.gngtree.cluster.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.search.Query;
import org.gngtree.core.shard.ChunkFile;

/**
 * Measures and reads scattered rows of this worker's input chunks for other workers.
 *
 * <p>The caller of a measurement holds memory of a search pool, so the handlers never wait for memory. A request is counted
 * together with its reply, which is about as large, or is refused at once.
 */
public final class ChunkRowService {
    static final RpcMethod<MeasureRequest, ByteBuffer> MEASURE =
            RpcMethod.defineBulk("rows.measure", RpcMethod.Purpose.QUERY, MeasureRequest.class);
    static final RpcMethod<MeasureRequest, ByteBuffer> MEASURE_LARGE =
            RpcMethod.defineBulk("rows.measure-large", RpcMethod.Purpose.LARGE_QUERY, MeasureRequest.class);
    static final RpcMethod<ReadRequest, ByteBuffer> READ =
            RpcMethod.defineBulk("rows.read", RpcMethod.Purpose.REPLICATION, ReadRequest.class);

    /** A row's two indexes, encoded and decoded, and its measurement. */
    private static final int BYTES_PER_ROW = 32;

    /** A chunk's name, encoded and decoded, its record and its array header. */
    static final int BYTES_PER_CHUNK = 192;

    /** A request with many rows is divided among threads, which overlaps its reads. */
    private static final int MIN_PART_ROW_COUNT = 128;

    private static final int MAX_PART_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final OpenFiles<ChunkFile> files;
    private final ReplyAdmission admission;

    ChunkRowService(NodeContext node, BlobStore store, OpenFiles<ChunkFile> files) {
        this.node = node;
        this.store = store;
        this.files = files;
        admission = new ReplyAdmission(node.memory(), node.rpc());
    }

    /** Encodes and decodes a request, so that the first query after a failover does not initialize the codec. */
    public static void warmUpEncoding(Query query) {
        Codec<MeasureRequest> codec = MEASURE.requestCodec();
        MeasureRequest request = new MeasureRequest(
                1, List.of(query.toBytes()), List.of(new ChunkRows("chunk", new int[] {1, 1000})), new int[2]);
        Objects.requireNonNull(codec.encoder().andThen(codec.decoder()).apply(request));
    }

    void registerHandlers() {
        registerMeasurement(MEASURE, MAX_PART_COUNT);
        registerMeasurement(MEASURE_LARGE, 1);
        node.rpc()
                .registerHandler(
                        READ,
                        request -> node.rpc()
                                .produceBulkReply(() -> node.scheduler()
                                        .runWork(Scheduler.WorkClass.BACKGROUND, () -> readRows(request))));
    }

    private void registerMeasurement(RpcMethod<MeasureRequest, ByteBuffer> method, int maxPartCount) {
        node.rpc().registerAsyncHandler(method, request -> {
            Duration maxBacklog = ReplyAdmission.getMaxBacklog(method.purpose());
            SearchScheduler.Job job = method.purpose() == RpcMethod.Purpose.QUERY
                    ? node.searchScheduler().admitJob(maxBacklog, /* isLikelyExpensive= */ false)
                    : node.searchScheduler().admitMeasurementJob(maxBacklog);
            return admission.holdMessage(
                    request.estimateBytes(), () -> new Measurement(request).startParts(job, maxPartCount));
        });
    }

    private ByteBuffer readRows(ReadRequest request) {
        int rowCount =
                request.chunks.stream().mapToInt(chunk -> chunk.offsets.length).sum();
        ByteBuffer reply = Codec.allocateBulk(rowCount * request.dimension * Float.BYTES);
        FloatBuffer destination = reply.asFloatBuffer();
        for (ChunkRows chunk : request.chunks) {
            visitRows(chunk, (values, _) -> destination.put(values));
        }
        return reply;
    }

    private void visitRows(ChunkRows chunk, ObjIntConsumer<float[]> visitor) {
        String name = ChunkCopies.selectFileName(node.getCatalog(), store, chunk.blobName);
        try {
            files.readFile(name, source -> ChunkFile.open(source, name), file -> {
                int[] rows = new int[chunk.offsets.length];
                Arrays.setAll(rows, index -> ChunkCopies.requireRow(file, chunk.blobName, chunk.offsets[index]));
                file.visitRows(rows, (values, index) -> {
                    ChunkCopies.checkRowPresent(values, chunk.blobName, chunk.offsets[index]);
                    visitor.accept(values, index);
                });
                return true;
            });
        } catch (IOException error) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "file " + chunk.blobName + " is unreadable on " + node.getName() + ": " + error);
        }
    }

    /** One request in progress. Its parts write to disjoint parts of the reply. */
    private final class Measurement {
        private final long startNanoTime = node.scheduler().getNanoTime();
        private final MeasureRequest request;
        private final List<Query> queries;
        private final ByteBuffer reply;

        /** For each chunk, the number of requested rows in the chunks before it. */
        private final int[] rowOffsets;

        Measurement(MeasureRequest request) {
            this.request = request;
            queries = request.queries.stream().map(Query::fromBytes).toList();
            reply = Codec.allocateBulk(request.queryIndexes.length * Double.BYTES);
            rowOffsets = new int[request.chunks.size()];
            for (int index = 1; index < rowOffsets.length; index++) {
                rowOffsets[index] = rowOffsets[index - 1] + request.chunks.get(index - 1).offsets.length;
            }
        }

        CompletableFuture<ByteBuffer> startParts(SearchScheduler.Job job, int maxPartCount) {
            int partCount = Math.clamp(
                    Math.min(request.queryIndexes.length / MIN_PART_ROW_COUNT, rowOffsets.length), 1, maxPartCount);
            CompletableFuture<?>[] parts = new CompletableFuture<?>[partCount];
            Arrays.setAll(parts, part -> {
                AtomicInteger nextChunkIndex = new AtomicInteger(part);
                return job.startSteps(() -> {
                    measureChunk(nextChunkIndex.get());
                    return nextChunkIndex.addAndGet(partCount) < rowOffsets.length;
                });
            });
            return CompletableFuture.allOf(parts).thenApply(_ -> reply);
        }

        private void measureChunk(int chunkIndex) {
            if (node.scheduler().getNanoTime() - startNanoTime >= request.timeoutNanos) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the query timed out on " + node.getName());
            }
            visitRows(request.chunks.get(chunkIndex), (values, index) -> {
                int position = rowOffsets[chunkIndex] + index;
                reply.putDouble(
                        position * Double.BYTES,
                        queries.get(request.queryIndexes[position]).measureRow(values, 0));
            });
        }
    }

    /** Ascending ids of a chunk, as offsets from its first id. An id may repeat. */
    record ChunkRows(String blobName, int[] offsets) {}

    /**
     * Asks for one float64 per row: {@link Query#measureRow}.
     *
     * @param queries the encoded queries
     * @param queryIndexes for each row of each chunk, the index of its query
     */
    record MeasureRequest(long timeoutNanos, List<byte[]> queries, List<ChunkRows> chunks, int[] queryIndexes) {
        long estimateBytes() {
            long byteCount = (long) queryIndexes.length * BYTES_PER_ROW + (long) chunks.size() * BYTES_PER_CHUNK;
            for (byte[] query : queries) {
                byteCount += 2L * query.length;
            }
            return byteCount;
        }
    }

    /** Asks for the float32 values of the rows. */
    record ReadRequest(int dimension, List<ChunkRows> chunks) {}
}
