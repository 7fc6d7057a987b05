package org.gngtree.cluster.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.gngtree.core.data.RowBlock;

/** The wire form of labelled rows: a {@link RowBlock}, then one int32 label per row. Segments can be concatenated. */
final class RowSegments {
    private RowSegments() {}

    static int getSize(RowBlock rows) {
        return rows.getSerializedSize() + rows.getRowCount() * Integer.BYTES;
    }

    /** Writes one segment to a little-endian buffer. */
    static void writeSegment(ByteBuffer buffer, RowBlock rows, IntUnaryOperator labelOfRow) {
        rows.writeTo(buffer);
        for (int row = 0; row < rows.getRowCount(); row++) {
            buffer.putInt(labelOfRow.applyAsInt(row));
        }
    }

    /** Emits one segment per shard, in shard order. The segment of a shard without rows has no bytes. */
    static void splitByShard(RowBlock rows, int[] labels, SharedValues.ShardMap shardMap, Sink sink)
            throws IOException {
        int[] shardByLabel = shardMap.shardByLabel();
        int[] ends = new int[shardMap.shardCount() + 1];
        for (int label : labels) {
            ends[shardByLabel[label] + 1]++;
        }
        for (int shard = 0; shard < shardMap.shardCount(); shard++) {
            ends[shard + 1] += ends[shard];
        }
        int[] sortedRows = new int[labels.length];
        for (int row = 0; row < labels.length; row++) {
            sortedRows[ends[shardByLabel[labels[row]]]++] = row;
        }
        RowBlock segment = new RowBlock(rows.getDimension(), 0);
        ByteBuffer buffer = ByteBuffer.allocate(0);
        for (int shard = 0; shard < shardMap.shardCount(); shard++) {
            int start = shard == 0 ? 0 : ends[shard - 1];
            segment.clear();
            for (int index = start; index < ends[shard]; index++) {
                segment.addRow(rows, sortedRows[index]);
            }
            buffer.clear();
            if (segment.getRowCount() > 0) {
                if (buffer.capacity() < getSize(segment)) {
                    buffer = ByteBuffer.allocate(getSize(segment)).order(ByteOrder.LITTLE_ENDIAN);
                }
                writeSegment(buffer, segment, index -> labels[sortedRows[start + index]]);
            }
            sink.acceptSegment(buffer.flip());
        }
    }

    /** Receives a segment in a heap buffer that is valid only during the call. */
    @FunctionalInterface
    interface Sink {
        void acceptSegment(ByteBuffer segment) throws IOException;
    }

    /** Collects the rows of segments into one block per label. Not thread-safe. */
    static final class Collector {
        private final int[] sortedLabels;
        private final List<RowBlock> blocks;
        private final RowBlock scratch;

        /** Creates a collector that appends the rows of {@code sortedLabels[i]} to {@code blocks.get(i)}. */
        Collector(int[] sortedLabels, List<RowBlock> blocks) {
            this.sortedLabels = sortedLabels;
            this.blocks = blocks;
            this.scratch = new RowBlock(blocks.getFirst().getDimension(), 0);
        }

        /** Adds the rows of all remaining segments of {@code buffer}. */
        void addSegments(ByteBuffer buffer) {
            while (buffer.hasRemaining()) {
                scratch.clear();
                scratch.addRowsFrom(buffer);
                for (int row = 0; row < scratch.getRowCount(); row++) {
                    blocks.get(Arrays.binarySearch(sortedLabels, buffer.getInt()))
                            .addRow(scratch, row);
                }
            }
        }
    }
}
