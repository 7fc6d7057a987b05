package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.PartitionState;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shuffle.ShardMap;
import org.gngtree.core.shuffle.SortedRows;
import org.gngtree.core.tree.AssignedRows;

/**
 * The scratch files of one build on one worker.
 *
 * <p>Partitions are sorted by shard in runs of about a shard's size, each into one file, so that serving a shard takes one
 * read per run. Builders pull their segments when they have the memory for them, so the shuffle needs no receive buffers
 * at any input size.
 */
final class ShuffleStore implements Workspace.StageState {
    private static final Duration MAX_SORT_WAIT = Duration.ofSeconds(5);

    private final NodeContext node;
    private final BlobStore store;
    private final Workspace workspace;

    /** The run of each planned partition. Guarded by this store. */
    private final Map<Integer, Run> runs = new HashMap<>();

    private final Memoizer<Run, StoredRun> storedRuns = new Memoizer<>();

    private final List<SegmentFile> files = new CopyOnWriteArrayList<>();

    ShuffleStore(NodeContext node, BlobStore store, Workspace workspace) {
        this.node = node;
        this.store = store;
        this.workspace = workspace;
    }

    /** Plans runs of about a shard's size for those of {@code partitions} that have none. */
    void planRuns(List<Integer> partitions) {
        planRuns(partitions, node.settings().maxSubtreeBytes());
    }

    /** Divides the unplanned partitions among new runs in turns, so that neighbours sort in parallel. */
    private synchronized void planRuns(List<Integer> partitions, long maxRunBytes) {
        List<Integer> unplanned =
                partitions.stream().filter(index -> !runs.containsKey(index)).toList();
        if (unplanned.isEmpty()) {
            return;
        }
        int maxRowCount = unplanned.stream()
                .mapToInt(index ->
                        workspace.getPartitions().getState(index).getPartition().rowCount())
                .max()
                .orElseThrow();
        long maxMemberCount = Math.max(
                1, maxRunBytes / ((long) maxRowCount * workspace.getInput().dimension() * Float.BYTES));
        int runCount = Math.clamp(
                node.getTaskSlotCount(), (int) Math.ceilDiv(unplanned.size(), maxMemberCount), unplanned.size());
        for (int first = 0; first < runCount; first++) {
            Run run = new Run(IntStream.iterate(first, index -> index < unplanned.size(), index -> index + runCount)
                    .mapToObj(unplanned::get)
                    .toList());
            run.partitions().forEach(index -> runs.put(index, run));
        }
    }

    /** Sorts the run of a planned partition unless that is done, and returns the partition's checksums. */
    InputChecksum sortPartition(BuildJob job, int levelCount, int partitionIndex) {
        Run run = getRun(partitionIndex);
        return Tasks.joinUnwrapped(startRun(job, levelCount, run))
                .checksums()
                .get(run.partitions().indexOf(partitionIndex));
    }

