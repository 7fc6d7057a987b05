package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.TILE_ROW_COUNT;

import java.util.Arrays;

/** The current tile of a scan, and the buffers that its probes share. It prefetches or unpacks a block on first use. Not thread-safe. */
final class TileReader {
    static final int SLICE_ROW_COUNT = ScanKernels.SELECTED.getSliceRowCount();
    static final int BLOCK_SLICE_COUNT = BLOCK_ROW_COUNT / SLICE_ROW_COUNT;

    final CodeSegment segment;
    /** The current probe's sum of table entries for each row. */
    final byte[] sums = new byte[TILE_ROW_COUNT];
    /** The current probe's squared distance from each lane of a decoded block. */
    final float[] squaredDistances = new float[BLOCK_ROW_COUNT];

    private final ColumnStore columnStore;

    /** The columns of each stage, or the buffer into which it is unpacked. */
    private final byte[][] stages;

    private final boolean[] isStageCurrent;
    private final long[] loadedSlices;
    private final float[] positions;
    private float[] decodedBlock = {};
    private int tile;
    /** Keeps the JIT compiler from eliminating the reads of {@link #prefetchBlock}. */
    int prefetchSink;

    TileReader(CodeSegment segment) {
        this.segment = segment;
        columnStore = segment.getColumnStore();
        stages = new byte[segment.stageCount][];
        isStageCurrent = new boolean[segment.stageCount];
        loadedSlices = new long[segment.stageCount];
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
        Arrays.fill(loadedSlices, 0);
        Arrays.fill(isStageCurrent, false);
    }

    int getFirstRow() {
        return tile * TILE_ROW_COUNT;
    }

    /** Returns the columns of a stage. Only those of {@code slices} are certain to be valid. */
    byte[] readStage(int stage, long slices) {
        boolean isPacked = CodeSegment.isPacked(stage);
        if (!isStageCurrent[stage]) {
            loadStage(stage);
        }
        byte[] codes = stages[stage];
        for (long missing = slices & ~loadedSlices[stage]; missing != 0; missing &= ~loadedSlices[stage]) {
            int block = Long.numberOfTrailingZeros(missing) / BLOCK_SLICE_COUNT;
            int offset = block * segment.getBlockSize(stage);
            if (isPacked) {
                ScanKernels.SELECTED.unpackBlock(stages, stage, offset, codes);
            } else if (BLOCK_SLICE_COUNT > 1) {
                // Narrow vectors execute too many instructions per cache line to reach the next misses by themselves.
                prefetchBlock(codes, offset);
            }
            loadedSlices[stage] |= getSlicesOfBlock(block);
        }
        return codes;
    }

    private void loadStage(int stage) {
        if (CodeSegment.isPacked(stage)) {
            for (int source = stage - stage % CodeSegment.GROUP_STAGE_COUNT; source < stage; source++) {
                if (!isStageCurrent[source]) {
                    loadStage(source);
                }
            }
            if (stages[stage] == null) {
                stages[stage] = new byte[segment.getBlockCount(0) * CodeSegment.FULL_BLOCK_SIZE];
            }
        } else {
            columnStore.loadStage(tile, stage, stages);
        }
        isStageCurrent[stage] = true;
    }

    /** Reads a byte of each cache line, so that the misses of many blocks overlap. Java has no prefetch instruction. */
    private void prefetchBlock(byte[] codes, int offset) {
        for (int column = 0; column < STAGE_AXIS_COUNT; column++) {
            prefetchSink += codes[offset + column * BLOCK_ROW_COUNT];
        }
    }

    /** Returns the grid positions of the centres of a row's cells, in a buffer that the next call overwrites. */
    float[] readPositions(int rowInTile) {
        for (int stage = 0; stage < segment.stageCount; stage++) {
            byte[] codes = readStage(stage, 1L << (rowInTile / SLICE_ROW_COUNT));
            int offset = rowInTile / BLOCK_ROW_COUNT * segment.getBlockSize(stage) + rowInTile % BLOCK_ROW_COUNT;
            // An axis past the dimension gets an arbitrary position, which its grid maps to 0.
            for (int column = 0; column < STAGE_AXIS_COUNT; column++) {
                positions[stage * STAGE_AXIS_COUNT + column] =
                        CodeGrid.getCentrePosition(codes[offset + column * BLOCK_ROW_COUNT]);
            }
        }
        return positions;
    }

    /** Returns the decoded points of a block as the columns of {@link BlockKernels}, in a buffer that the next call overwrites. */
    float[] decodeBlock(int blockInTile) {
        if (decodedBlock.length == 0) {
            decodedBlock = new float[segment.basis.dimension * BLOCK_ROW_COUNT];
        }
        for (int stage = 0; stage < segment.stageCount; stage++) {
            byte[] codes = readStage(stage, getSlicesOfBlock(blockInTile));
            int offset = blockInTile * segment.getBlockSize(stage);
            int axisCount = segment.getAxisCount(stage);
            for (int column = 0; column < axisCount; column++) {
                BlockKernels.SELECTED.decodeColumn(
                        segment.grid,
                        stage * STAGE_AXIS_COUNT + column,
                        codes,
                        offset + column * BLOCK_ROW_COUNT,
                        decodedBlock);
            }
        }
        return decodedBlock;
    }
}
