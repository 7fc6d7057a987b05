package org.gngtree.cluster.build.workspace;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.SampleSelectors;
import org.jspecify.annotations.Nullable;

/**
 * What this worker has derived from one partition: the tree node id of each row, and the training sample of the next level.
 *
 * <p>Both are caches under the build's memory budget. So are the rows of a <i>resident</i> partition, which is read from
 * disk only once. Whatever is missing is recomputed from the chunk, which is how a replica takes over the partition of
 * a failed worker.
 */
public final class PartitionState {
    /** A block is read whole if at least one in this many of its rows is sampled. */
    private static final int DENSE_SAMPLE_RATIO = 256;

    private final PartitionCache cache;
    private final Partition partition;
    private final Memoizer<Integer, int[]> assignmentComputations = new Memoizer<>();
    private final Memoizer<Integer, Map<Integer, RowBlock>> sampleComputations = new Memoizer<>();
    private final CacheSlot<int[]> assignmentSlot = new CacheSlot<>();
    private final CacheSlot<Candidates> candidateSlot = new CacheSlot<>();
    private final CacheSlot<Map<Integer, RowBlock>> sampleSlot = new CacheSlot<>();
    /** Null until the first read decides it. */
    private @Nullable Boolean isResident;

    private @Nullable LoadedRows residentRows;

    PartitionState(PartitionCache cache, Partition partition) {
        this.cache = cache;
        this.partition = partition;
    }

    public Partition getPartition() {
        return partition;
    }

    private <T> T readRows(ChunkReader.Action<T> action) {
        return ChunkReader.readChunk(cache.store, partition.chunk(), cache.input.dimension(), action);
    }

    /** Returns whether memory is reserved for the rows. */
    public synchronized boolean isResident() {
        if (isResident == null) {
            isResident = cache.budget.tryReserveRows(partition.rowCount());
        }
        return isResident;
    }

    /** Returns all rows, which the caller must not modify. */
    public LoadedRows loadRows() {
        return readRows(this::readAllRows);
    }

    private LoadedRows readAllRows(ChunkReader reader) throws IOException {
        synchronized (this) {
            if (residentRows != null) {
                return residentRows;
            }
        }
        RowBlock rows = new RowBlock(cache.input.dimension(), partition.rowCount());
        LoadedRows loaded =
                new LoadedRows(rows, reader.sumRows(partition.firstRow(), partition.rowCount(), rows::addRows));
        synchronized (this) {
            residentRows = isResident() ? loaded : null;
        }
        return loaded;
    }

    /** Returns the tree node id of each row after {@code levelCount} levels. The caller must not modify the array. */
    public int[] getTreeNodeIds(BuildJob job, int levelCount) {
        return getTreeNodeIds(job, levelCount, null);
    }

    /** Returns the tree node ids. A pass that computes them keeps the rows of {@code candidateSelectors}, which saves {@link #getSample} a pass. */
    public int[] getTreeNodeIds(BuildJob job, int levelCount, @Nullable SampleSelectors candidateSelectors) {
        List<Level> levels = cache.values.getLevels(job, levelCount);
        if (levelCount == 0) {
            return new int[partition.rowCount()];
        }
        return assignmentComputations.computeShared(levelCount, () -> {
            Cached<int[]> cached = assignmentSlot.cached;
            if (cached != null && cached.levelCount() == levelCount) {
                return cached.value();
            }
            Candidates candidates = candidateSelectors == null
                    ? null
                    : new Candidates(candidateSelectors, new RowBlock(cache.input.dimension(), 0));
            int[] treeNodeIds = cached != null && cached.levelCount() < levelCount
                    ? assignRows(cached.value().clone(), levels.subList(cached.levelCount(), levelCount), candidates)
                    : assignRows(new int[partition.rowCount()], levels, candidates);
            assignmentSlot.offerValue(new Cached<>(levelCount, treeNodeIds, (long) treeNodeIds.length * Integer.BYTES));
            if (candidates != null) {
                candidateSlot.offerValue(
                        new Cached<>(levelCount, candidates, candidates.rows().getSerializedSize()));
            }
            return treeNodeIds;
        });
    }

    /** Returns, by tree node id, the rows that the open nodes after {@code levelCount} levels train on. */
    public Map<Integer, RowBlock> getSample(BuildJob job, int levelCount) {
        Cached<Map<Integer, RowBlock>> cached = sampleSlot.cached;
        if (cached != null && cached.levelCount() == levelCount) {
            return cached.value();
        }
        SampleSelectors selectors = cache.getSelectors(job, levelCount);
        int[] treeNodeIds = getTreeNodeIds(job, levelCount);
        return sampleComputations.computeShared(levelCount, () -> {
            Cached<Candidates> candidates = candidateSlot.cached;
            RowBlock rows = candidates != null && candidates.value().selectors().includesSamples(selectors)
                    ? candidates.value().rows()
                    : readRows(reader -> readSampledRows(reader, treeNodeIds, selectors));
            int[] rowNodeIds = new int[rows.getRowCount()];
            Arrays.setAll(rowNodeIds, row -> treeNodeIds[(int) (rows.getIds()[row] - partition.getFirstId())]);
            Map<Integer, RowBlock> sample =
                    new AssignedRows(rows, rowNodeIds).groupSamples(selectors).copyGroups();
            long byteCount = sample.values().stream()
                    .mapToLong(RowBlock::getSerializedSize)
                    .sum();
            sampleSlot.offerValue(new Cached<>(levelCount, sample, byteCount));
            return sample;
        });
    }

