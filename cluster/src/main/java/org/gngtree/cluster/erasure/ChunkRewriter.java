package org.gngtree.cluster.erasure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ChunkDeletion;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ChunkFile;
import org.jspecify.annotations.Nullable;

/** Writes the successor of a chunk and of its column file on a worker that has the rows, and replicates both. Thread-safe. */
public final class ChunkRewriter {
    static final RpcMethod<Request, ErasureCommands.Replacement> REWRITE = RpcMethod.define(
            "erasure.rewrite",
            RpcMethod.Purpose.CONTROL,
            Duration.ofMinutes(3),
            Request.class,
            ErasureCommands.Replacement.class);

    private static final RpcMethod<String, Blob> DESCRIBE = RpcMethod.define(
            "erasure.describe", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(1), String.class, Blob.class);

    /** A column file exists as bytes, as columns, and as the kept columns while they grow. */
    private static final int COLUMN_COPY_COUNT = 4;

    /** The ids of a row in a few arrays. */
    private static final int ID_BYTES_PER_ROW = 48;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;
    private final EditCache edits;

    public ChunkRewriter(
            NodeContext node, BlobStore store, BlobTransfer transfer, BlobReplicator replicator, EditCache edits) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        this.edits = edits;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(REWRITE, this::rewriteChunk);
        node.rpc().registerHandler(DESCRIBE, store::describeFile);
    }

    /** Returns the size and the checksum of a file that no catalog lists, from one of its {@code holders}. */
    static Blob describeFile(NodeContext node, String name, List<String> holders) {
        return new Scatter<String, Blob>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        _ -> holders,
                        (worker, _) -> node.peers().callNode(worker, DESCRIBE, name))
                .collectReplies(List.of(name))
                .getFirst()
                .withReplicas(holders);
    }

    private ErasureCommands.Replacement rewriteChunk(Request request) {
        Import owner =
                node.catalogClient().awaitRevision(request.catalogRevision).requireOpenImport(request.ownerId);
        Chunk chunk = request.erasable.chunk();
        Blob columnSource = request.source.columnFile;
        List<IdSet> deletedIds = chunk.deletions().stream()
                .map(deletion -> edits.loadIds(List.of(deletion.editFileName())))
                .toList();
        int erasedCount =
                chunk.selectRevision(request.erasable.revision()).deletions().size();
        long byteCount = (long) chunk.rowCount() * (owner.dimension() * Float.BYTES + ID_BYTES_PER_ROW)
                + (columnSource == null ? 0 : COLUMN_COPY_COUNT * columnSource.size());
        Chunk successor;
        List<Blob> localFiles = new ArrayList<>();
        try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, byteCount)) {
            RowBlock rows = readKeptRows(request, IdSet.uniteSets(deletedIds.subList(0, erasedCount)));
            if (rows.getRowCount() == 0) {
                return new ErasureCommands.Replacement(chunk, null, List.of());
            }
            long[] ids = Arrays.copyOf(rows.getIds(), rows.getRowCount());
            ChunkIds chunkIds = ChunkIds.fromIds(ids);
            localFiles.add(writeRows(request, rows, chunkIds));
            if (columnSource != null) {
                localFiles.add(writeColumns(request, columnSource, ids, chunkIds));
            }
            List<ChunkDeletion> laterDeletions = node.scheduler()
                    .runWork(
                            Scheduler.WorkClass.BACKGROUND,
                            () -> sumDeletions(
                                    rows,
                                    chunk.deletions().subList(erasedCount, deletedIds.size()),
                                    deletedIds.subList(erasedCount, deletedIds.size())));
            successor = new Chunk(
                    localFiles.getFirst().name(),
                    ids[0],
                    ids.length,
                    columnSource == null ? null : localFiles.getLast().name(),
                    chunkIds.hasGaps() ? chunkIds.countAbsentIds() : null,
                    chunk.omitsLabels(),
                    laterDeletions);
        }
        return new ErasureCommands.Replacement(
                chunk,
                successor,
                localFiles.stream()
                        .map(file -> replicator.replicateLocalBlob(file, request.index))
                        .toList());
    }

    /** The source can be the partial file of a lost chunk, which suffices if it lacks only erased rows. */
    private RowBlock readKeptRows(Request request, IdSet erasedIds) {
        Source source = request.source;
        Chunk chunk = request.erasable.chunk();
        return store.streamBlob(source.rowFileName, Scheduler.WorkClass.BACKGROUND, bytes -> {
            ChunkFile file = ChunkFile.open(bytes, source.rowFileName);
            RowBlock rows = file.readRows(0, file.getRowCount(), source.firstId);
            boolean isIntact = !source.isOrphaned
                    || (InputChecksum.sumContents(source.firstId, rows, _ -> true)
                                    == BlobNames.getContentHash(source.rowFileName)
                            && chunk.spansId(rows.getId(rows.getRowCount() - 1)));
            int keptCount = 0;
            for (int row = 0; row < rows.getRowCount(); row++) {
                if (!erasedIds.containsId(rows.getId(row))) {
                    rows.copyRows(rows, row, keptCount++, 1);
                }
            }
            rows.clear();
            rows.reserveRows(keptCount);
            isIntact &= source.isOrphaned
                    || (keptCount == request.erasable.countKeptRows()
                            && InputChecksum.sumContents(chunk.firstId(), rows, _ -> true)
                                    == chunk.selectRevision(request.erasable.revision())
                                            .computeLiveContentHash());
            if (!isIntact) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the remaining rows of " + source.rowFileName + " on " + node.getName()
                                + " differ from their checksum");
            }
            return rows;
        });
    }

    private Blob writeRows(Request request, RowBlock rows, ChunkIds ids) {
        try (TemporaryFile file =
                store.createTemporaryFile((long) rows.getRowCount() * rows.getDimension() * Float.BYTES)) {
            return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                String name = request.createName(
                        BlobKind.CHUNK, rows.getId(0), InputChecksum.sumContents(rows.getId(0), rows, _ -> true));
                ChunkFile.write(output, name, rows.getDimension(), rows.getValues(), ids);
                return name;
            }));
        }
    }

    private Blob writeColumns(Request request, Blob source, long[] ids, ChunkIds chunkIds) {
        byte[] contents = transfer.loadBytes(source);
        try (TemporaryFile file = store.createTemporaryFile(contents.length)) {
            return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                ColumnFile stored = new ColumnFile(new ArrayByteSource(contents), source.name());
                ColumnSet columns = stored.readColumns(0, stored.countRows())
                        .copyRows(Arrays.stream(ids)
                                .mapToInt(id -> stored.getIds().findRow((int) (id - request.source.firstId)))
                                .toArray());
                String name = request.createName(BlobKind.LABELS, ids[0], columns.computeHash());
                ColumnFile.writeColumns(output, name, columns, chunkIds);
                return name;
            }));
        }
    }

    /** Returns {@code deletions}, which have {@code deletedIds}, for a chunk of {@code rows}. Their checksums depend on its first id. */
    private static List<ChunkDeletion> sumDeletions(
            RowBlock rows, List<ChunkDeletion> deletions, List<IdSet> deletedIds) {
        BitSet deletedRows = new BitSet();
        List<ChunkDeletion> result = new ArrayList<>();
        for (int index = 0; index < deletions.size(); index++) {
            IdSet ids = deletedIds.get(index);
            int previousCount = deletedRows.cardinality();
            IntStream.range(0, rows.getRowCount())
                    .filter(row -> ids.containsId(rows.getId(row)))
                    .forEach(deletedRows::set);
            int lastLiveRow = deletedRows.previousClearBit(rows.getRowCount() - 1);
            if (deletedRows.cardinality() > previousCount) {
                result.add(new ChunkDeletion(
                        deletions.get(index).revision(),
                        deletions.get(index).editFileName(),
                        deletedRows.cardinality() - previousCount,
                        InputChecksum.sumContents(rows.getId(0), rows, ids::containsId),
                        lastLiveRow < 0 ? 0 : rows.getId(deletedRows.nextClearBit(0)),
                        lastLiveRow < 0 ? -1 : rows.getId(lastLiveRow)));
            }
        }
        return result;
    }

    /**
     * The files that hold the rows of a chunk from {@code firstId} on.
     *
     * @param holders the workers that have {@code rowFileName}
     * @param isOrphaned whether they stem from a lost compaction, and so may lack rows that the catalog counts
     */
    record Source(
            String rowFileName,
            List<String> holders,
            @Nullable Blob columnFile,
            long firstId,
            boolean isOrphaned) {}

    /** Asks for chunk {@code index} of the import {@code ownerId}, which is open at {@code catalogRevision}. */
    record Request(
            long catalogRevision,
            long ownerId,
            int index,
            String datasetKey,
            InputReaders.ErasableChunk erasable,
            Source source) {
        String createName(BlobKind kind, long firstId, long contentHash) {
            return BlobNames.getReplacementName(ownerId, kind, index, datasetKey, firstId, contentHash);
        }
    }
}
