package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies the codes of some rows of a segment into a denser one, which gives the same bounds for them. See journal/filters.md. */
public final class CodeGatherer {
    private static final byte[] CELL_OF_BYTE = new byte[256];

    static {
        IntStream.range(0, CELL_OF_BYTE.length).forEach(value -> {
            int cell = value & CodeGrid.CODE_MASK;
            CELL_OF_BYTE[(int) CodeGrid.encodeCells(cell) | (value - cell)] = (byte) cell;
        });
    }

    private CodeGatherer() {}

    /** Returns whether the codes of {@code segment} are on the heap. */
    public static boolean canGather(CodeSegment segment) {
        return segment.getColumnStore() instanceof ColumnStore.OnHeap;
    }

    /** Returns a segment with the ascending {@code rows} of {@code source}, of which there is at least one, or null if it is paged out. */
    public static @Nullable CodeSegment tryGatherRows(CodeSegment source, int[] rows) {
        if (!(source.getColumnStore() instanceof ColumnStore.OnHeap store)) {
            return null;
        }
        CodeSegment target = source.createSubset(rows);
        byte[][] sourceColumns = store.joinColumns();
        byte[][] columns = target.getHeapColumns();
        for (int stage = 0; stage < columns.length; stage++) {
            // The bytes of the other stages include the codes of a packed one.
            if (!CodeSegment.isPacked(stage)) {
                gatherStage(sourceColumns[stage], rows, source.getBlockSize(stage), columns[stage]);
            }
        }
        computeBoxes(columns[0], target);
        target.prepareForScans();
        return target;
    }

    private static void gatherStage(byte[] source, int[] rows, int blockSize, byte[] target) {
        int paddedRowCount = Math.ceilDiv(rows.length, BLOCK_ROW_COUNT) * BLOCK_ROW_COUNT;
        for (int index = 0; index < paddedRowCount; index++) {
            int row = rows[Math.min(index, rows.length - 1)];
            int sourceOffset = row / BLOCK_ROW_COUNT * blockSize + row % BLOCK_ROW_COUNT;
            int targetOffset = index / BLOCK_ROW_COUNT * blockSize + index % BLOCK_ROW_COUNT;
            for (int column = 0; column < blockSize; column += BLOCK_ROW_COUNT) {
                target[targetOffset + column] = source[sourceOffset + column];
            }
        }
    }

    private static void computeBoxes(byte[] firstStage, CodeSegment segment) {
        for (int block = 0; block < segment.blockCount; block++) {
            for (int axis = 0; axis < segment.getAxisCount(0); axis++) {
                int offset = block * segment.getBlockSize(0) + axis * BLOCK_ROW_COUNT;
                long usedCells = 0;
                for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                    usedCells |= 1L << CELL_OF_BYTE[Byte.toUnsignedInt(firstStage[offset + row])];
                }
                segment.setCellRange(
                        block,
                        axis,
                        Long.numberOfTrailingZeros(usedCells),
                        Long.SIZE - 1 - Long.numberOfLeadingZeros(usedCells));
            }
        }
    }
}
