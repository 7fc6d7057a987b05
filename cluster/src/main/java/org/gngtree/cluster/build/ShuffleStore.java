package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The scratch files of one build on one worker.
 *
 * <p>A partition is sorted by shard into one file. Builders pull their segments when they have the memory for them, so
 * the shuffle needs no receive buffers at any input size. Under the push plan, one more file holds the segments that
 * have arrived in advance.
 */
final class ShuffleStore {
    private final Workspace workspace;
    private final Semaphore sortPermits;
    private final Memoizer<Integer, SortedPartition> sortedPartitions = new Memoizer<>();
    private final Memoizer<Boolean, SegmentFile> inbox = new Memoizer<>();
    private final Map<InboxKey, SegmentFile.Location> inboxLocations = new ConcurrentHashMap<>();
    private final List<SegmentFile> files = new CopyOnWriteArrayList<>();

    ShuffleStore(Workspace workspace, int concurrency) {
        this.workspace = workspace;
        this.sortPermits = new Semaphore(concurrency, true);
    }

    /** Returns a partition, which is sorted on the first call. */
    SortedPartition getSortedPartition(BuildJob job, int levelCount, int partitionIndex) {
        return sortedPartitions.getValue(
                partitionIndex,
                () -> useSegments(job, levelCount, partitionIndex, (producer, rowChecksum) -> {
                    long rowCount = workspace
                            .getPartitionState(partitionIndex)
                            .getPartition()
                            .rowCount();
                    SegmentFile file = new SegmentFile(workspace
                            .getStore()
                            .createTemporaryFile(rowCount * workspace.getDimension() * Float.BYTES));
                    try {
                        List<SegmentFile.Location> locations =
                                file.appendSegments(Scheduler.WorkClass.BACKGROUND, producer);
                        files.add(file);
                        workspace.getPartitionState(partitionIndex).clearCaches();
                        return new SortedPartition(locations, rowChecksum);
                    } catch (RuntimeException error) {
                        file.close();
                        throw error;
                    }
                }));
    }

    /** Makes the next request sort the partition again. */
    void discardSortedPartition(int partitionIndex) {
        sortedPartitions.removeKeys(index -> index == partitionIndex);
    }

    /** Reads a partition into memory, and passes the producer of its segments and its checksum to {@code action}. */
    <T> T useSegments(
            BuildJob job, int levelCount, int partitionIndex, BiFunction<SegmentFile.Producer, Long, T> action) {
        PartitionState state = workspace.getPartitionState(partitionIndex);
        Partition partition = state.getPartition();
        SharedValues.ShardMap shardMap = workspace.getValues().getShardMap(job);
        int[] labels = state.getLabels(job, levelCount);
        return Tasks.runWithPermit(sortPermits, () -> {
            RowBlock rows = new RowBlock(workspace.getDimension(), partition.rowCount());
            long rowChecksum = state.readRows(reader -> {
                AtomicLong sum = new AtomicLong();
                reader.forEachBlock(partition.firstRow(), partition.rowCount(), block -> {
                    sum.addAndGet(RowChecksum.sumRows(block));
                    rows.addRows(block);
                });
                return sum.get();
            });
            return action.apply(sink -> RowSegments.splitByShard(rows, labels, shardMap, sink), rowChecksum);
        });
    }

    /** Stores pushed segments of one partition, by shard index. */
    void addToInbox(int partitionIndex, SortedMap<Integer, byte[]> segments) {
        workspace
                .getStore()
                .checkSpace(segments.values().stream()
                        .mapToLong(segment -> segment.length)
                        .sum());
        SegmentFile file = inbox.getValue(true, () -> {
            SegmentFile created = new SegmentFile(workspace.getStore().createTemporaryFile(0));
            files.add(created);
            return created;
        });
        Iterator<SegmentFile.Location> locations = file.appendSegments(Scheduler.WorkClass.DISK, sink -> {
                    for (byte[] segment : segments.values()) {
                        sink.acceptSegment(ByteBuffer.wrap(segment));
                    }
                })
                .iterator();
        segments.keySet()
                .forEach(shardIndex -> inboxLocations.put(new InboxKey(shardIndex, partitionIndex), locations.next()));
    }

    SegmentFile.@Nullable Location findInInbox(int shardIndex, int partitionIndex) {
        return inboxLocations.get(new InboxKey(shardIndex, partitionIndex));
    }

    void deleteFiles() {
        files.forEach(file -> Tasks.tryAction("Deleting a scratch file", file::close));
    }

    /** The segment of each shard, and the {@link RowChecksum} of the rows as they were read from the chunk. */
    record SortedPartition(List<SegmentFile.Location> segments, long rowChecksum) {}

    private record InboxKey(int shardIndex, int partitionIndex) {}
}
