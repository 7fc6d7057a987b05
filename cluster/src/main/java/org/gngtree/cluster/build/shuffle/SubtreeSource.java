package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.InPlaceRows;
import org.gngtree.core.shuffle.RowSegments;

/** A worker's side of a pull: it serves the rows of some subtrees from its runs and row files. Thread-safe. */
final class SubtreeSource {
    private static final Duration MAX_SORT_WAIT = Duration.ofSeconds(5);

    /** The replies that one call fetches in advance have at most a transfer divided by this: 256 KiB by default. */
    private static final int PREFETCHES_PER_TRANSFER = 8;

    /** Reads of row files compete with the build for the processor, so they leave some of the {@link Rpc#produceBulkReply} permits to copies. */
    private static final int MAX_FILE_READ_COUNT = 6;

    /** Bounds the payloads that a local pull decodes at once. */
    private static final int MAX_PIECE_TRANSFER_COUNT = 4;

    private final NodeContext node;
    private final RunStores stores;
    private final Semaphore fileReadPermits = new Semaphore(MAX_FILE_READ_COUNT, /* fair= */ true);

    SubtreeSource(NodeContext node, Workspaces workspaces, RunStores stores) {
        this.node = node;
        this.stores = stores;
        workspaces.registerHandler(SubtreeRequest.METHOD, this::createReply);
        workspaces.registerHandler(SmallReplyRequest.METHOD, this::createSmallReplies);
    }

    /** Serves a builder on this worker, which takes the rows of row files as they are read, without their encoding. */
    SubtreeReply serveLocally(Workspace workspace, SubtreeRequest request, SubtreeSink sink) {
        RunStore store = stores.getStore(workspace, request.job(), request.levelCount());
        Page page = planPage(workspace, store, request, Integer.MAX_VALUE);
        sink.startPartitions(page.header.startedPartitions());
        for (Piece piece : page.pieces) {
            switch (piece) {
                case Segments segments ->
                    sink.addSegments(
                            List.of(readSegments(store, List.of(segments), Buffers.allocate(segments.byteCount))
                                    .flip()));
                case FileRows rows -> readRows(workspace, request.job(), rows, sink::addLocalRows);
            }
            sink.recordDelivery(node.getName());
        }
        return page.header;
    }

    private ByteBuffer createReply(Workspace workspace, SubtreeRequest request) {
        RunStore store = stores.getStore(workspace, request.job(), request.levelCount());
        Page page = planPage(workspace, store, request, node.settings().transferBytes());
        return produceReply(page, () -> encodePage(workspace, request.job(), store, page));
    }

