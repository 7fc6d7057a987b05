package org.gngtree.cluster.repair;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.Conversions;
import org.gngtree.cluster.storage.ZeroFillingSource;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileIds;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.DamagedIndex;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;

/**
 * Serves the rows of a lost chunk that this worker has in other files: damaged replicas, partial chunks, row files with the
 * ids of their index files or else their own, and the sources of {@link Conversions}. The catalog need not list those files. A block that fails its
 * checksum is skipped. So is an unreadable one, but the reply says so and any other error fails the call, so that the file is kept and
 * read again.
 */
public final class SurvivingRows {
    /** Bounds the time for which a hung disk delays a repair. */
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    static final RpcMethod<LostChunk, FileList> LIST =
            RpcMethod.define("repair.list", RpcMethod.Purpose.CONTROL, TIMEOUT, LostChunk.class, FileList.class);

    /** The reply has the int32 start row of the next page, or {@link #END_OF_FILE}, a byte that is 1 after a read error or a corrupt block of ids, and a {@link RowBlock}. */
    static final RpcMethod<PageRequest, ByteBuffer> READ = new RpcMethod<>(
            "repair.read", RpcMethod.Purpose.REPLICATION, TIMEOUT, Codec.createCbor(PageRequest.class), Codec.BULK);

    static final int END_OF_FILE = -1;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final ShardCache shards;
    private final Conversions conversions;

