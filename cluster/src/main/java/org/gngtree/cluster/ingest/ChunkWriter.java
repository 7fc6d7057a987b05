package org.gngtree.cluster.ingest;

import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.membership.ImportWrites;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;

/** Stores a new chunk on this worker and replicates it. */
final class ChunkWriter {
    private final NodeContext node;
    private final BlobStore store;
    private final BlobReplicator replicator;
    private final Semaphore memoryPermits;

    ChunkWriter(NodeContext node, BlobStore store, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.replicator = replicator;
        this.memoryPermits = new Semaphore(node.getTaskSlotCount(), true);
    }

    StoredChunk storeChunk(Target target, Supplier<float[]> rows) {
        return replicateChunk(target, writeLocalFile(target, rows));
    }

    StoredChunk replicateChunk(Target target, Blob localFile) {
        return target.describeChunk(ImportWrites.runReportingFailure(
                node,
                target.importId(),
                localFile.size(),
                () -> replicator.replicateLocalBlob(localFile, ChunkWorkers.getCopysetNumber(node, target))));
    }

    /** Stores the chunk durably on this worker alone. */
    Blob writeLocalFile(Target target, Supplier<float[]> rows) {
        return writeLocalFile(
                target,
                ChunkIds.createConsecutive(target.rowCount()),
                dimension -> RowBlock.wrap(dimension, 0, rows.get()));
    }

    /** Like the above, for rows with {@code ids}. {@code rowFunction} returns them for the import's dimension. */
    Blob writeLocalFile(Target target, ChunkIds ids, IntFunction<RowBlock> rowFunction) {
        Import openImport =
                node.catalogClient().awaitRevision(target.revision()).requireOpenImport(target.importId());
        int dimension = openImport.dimension();
        long rowBytes = (long) target.rowCount() * dimension * Float.BYTES;
        Supplier<Blob> write = () -> {
            try (TemporaryFile file = store.createTemporaryFile(rowBytes)) {
                return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                    RowBlock rows = rowFunction.apply(dimension);
                    long contentHash = InputChecksum.sumContents(rows.getId(0), rows, _ -> true);
                    String name = BlobNames.getChunkName(target.importId(), target.chunkIndex(), contentHash);
                    ChunkFile.write(output, name, dimension, rows.getValues(), ids);
                    return name;
                }));
            }
        };
        return ImportWrites.runReportingFailure(
                node, target.importId(), rowBytes, () -> Tasks.runWithPermit(memoryPermits, write));
    }

    /** Returns the {@link SequenceDigest} of the {@code values} of {@code target}. */
    String digestRows(Target target, float[] values) {
        return node.scheduler()
                .runWork(
                        Scheduler.WorkClass.BACKGROUND,
                        () -> SequenceDigest.digestVectors(values, values.length / target.rowCount()));
    }

    /** Identifies a chunk of an import that is open at catalog revision {@code revision}. */
    record Target(long revision, long importId, int chunkIndex, int rowCount) {
        StoredChunk describeChunk(Blob blob) {
            return new StoredChunk(chunkIndex, rowCount, blob);
        }
    }
}