    /** Returns the whole reply of the first shard if it is one page, and of each further shard that needs no row file and is within the limit. */
    private byte[][] createSmallReplies(Workspace workspace, SmallReplyRequest request) {
        RunStore store = stores.getStore(workspace, request.job(), request.levelCount());
        if (!request.partitions().stream()
                .allMatch(index -> store.startPartition(request.job(), index).isDone())) {
            return new byte[0][];
        }
        int transferBytes = node.settings().transferBytes();
        int spareBytes = transferBytes / PREFETCHES_PER_TRANSFER;
        Optional<RequestedRuns> runs = awaitRuns(store, request.job(), request.partitions());
        if (runs.isEmpty()) {
            return new byte[0][];
        }
        List<Page> pages = new ArrayList<>();
        for (int[] treeNodeIds : request.shards()) {
            Page page = planPage(workspace, store, runs.get(), request.selectShard(treeNodeIds), transferBytes);
            boolean isIncluded = page.header.finishedPartitions().size()
                            == request.partitions().size()
                    && (pages.isEmpty() || (!page.readsRowFile() && page.countBytes() <= spareBytes));
            spareBytes -= isIncluded && !pages.isEmpty() ? page.countBytes() : 0;
            pages.add(isIncluded ? page : Page.OMITTED);
        }
        Page first = pages.getFirst();
        return produceReply(first, () -> {
            byte[][] messages = new byte[pages.size()][0];
            if (first.readsRowFile()) {
                messages[0] = Codec.BULK.encoder().apply(encodePage(workspace, request.job(), store, first));
            }
            return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                for (int index = first.readsRowFile() ? 1 : 0; index < messages.length; index++) {
                    if (!pages.get(index).equals(Page.OMITTED)) {
                        messages[index] = encodeSegments(store, pages.get(index));
                    }
                }
                return messages;
            });
        });
    }

    private <R> R produceReply(Page page, Supplier<R> producer) {
        return page.readsRowFile()
                ? Tasks.runWithPermit(fileReadPermits, () -> node.rpc().produceBulkReply(producer))
                : node.rpc().produceBulkReply(producer);
    }

    private ByteBuffer encodePage(Workspace workspace, BuildJob job, RunStore store, Page page) {
        RowSegments.Encoder encoder =
                new RowSegments.Encoder(workspace.getInput().dimension());
        List<Segments> copies = new ArrayList<>();
        for (Piece piece : page.pieces) {
            switch (piece) {
                case Segments segments -> copies.add(segments);
                case FileRows rows -> {
                    encoder.reserveRows(rows.end - rows.start);
                    readRows(workspace, job, rows, (block, treeNodeIds, offset) -> {
                        for (int row = 0; row < block.getRowCount(); row++) {
                            encoder.addRow(block, row, treeNodeIds[offset + row]);
                        }
                    });
                }
            }
        }
        ByteBuffer encodedRows = encoder.finishSegment();
        int size = encodedRows.remaining()
                + copies.stream().mapToInt(Segments::byteCount).sum();
        return readSegments(store, copies, page.header.allocateMessage(size).put(encodedRows));
    }

    /** Returns the bulk message of a page that has only {@link Segments}. Call it from a unit of work. */
    private static byte[] encodeSegments(RunStore store, Page page) throws IOException {
        ByteBuffer message = page.header.allocateMessage(page.countBytes());
        for (Piece piece : page.pieces) {
            Segments segments = (Segments) piece;
            store.readSegments(segments.run, segments.locations, message);
        }
        return Codec.BULK.encoder().apply(message);
    }

    /** Returns empty if some are still being sorted. Serving the others would take the processor from that sort, for which every builder waits. */
    private Optional<RequestedRuns> awaitRuns(RunStore store, BuildJob job, List<Integer> partitions) {
        List<CompletableFuture<StoredRun>> futures = partitions.stream()
                .map(index -> store.startPartition(job, index))
                .toList();
        if (!node.tasks()
                .awaitDone(CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)), MAX_SORT_WAIT)) {
            return Optional.empty();
        }
        Map<Long, StoredRun> runs = new LinkedHashMap<>();
        futures.stream().map(Tasks::joinUnwrapped).forEach(run -> runs.put(run.id(), run));
        BitSet requested = new BitSet();
        partitions.forEach(requested::set);
        return Optional.of(new RequestedRuns(List.copyOf(runs.values()), requested));
    }

    private Page planPage(Workspace workspace, RunStore store, SubtreeRequest request, int maxBytes) {
        return awaitRuns(store, request.job(), request.partitions())
                .map(runs -> planPage(workspace, store, runs, request, maxBytes))
                .orElse(Page.OMITTED);
    }

    /** Selects the pieces of the first partitions, up to the one that exceeds {@code maxBytes}. */
    private Page planPage(
            Workspace workspace, RunStore store, RequestedRuns runs, SubtreeRequest request, int maxBytes) {
        int[] ranks = store.getOrder().listRanks(request.treeNodeIds(), request.treeNodeIds().length);
        Arrays.sort(ranks);
        List<Integer> started = new ArrayList<>();
        List<Integer> finished = new ArrayList<>();
        List<Piece> selected = new ArrayList<>();
        SubtreeReply.Cursor cursor = request.cursor();
        long byteCount = 0;
        for (StoredRun run : runs.runs) {
            if (byteCount >= maxBytes) {
                break;
            }
            int firstIndex = cursor != null && cursor.runId() == run.id() ? cursor.pieceIndex() : 0;
            if (firstIndex == 0) {
                started.addAll(run.members().keySet());
            }
            List<Piece> pieces = listPieces(workspace, request.job(), run, request.treeNodeIds(), ranks, maxBytes);
            for (int index = firstIndex; index < pieces.size(); index++) {
                if (byteCount >= maxBytes) {
                    return new Page(
                            new SubtreeReply(started, finished, new SubtreeReply.Cursor(run.id(), index)), selected);
                }
                if (!(pieces.get(index) instanceof FileRows rows) || runs.partitions.get(rows.partitionIndex)) {
                    selected.add(pieces.get(index));
                    byteCount += pieces.get(index).byteCount();
                }
            }
            for (Integer index : run.members().keySet()) {
                if (runs.partitions.get(index)) {
                    finished.add(index);
                }
            }
        }
        return new Page(new SubtreeReply(started, finished, null), selected);
    }

    /** The list does not depend on the requested partitions, so that a cursor stays valid when other workers have delivered some. */
    private List<Piece> listPieces(
            Workspace workspace, BuildJob job, StoredRun run, int[] treeNodeIds, int[] ranks, int maxBytes) {
        List<Piece> pieces = new ArrayList<>();
        List<SegmentFile.Location> locations = run.locateRows(ranks);
        for (int start = 0, end = 0; start < locations.size(); start = end) {
            int byteCount = 0;
            while (end < locations.size() && byteCount < node.settings().transferBytes()) {
                byteCount += locations.get(end++).length();
            }
            pieces.add(new Segments(run, locations.subList(start, end), byteCount));
        }

        run.members().forEach((partitionIndex, member) -> {
            InPlaceRows rows = member.inPlaceRows();
            int rowCount = rows == null ? 0 : rows.countRows(treeNodeIds);
            if (rows != null && rowCount > 0) {
                long payloadRowBytes = estimatePayloadRowBytes(workspace, job, partitionIndex);
                int rowBytes = (int) (BuildSizing.estimateEncodedBytes(
                                1, workspace.getInput().dimension())
                        + payloadRowBytes);
                int maxRowCount = (int) Math.min(
                        Math.ceilDiv(maxBytes, rowBytes),
                        Math.ceilDiv(
                                (long) MAX_PIECE_TRANSFER_COUNT
                                        * node.settings().transferBytes(),
                                Math.max(1, payloadRowBytes)));
                for (int start = 0; start < rowCount; start += maxRowCount) {
                    int end = Math.min(rowCount, start + maxRowCount);
                    pieces.add(new FileRows(partitionIndex, rows, treeNodeIds, start, end, (end - start) * rowBytes));
                }
            }
        });
        return pieces;
    }

    /** The rows of one shard can be the largest of the partition. That matters only if all its payloads exceed a transfer. */
    private long estimatePayloadRowBytes(Workspace workspace, BuildJob job, int partitionIndex) {
        PayloadSize size = workspace.openPartition(job, partitionIndex).measurePayloads();
        return size.totalBytes() > node.settings().transferBytes()
                ? size.maxRowBytes()
                : size.totalBytes() / workspace.getSources(job).getMaxRowCount(partitionIndex);
    }

    /** Appends {@code pieces} to {@code destination}, and returns it. */
    private ByteBuffer readSegments(RunStore store, List<Segments> pieces, ByteBuffer destination) {
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            for (Segments piece : pieces) {
                store.readSegments(piece.run, piece.locations, destination);
            }
            return destination;
        });
    }

    private static void readRows(Workspace workspace, BuildJob job, FileRows rows, RowVisitor visitor) {
        InPlaceRows.Selection selection = rows.rows.selectRows(rows.treeNodeIds, rows.start, rows.end);
        AtomicInteger offset = new AtomicInteger();
        workspace
                .openPartition(job, rows.partitionIndex)
                .readRows(
                        selection.rowIndexes(),
                        block -> visitor.visitRows(
                                block, selection.treeNodeIds(), offset.getAndAdd(block.getRowCount())));
    }

    /** Receives a block whose row i belongs to {@code treeNodeIds[offset + i]}. */
    @FunctionalInterface
    private interface RowVisitor {
        void visitRows(RowBlock block, int[] treeNodeIds, int offset);
    }

    private record RequestedRuns(List<StoredRun> runs, BitSet partitions) {}

    private record Page(SubtreeReply header, List<Piece> pieces) {
        static final Page OMITTED = new Page(SubtreeReply.SORTING, List.of());

        boolean readsRowFile() {
            return !pieces.stream().allMatch(Segments.class::isInstance);
        }

        int countBytes() {
            return pieces.stream().mapToInt(Piece::byteCount).sum();
        }
    }

    /** Rows of one run that are read together. */
    private sealed interface Piece {
        int byteCount();
    }

    private record Segments(StoredRun run, List<SegmentFile.Location> locations, int byteCount) implements Piece {}

    /** The result of {@link InPlaceRows#selectRows}, which is computed only for the pieces that are read. */
    private record FileRows(int partitionIndex, InPlaceRows rows, int[] treeNodeIds, int start, int end, int byteCount)
            implements Piece {}
}
