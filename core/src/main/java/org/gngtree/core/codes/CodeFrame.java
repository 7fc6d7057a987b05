package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.RUN_BLOCK_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The offsets within the result of {@link CodeSegment#toBytes} for a segment with the codebook of its subtree. A row has one byte of
 * the errors and one in each column of its block. These depend only on the row and the codebook, so they can be moved between segments.
 */
public final class CodeFrame {
    public static final int ERROR_OFFSET = 2 * Integer.BYTES;

    private final int rowCount;
    private final int blockCount;
    private final int boxSize;
    private final int[] axisCounts;
    private final int columnCount;

    public CodeFrame(int dimension, int rowCount) {
        this.rowCount = rowCount;
        blockCount = Math.ceilDiv(rowCount, BLOCK_ROW_COUNT);
        axisCounts = IntStream.range(0, Math.ceilDiv(dimension, STAGE_AXIS_COUNT))
                .filter(stage -> !CodeSegment.isPacked(stage))
                .map(stage -> Math.min(STAGE_AXIS_COUNT, dimension - stage * STAGE_AXIS_COUNT))
                .toArray();
        boxSize = 2 * axisCounts[0] * blockCount;
        columnCount = Arrays.stream(axisCounts).sum();
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getBlockCount() {
        return blockCount;
    }

    /** Returns the number of columns per block. */
    public int getColumnCount() {
        return columnCount;
    }

    public int getBoxOffset() {
        return ERROR_OFFSET + rowCount;
    }

    public int getBoxSize() {
        return boxSize;
    }

    /** A segment with a grid of its own is larger. */
    public int getSize() {
        return getBoxOffset() + boxSize + blockCount * columnCount * BLOCK_ROW_COUNT;
    }

    /** Stores the offset of each column of {@code block} in {@code offsets}. */
    public void locateColumns(int block, int[] offsets) {
        int firstBlock = block - block % RUN_BLOCK_COUNT;
        int runBlockCount = Math.min(RUN_BLOCK_COUNT, blockCount - firstBlock);
        int stageOffset = getBoxOffset() + boxSize + firstBlock * columnCount * BLOCK_ROW_COUNT;
        int column = 0;
        for (int axisCount : axisCounts) {
            for (int axis = 0; axis < axisCount; axis++) {
                offsets[column++] = stageOffset + ((block - firstBlock) * axisCount + axis) * BLOCK_ROW_COUNT;
            }
            stageOffset += runBlockCount * axisCount * BLOCK_ROW_COUNT;
        }
    }
}
