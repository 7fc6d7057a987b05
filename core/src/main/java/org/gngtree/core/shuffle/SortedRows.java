package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.tree.AssignedRows;

/** Blocks of rows in memory, as {@link RowSegments} ordered by shard and then by block. Not thread-safe. */
public final class SortedRows {
    private final List<AssignedRows> blocks;
    private final List<RowGroups> rowsByShard;
    private final int shardCount;
    private final RowSegments.Encoder encoder;

    /** Sorts {@code blocks}, of which there is at least one. */
    public SortedRows(List<AssignedRows> blocks, ShardMap shardMap) {
        this(blocks, blocks.stream().map(block -> sortBlock(block, shardMap)).toList(), shardMap.shardCount());
    }

    private SortedRows(List<AssignedRows> blocks, List<RowGroups> rowsByShard, int shardCount) {
        this.blocks = blocks;
        this.rowsByShard = rowsByShard;
        this.shardCount = shardCount;
        this.encoder = new RowSegments.Encoder(blocks.getFirst().rows().getDimension());
    }

    /** Returns the index of the segment of {@code shard} and block {@code blockIndex} of {@code blockCount}. */
    public static int getSegmentIndex(int shard, int blockIndex, int blockCount) {
        return shard * blockCount + blockIndex;
    }

    /** Returns a view of the same rows for another thread. */
    public SortedRows createView() {
        return new SortedRows(blocks, rowsByShard, shardCount);
    }

    public int getSegmentCount() {
        return shardCount * blocks.size();
    }

    /** Returns a segment in a heap buffer that the next call overwrites. */
    public ByteBuffer encodeSegment(int segmentIndex) {
        int shard = segmentIndex / blocks.size();
        AssignedRows block = blocks.get(segmentIndex % blocks.size());
        RowGroups groups = rowsByShard.get(segmentIndex % blocks.size());
        encoder.addRows(block, groups.getRowIndexes(), groups.getStart(shard), groups.getStart(shard + 1));
        return encoder.finishSegment();
    }

    private static RowGroups sortBlock(AssignedRows block, ShardMap shardMap) {
        int[] shardByNodeId = shardMap.shardByNodeId();
        int[] shards = block.treeNodeIds().clone();
        for (int row = 0; row < shards.length; row++) {
            shards[row] = shardByNodeId[shards[row]];
        }
        return RowGroups.sort(shards, shardMap.shardCount(), 0);
    }
}
