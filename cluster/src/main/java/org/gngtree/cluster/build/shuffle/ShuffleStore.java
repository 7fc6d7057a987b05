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
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.PartitionRows;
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
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.ShardMap;
import org.gngtree.core.shuffle.SortedRows;
import org.gngtree.core.tree.AssignedRows;
import org.jspecify.annotations.Nullable;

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
    private final RowBlockPool blockPool;

    /** The run of each planned partition. Guarded by this store. */
    private final Map<Integer, Run> runs = new HashMap<>();

    private final Memoizer<Run, StoredRun> storedRuns = new Memoizer<>();

    private final Queue<SegmentFile> files = new ConcurrentLinkedQueue<>();
    private volatile boolean isDiscarded;

    ShuffleStore(NodeContext node, BlobStore store, Workspace workspace) {
        this.node = node;
        this.store = store;
        this.workspace = workspace;
        this.blockPool = new RowBlockPool(workspace.getInput().dimension());
    }

    /** Plans one run for those of {@code partitions} that have none. */
    synchronized void planRun(List<Integer> partitions) {
        Run run = new Run(
                partitions.stream().filter(index -> !runs.containsKey(index)).toList());
        run.partitions().forEach(index -> runs.put(index, run));
    }

    /** Sorts the run of a planned partition unless that is done, and returns the partition's checksums. */
    InputChecksum sortPartition(BuildJob job, int levelCount, int partitionIndex) {
        Run run = getRun(partitionIndex);
        return Tasks.joinUnwrapped(startRun(job, levelCount, run)).checksums().get(run.getMemberIndex(partitionIndex));
    }

    /**
     * Returns a bulk message with a count and the segments of {@code shard} from that many of the first {@code
     * partitions}. It ends with the segment that exceeds the transfer size. A count of 0 tells the caller that this worker is still sorting, and has not stalled.
     */
    ByteBuffer readShard(BuildJob job, int levelCount, List<Integer> partitions, int shard) {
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
            Run run = requestedRuns.get(count);
            SegmentFile.Location location = Tasks.joinUnwrapped(futures.get(count))
                    .segments()
                    .getLocation(SortedRows.getSegmentIndex(
                            shard,
                            run.getMemberIndex(partitions.get(count)),
                            run.partitions().size()));
            locationsByRun
                    .computeIfAbsent(requestedRuns.get(count), key -> new ArrayList<>())
                    .add(location);
            size += location.length();
        }
        int partitionCount = count;
        int replySize = size;
        return node.rpc().produceBulkReply(() -> readSegments(locationsByRun, partitionCount, replySize));
    }

    /** Reads {@code partitions} into memory, and passes them to {@code action} with the checksums of each. The rows are valid only during that call. */
    <T> T useSortedRows(
            BuildJob job,
            int levelCount,
            List<Integer> partitions,
            BiFunction<SortedRows, List<InputChecksum>, T> action) {
        List<PartitionState> states =
                partitions.stream().map(workspace.getPartitions()::getState).toList();
        ShardMap shardMap = workspace.getValues().getShardMap(job);
        long rowCount = partitions.stream()
                .mapToLong(index -> workspace.getInput().partitions().get(index).rowCount())
                .sum();
        long sortBytes =
                BuildSizing.estimateEncodedBytes(rowCount, workspace.getInput().dimension())
                        + workspace.getInput().columns().estimateMemoryBytes(rowCount);
        return TaskSlots.runInSlot(node, MemoryPool.SORTS, sortBytes, () -> {
            List<RowBlock> pooledBlocks = new ArrayList<>();
            List<PartitionRows.LoadedRows> loaded = states.stream()
                    .map(state -> state.getRows().loadRows(job.key().id(), capacity -> {
                        pooledBlocks.add(blockPool.acquireBlock(capacity));
                        return pooledBlocks.getLast();
                    }))
                    .toList();
            List<AssignedRows> blocks = IntStream.range(0, states.size())
                    .mapToObj(index -> states.get(index)
                            .assignLoadedRows(job, levelCount, loaded.get(index).rows()))
                    .toList();
            T result = action.apply(
                    node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> new SortedRows(blocks, shardMap)),
                    loaded.stream().map(PartitionRows.LoadedRows::checksum).toList());
            pooledBlocks.forEach(blockPool::releaseBlock);
            return result;
        });
    }

    @Override
    public void discardState() {
        isDiscarded = true;
        for (SegmentFile file; (file = files.poll()) != null; ) {
            Tasks.tryAction("Deleting a scratch file", file::close);
        }
    }

    /** Gives each partition of a run that failed a run of its own, so that a damaged chunk affects no other. */
    private synchronized void splitRun(Run run) {
        run.partitions().forEach(index -> runs.put(index, new Run(List.of(index))));
    }

    private synchronized Run getRun(int partitionIndex) {
        // A partition without a run comes from a failed worker. Sorting it alone leaves memory for the shards.
        return runs.computeIfAbsent(partitionIndex, index -> new Run(List.of(index)));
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
        long payloadBytes = workspace.getInput().columns().estimateEncodedBytes(rowCount);
        // The segments of resident partitions take over the memory that was reserved for their rows.
        SegmentFile file = new SegmentFile(
                states.stream().allMatch(state -> state.getRows().isResident())
                        ? new ScratchSpace.OnHeap(
                                node.scheduler(), BuildSizing.estimateEncodedBytes(rowCount, dimension) + payloadBytes)
                        : new ScratchSpace.OnDisk(
                                node.scheduler(), store, rowCount * dimension * Float.BYTES + payloadBytes));
        try {
            SegmentFile.Index index =
                    file.appendSegments(Scheduler.WorkClass.BACKGROUND, rows.getSegmentCount(), rows::encodeSegment);
            files.add(file);
            if (isDiscarded) {
                // A sort outlives the request that started it, and so can outlive the workspace.
                discardState();
            }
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

    /** Partitions that are sorted together. No lookup visits them all, because there can be thousands of small ones. */
    private record Run(List<Integer> partitions, Map<Integer, Integer> memberIndexes) {
        Run(List<Integer> partitions) {
            this(
                    partitions,
                    IntStream.range(0, partitions.size())
                            .boxed()
                            .collect(Collectors.toMap(partitions::get, index -> index)));
        }

        int getMemberIndex(int partitionIndex) {
            return Objects.requireNonNull(memberIndexes.get(partitionIndex));
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Run run && partitions.equals(run.partitions);
        }

        @Override
        public int hashCode() {
            return partitions.getFirst();
        }
    }

    private record StoredRun(SegmentFile.Index segments, List<InputChecksum> checksums) {}
}
