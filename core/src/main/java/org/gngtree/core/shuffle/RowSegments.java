package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;
import org.gngtree.core.io.BitStream;
import org.gngtree.core.io.RowPacker;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.AssignedRows;

/**
 * The wire form of assigned rows: a block of {@link RowPacker}, the count and the list of its distinct tree node ids as LEB128
 * integers, and a {@link BitStream} with each row's index in that list. A segment without rows has no bytes, and segments can be concatenated.
 *
 * <p>If the rows have {@link RowPayloads}, a zero byte precedes the count, followed by each row's LEB128 size and bytes.
 */
public final class RowSegments {
    /** Bounds the rows that an encoder or a decoder holds unpacked. */
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    /** Keeps a block of short rows in the cache, and its list of tree node ids short. */
    private static final int MAX_BLOCK_ROW_COUNT = 256;

    private static final byte PAYLOAD_MARKER = 0;

    private RowSegments() {}

    private static int countIndexBits(int listSize) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(listSize - 1);
    }

    /** Collects rows and encodes them as one segment, which is a concatenation if they are many. Not thread-safe. */
    public static final class Encoder {
        private final RowPacker packer = new RowPacker();
        private final RowBlock rows;
        private final int maxBlockRowCount;
        private final BitStream indexBits = new BitStream();
        private final int[] distinctNodeIds = new int[MAX_BLOCK_ROW_COUNT];
        private final int[] treeNodeIds = new int[MAX_BLOCK_ROW_COUNT];
        private final int[] nodeIndexes = new int[MAX_BLOCK_ROW_COUNT];
        private int distinctNodeCount;
        private ByteBuffer buffer = Buffers.allocate(0);

        public Encoder(int dimension) {
            rows = new RowBlock(dimension, 0);
            maxBlockRowCount = Math.min(MAX_BLOCK_ROW_COUNT, MAX_BLOCK_BYTES / (Long.BYTES + dimension * Float.BYTES));
        }

        /** Allocates the buffer for {@code rowCount} more rows without payloads at once, instead of growing it. */
        public void reserveRows(int rowCount) {
            reserveBytes(rowCount / maxBlockRowCount * getMaxBlockSize(maxBlockRowCount)
                    + getMaxBlockSize(rowCount % maxBlockRowCount));
        }

        private void reserveBytes(int size) {
            if (buffer.remaining() < size) {
                int capacity = buffer.position() + size;
                buffer = Buffers.allocate(capacity + capacity / 8).put(buffer.flip());
            }
        }

        public void addRow(RowBlock source, int row, int treeNodeId) {
            treeNodeIds[rows.getRowCount()] = treeNodeId;
            rows.addRow(source, row);
            if (rows.getRowCount() == maxBlockRowCount) {
                packBlock();
            }
        }

        /** Adds the rows {@code rowIndexes[start]} to {@code rowIndexes[end - 1]} of {@code source}, which may not be in the cache. */
        public void addRows(AssignedRows source, int[] rowIndexes, int start, int end) {
            for (int position = start; position < end; ) {
                int firstRow = rows.getRowCount();
                int count = Math.min(end - position, maxBlockRowCount - firstRow);
                // In a loop of their own, the cache misses of the tree node ids overlap.
                for (int index = 0; index < count; index++) {
                    treeNodeIds[firstRow + index] = source.treeNodeIds()[rowIndexes[position + index]];
                }
                Kernels.gatherRows(source.rows(), rowIndexes, position, position + count, rows);
                position += count;
                if (rows.getRowCount() == maxBlockRowCount) {
                    packBlock();
                }
            }
        }

        /** Returns the segment in a heap buffer that the next call overwrites, and starts a new one. */
        public ByteBuffer finishSegment() {
            packBlock();
            ByteBuffer segment = buffer.slice(0, buffer.position()).order(buffer.order());
            buffer.clear();
            return segment;
        }

        private int findOrAddNode(int treeNodeId) {
            for (int index = distinctNodeCount - 1; index >= 0; index--) {
                if (distinctNodeIds[index] == treeNodeId) {
                    return index;
                }
            }
            distinctNodeIds[distinctNodeCount] = treeNodeId;
            return distinctNodeCount++;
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
                packPayloads(rowCount);
                packTreeNodeIds(rowCount);
                rows.clear();
            }
        }

        private void packPayloads(int rowCount) {
            RowPayloads payloads = rows.findPayloads();
            if (payloads == null) {
                return;
            }
            int size = 1;
            for (int row = 0; row < rowCount; row++) {
                size += Buffers.MAX_VARINT_SIZE + payloads.getSize(row);
            }
            // The size of a block covers the tree node ids that follow.
            reserveBytes(size + getMaxBlockSize(rowCount));
            buffer.put(PAYLOAD_MARKER);
            for (int row = 0; row < rowCount; row++) {
                Buffers.putVarint(buffer, payloads.getSize(row));
                payloads.writePayload(row, buffer);
            }
        }

        private void packTreeNodeIds(int rowCount) {
            distinctNodeCount = 0;
            for (int row = 0; row < rowCount; row++) {
                nodeIndexes[row] = findOrAddNode(treeNodeIds[row]);
            }
            Buffers.putVarint(buffer, distinctNodeCount);
            for (int index = 0; index < distinctNodeCount; index++) {
                Buffers.putVarint(buffer, distinctNodeIds[index]);
            }
            int bitCount = countIndexBits(distinctNodeCount);
            indexBits.startWriting(rowCount * bitCount);
            for (int row = 0; row < rowCount; row++) {
                indexBits.writeBits(nodeIndexes[row], bitCount);
            }
            indexBits.writeTo(buffer);
        }
    }

    /** Decodes segments one block at a time. Not thread-safe. */
    static final class Decoder {
        private final RowPacker packer = new RowPacker();
        private final BitStream indexBits = new BitStream();
        private final int[] distinctNodeIds = new int[MAX_BLOCK_ROW_COUNT];
        private final int[] treeNodeIds = new int[MAX_BLOCK_ROW_COUNT];
        private final RowBlock rows;

        Decoder(int dimension) {
            rows = new RowBlock(dimension, 0);
        }

        /** Returns the next rows of {@code buffer} in a block that the next call overwrites. */
        RowBlock decodeBlock(ByteBuffer buffer) {
            rows.clear();
            packer.unpackRows(buffer, rows);
            if (buffer.get(buffer.position()) == PAYLOAD_MARKER) {
                rows.requirePayloads().readPayloads(0, rows.getRowCount(), buffer.position(buffer.position() + 1));
            }
            unpackTreeNodeIds(buffer);
            return rows;
        }

        /** Returns the tree node id of each row of the last block. */
        int[] getTreeNodeIds() {
            return treeNodeIds;
        }

        private void unpackTreeNodeIds(ByteBuffer buffer) {
            int distinctNodeCount = (int) Buffers.getVarint(buffer);
            for (int index = 0; index < distinctNodeCount; index++) {
                distinctNodeIds[index] = (int) Buffers.getVarint(buffer);
            }
            int bitCount = countIndexBits(distinctNodeCount);
            indexBits.startReading(buffer);
            for (int row = 0; row < rows.getRowCount(); row++) {
                treeNodeIds[row] =
                        distinctNodeIds[bitCount == 0 ? 0 : (int) indexBits.readBits(bitCount) & ((1 << bitCount) - 1)];
            }
        }
    }
}
