package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.RowPacker;

/**
 * The wire form of labelled rows: a block of {@link RowPacker}, then for each row the LEB128 XOR of its label and the
 * previous one. A segment without rows has no bytes, and segments can be concatenated.
 */
final class RowSegments {
    private RowSegments() {}

    /** Collects rows and encodes them as one segment. Not thread-safe. */
    static final class Encoder {
        private final RowPacker packer = new RowPacker();
        private final RowBlock rows;
        private int[] labels = new int[0];
        private ByteBuffer buffer = Buffers.allocate(0);

        Encoder(int dimension) {
            rows = new RowBlock(dimension, 0);
        }

        void addRow(RowBlock source, int row, int label) {
            if (rows.getRowCount() == labels.length) {
                labels = Arrays.copyOf(labels, 2 * labels.length + 1);
            }
            labels[rows.getRowCount()] = label;
            rows.addRow(source, row);
        }

        /** Returns the segment in a heap buffer that the next call overwrites, and starts a new one. */
        ByteBuffer finishSegment() {
            int rowCount = rows.getRowCount();
            buffer.clear();
            if (rowCount > 0) {
                int maxSize = RowPacker.getMaxSize(rowCount, rows.getDimension()) + rowCount * Buffers.MAX_VARINT_SIZE;
                if (buffer.capacity() < maxSize) {
                    buffer = Buffers.allocate(maxSize + maxSize / 8);
                }
                packer.packRows(rows, buffer);
                for (int row = 0; row < rowCount; row++) {
                    Buffers.putVarint(buffer, labels[row] ^ (row == 0 ? 0 : labels[row - 1]));
                }
                rows.clear();
            }
            return buffer.flip();
        }
    }

    /** Collects the rows of segments into one block per label. Not thread-safe. */
    static final class Collector {
        private final RowPacker packer = new RowPacker();
        private final int[] sortedLabels;
        private final RowBlock[] blocks;
        private final RowBlock scratch;

        /** Creates a collector that appends the rows of {@code labels[i]} to {@code blocks.get(i)}. */
        Collector(int[] labels, List<RowBlock> blocks) {
            this.sortedLabels = Arrays.stream(labels).sorted().toArray();
            this.blocks = new RowBlock[labels.length];
            for (int index = 0; index < labels.length; index++) {
                this.blocks[Arrays.binarySearch(sortedLabels, labels[index])] = blocks.get(index);
            }
            this.scratch = new RowBlock(blocks.getFirst().getDimension(), 0);
        }

        /** Adds the rows of all remaining segments of {@code buffer}. */
        void addSegments(ByteBuffer buffer) {
            while (buffer.hasRemaining()) {
                scratch.clear();
                packer.unpackRows(buffer, scratch);
                distributeRows(buffer);
            }
        }

        private void distributeRows(ByteBuffer labels) {
            int label = 0;
            for (int row = 0; row < scratch.getRowCount(); row++) {
                label ^= (int) Buffers.getVarint(labels);
                blocks[Arrays.binarySearch(sortedLabels, label)].addRow(scratch, row);
            }
        }
    }
}