    public SurvivingRows(
            NodeContext node, BlobStore store, BlobTransfer transfer, ShardCache shards, Conversions conversions) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.shards = shards;
        this.conversions = conversions;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(LIST, this::listFiles);
        node.rpc()
                .registerHandler(
                        READ,
                        request -> TaskSlots.runInSlot(
                                node,
                                MemoryPool.BUILD_TASKS,
                                () -> node.rpc().produceBulkReply(readPage(request)::encodeReply)));
    }

    private FileList listFiles(LostChunk lost) {
        Catalog catalog = node.catalogClient().awaitRevision(lost.revision());
        return new FileList(store.listBlobFiles().stream()
                .filter(name -> {
                    RowOrigin origin = RowOrigin.fromFileName(catalog, name);
                    return !(origin instanceof RowOrigin.UnknownBuild)
                            && origin.listInputNames(catalog)
                                    .contains(lost.chunk().blobName());
                })
                .toList());
    }

    private Page readPage(PageRequest request) {
        String name = request.fileName;
        Page page = new Page(request, node.settings().transferBytes());
        if (BlobKind.ROWS.matchesName(name)) {
            return readRowFile(name, page);
        }
        return conversions
                .findRowReader(name)
                .map(reader -> store.readBlob(
                        name, Scheduler.WorkClass.BACKGROUND, source -> page.addBlocks(reader.readFile(source))))
                .orElseGet(() -> readDamagedFile(name, page::readChunkFile));
    }

    /** Prefers the ids of the index file, with which damage to the row file's first frame or ids costs no row. */
    private Page readRowFile(String name, Page page) {
        RowFileFormat format =
                node.getCatalog().requireBuild(BlobNames.getOwnerId(name)).resolveRowFileFormat();
        ShardShape shape;
        try {
            shape = ShardShape.fromSummaries(selectIndexedRows(BlobNames.getSiblingName(name, BlobKind.INDEX), page)
                    .decodeSubtrees());
        } catch (ApiException error) {
            if (format == RowFileFormat.WITHOUT_IDS) {
                throw error;
            }
            return readDamagedFile(
                    name, source -> page.readRowFile(source, page.selectRowsByStoredIds(source), format));
        }
        return readDamagedFile(name, source -> page.readRowFile(source, shape, format));
    }

    private Page readDamagedFile(String name, BlobStore.FileReader<Page> reader) {
        return store.readBlob(name, Scheduler.WorkClass.BACKGROUND, source -> {
            ZeroFillingSource damaged = new ZeroFillingSource(source);
            Page page = reader.readFile(damaged);
            page.hasReadError |= damaged.hasUnreadableSectors();
            return page;
        });
    }

    /** A worker that is no longer a replica of the index file does not otherwise repair its copy. */
    private ShardSummary selectIndexedRows(String indexName, Page page) {
        Blob blob = node.getCatalog().blobs().get(indexName);
        if (blob != null && !store.hasBlob(blob)) {
            Tasks.tryAction("Fetching " + indexName, () -> transfer.fetchBlob(blob));
        }
        if (!store.isIntact(indexName)) {
            IndexFormat format = node.getCatalog()
                    .requireBuild(BlobNames.getOwnerId(indexName))
                    .resolveIndexFormat();
            return store.streamBlob(indexName, Scheduler.WorkClass.BACKGROUND, source -> {
                DamagedIndex index = new DamagedIndex(new ZeroFillingSource(source), indexName, format);
                page.selectRows(Math.toIntExact(index.getSummary().getRowCount()), index::getId);
                return index.getSummary();
            });
        }
        return shards.useShard(
                indexName,
                index -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    page.selectRows(index.getRowCount(), index::getId);
                    return index.getSummary();
                }));
    }

    record FileList(List<String> names) {}

    /** Asks for the rows of a chunk from row index {@code startRow} of the file on. */
    record PageRequest(LostChunk lost, String fileName, int startRow) {}

    @FunctionalInterface
    private interface IndexedRows {
        void visitRows(int[] rowIndexes, RowFile.RowVisitor visitor) throws IOException;
    }

    /** One reply. Each read method fills it from a file of one format, and returns it. */
    private static final class Page {
        private final PageRequest request;
        private final LostChunk lost;
        private final int maxRowCount;
        private final RowBlock rows;
        private int[] selectedRows = {};
        private long[] selectedIds = {};
        private int nextRow = END_OF_FILE;
        private boolean hasReadError;

        Page(PageRequest request, int maxBytes) {
            this.request = request;
            lost = request.lost;
            maxRowCount = Math.max(1, maxBytes / (lost.dimension() * Float.BYTES + Long.BYTES));
            rows = new RowBlock(lost.dimension(), 0);
        }

        Page readChunkFile(ByteSource source) throws IOException {
            Chunk chunk = lost.chunk();
            ChunkFile file = chunk.hasGaps()
                    ? ChunkFile.openDamagedWithGaps(source, request.fileName, lost.dimension())
                    : ChunkFile.openDamaged(source, request.fileName, lost.dimension(), chunk.rowCount());
            selectRows(
                    file.getRowCount(), row -> chunk.firstId() + file.getIds().getOffset(row));
            return readSelectedRows((rowIndexes, visitor) ->
                    file.visitRows(rowIndexes, (values, index) -> visitor.visitRow(index, values)));
        }

        Page readRowFile(ByteSource source, ShardShape shape, RowFileFormat format) throws IOException {
            return readSelectedRows(RowFile.openDamaged(source, request.fileName, shape, format)::visitRows);
        }

        /** Unknown ids count as a read error, so that the row file is kept for the case that its index file returns. */
        ShardShape selectRowsByStoredIds(ByteSource source) throws IOException {
            RowFileIds ids = new RowFileIds(source, request.fileName);
            selectRows(Math.toIntExact(ids.getShape().getRowCount()), ids::readId);
            hasReadError = ids.hasUnknownIds();
            return ids.getShape();
        }

        /** Takes the rows of a file that can only be decoded as a whole, and so yields one page of any size. */
        Page addBlocks(List<RowBlock> blocks) {
            for (RowBlock block : blocks) {
                IntStream.range(0, block.getRowCount())
                        .filter(row -> lost.containsId(block.getIds()[row]))
                        .forEach(row -> rows.addRow(block, row));
            }
            return this;
        }

        ByteBuffer encodeReply() {
            ByteBuffer reply = Codec.allocateBulk(Integer.BYTES + 1 + rows.getSerializedSize())
                    .putInt(nextRow)
                    .put((byte) (hasReadError ? 1 : 0));
            rows.writeTo(reply);
            return reply.flip();
        }

        /** Selects the next rows of the file whose ids belong to the chunk. */
        void selectRows(int fileRowCount, IntToLongFunction idFunction) {
            selectedRows = IntStream.range(request.startRow, fileRowCount)
                    .filter(row -> lost.containsId(idFunction.applyAsLong(row)))
                    .limit(maxRowCount)
                    .toArray();
            selectedIds = Arrays.stream(selectedRows).mapToLong(idFunction).toArray();
            nextRow = selectedRows.length == maxRowCount ? selectedRows[maxRowCount - 1] + 1 : END_OF_FILE;
        }

        Page readSelectedRows(IndexedRows source) throws IOException {
            if (!tryAddRows(source, 0, selectedRows.length)) {
                rows.clear();
                for (int index = 0; index < selectedRows.length; index++) {
                    tryAddRows(source, index, index + 1);
                }
            }
            return this;
        }

        /** Adds the selected rows from {@code start} to before {@code end}. Returns false at the first corrupt block. */
        private boolean tryAddRows(IndexedRows source, int start, int end) throws IOException {
            try {
                source.visitRows(Arrays.copyOfRange(selectedRows, start, end), (index, values) -> {
                    if (!Float.isNaN(values[0])) {
                        rows.addRow(selectedIds[start + index], values, 0);
                    }
                });
                return true;
            } catch (CorruptDataException error) {
                return false;
            }
        }
    }
}
