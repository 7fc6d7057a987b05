package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;

/** The rows of a run of partitions in memory, as {@link RowSegments} ordered by shard and then by partition. Not thread-safe. */
final class SortedRows {
    private final List<int[]> treeNodeIds;
    private final RowBlock[] rows;
    private final RowGroups[] rowsByShard;
    private final InputChecksum[] checksums;
    private final int shardCount;
    private final RowSegments.Encoder encoder;

    /** Reads the partitions {@code members}, whose rows have {@code treeNodeIds}. */
    SortedRows(int dimension, List<PartitionState> members, List<int[]> treeNodeIds, SharedValues.ShardMap shardMap) {
        this.treeNodeIds = treeNodeIds;
        this.rows = new RowBlock[members.size()];
        this.rowsByShard = new RowGroups[members.size()];
        this.checksums = new InputChecksum[members.size()];
        this.shardCount = shardMap.shardCount();
        this.encoder = new RowSegments.Encoder(dimension);
        for (int member = 0; member < members.size(); member++) {
            readPartition(member, members.get(member), shardMap.shardByNodeId());
        }
    }

    /** Returns the index of the segment of {@code shard} and the partition {@code member} of {@code memberCount}. */
    static int getSegmentIndex(int shard, int member, int memberCount) {
        return shard * memberCount + member;
    }

    int getSegmentCount() {
        return shardCount * rows.length;
    }

    /** Returns the checksums of each partition's rows as they were read from the chunk. */
    InputChecksum[] getChecksums() {
        return checksums;
    }

    /** Returns a segment in a heap buffer that the next call overwrites. */
    ByteBuffer encodeSegment(int segmentIndex) {
        int shard = segmentIndex / rows.length;
        int member = segmentIndex % rows.length;
        RowGroups groups = rowsByShard[member];
        int[] memberNodeIds = treeNodeIds.get(member);
        for (int index = groups.getStart(shard); index < groups.getStart(shard + 1); index++) {
            int row = groups.getRowIndexes()[index];
            encoder.addRow(rows[member], row, memberNodeIds[row]);
        }
        return encoder.finishSegment();
    }

    private void readPartition(int member, PartitionState state, int[] shardByNodeId) {
        rowsByShard[member] = state.readRows(reader -> {
            PartitionState.LoadedRows loaded = state.loadRows(reader);
            rows[member] = loaded.rows();
            checksums[member] = loaded.checksum();
            int[] shards = Arrays.stream(treeNodeIds.get(member))
                    .map(treeNodeId -> shardByNodeId[treeNodeId])
                    .toArray();
            return RowGroups.sort(shards, shardCount, 0);
        });
    }
}
