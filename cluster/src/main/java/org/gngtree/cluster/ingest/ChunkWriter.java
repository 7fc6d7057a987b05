package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.DatasetCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
import org.jspecify.annotations.Nullable;

/** Stores a new chunk on this worker and replicates it. */
public final class ChunkWriter {
    static final RpcMethod<UploadRequest, DatasetCommands.StoredChunk> UPLOAD = RpcMethod.define(
            "chunk.upload",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            UploadRequest.class,
            DatasetCommands.StoredChunk.class);
    static final RpcMethod<GenerationRequest, DatasetCommands.StoredChunk> GENERATE = RpcMethod.define(
            "chunk.generate",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            GenerationRequest.class,
            DatasetCommands.StoredChunk.class);

    private static final RpcMethod<GenerationRequest, Blob> GENERATE_REPLICA = RpcMethod.define(
            "chunk.generate-replica",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            GenerationRequest.class,
            Blob.class);

    private final NodeContext node;
    private final BlobStore store;
    private final BlobReplicator replicator;
    private final Semaphore memoryPermits;
    private volatile @Nullable CachedGenerator cachedGenerator;

    public ChunkWriter(NodeContext node, BlobStore store, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.replicator = replicator;
        this.memoryPermits = new Semaphore(node.getTaskSlotCount(), true);
    }

    public void registerHandlers() {
        node.rpc().registerHandler(UPLOAD, request -> storeChunk(request.target(), () -> decodeRows(request.rows())));
        node.rpc().registerHandler(GENERATE, this::generateChunk);
        node.rpc().registerHandler(GENERATE_REPLICA, this::generateLocalFile);
    }

    DatasetCommands.StoredChunk storeChunk(Target target, Supplier<float[]> rows) {
        return target.describeChunk(replicator.replicateLocalBlob(writeLocalFile(target, rows)));
    }

    /** Every replica generates its own file, which takes a fraction of the CPU time of a transfer. */
    private DatasetCommands.StoredChunk generateChunk(GenerationRequest request) {
        Blob blob = replicator.replicateLocalBlob(generateLocalFile(request), (worker, expected) -> {
            Blob replica = node.peers().callNode(worker, GENERATE_REPLICA, request);
            if (!replica.name().equals(expected.name()) || replica.checksum() != expected.checksum()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, worker + " generated other rows for " + expected.name());
            }
            return replica;
        });
        return request.target().describeChunk(blob);
    }

    private Blob generateLocalFile(GenerationRequest request) {
        return writeLocalFile(request.target(), () -> generateRows(request));
    }

    private Blob writeLocalFile(Target target, Supplier<float[]> rows) {
        Import openImport = DatasetCommands.requireOpenImport(
                node.catalogClient().awaitRevision(target.revision()), target.importId());
        return Tasks.runWithPermit(memoryPermits, () -> {
            int dimension = openImport.dimension();
            try (TemporaryFile file = store.createTemporaryFile((long) target.rowCount() * dimension * Float.BYTES)) {
                return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                    float[] values = rows.get();
                    long contentHash = RowChecksum.sumRows(RowBlock.wrap(dimension, 0, values));
                    String name = BlobNames.getChunkName(target.importId(), target.chunkIndex(), contentHash);
                    ChunkFile.write(output, name, dimension, values);
                    return name;
                }));
            }
        });
    }

    private static float[] decodeRows(byte[] rows) {
        float[] values = new float[rows.length / Float.BYTES];
        ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(values);
        return values;
    }

    private float[] generateRows(GenerationRequest request) {
        SyntheticRows rows = request.rows();
        CachedGenerator cached = cachedGenerator;
        if (cached == null || !cached.rows().equals(rows)) {
            Distribution distribution = Distribution.parse(rows.distribution());
            cached = new CachedGenerator(
                    rows,
                    RowGenerator.create(distribution, rows.seed(), rows.rowCount(), rows.dimension(), rows.sorted()));
            cachedGenerator = cached;
        }
        float[] values = new float[request.target().rowCount() * rows.dimension()];
        cached.generator().generateRows(request.firstRow(), request.target().rowCount(), values);
        return values;
    }

    /** Identifies a chunk of an import that is open at catalog revision {@code revision}. */
    record Target(long revision, long importId, int chunkIndex, int rowCount) {
        DatasetCommands.StoredChunk describeChunk(Blob blob) {
            return new DatasetCommands.StoredChunk(chunkIndex, rowCount, blob);
        }
    }

    record UploadRequest(Target target, byte[] rows) {}

    record SyntheticRows(String distribution, long seed, long rowCount, int dimension, boolean sorted) {}

    record GenerationRequest(Target target, SyntheticRows rows, long firstRow) {}

    private record CachedGenerator(SyntheticRows rows, RowGenerator generator) {}
}
