package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.ShardRows;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of one pull exactly once, although a call and its substitutes may race for a partition, or fail within it.
 * It checks the ids of the rows that may repeat. Thread-safe.
 */
final class SubtreeSink implements AutoCloseable {
    private final Scheduler scheduler;
    private final Object collectorLock = new Object();

    /** Keeps the calls that wait for the collector off the disk threads. */
    private final Semaphore permit = new Semaphore(1, /* fair= */ true);

    private final RepetitionTracker repetitions;

    /** Guarded by this sink, so that no virtual thread waits for the collector's lock. */
    private final BitSet unfinishedPartitions = new BitSet();

    private final Map<String, Long> deliveryNanoTimes = new ConcurrentHashMap<>();

    /** Guarded by {@link #collectorLock}. Null once closed, because an abandoned call can keep this sink for long after the rows are released. */
    private @Nullable ShardRows collector;

    SubtreeSink(Scheduler scheduler, List<Integer> partitions, RepetitionTracker repetitions, ShardRows collector) {
        this.repetitions = repetitions;
        this.scheduler = scheduler;
        this.collector = collector;
        partitions.forEach(unfinishedPartitions::set);
    }

    synchronized List<Integer> listUnfinishedPartitions(List<Integer> partitions) {
        return partitions.stream().filter(unfinishedPartitions::get).toList();
    }

    /** Announces rows of {@code partitions}. */
    void startPartitions(List<Integer> partitions) {
        repetitions.startPartitions(partitions);
    }

    /** Records that all rows of {@code partitions} have been added. */
    synchronized void finishPartitions(List<Integer> partitions) {
        partitions.forEach(unfinishedPartitions::clear);
    }

    void recordDelivery(String worker) {
        deliveryNanoTimes.put(worker, scheduler.getNanoTime());
    }

    /** Returns the time at which rows from {@code worker} were last added. */
    @Nullable
    Long findLastDelivery(String worker) {
        return deliveryNanoTimes.get(worker);
    }

    /** On a virtual thread, the decoding would delay the queries that share its carrier. */
    void addSegments(List<ByteBuffer> segments) {
        if (segments.stream().anyMatch(ByteBuffer::hasRemaining)) {
            Tasks.runWithPermit(
                    permit,
                    () -> scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                        useCollector(rows -> segments.forEach(rows::addSegments));
                        return true;
                    }));
        }
    }

    /** Adds rows of the builder's own row files; see {@link ShardRows#addRows}. Call it from a unit of work. */
    void addLocalRows(RowBlock rows, int[] treeNodeIds, int offset) {
        useCollector(destination -> destination.addUniqueRows(rows, treeNodeIds, offset));
    }

    private void useCollector(Consumer<ShardRows> action) {
        synchronized (collectorLock) {
            if (collector != null) {
                RepetitionTracker.Scope scope = repetitions.getScope();
                if (scope != RepetitionTracker.Scope.NONE) {
                    collector.startDroppingDuplicates(scope == RepetitionTracker.Scope.ALL);
                }
                action.accept(collector);
            }
        }
    }

    /** Makes the calls that are still running discard their rows and end. */
    @Override
    public void close() {
        synchronized (this) {
            unfinishedPartitions.clear();
        }
        synchronized (collectorLock) {
            collector = null;
        }
    }
}
