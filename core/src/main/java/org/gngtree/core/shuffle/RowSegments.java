package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.RowPacker;

/**
 * The wire form of assigned rows: a block of {@link RowPacker}, then for each row the LEB128 XOR of its tree node id and the
 * previous one. A segment without rows has no bytes, and segments can be concatenated.
 */
public final class RowSegments {
    /** Bounds the rows that an encoder or a collector holds unpacked. */
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    private RowSegments() {}

    /** Collects rows and encodes them as one segment, which is a concatenation if they are many. Not thread-safe. */
    public static final class Encoder {
        private final RowPacker packer = new RowPacker();
        private final RowBlock rows;
        private final int maxBlockRowCount;
        private int[] treeNodeIds = new int[0];
        private ByteBuffer buffer = Buffers.allocate(0);

        public Encoder(int dimension) {
            rows = new RowBlock(dimension, 0);
            maxBlockRowCount = MAX_BLOCK_BYTES / (Long.BYTES + dimension * Float.BYTES);
        }

        /** Allocates the buffer for {@code rowCount} more rows at once, instead of growing it. */
        public void reserveRows(int rowCount) {
            int size = rowCount / maxBlockRowCount * getMaxBlockSize(maxBlockRowCount)
                    + getMaxBlockSize(rowCount % maxBlockRowCount);
            if (buffer.remaining() < size) {
                int capacity = buffer.position() + size;
                buffer = Buffers.allocate(capacity + capacity / 8).put(buffer.flip());
            }
        }

        public void addRow(RowBlock source, int row, int treeNodeId) {
            if (rows.getRowCount() == treeNodeIds.length) {
                treeNodeIds = Arrays.copyOf(treeNodeIds, 2 * treeNodeIds.length + 1);
            }
            treeNodeIds[rows.getRowCount()] = treeNodeId;
            rows.addRow(source, row);
            if (rows.getRowCount() == maxBlockRowCount) {
                packBlock();
            }
        }

        /** Returns the segment in a heap buffer that the next call overwrites, and starts a new one. */
        public ByteBuffer finishSegment() {
            packBlock();
            ByteBuffer segment = buffer.slice(0, buffer.position()).order(buffer.order());
            buffer.clear();
            return segment;
        }

        private int getMaxBlockSize(int rowCount) {
            return rowCount == 0
                    ? 0
                    : RowPacker.getMaxSize(rowCount, rows.getDimension()) + rowCount * Buffers.MAX_VARINT_SIZE;
        }

        private void packBlock() {
            int rowCount = rows.getRowCount();
            if (rowCount > 0) {
                reserveRows(rowCount);
                packer.packRows(rows, buffer);
                for (int row = 0; row < rowCount; row++) {
                    Buffers.putVarint(buffer, treeNodeIds[row] ^ (row == 0 ? 0 : treeNodeIds[row - 1]));
                }
                rows.clear();
            }
        }
    }

    /** Collects the rows of segments into one block per tree node id. Not thread-safe. */
    public static final class Collector {
        private final RowPacker packer = new RowPacker();
        private final int[] sortedNodeIds;
        private final RowBlock[] blocks;
        private final RowBlock scratch;

        /** Creates a collector that appends the rows of {@code treeNodeIds[i]} to {@code blocks.get(i)}. */
        public Collector(int[] treeNodeIds, List<RowBlock> blocks) {
            this.sortedNodeIds = Arrays.stream(treeNodeIds).sorted().toArray();
            this.blocks = new RowBlock[treeNodeIds.length];
            for (int index = 0; index < treeNodeIds.length; index++) {
                this.blocks[Arrays.binarySearch(sortedNodeIds, treeNodeIds[index])] = blocks.get(index);
            }
            this.scratch = new RowBlock(blocks.getFirst().getDimension(), 0);
        }

        /** Adds the rows of all remaining segments of {@code buffer}. */
        public void addSegments(ByteBuffer buffer) {
            while (buffer.hasRemaining()) {
                scratch.clear();
                packer.unpackRows(buffer, scratch);
                distributeRows(buffer);
            }
        }

        private void distributeRows(ByteBuffer treeNodeIds) {
            int treeNodeId = 0;
            for (int row = 0; row < scratch.getRowCount(); row++) {
                treeNodeId ^= (int) Buffers.getVarint(treeNodeIds);
                blocks[Arrays.binarySearch(sortedNodeIds, treeNodeId)].addRow(scratch, row);
            }
        }
    }
}
