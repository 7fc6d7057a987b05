package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.TILE_ROW_COUNT;

import java.util.Arrays;

/** The current tile of a scan, and the buffers that its probes share. It prefetches or unpacks a block on first use. Not thread-safe. */
final class TileReader {
    static final int SLICE_ROW_COUNT = ScanKernels.SELECTED.getSliceRowCount();
    static final int BLOCK_SLICE_COUNT = BLOCK_ROW_COUNT / SLICE_ROW_COUNT;

    private static final byte[] NO_COLUMNS = {};

    CodeSegment segment;
    /** The current probe's sum of table entries for each row. */
    final byte[] sums = new byte[TILE_ROW_COUNT];
    /** The current probe's squared distance from each lane of a decoded block. */
    final float[] squaredDistances = new float[BLOCK_ROW_COUNT];

    private ColumnStore columnStore;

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
        Arrays.fill(stages, NO_COLUMNS);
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

    /** Returns the slices of the blocks in the mask {@code blocks}. */
    static long getSlicesOfBlocks(long blocks) {
        if (BLOCK_SLICE_COUNT == 1) {
            return blocks;
        }
        long slices = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            slices |= getSlicesOfBlock(Long.numberOfTrailingZeros(remaining));
        }
        return slices;
    }

    /** Continues with another segment of the same dimension, and keeps the buffers. */
    void selectSegment(CodeSegment selectedSegment) {
        for (int stage = 0; stage < stages.length && columnStore instanceof ColumnStore.OnHeap; stage++) {
            if (!isBuffered(stage)) {
                // These are the columns of the previous segment, which must not be overwritten as a buffer.
                stages[stage] = NO_COLUMNS;
            }
        }
        segment = selectedSegment;
        columnStore = segment.getColumnStore();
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
        NibblePlanes planes = columnStore.planes();
        for (long missing = slices & ~loadedSlices[stage]; missing != 0; missing &= ~loadedSlices[stage]) {
            int block = Long.numberOfTrailingZeros(missing) / BLOCK_SLICE_COUNT;
            int offset = getOffset(stage, block);
            if (stage == 0 && planes != null) {
                ScanKernels.SELECTED.joinBlock(planes, columnStore.getFirstBlock(tile) + block, codes, offset);
            } else if (isPacked) {
                int firstStage = stage + 1 - CodeSegment.GROUP_STAGE_COUNT;
                readStage(firstStage, getSlicesOfBlock(block));
                ScanKernels.SELECTED.unpackBlock(
                        stages, stage, getOffset(firstStage, block), getOffset(stage - 1, block), codes, offset);
            } else if (BLOCK_SLICE_COUNT > 1) {
                // Narrow vectors execute too many instructions per cache line to reach the next misses by themselves.
                prefetchBlock(codes, offset);
            }
            loadedSlices[stage] |= getSlicesOfBlock(block);
        }
        return codes;
    }

    /** Returns where a block starts in the result of {@link #readStage}. */
    int getOffset(int stage, int blockInTile) {
        return ((isBuffered(stage) ? 0 : columnStore.getFirstBlock(tile)) + blockInTile) * segment.getBlockSize(stage);
    }

    private boolean isBuffered(int stage) {
        return CodeSegment.isPacked(stage) || (stage == 0 && columnStore.planes() != null);
    }

    private void loadStage(int stage) {
        if (isBuffered(stage)) {
            for (int source = stage - stage % CodeSegment.GROUP_STAGE_COUNT; source < stage; source++) {
                if (!isStageCurrent[source]) {
                    loadStage(source);
                }
            }
            if (stages[stage].length == 0) {
                stages[stage] = new byte[CodeSegment.TILE_BLOCK_COUNT * CodeSegment.FULL_BLOCK_SIZE];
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
            int offset = getOffset(stage, rowInTile / BLOCK_ROW_COUNT) + rowInTile % BLOCK_ROW_COUNT;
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
            int offset = getOffset(stage, blockInTile);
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