    /**
     * Returns a bulk message with a count and the segments of {@code shard} from that many of the first {@code
     * partitions}. It ends with the segment that exceeds the transfer size. A count of 0 tells the caller that this worker is still sorting, and has not stalled.
     */
    ByteBuffer readShard(BuildJob job, int levelCount, List<Integer> partitions, int shard) {
        // Partitions without a run come from a failed worker. Sorting each alone leaves memory for the shards.
        planRuns(partitions, 0);
        List<Run> requestedRuns = partitions.stream().map(this::getRun).toList();
        List<CompletableFuture<StoredRun>> futures = requestedRuns.stream()
                .map(run -> startRun(job, levelCount, run))
                .toList();
        // Serving the runs that are ready would take the processor from the sort, for which every builder waits.
        boolean isSorted = node.tasks()
                .awaitDone(CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)), MAX_SORT_WAIT);
        Map<Run, List<SegmentFile.Location>> locationsByRun = new LinkedHashMap<>();
        int count = 0;
        int size = Integer.BYTES;
        for (;
                isSorted
                        && count < partitions.size()
                        && (count == 0 || size < node.settings().transferBytes());
                count++) {
            List<Integer> members = requestedRuns.get(count).partitions();
            SegmentFile.Location location = Tasks.joinUnwrapped(futures.get(count))
                    .segments()
                    .getLocation(
                            SortedRows.getSegmentIndex(shard, members.indexOf(partitions.get(count)), members.size()));
            locationsByRun
                    .computeIfAbsent(requestedRuns.get(count), key -> new ArrayList<>())
                    .add(location);
            size += location.length();
        }
        int partitionCount = count;
        int replySize = size;
        return node.rpc().produceBulkReply(() -> readSegments(locationsByRun, partitionCount, replySize));
    }

    /** Reads {@code partitions} into memory, and passes them to {@code action} with the checksums of each. */
    <T> T useSortedRows(
            BuildJob job,
            int levelCount,
            List<Integer> partitions,
            BiFunction<SortedRows, List<InputChecksum>, T> action) {
        List<PartitionState> states =
                partitions.stream().map(workspace.getPartitions()::getState).toList();
        ShardMap shardMap = workspace.getValues().getShardMap(job);
        return TaskSlots.runInSlot(node, MemoryPool.SORTS, () -> {
            List<int[]> treeNodeIds = states.stream()
                    .map(state -> state.getTreeNodeIds(job, levelCount))
                    .toList();
            List<PartitionState.LoadedRows> loaded =
                    states.stream().map(PartitionState::loadRows).toList();
            List<AssignedRows> blocks = IntStream.range(0, states.size())
                    .mapToObj(index -> new AssignedRows(loaded.get(index).rows(), treeNodeIds.get(index)))
                    .toList();
            return action.apply(
                    node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> new SortedRows(blocks, shardMap)),
                    loaded.stream().map(PartitionState.LoadedRows::checksum).toList());
        });
    }

    @Override
    public void discardState() {
        files.forEach(file -> Tasks.tryAction("Deleting a scratch file", file::close));
    }

    /** Gives each partition of a run that failed a run of its own, so that a damaged chunk affects no other. */
    private synchronized void splitRun(Run run) {
        run.partitions().forEach(index -> runs.put(index, new Run(List.of(index))));
    }

    private synchronized Run getRun(int partitionIndex) {
        return Objects.requireNonNull(runs.get(partitionIndex));
    }

    private CompletableFuture<StoredRun> startRun(BuildJob job, int levelCount, Run run) {
        return storedRuns.startValue(run, node.scheduler(), () -> {
            try {
                return useSortedRows(
                        job,
                        levelCount,
                        run.partitions(),
                        (rows, checksums) -> new StoredRun(writeRun(run, rows), checksums));
            } catch (RuntimeException error) {
                splitRun(run);
                throw error;
            }
        });
    }

    private SegmentFile.Index writeRun(Run run, SortedRows rows) {
        List<PartitionState> states = run.partitions().stream()
                .map(workspace.getPartitions()::getState)
                .toList();
        long rowCount = states.stream()
                .mapToLong(state -> state.getPartition().rowCount())
                .sum();
        int dimension = workspace.getInput().dimension();
        // The segments of resident partitions take over the memory that was reserved for their rows.
        SegmentFile file = new SegmentFile(
                states.stream().allMatch(PartitionState::isResident)
                        ? new ScratchSpace.OnHeap(
                                node.scheduler(), BuildSizing.estimateEncodedBytes(rowCount, dimension))
                        : new ScratchSpace.OnDisk(node.scheduler(), store, rowCount * dimension * Float.BYTES));
        try {
            SegmentFile.Index index =
                    file.appendSegments(Scheduler.WorkClass.BACKGROUND, rows.getSegmentCount(), rows::encodeSegment);
            files.add(file);
            states.forEach(PartitionState::clearCaches);
            return index;
        } catch (RuntimeException error) {
            file.close();
            throw error;
        }
    }

    private ByteBuffer readSegments(Map<Run, List<SegmentFile.Location>> locationsByRun, int partitionCount, int size) {
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            ByteBuffer reply = Codec.allocateBulk(size).putInt(partitionCount);
            for (Map.Entry<Run, List<SegmentFile.Location>> entry : locationsByRun.entrySet()) {
                try {
                    entry.getValue().getFirst().owner().readSegments(entry.getValue(), reply);
                } catch (IOException error) {
                    // The next request sorts the run again.
                    storedRuns.removeKeys(entry.getKey()::equals);
                    throw error;
                }
            }
            return reply;
        });
    }

    private record Run(List<Integer> partitions) {}

    private record StoredRun(SegmentFile.Index segments, List<InputChecksum> checksums) {}
}
