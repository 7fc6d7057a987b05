package org.gngtree.cluster.build.workspace;

import java.util.BitSet;
import java.util.List;
import org.gngtree.cluster.build.source.Partition;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.SampleSelectors;
import org.jspecify.annotations.Nullable;

/**
 * What this worker has derived from one partition: the tree node id of each row, the training sample of the next level, and copies of rows.
 *
 * <p>All are caches under the build's memory budget. Whatever is missing is recomputed from the chunk, which is how a replica takes over
 * the partition of a failed worker.
 */
public final class PartitionState {
    private final PartitionCache cache;
    private final Partition partition;
    private final Memoizer<Integer, int[]> assignmentComputations = new Memoizer<>();
    private final CacheSlot<int[]> assignmentSlot;
    private final PartitionRows rows;
    private final PartitionSamples samples;

    PartitionState(PartitionCache cache, Partition partition) {
        this.cache = cache;
        this.partition = partition;
        assignmentSlot = new CacheSlot<>(cache.budget);
        rows = new PartitionRows(cache, partition);
        samples = new PartitionSamples(cache, this);
    }

    public PartitionRows getRows() {
        return rows;
    }

    public PartitionSamples getSamples() {
        return samples;
    }

    public Partition getPartition() {
        return partition;
    }

    /** Returns the tree node id of each row after {@code levelCount} levels. The caller must not modify the array. */
    public int[] getTreeNodeIds(BuildJob job, int levelCount) {
        return getTreeNodeIds(job, levelCount, null);
    }

    /** Returns the tree node ids. A pass that computes them retains the rows of {@code retention}, which saves the next level a read. */
    public int[] getTreeNodeIds(BuildJob job, int levelCount, @Nullable SampleSelectors retention) {
        List<Level> levels = cache.values.getLevels(job, levelCount);
        if (levelCount == 0) {
            return new int[partition.rowCount()];
        }
        return assignmentComputations.computeShared(levelCount, () -> {
            CacheSlot.Entry<int[]> start = getStartAssignment(levelCount);
            if (start.levelCount() == levelCount) {
                return start.value();
            }
            samples.clearBelow(levelCount);
            int[] treeNodeIds = assignRows(start.value(), levels, start.levelCount(), retention);
            cacheAssignment(new CacheSlot.Entry<>(levelCount, treeNodeIds, (long) treeNodeIds.length * Integer.BYTES));
            return treeNodeIds;
        });
    }

    /** Pairs {@code allRows} of the partition with their tree node ids after {@code levelCount} levels, without reading them again. */
    public AssignedRows assignLoadedRows(BuildJob job, int levelCount, RowBlock allRows) {
        CacheSlot.Entry<int[]> start = getStartAssignment(levelCount);
        AssignedRows assigned = new AssignedRows(allRows, start.value());
        if (start.levelCount() < levelCount) {
            List<Level> levels = cache.values.getLevels(job, levelCount);
            cache.node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                assigned.applyLevels(levels.subList(start.levelCount(), levelCount));
                return true;
            });
        }
        return assigned;
    }

    /** Returns the cached tree node ids if they are those after {@code levelCount} levels, and otherwise a private array of an earlier level. */
    private CacheSlot.Entry<int[]> getStartAssignment(int levelCount) {
        CacheSlot.Entry<int[]> cached = assignmentSlot.getEntry();
        if (cached == null || cached.levelCount() > levelCount) {
            return new CacheSlot.Entry<>(0, new int[partition.rowCount()], 0);
        }
        return cached.levelCount() == levelCount
                ? cached
                : new CacheSlot.Entry<>(cached.levelCount(), cached.value().clone(), 0);
    }

    /** Tree node ids save more work per byte than retained rows, which are dropped if both do not fit. */
    private void cacheAssignment(CacheSlot.Entry<int[]> assignment) {
        assignmentSlot.offerEntry(assignment);
        if (assignmentSlot.getEntry() == null) {
            rows.retainedSlot.clearBelow(Integer.MAX_VALUE);
            assignmentSlot.offerEntry(assignment);
        }
    }

    /** Frees the caches. The memory of resident rows stays reserved, for their sorted copy. */
    public void clearCaches() {
        rows.clearCopies();
        assignmentSlot.clearBelow(Integer.MAX_VALUE);
        samples.clearBelow(Integer.MAX_VALUE);
    }

    /** Moves {@code treeNodeIds} down through {@code levels} from index {@code firstLevel} on, and returns that array. */
    private int[] assignRows(
            int[] treeNodeIds, List<Level> levels, int firstLevel, @Nullable SampleSelectors retention) {
        List<Level> newLevels = levels.subList(firstLevel, levels.size());
        BitSet splitRows = newLevels.getFirst().findSplitRows(treeNodeIds);
        // Later levels need only rows that this one splits, so copies that hold them all stay.
        boolean readsChunk = !rows.hasRowsInMemory(splitRows);
        PartitionIds ids = rows.loadIds();
        try (RetainedRows.Collector collector = new RetainedRows.Collector(cache.budget, ids)) {
            if (readsChunk) {
                rows.retainedSlot.clearBelow(levels.size());
            }
            rows.visitRows(splitRows, levels.getLast().getPreferredRowCount(), block -> {
                int[] blockNodeIds = assignBlock(block, ids, newLevels, treeNodeIds);
                if (readsChunk && retention != null) {
                    collector.addRows(block, retention.selectRows(block::getId, blockNodeIds));
                }
            });
            collector.moveTo(rows.retainedSlot, levels.size());
        }
        return treeNodeIds;
    }

    /** Updates the partition's {@code treeNodeIds} for the rows of {@code block}, and returns those of the block. */
    private static int[] assignBlock(RowBlock block, PartitionIds ids, List<Level> levels, int[] treeNodeIds) {

        int[] blockNodeIds = new int[block.getRowCount()];
        for (int row = 0; row < blockNodeIds.length; row++) {
            blockNodeIds[row] = treeNodeIds[ids.findRow(block.getId(row))];
        }
        new AssignedRows(block, blockNodeIds).applyLevels(levels);
        for (int row = 0; row < blockNodeIds.length; row++) {
            treeNodeIds[ids.findRow(block.getId(row))] = blockNodeIds[row];
        }
        return blockNodeIds;
    }
}
