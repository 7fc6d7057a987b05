package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;
import org.gngtree.core.io.BitStream;
import org.gngtree.core.io.RowPacker;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.AssignedRows;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of assigned rows: a block of {@link RowPacker}, the count and the list of its distinct tree node ids as LEB128
 * integers, and a {@link BitStream} with each row's index in that list. A segment without rows has no bytes, and segments can be concatenated.
 *
 * <p>If the rows have {@link RowPayloads}, a zero byte precedes the count, followed by each row's LEB128 size and bytes.
 */
public final class RowSegments {
    /** Bounds the rows that an encoder or a collector holds unpacked. */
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

    /** Collects the rows of segments into one block per tree node id, and drops those of other tree nodes. Not thread-safe. */
    public static final class Collector {
        private final RowPacker packer = new RowPacker();
        private final BitStream indexBits = new BitStream();
        private final int[] sortedNodeIds;
        private final RowBlock[] blocks;
        private final RowBlock scratch;

        /** Null until {@link #startDroppingDuplicates}. */
        private @Nullable IdSet collectedIds;

        /** Creates a collector that appends the rows of {@code treeNodeIds[i]} to {@code blocks.get(i)}. */
        public Collector(int[] treeNodeIds, List<RowBlock> blocks) {
            this.sortedNodeIds = Arrays.stream(treeNodeIds).sorted().toArray();
            this.blocks = new RowBlock[treeNodeIds.length];
            for (int index = 0; index < treeNodeIds.length; index++) {
                this.blocks[Arrays.binarySearch(sortedNodeIds, treeNodeIds[index])] = blocks.get(index);
            }
            this.scratch = new RowBlock(blocks.getFirst().getDimension(), 0);
        }

        /** From now on, drops each row whose id has been collected. The blocks must have the capacity for all their rows. */
        public void startDroppingDuplicates() {
            if (collectedIds == null) {
                IdSet ids = new IdSet(Arrays.stream(blocks)
                        .mapToInt(block -> block.getIds().length)
                        .sum());
                for (RowBlock block : blocks) {
                    Arrays.stream(block.getIds(), 0, block.getRowCount()).forEach(ids::addId);
                }
                collectedIds = ids;
            }
        }

        /** Adds {@code rows}, of which row i belongs to {@code treeNodeIds[offset + i]}. */
        public void addRows(RowBlock rows, int[] treeNodeIds, int offset) {
            for (int start = 0, end = 1; start < rows.getRowCount(); start = end++) {
                while (end < rows.getRowCount() && treeNodeIds[offset + end] == treeNodeIds[offset + start]) {
                    end++;
                }
                addRange(rows, start, end, findBlock(treeNodeIds[offset + start]));
            }
        }

        private @Nullable RowBlock findBlock(int treeNodeId) {
            int index = Arrays.binarySearch(sortedNodeIds, treeNodeId);
            return index < 0 ? null : blocks[index];
        }

        private void addRange(RowBlock rows, int start, int end, @Nullable RowBlock target) {
            if (target == null) {
                return;
            }
            if (collectedIds == null) {
                target.copyRows(rows, start, target.reserveRows(end - start), end - start);
                return;
            }
            for (int row = start; row < end; row++) {
                if (collectedIds.addId(rows.getId(row))) {
                    target.addRow(rows, row);
                }
            }
        }

        /** Adds the rows of all remaining segments of {@code buffer}. */
        public void addSegments(ByteBuffer buffer) {
            while (buffer.hasRemaining()) {
                scratch.clear();
                packer.unpackRows(buffer, scratch);
                if (buffer.get(buffer.position()) == PAYLOAD_MARKER) {
                    unpackPayloads(buffer.position(buffer.position() + 1));
                }
                distributeRows(buffer);
            }
        }

        private void unpackPayloads(ByteBuffer buffer) {
            scratch.requirePayloads().readPayloads(0, scratch.getRowCount(), buffer);
        }

        private void distributeRows(ByteBuffer buffer) {
            @Nullable RowBlock[] targets = new RowBlock[(int) Buffers.getVarint(buffer)];
            for (int index = 0; index < targets.length; index++) {
                targets[index] = findBlock((int) Buffers.getVarint(buffer));
            }
            int bitCount = countIndexBits(targets.length);
            indexBits.startReading(buffer);
            if (targets.length == 1) {
                addRange(scratch, 0, scratch.getRowCount(), targets[0]);
                return;
            }
            for (int row = 0; row < scratch.getRowCount(); row++) {
                addRange(scratch, row, row + 1, targets[(int) indexBits.readBits(bitCount) & ((1 << bitCount) - 1)]);
            }
        }
    }
}
