package org.gngtree.cluster.build.workspace;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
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
    private final CacheSlot<int[]> assignmentSlot;
    private final PartitionSamples samples;

    /** Null until the first read decides it. */
    private @Nullable Boolean isResident;

    private @Nullable LoadedRows residentRows;

    PartitionState(PartitionCache cache, Partition partition) {
        this.cache = cache;
        this.partition = partition;
        assignmentSlot = new CacheSlot<>(cache.budget);
        samples = new PartitionSamples(cache, this);
    }

    public PartitionSamples getSamples() {
        return samples;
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

    /** Returns the tree node ids. A pass that computes them keeps the rows of {@code candidateSelectors}, which saves {@link PartitionSamples} a pass. */
    public int[] getTreeNodeIds(BuildJob job, int levelCount, @Nullable SampleSelectors candidateSelectors) {
        List<Level> levels = cache.values.getLevels(job, levelCount);
        if (levelCount == 0) {
            return new int[partition.rowCount()];
        }
        return assignmentComputations.computeShared(levelCount, () -> {
            CacheSlot.Entry<int[]> cached = assignmentSlot.getEntry();
            if (cached != null && cached.levelCount() == levelCount) {
                return cached.value();
            }
            samples.clearBelow(levelCount);
            SampleCandidates candidates =
                    candidateSelectors == null ? null : new SampleCandidates(cache.budget, candidateSelectors);
            if (candidates != null) {
                samples.replaceCandidates(null);
            }
            int[] treeNodeIds;
            try {
                treeNodeIds = cached != null && cached.levelCount() < levelCount
                        ? assignRows(
                                cached.value().clone(), levels.subList(cached.levelCount(), levelCount), candidates)
                        : assignRows(new int[partition.rowCount()], levels, candidates);
            } catch (RuntimeException error) {
                if (candidates != null) {
                    candidates.close();
                }
                throw error;
            }
            cacheAssignment(
                    new CacheSlot.Entry<>(levelCount, treeNodeIds, (long) treeNodeIds.length * Integer.BYTES),
                    candidates);
            return treeNodeIds;
        });
    }

    /** Tree node ids save more work per byte than candidates, which are dropped if both do not fit. */
    private void cacheAssignment(CacheSlot.Entry<int[]> assignment, @Nullable SampleCandidates candidates) {
        assignmentSlot.offerEntry(assignment);
        if (candidates != null) {
            if (assignmentSlot.getEntry() == null) {
                candidates.close();
                assignmentSlot.offerEntry(assignment);
            }
            samples.replaceCandidates(candidates);
        }
    }

    /** Frees the caches. The memory of resident rows stays reserved, for their sorted copy. */
    public void clearCaches() {
        synchronized (this) {
            isResident = false;
            residentRows = null;
        }
        assignmentSlot.clearBelow(Integer.MAX_VALUE);
        samples.clearBelow(Integer.MAX_VALUE);
        samples.replaceCandidates(null);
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

    private int[] assignRows(int[] treeNodeIds, List<Level> levels, @Nullable SampleCandidates candidates) {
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

    /** Reads the rows with the ascending indexes {@code rows}, and as few others as is efficient. */
    RowBlock readSelectedRows(int[] rows) {
        return readRows(reader -> {
            RowBlock selected = new RowBlock(cache.input.dimension(), rows.length);
            BlockSource source = createBlockSource(reader);
            for (int start = 0, end = 0; start < rows.length; start = end) {
                int firstRow = rows[start] - rows[start] % reader.getBlockRowCount();
                int rowCount = Math.min(reader.getBlockRowCount(), partition.rowCount() - firstRow);
                while (end < rows.length && rows[end] < firstRow + rowCount) {
                    end++;
                }
                RowBlock block =
                        (end - start) * DENSE_SAMPLE_RATIO >= rowCount ? source.readBlock(firstRow, rowCount) : null;
                for (int index = start; index < end; index++) {
                    if (block == null) {
                        selected.addRows(source.readBlock(rows[index], 1));
                    } else {
                        selected.addRow(block, rows[index] - firstRow);
                    }
                }
            }
            return selected;
        });
    }

    /** All rows of the partition, and their checksums as they were read from the chunk. */
    public record LoadedRows(RowBlock rows, InputChecksum checksum) {}

    /** Returns rows by their index in the partition, in a block that the next call may overwrite. */
    @FunctionalInterface
    private interface BlockSource {
        RowBlock readBlock(int start, int rowCount) throws IOException;
    }
}
