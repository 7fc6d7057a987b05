package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of one upper tree on this worker. A partition belongs to one run, which is written on first use and again after a failure.
 * Thread-safe.
 */
final class RunStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);

    private final NodeContext node;
    private final NodeOrder order;
    private final RunWriter writer;
    private final StoredRunMerger merger;

    /** The run of each planned partition. Guarded by this store. */
    private final Map<Integer, CompletableFuture<StoredRun>> runs = new HashMap<>();

    RunStore(NodeContext node, BlobStore store, Workspace workspace, List<Level> levels) {
        this.node = node;
        order = new NodeOrder(levels);
        writer = new RunWriter(node, store, workspace, levels, order);
        merger = new StoredRunMerger(node, store, workspace.getInput(), order, writer);
    }

    NodeOrder getOrder() {
        return order;
    }

    /** Returns the duration of each read of a slice of a row file, also for runs that are not finished. */
    List<Long> listSliceNanos() {
        return writer.listSliceNanos();
    }

    /** Starts one run for those of {@code partitions} that have none, and returns the run of each. */
    synchronized List<CompletableFuture<StoredRun>> startBatch(BuildJob job, List<Integer> partitions) {
        List<Integer> newPartitions =
                partitions.stream().filter(index -> !runs.containsKey(index)).toList();
        if (!newPartitions.isEmpty()) {
            startRun(job, newPartitions);
        }
        return partitions.stream().map(index -> startPartition(job, index)).toList();
    }

    /** Returns the run of a partition. One without a run comes from a failed worker, and sorting it alone leaves memory for the shards. */
    synchronized CompletableFuture<StoredRun> startPartition(BuildJob job, int partitionIndex) {
        CompletableFuture<StoredRun> run = runs.get(partitionIndex);
        return run != null ? run : startRun(job, List.of(partitionIndex));
    }

    /**
     * Starts to merge the finished runs of {@code partitions}, if they have too few rows per shard for efficient reads. Pulls wait for that as for a
     * sort, and use the old runs if it fails.
     */
    synchronized void startMerges(List<Integer> partitions) {
        Map<Long, StoredRun> finished = new LinkedHashMap<>();
        partitions.stream()
                .map(runs::get)
                .filter(run -> run != null && run.state() == Future.State.SUCCESS)
                .map(CompletableFuture::join)
                .forEach(run -> finished.put(run.id(), run));
        for (List<StoredRun> group : merger.groupSmallRuns(finished.values())) {
            CompletableFuture<StoredRun> merged = node.tasks().forkTask(() -> merger.mergeRuns(group));
            for (StoredRun run : group) {
                CompletableFuture<StoredRun> result = merged.exceptionally(error -> {
                    LOG.debug(
                            "Merging runs failed: {}",
                            Tasks.toApiException(error).getMessage());
                    return run;
                });
                run.members().keySet().forEach(index -> runs.put(index, result));
            }
        }
    }

    private CompletableFuture<StoredRun> startRun(BuildJob job, List<Integer> partitions) {
        CompletableFuture<StoredRun> run = node.tasks().forkTask(() -> {
            try {
                return writer.writeRun(job, partitions);
            } catch (RuntimeException error) {
                removeRuns(partitions);
                throw error;
            }
        });
        partitions.forEach(index -> runs.put(index, run));
        return run;
    }

    private synchronized void removeRuns(Collection<Integer> partitions) {
        partitions.forEach(runs::remove);
    }

    /** Appends the verified segments of {@code run} at {@code locations} to {@code destination}. After an error, the run is written again. */
    void readSegments(StoredRun run, List<SegmentFile.Location> locations, ByteBuffer destination) throws IOException {
        try {
            run.segments().owner().readSegments(locations, destination);
        } catch (IOException error) {
            removeRun(run);
            throw error;
        }
    }

    private synchronized void removeRun(StoredRun damaged) {
        runs.values()
                .removeIf(
                        run -> run.state() == Future.State.SUCCESS && run.join().id() == damaged.id());
    }

    NodeStatistics readStatistics(StoredRun run, int partitionIndex) {
        SegmentFile.Location location = run.locateStatistics(partitionIndex);
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            ByteBuffer buffer = Buffers.allocate(location.length());
            readSegments(run, List.of(location), buffer);
            return NodeStatistics.readFrom(buffer.flip());
        });
    }

    @Override
    public void close() {
        writer.close();
    }
}
