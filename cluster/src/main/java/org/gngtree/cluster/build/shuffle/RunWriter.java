package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.PartitionReader;
import org.gngtree.cluster.build.workspace.BuildColumns;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.RowBlockPool;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.InPlaceRows;
import org.gngtree.core.shuffle.RunSorter;
import org.gngtree.core.shuffle.SortedRun;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeOrder;

/** Creates the {@link StoredRun}s of one upper tree on this worker, and owns their memory and scratch files. Thread-safe. */
final class RunWriter implements AutoCloseable {
    /** A pull reads whole segments, and pieces of a reply end between them. */
    private static final int MAX_SEGMENT_ROW_COUNT = 4096;

    /** A night copies few rows of a row file or a replacement, so the buffer starts with its row count divided by this. */
    private static final int SPARSE_BUFFER_DIVISOR = 4;

    private static final long RESIDENT_SEGMENT_OVERHEAD_BYTES = 80;

    private final NodeContext node;
    private final BlobStore store;
    private final Workspace workspace;
    private final List<Level> levels;
    private final NodeOrder order;
    private final RowBlockPool blockPool;
    private final MemoryBudget.Reservation heapReservation;
    private final Queue<Long> sliceNanos = new ConcurrentLinkedQueue<>();

    /** This and the following fields are guarded by this writer. */
    private final List<SegmentFile> files = new ArrayList<>();

    private long heapBytes;
    private boolean isClosed;

    RunWriter(NodeContext node, BlobStore store, Workspace workspace, List<Level> levels, NodeOrder order) {
        this.node = node;
        this.store = store;
        this.workspace = workspace;
        this.levels = levels;
        this.order = order;
        blockPool = new RowBlockPool(workspace.getInput().dimension());
        heapReservation = node.memory().openReservation(MemoryPool.BUILD_CACHE);
    }

    List<Long> listSliceNanos() {
        return List.copyOf(sliceNanos);
    }

    /** Reads each of {@code partitions} once, as soon as there is memory for their rows. */
    StoredRun writeRun(BuildJob job, List<Integer> partitions) {
        int rowCount = Math.toIntExact(workspace.getSources(job).countMaxRows(partitions));
        long payloadBytes = BuildColumns.estimateMemoryBytes(
                rowCount,
                partitions.stream()
                        .mapToLong(index -> workspace
                                .openPartition(job, index)
                                .measurePayloads()
                                .totalBytes())
                        .sum());
        node.memory().checkAffordable(payloadBytes, "sorting " + rowCount + " rows");
        long sortBytes =
                BuildSizing.estimateEncodedBytes(rowCount, workspace.getInput().dimension()) + payloadBytes;
        try (var _ = node.memory().reserveBytes(MemoryPool.SORTS, sortBytes)) {
            job.checkActive(node.getCatalog());
            boolean isSparse = partitions.stream().noneMatch(workspace.getSources(job)::isWholeChunkSlice);
            RowBlock buffer = blockPool.acquireBlock(isSparse ? rowCount / SPARSE_BUFFER_DIVISOR : rowCount);
            StoredRun run = sortPartitions(job, partitions, buffer, rowCount);
            blockPool.releaseBlock(buffer);
            return run;
        }
    }

    private StoredRun sortPartitions(BuildJob job, List<Integer> partitions, RowBlock buffer, int maxRowCount) {
        long startNanoTime = node.scheduler().getNanoTime();
        RunSorter sorter = new RunSorter(levels, order, buffer, maxRowCount);
        SequencedMap<Integer, StoredRun.Member> members = new LinkedHashMap<>();
        List<byte[]> statistics = new ArrayList<>();
        for (int index : partitions) {
            // A replaced holder is slow, and has better uses for its core.
            if (workspace.getRowSources().hasLostRowFile(node.getCatalog(), job.sourceGeneration(), List.of(index))) {
                throw workspace.getRowSources().createReplacementError();
            }
            long sliceNanoTime = node.scheduler().getNanoTime();
            InPlaceRows.Builder inPlaceRows = workspace.getSources(job).isClustered(index)
                    ? new InPlaceRows.Builder(order.getTreeNodeCount())
                    : null;
            PartitionReader reader = workspace.openPartition(job, index);
            InputChecksum checksum = reader.streamRows(
                    inPlaceRows == null ? sorter.getPreferredRowCount() : 0,
                    block -> sorter.addRows(block, inPlaceRows));
            if (inPlaceRows != null) {
                reader.attachPayloads(inPlaceRows.listMovedRows(), buffer);
                sliceNanos.add(node.scheduler().getNanoTime() - sliceNanoTime);
            }
            members.put(
                    index,
                    new StoredRun.Member(
                            checksum, statistics.size(), inPlaceRows == null ? null : inPlaceRows.build()));
            statistics.add(sorter.finishPartition().toBytes());
            job.checkActive(node.getCatalog());
        }
        long readNanos = node.scheduler().getNanoTime() - startNanoTime;

        SortedRun rows = node.scheduler()
                .runWork(Scheduler.WorkClass.BACKGROUND, () -> sorter.sortRows(computeMaxSegmentRowCount(buffer)));
        long byteCount = estimateBytes(buffer)
                + statistics.stream().mapToLong(bytes -> bytes.length).sum();
        job.checkActive(node.getCatalog());
        boolean hasRowFiles = workspace.getSources(job).hasRowFiles();
        boolean isOnHeap = tryReserveHeap(byteCount, getHeapFraction(hasRowFiles));
        SegmentFile.Index segments = storeSegments(
                isOnHeap
                        ? new ScratchSpace.OnHeap(node.scheduler(), byteCount)
                        : new ScratchSpace.OnDisk(node.scheduler(), store, byteCount),
                rows,
                statistics,
                hasRowFiles && !isOnHeap);
        return new StoredRun(node.scheduler().getRandomLong(), members, rows.getIndex(), segments, readNanos);
    }

