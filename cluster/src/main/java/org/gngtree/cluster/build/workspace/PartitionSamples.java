package org.gngtree.cluster.build.workspace;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.SampleSelectors;

/**
 * The training sample of one partition. It can be most of the partition, so it is cached only if its memory can be reserved first, and is
 * otherwise read again for each use, in pieces of the transfer size. Thread-safe.
 */
public final class PartitionSamples {
    private final PartitionCache cache;
    private final PartitionState state;
    private final CacheSlot<LevelSample> slot;
    private final Memoizer<Integer, LevelSample> loads = new Memoizer<>();

    PartitionSamples(PartitionCache cache, PartitionState state) {
        this.cache = cache;
        this.state = state;
        slot = new CacheSlot<>(cache.budget);
    }

    /** Returns the rows that {@code openNodeIds}, which are open after {@code levelCount} levels, train on. */
    public SelectedSample selectRows(BuildJob job, int levelCount, int[] openNodeIds) {
        return loads.computeShared(
                        levelCount, () -> slot.findValue(levelCount).orElseGet(() -> loadSample(job, levelCount)))
                .selectRows(openNodeIds);
    }

    /** Frees the sample of fewer than {@code levelCount} levels. */
    void clearBelow(int levelCount) {
        slot.clearBelow(levelCount);
    }

    private LevelSample loadSample(BuildJob job, int levelCount) {
        SampleSelectors selectors = cache.getSelectors(job, levelCount);
        int[] treeNodeIds = state.getTreeNodeIds(job, levelCount);
        int[] rows = selectors.selectRows(state.getRows().loadIds()::getId, treeNodeIds);
        long byteCount = BuildSizing.estimateRowBytes(rows.length, cache.input.dimension());
        if (!cache.budget.tryReserveBytes(byteCount)) {
            return openNodeIds -> selectUncachedRows(rows, treeNodeIds, openNodeIds);
        }
        List<Map<Integer, RowBlock>> pieces;
        try {
            pieces = streamPieces(rows, treeNodeIds).toList();
        } catch (RuntimeException error) {
            cache.budget.releaseBytes(byteCount);
            throw error;
        }
        LevelSample sample = openNodeIds -> selectCachedRows(pieces, openNodeIds);
        slot.offerReservedEntry(new CacheSlot.Entry<>(levelCount, sample, byteCount));
        return sample;
    }

    private SelectedSample selectUncachedRows(int[] sampledRows, int[] treeNodeIds, int[] openNodeIds) {
        BitSet requested = new BitSet();
        Arrays.stream(openNodeIds).forEach(requested::set);
        int[] rows = Arrays.stream(sampledRows)
                .filter(row -> requested.get(treeNodeIds[row]))
                .toArray();
        return new SelectedSample(rows.length, streamPieces(rows, treeNodeIds));
    }

    private Stream<Map<Integer, RowBlock>> streamPieces(int[] rows, int[] treeNodeIds) {
        return IntStream.range(0, Math.ceilDiv(rows.length, cache.pieceRowCount))
                .mapToObj(piece -> {
                    int start = piece * cache.pieceRowCount;
                    int end = Math.min(rows.length, start + cache.pieceRowCount);
                    return groupByNode(state.getRows().copyRows(Arrays.copyOfRange(rows, start, end)), treeNodeIds);
                });
    }

    private Map<Integer, RowBlock> groupByNode(RowBlock block, int[] treeNodeIds) {
        PartitionIds ids = state.getRows().loadIds();
        int[] blockNodeIds = new int[block.getRowCount()];
        int maxNodeId = 0;
        for (int row = 0; row < blockNodeIds.length; row++) {
            blockNodeIds[row] = treeNodeIds[ids.findRow(block.getId(row))];
            maxNodeId = Math.max(maxNodeId, blockNodeIds[row]);
        }
        return new AssignedRows(block, blockNodeIds).groupByNode(maxNodeId + 1).copyGroups();
    }

    private static SelectedSample selectCachedRows(List<Map<Integer, RowBlock>> pieces, int[] openNodeIds) {
        int rowCount = 0;
        for (Map<Integer, RowBlock> piece : pieces) {
            for (int treeNodeId : openNodeIds) {
                RowBlock rows = piece.get(treeNodeId);
                rowCount += rows == null ? 0 : rows.getRowCount();
            }
        }
        return new SelectedSample(rowCount, pieces.stream());
    }

    /** The sample of all open tree nodes of one level. */
    @FunctionalInterface
    private interface LevelSample {
        SelectedSample selectRows(int[] openNodeIds);
    }
}
