package org.gngtree.cluster.repair;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.RowChecksum;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the {@link SurvivingRows} of a lost chunk on this worker. If they are complete and have the checksums of the import,
 * it stores the chunk, and otherwise a {@link BlobKind#PARTIAL} file. The ordinary repair then replicates either one.
 */
public final class ChunkRestorer {
    static final RpcMethod<Request, Result> RESTORE = RpcMethod.define(
            "repair.restore", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Request.class, Result.class);

    private static final Logger LOG = LoggerFactory.getLogger(ChunkRestorer.class);
    private static final int SOURCE_CONCURRENCY = 4;
    private static final int MAX_REPORTED_RANGE_COUNT = 100;

    private final NodeContext node;
    private final BlobStore store;
    private final EditCache edits;

    public ChunkRestorer(NodeContext node, BlobStore store, EditCache edits) {
        this.edits = edits;
        this.node = node;
        this.store = store;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(RESTORE, this::restoreChunk);
    }

    private Result restoreChunk(Request request) {
        LostChunk lost = request.lost;
        int rowCount = lost.chunk().rowCount();
        Catalog catalog = node.catalogClient().awaitRevision(lost.revision());
        Blob original = catalog.requireBlob(lost.chunk().blobName());
        List<IdSet> gapIds = new ArrayList<>();
        List<Edit> unreadableEdits = new ArrayList<>();
        for (Edit edit : lost.listGapEdits(catalog)) {
            if (!Tasks.tryAction(
                    "Reading " + edit.fileName(), () -> gapIds.add(edits.loadIds(List.of(edit.fileName()))))) {
                unreadableEdits.add(edit);
            }
        }
        long pageBytes = 2L * SOURCE_CONCURRENCY * node.settings().transferBytes();
        try (var _ = node.memory()
                .reserveBytes(
                        MemoryPool.IMPORTS,
                        original.size() + (long) rowCount * ChunkAssembly.BYTES_PER_ROW + pageBytes)) {
            ChunkAssembly assembly = new ChunkAssembly(lost, IdSet.uniteSets(gapIds));
            List<Search> searches = node
                    .tasks()
                    .mapParallel(request.workers, SOURCE_CONCURRENCY, worker -> searchWorker(worker, lost, assembly))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
            int missingRowCount = assembly.countMissingRows();
            checkUnreadableEdits(unreadableEdits, missingRowCount);
            Blob blob = missingRowCount == rowCount ? null : storeRows(lost, original, assembly);
            return new Result(blob, missingRowCount, assembly.formatMissingIds(MAX_REPORTED_RANGE_COUNT), searches);
        }
    }

    /** The checksums prove that a complete chunk has no erased row. A partial file needs the ids of each edit whose rows a file can still have. */
    private static void checkUnreadableEdits(List<Edit> unreadableEdits, int missingRowCount) {
        for (Edit edit : unreadableEdits) {
            if (missingRowCount < 0 || (missingRowCount > 0 && !edit.erased())) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "edit file " + edit.fileName() + " is unreadable, and may list erased rows of the chunk");
            }
        }
    }

    private Optional<Search> searchWorker(String worker, LostChunk lost, ChunkAssembly assembly) {
        try {
            Map<Boolean, List<String>> namesBySuccess =
                    node.peers().callNode(worker, SurvivingRows.LIST, lost).names().stream()
                            .collect(Collectors.partitioningBy(name -> tryReadFile(worker, name, lost, assembly)));
            return Optional.of(new Search(
                    worker,
                    namesBySuccess.getOrDefault(true, List.of()),
                    namesBySuccess.getOrDefault(false, List.of())));
        } catch (ApiException error) {
            return Optional.empty();
        }
    }

    /** Returns false if {@code worker} fails to read the file or a part of it, and throws if it does not reply. */
    private boolean tryReadFile(String worker, String name, LostChunk lost, ChunkAssembly assembly) {
        try {
            return readFile(worker, name, lost, assembly);
        } catch (ApiException error) {
            if (Rpc.isUnreachable(error)) {
                throw error;
            }
            LOG.warn("Reading {} on {} failed: {}", name, worker, error.getMessage());
            return false;
        }
    }

    /** Returns false if a sector or an id was unreadable. */
    private boolean readFile(String worker, String name, LostChunk lost, ChunkAssembly assembly) {
        boolean hasReadError = false;
        for (int row = 0; row != SurvivingRows.END_OF_FILE && assembly.countMissingRows() > 0; ) {
            ByteBuffer page =
                    node.peers().callNode(worker, SurvivingRows.READ, new SurvivingRows.PageRequest(lost, name, row));
            row = page.getInt();
            hasReadError |= page.get() != 0;
            RowBlock rows = new RowBlock(lost.dimension(), 0);
            rows.addRowsFrom(page);
            assembly.addRows(rows);
        }
        if (hasReadError) {
            LOG.warn("File {} on {} has unreadable sectors or ids", name, worker);
        }
        return !hasReadError;
    }

    private Blob storeRows(LostChunk lost, Blob original, ChunkAssembly assembly) {
        boolean isComplete = assembly.countMissingRows() == 0;
        Contents contents = node.scheduler()
                .runWork(Scheduler.WorkClass.BACKGROUND, () -> Contents.fromRows(assembly.finishRows()));
        long contentHash = contents.hash;
        String name = isComplete ? original.name() : BlobNames.getPartialName(original.name(), contentHash);
        if (!isComplete && !store.isIntact(name)) {
            LOG.warn(
                    "Chunk {} lacks the rows with ids {}",
                    original.name(),
                    assembly.formatMissingIds(Integer.MAX_VALUE));
        }
        try (TemporaryFile file = store.createTemporaryFile(original.size())) {
            file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                ChunkFile.write(output, name, lost.dimension(), contents.values, contents.ids);
                return true;
            });
            if (isComplete && (contentHash != lost.chunk().getContentHash() || !file.matchesBlob(original))) {
                throw new IllegalStateException(
                        "the reconstructed rows of " + name + " differ from the checksums recorded at import");
            }
            return file.commitAs(name);
        }
    }

    private record Contents(float[] values, ChunkIds ids, long hash) {
        static Contents fromRows(RowBlock rows) {
            return new Contents(
                    rows.getValues(),
                    ChunkIds.fromIds(Arrays.copyOf(rows.getIds(), rows.getRowCount())),
                    RowChecksum.sumRows(rows));
        }
    }

    /** Names the {@code workers} whose files are searched. */
    record Request(LostChunk lost, List<String> workers) {}

    /** The files of a worker that has replied: those whose intact rows are all in the result, and the others. */
    record Search(String worker, List<String> fileNames, List<String> failedNames) {}

    /** The stored file, which is null if no row was found, and the first ranges of the missing ids. */
    record Result(@Nullable Blob blob, int missingRowCount, String missingIds, List<Search> searches) {}
}