    int computeMaxSegmentRowCount(RowBlock rows) {
        return Math.clamp(
                (long) node.settings().transferBytes() * rows.getRowCount() / Math.max(1, estimateBytes(rows)),
                1,
                MAX_SEGMENT_ROW_COUNT);
    }

    /** Takes over {@code file}, and deletes the files of {@code replacedRuns}. */
    void replaceFiles(List<StoredRun> replacedRuns, SegmentFile file) {
        addFile(file);
        replacedRuns.stream()
                .map(run -> run.segments().owner())
                .filter(this::removeFile)
                .forEach(RunWriter::deleteFile);
    }

    private SegmentFile.Index storeSegments(
            ScratchSpace space, SortedRun rows, List<byte[]> statistics, boolean keepsSmallSegments) {
        SegmentFile file = new SegmentFile(space);
        int maxSmallBytes =
                keepsSmallSegments ? node.settings().transferBytes() / StoredRunMerger.RANGES_PER_TRANSFER : 0;
        Map<Integer, byte[]> smallSegments = new HashMap<>();
        try {
            SegmentFile.Index segments = file.appendSegments(
                    Scheduler.WorkClass.BACKGROUND, statistics.size() + rows.getSegmentCount(), index -> {
                        ByteBuffer segment = index < statistics.size()
                                ? ByteBuffer.wrap(statistics.get(index))
                                : rows.encodeSegment(index - statistics.size());
                        if (segment.remaining() < maxSmallBytes) {
                            byte[] copy = new byte[segment.remaining()];
                            segment.get(segment.position(), copy);
                            smallSegments.put(index, copy);
                        }
                        return segment;
                    });
            long smallBytes = smallSegments.values().stream()
                    .mapToLong(copy -> RESIDENT_SEGMENT_OVERHEAD_BYTES + copy.length)
                    .sum();
            if (smallBytes > 0
                    && tryReserveHeap(smallBytes, getHeapFraction(true) + MemoryPool.SMALL_SEGMENT_FRACTION)) {
                smallSegments.forEach((index, copy) -> file.addResidentSegment(segments.getLocation(index), copy));
            }
            addFile(file);
            return segments;
        } catch (RuntimeException error) {
            file.close();
            throw error;
        }
    }

    /** One core is slower than its disk, and needs its heap for shards, so it keeps only the few copied rows of a rebuild there. */
    private double getHeapFraction(boolean hasRowFiles) {
        return node.scheduler().getCoreCount() > 1
                ? MemoryPool.RESIDENT_ROW_FRACTION
                : hasRowFiles ? MemoryPool.ONE_CORE_ROW_FRACTION : 0;
    }

    private synchronized boolean tryReserveHeap(long byteCount, double fraction) {
        boolean fits = !isClosed
                && heapBytes + byteCount <= node.memory().getFractionBytes(fraction)
                && heapReservation.tryResize(heapBytes + byteCount);
        heapBytes += fits ? byteCount : 0;
        return fits;
    }

    /** A sort outlives the request that started it, and so can outlive the workspace. */
    private synchronized void addFile(SegmentFile file) {
        if (isClosed) {
            throw new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " has discarded the sorted rows");
        }
        files.add(file);
    }

    private synchronized boolean removeFile(SegmentFile file) {
        return files.remove(file);
    }

    private static void deleteFile(SegmentFile file) {
        Tasks.tryAction("Deleting a scratch file", file::close);
    }

    private static long estimateBytes(RowBlock rows) {
        return BuildSizing.estimateEncodedBytes(rows.getRowCount(), rows.getDimension())
                + rows.countPayloadBytes(0, rows.getRowCount());
    }

    @Override
    public void close() {
        List<SegmentFile> closedFiles;
        synchronized (this) {
            isClosed = true;
            heapReservation.close();
            closedFiles = List.copyOf(files);
            files.clear();
        }
        closedFiles.forEach(RunWriter::deleteFile);
    }
}
