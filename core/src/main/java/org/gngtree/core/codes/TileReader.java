package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.TILE_ROW_COUNT;

import java.util.Arrays;

/** The current tile of a scan, and the buffers that its probes share. It unpacks a block on first use. Not thread-safe. */
final class TileReader {
    static final int SLICE_ROW_COUNT = ScanKernels.SELECTED.getSliceRowCount();
    static final int BLOCK_SLICE_COUNT = BLOCK_ROW_COUNT / SLICE_ROW_COUNT;

    private static final float[] POSITION_OF_BYTE = new float[1 << Byte.SIZE];

    static {
        for (int code = 0; code < POSITION_OF_BYTE.length; code++) {
            POSITION_OF_BYTE[code] = CodeGrid.decodeCell(code) - CodeGrid.CENTRE_OFFSET;
        }
    }

    final CodeSegment segment;
    /** The current probe's sum of table entries for each row. */
    final byte[] sums = new byte[TILE_ROW_COUNT];

    private final byte[][] unpackedCodes;
    private final long[] unpackedSlices;
    private final float[] positions;
    private int tile;

    TileReader(CodeSegment segment) {
        this.segment = segment;
        unpackedCodes = new byte[segment.stageCount][];
        unpackedSlices = new long[segment.stageCount];
        positions = new float[CodeBasis.padDimension(segment.basis.dimension)];
    }

    /** Returns the mask of the bits from {@code start} below {@code end}. The range must overlap 0 to 63. */
    static long maskRange(int start, int end) {
        return -1L << Math.max(0, start) & -1L >>> Math.max(0, Long.SIZE - end);
    }

    static long getSlicesOfBlock(int blockInTile) {
        return ((1L << BLOCK_SLICE_COUNT) - 1) << (blockInTile * BLOCK_SLICE_COUNT);
    }

    void selectTile(int selectedTile) {
        tile = selectedTile;
        Arrays.fill(unpackedSlices, 0);
    }

    int getFirstRow() {
        return tile * TILE_ROW_COUNT;
    }

    /** Returns the columns of a stage. Only those of {@code slices} are certain to be valid. */
    byte[] readStage(int stage, long slices) {
        if (!CodeSegment.isPacked(stage)) {
            return segment.columns[tile][stage];
        }
        if (unpackedCodes[stage] == null) {
            unpackedCodes[stage] = new byte[segment.columns[0][stage - 1].length];
        }
        for (long missing = slices & ~unpackedSlices[stage]; missing != 0; missing &= ~unpackedSlices[stage]) {
            int block = Long.numberOfTrailingZeros(missing) / BLOCK_SLICE_COUNT;
            ScanKernels.SELECTED.unpackBlock(
                    segment.columns[tile], stage, block * FULL_BLOCK_SIZE, unpackedCodes[stage]);
            unpackedSlices[stage] |= getSlicesOfBlock(block);
        }
        return unpackedCodes[stage];
    }

    /** Returns the grid positions of the centres of a row's cells, in a buffer that the next call overwrites. */
    float[] readPositions(int rowInTile) {
        for (int stage = 0; stage < segment.stageCount; stage++) {
            byte[] codes = readStage(stage, 1L << (rowInTile / SLICE_ROW_COUNT));
            int offset = rowInTile / BLOCK_ROW_COUNT * segment.getBlockSize(stage) + rowInTile % BLOCK_ROW_COUNT;
            // An axis past the dimension gets an arbitrary position, which its grid maps to 0.
            for (int column = 0; column < STAGE_AXIS_COUNT; column++) {
                positions[stage * STAGE_AXIS_COUNT + column] =
                        POSITION_OF_BYTE[Byte.toUnsignedInt(codes[offset + column * BLOCK_ROW_COUNT])];
            }
        }
        return positions;
    }
}
