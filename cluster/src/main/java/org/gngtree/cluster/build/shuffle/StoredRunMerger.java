package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.RowBlockPool;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shuffle.RunMerger;
import org.gngtree.core.shuffle.SortedRun;
import org.gngtree.core.tree.NodeOrder;

/**
 * Merges runs of chunks on this worker's disk. A pull reads one range per run and shard, which shrinks as the dataset grows. One more sequential
 * write and read of the rows then costs less than those reads. See journal/bucketed-shuffle.md. Thread-safe.
 */
final class StoredRunMerger {
    /** A range of a run is not worth a read of its own below a transfer divided by this: 16 KiB by default. */
    static final int RANGES_PER_TRANSFER = 128;

    private static final int MIN_RUN_COUNT = 4;

    /** A merge reads each run in two to four pieces per run, which must be far fewer than the shards. */
    private static final int MIN_SHARDS_PER_RUN = 8;

    /** Offsets in a run have 31 bits, and rows may be encoded differently in the merged one. */
    private static final long MAX_MERGED_BYTES = 3L << 29;

    private final NodeContext node;
    private final BlobStore store;
    private final BuildInput input;
    private final NodeOrder order;
    private final RunWriter writer;
    private final RowBlockPool blockPool;

    StoredRunMerger(NodeContext node, BlobStore store, BuildInput input, NodeOrder order, RunWriter writer) {
        this.node = node;
        this.store = store;
        this.input = input;
        this.order = order;
        this.writer = writer;
        blockPool = new RowBlockPool(input.dimension());
    }

    /** Returns the groups of {@code runs} that are worth merging. */
    List<List<StoredRun>> groupSmallRuns(Collection<StoredRun> runs) {
        long shardCount = Math.ceilDiv(input.rowCount(), input.subtreeRowLimit());
        List<StoredRun> smallRuns = runs.stream()
                .filter(run -> run.segments().owner().isOnDisk()
                        && run.members().values().stream().allMatch(member -> member.inPlaceRows() == null)
                        && run.segments().getByteCount() / shardCount
                                < node.settings().transferBytes() / RANGES_PER_TRANSFER)
                .toList();
        long groupBytes = Math.ceilDiv(sumBytes(smallRuns), Math.ceilDiv(sumBytes(smallRuns) + 1, MAX_MERGED_BYTES));
        List<List<StoredRun>> groups = new ArrayList<>();
        for (StoredRun run : smallRuns) {
            if (groups.isEmpty() || sumBytes(groups.getLast()) >= groupBytes) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(run);
        }
        return groups.stream()
                .filter(group -> group.size() >= MIN_RUN_COUNT && group.size() <= shardCount / MIN_SHARDS_PER_RUN)
                .toList();
    }

    /** Returns one run with the partitions and rows of {@code runs}, whose files it deletes. */
    StoredRun mergeRuns(List<StoredRun> runs) {
        SequencedMap<Integer, StoredRun.Member> members = new LinkedHashMap<>();
        List<SegmentFile.Location> statistics = new ArrayList<>();
        runs.forEach(run -> run.members().forEach((index, member) -> {
            members.put(index, new StoredRun.Member(member.checksum(), statistics.size(), null));
            statistics.add(run.locateStatistics(index));
        }));
        SegmentFile file = new SegmentFile(new ScratchSpace.OnDisk(node.scheduler(), store, sumBytes(runs)));
        try {
            List<SegmentFile.Index> parts = new ArrayList<>();
            for (SegmentFile.Location location : statistics) {
                ByteBuffer bytes =
                        node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> readSegments(List.of(location)));
                parts.add(file.appendSegments(Scheduler.WorkClass.DISK, 1, _ -> bytes));
            }
            List<SortedRun.Index> indexes = new ArrayList<>();
            // Half of an average run leaves memory for its encoded form, and for ranges that prove larger.
            long rangeBytes = Math.ceilDiv(sumBytes(runs), 2L * runs.size());
            mergeRange(runs, 0, order.getRankCount(), rangeBytes, rows -> {
                parts.add(file.appendSegments(
                        Scheduler.WorkClass.BACKGROUND, rows.getSegmentCount(), rows::encodeSegment));
                indexes.add(rows.getIndex());
            });
            StoredRun merged = new StoredRun(
                    node.scheduler().getRandomLong(),
                    members,
                    SortedRun.Index.concatenate(indexes),
                    SegmentFile.Index.concatenate(parts),
                    runs.stream().mapToLong(StoredRun::readNanos).sum());
            writer.replaceFiles(runs, file);
            return merged;
        } catch (RuntimeException error) {
            file.close();
            throw error;
        }
    }

    /** Passes the rows with ranks from {@code firstRank} below {@code endRank} to {@code sink}, in ascending parts of about {@code maxBytes}. */
    private void mergeRange(List<StoredRun> runs, int firstRank, int endRank, long maxBytes, Consumer<SortedRun> sink) {
        int[] ranks = RowGroups.createRange(firstRank, endRank - firstRank);
        List<List<SegmentFile.Location>> locationsByRun =
                runs.stream().map(run -> run.locateRows(ranks)).toList();
        long byteCount = locationsByRun.stream()
                .flatMap(List::stream)
                .mapToLong(SegmentFile.Location::length)
                .sum();
        if (byteCount > maxBytes && ranks.length > 1) {
            mergeRange(runs, firstRank, firstRank + ranks.length / 2, maxBytes, sink);
            mergeRange(runs, firstRank + ranks.length / 2, endRank, maxBytes, sink);
            return;
        }
        if (byteCount > maxBytes && runs.size() > 1) {
            runs.forEach(run -> mergeRange(List.of(run), firstRank, endRank, maxBytes, sink));
            return;
        }
        // Rows take about a fifth more in memory than encoded.
        long memoryBytes = Math.max(byteCount, maxBytes) * 3 / 2;
        try (var _ = node.memory().reserveBytes(MemoryPool.SORTS, memoryBytes + byteCount)) {
            RowBlock buffer = blockPool.acquireBlock(Math.toIntExact(memoryBytes / input.estimateShuffleBytes(1)));
            RunMerger merger = new RunMerger(order, firstRank, endRank, buffer);
            sink.accept(node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                for (List<SegmentFile.Location> locations : locationsByRun) {
                    merger.addSegments(readSegments(locations));
                }
                return merger.sortRows(writer.computeMaxSegmentRowCount(buffer));
            }));
            blockPool.releaseBlock(buffer);
        }
    }

    private static ByteBuffer readSegments(List<SegmentFile.Location> locations) throws IOException {
        ByteBuffer buffer = Buffers.allocate(
                locations.stream().mapToInt(SegmentFile.Location::length).sum());
        if (!locations.isEmpty()) {
            locations.getFirst().owner().readSegments(locations, buffer);
        }
        return buffer.flip();
    }

    private static long sumBytes(List<StoredRun> runs) {
        return runs.stream().mapToLong(run -> run.segments().getByteCount()).sum();
    }
}
