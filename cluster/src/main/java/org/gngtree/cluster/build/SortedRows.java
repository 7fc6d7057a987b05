package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;

/**
 * The rows of a run of partitions in one array, as {@link RowSegments} ordered by shard and then by partition. The labels
 * give every row's position in advance, so one pass over the chunks copies each row to its place.
 */
final class SortedRows {
    private final int dimension;
    private final int memberCount;
    private final int[] shardByLabel;

    /** The offset of each segment, followed by the total size. */
    private final int[] offsets;

    private final long[] rowChecksums;
    private final ByteBuffer bytes;

    /** Reads the partitions {@code members}, whose rows have {@code labels}. */
    SortedRows(
            Scheduler scheduler,
            int dimension,
            List<PartitionState> members,
            List<int[]> labels,
            SharedValues.ShardMap shardMap) {
        this.dimension = dimension;
        this.memberCount = members.size();
        this.shardByLabel = shardMap.shardByLabel();
        this.offsets = new int[shardMap.shardCount() * memberCount + 1];
        this.rowChecksums = new long[memberCount];
        this.bytes = scheduler.runWork(Scheduler.WorkClass.BACKGROUND, () -> layOutSegments(members, labels));
        for (int member = 0; member < memberCount; member++) {
            copyPartition(member, members.get(member), labels.get(member));
        }
    }

    /** Returns the index of the segment of {@code shard} and the partition {@code member} of {@code memberCount}. */
    static int getSegmentIndex(int shard, int member, int memberCount) {
        return shard * memberCount + member;
    }

    int[] getOffsets() {
        return offsets;
    }

    /** Returns the {@link RowChecksum} of each partition's rows as they were read from the chunk. */
    long[] getRowChecksums() {
        return rowChecksums;
    }

    ByteBuffer getBytes() {
        return bytes.duplicate();
    }

    ByteBuffer getSegment(int segmentIndex) {
        return bytes.slice(offsets[segmentIndex], offsets[segmentIndex + 1] - offsets[segmentIndex]);
    }

    private ByteBuffer layOutSegments(List<PartitionState> members, List<int[]> labels) {
        int[] rowCounts = new int[offsets.length - 1];
        for (int member = 0; member < memberCount; member++) {
            for (int label : labels.get(member)) {
                rowCounts[getSegmentIndex(shardByLabel[label], member, memberCount)]++;
            }
        }
        for (int index = 0; index < rowCounts.length; index++) {
            offsets[index + 1] = Math.addExact(offsets[index], RowSegments.getSize(rowCounts[index], dimension));
        }
        ByteBuffer buffer = Buffers.allocate(offsets[rowCounts.length]);
        for (int index = 0; index < rowCounts.length; index++) {
            if (rowCounts[index] > 0) {
                long baseId = members.get(index % memberCount).getPartition().getFirstId();
                RowSegments.writeHeader(buffer, offsets[index], baseId, rowCounts[index]);
            }
        }
        return buffer;
    }

    private void copyPartition(int member, PartitionState state, int[] labels) {
        Partition partition = state.getPartition();
        int[] nextOffsets = new int[(offsets.length - 1) / memberCount];
        for (int shard = 0; shard < nextOffsets.length; shard++) {
            nextOffsets[shard] = offsets[getSegmentIndex(shard, member, memberCount)] + RowSegments.HEADER_BYTES;
        }
        state.readRows(reader -> {
            reader.forEachBlock(partition.firstRow(), partition.rowCount(), block -> {
                rowChecksums[member] += RowChecksum.sumRows(block);
                copyBlock(block, partition.getFirstId(), labels, nextOffsets);
            });
            return true;
        });
    }

    private void copyBlock(RowBlock block, long baseId, int[] labels, int[] nextOffsets) {
        int firstRow = (int) (block.getIds()[0] - baseId);
        for (int row = 0; row < block.getRowCount(); row++) {
            int label = labels[firstRow + row];
            int shard = shardByLabel[label];
            RowSegments.writeRow(bytes, nextOffsets[shard], baseId, label, block, row);
            nextOffsets[shard] += RowSegments.getRowSize(dimension);
        }
    }
}