    /** Frees the caches. The memory of resident rows stays reserved, for their sorted copy. */
    public void clearCaches() {
        synchronized (this) {
            isResident = false;
            residentRows = null;
        }
        assignmentSlot.clearValue();
        candidateSlot.clearValue();
        sampleSlot.clearValue();
    }

    private BlockSource createBlockSource(ChunkReader reader) throws IOException {
        if (!isResident()) {
            return (start, rowCount) -> reader.readBlock(partition.firstRow() + start, rowCount);
        }
        float[] values = readAllRows(reader).rows().getValues();
        int dimension = cache.input.dimension();
        return (start, rowCount) -> RowBlock.wrap(
                dimension,
                partition.getFirstId() + start,
                Arrays.copyOfRange(values, start * dimension, (start + rowCount) * dimension));
    }

    private int[] assignRows(int[] treeNodeIds, List<Level> levels, @Nullable Candidates candidates) {
        return readRows(reader -> {
            BlockSource source = createBlockSource(reader);
            int blockRowCount = reader.getBlockRowCount(levels.getLast().getPreferredRowCount());
            for (int start = 0; start < treeNodeIds.length; start += blockRowCount) {
                int[] blockNodeIds =
                        Arrays.copyOfRange(treeNodeIds, start, Math.min(treeNodeIds.length, start + blockRowCount));
                if (Arrays.stream(blockNodeIds).anyMatch(levels.getFirst()::splitsNode)) {
                    RowBlock block = source.readBlock(start, blockNodeIds.length);
                    new AssignedRows(block, blockNodeIds).applyLevels(levels);
                    System.arraycopy(blockNodeIds, 0, treeNodeIds, start, blockNodeIds.length);
                    if (candidates != null) {
                        candidates.addSelectedRows(block, blockNodeIds);
                    }
                }
            }
            return treeNodeIds;
        });
    }

    /** Reads the rows that {@code selectors} contain, and as few others as is efficient. */
    private RowBlock readSampledRows(ChunkReader reader, int[] treeNodeIds, SampleSelectors selectors)
            throws IOException {
        RowBlock sample = new RowBlock(cache.input.dimension(), 0);
        BlockSource source = createBlockSource(reader);
        for (int start = 0; start < treeNodeIds.length; start += reader.getBlockRowCount()) {
            int end = Math.min(treeNodeIds.length, start + reader.getBlockRowCount());
            int[] rows =
                    selectors.selectRows(partition.getFirstId() + start, Arrays.copyOfRange(treeNodeIds, start, end));
            if (rows.length * DENSE_SAMPLE_RATIO >= end - start) {
                sample.addRows(source.readBlock(start, end - start), rows, 0, rows.length);
            } else {
                for (int row : rows) {
                    sample.addRows(source.readBlock(start + row, 1));
                }
            }
        }
        return sample;
    }

    /** All rows of the partition, and their checksums as they were read from the chunk. */
    public record LoadedRows(RowBlock rows, InputChecksum checksum) {}

    /** Returns rows by their index in the partition, in a block that the next call may overwrite. */
    @FunctionalInterface
    private interface BlockSource {
        RowBlock readBlock(int start, int rowCount) throws IOException;
    }

    /** The rows of the partition that {@code selectors} contain. */
    private record Candidates(SampleSelectors selectors, RowBlock rows) {
        void addSelectedRows(RowBlock block, int[] treeNodeIds) {
            int[] selected = selectors.selectRows(block.getIds()[0], treeNodeIds);
            rows.addRows(block, selected, 0, selected.length);
        }
    }

    private record Cached<T>(int levelCount, T value, long byteCount) {}

    /** Holds the value of the deepest level seen, as far as the budget allows. */
    private final class CacheSlot<T> {
        private volatile @Nullable Cached<T> cached;

        synchronized void offerValue(Cached<T> offered) {
            Cached<T> previous = cached;
            if (previous == null || previous.levelCount() < offered.levelCount()) {
                clearValue();
                cached = cache.budget.tryReserveBytes(offered.byteCount()) ? offered : null;
            }
        }

        synchronized void clearValue() {
            Cached<T> previous = cached;
            if (previous != null) {
                cache.budget.releaseBytes(previous.byteCount());
                cached = null;
            }
        }
    }
}
