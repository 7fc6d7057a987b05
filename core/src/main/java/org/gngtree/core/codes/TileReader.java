package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;
import static org.gngtree.core.codes.CodeSegment.RUN_BLOCK_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * The current tile of a scan, and the buffers that its probes share. On first use, it copies or unpacks one stage of a block into native memory:
 * a heap array cannot be aligned, and vectors that cross cache lines take 1.4 times as long. Instances are pooled. Not thread-safe.
 */
final class TileReader implements AutoCloseable {
    static final int SLICE_ROW_COUNT = ScanKernels.SELECTED.getSliceRowCount();
    static final int BLOCK_SLICE_COUNT = BLOCK_ROW_COUNT / SLICE_ROW_COUNT;

    /** One stage of a tile fits the L1 cache, and its slices fit a mask. */
    static final int TILE_BLOCK_COUNT = Math.min(32, SLICE_ROW_COUNT);

    static final int TILE_ROW_COUNT = TILE_BLOCK_COUNT * BLOCK_ROW_COUNT;

    static final int STAGE_SIZE = TILE_BLOCK_COUNT * FULL_BLOCK_SIZE;
    static final int CACHE_LINE_SIZE = 64;

    /** From this many rows on, decoding the whole block is faster. */
    private static final int MIN_DECODING_ROW_COUNT = 12;

    /** The same for measuring a block that is decoded already. */
    private static final int MIN_MEASURING_ROW_COUNT = 2;

    /** The decoded blocks fit the L2 cache. */
    private static final int MAX_DECODED_BYTES = 512 << 10;

    /** Holds at most one reader for each thread that has scanned at the same time. */
    private static final Deque<TileReader> POOL = new ConcurrentLinkedDeque<>();

    /** The current probe's squared distance from each lane of a decoded block. */
    final float[] squaredDistances = new float[BLOCK_ROW_COUNT];

    /** The current probe's sum of table entries for each row, and then the stages. */
    MemorySegment buffer = MemorySegment.NULL;

    /** Keeps the JIT compiler from eliminating the reads of {@link #prefetchBlocks}. */
    int prefetchSink;

    private final byte[] page = new byte[RUN_BLOCK_COUNT * FULL_BLOCK_SIZE];
    private @Nullable CodeSegment segment;
    private long[] loadedSlices = {};
    private float[] positions = {};

    /** The decoded points of the tile's blocks, for the later probes. */
    private float[][] decodedBlocks = {};

    /** For each entry of {@link #decodedBlocks}, the block that it holds, or -1. */
    private final int[] decodedBlockIndexes = new int[TILE_BLOCK_COUNT];

    /** For each block, the rows that all probes have passed to {@link #shouldDecodeBlock}. */
    private final int[] measuredRowCounts = new int[TILE_BLOCK_COUNT];

    private int firstBlock;
    private boolean isShared;

    private TileReader() {}

    /** Returns a reader of {@code segment}, which must be closed exactly once. */
    static TileReader openSegment(CodeSegment segment) {
        TileReader reader = Objects.requireNonNullElseGet(POOL.pollFirst(), TileReader::new);
        reader.segment = segment;
        if (reader.loadedSlices.length != segment.stageCount) {
            reader.loadedSlices = new long[segment.stageCount];
            reader.positions = new float[CodeBasis.padDimension(segment.basis.dimension)];
        }
        int valueCount = segment.basis.dimension * BLOCK_ROW_COUNT;
        if (reader.decodedBlocks.length == 0 || reader.decodedBlocks[0].length != valueCount) {
            reader.decodedBlocks = new float
                    [Math.clamp(MAX_DECODED_BYTES / Float.BYTES / valueCount, 1, TILE_BLOCK_COUNT)][valueCount];
        }
        if (reader.buffer.byteSize() < getOffset(segment.stageCount, 0)) {
            reader.buffer = Arena.ofAuto().allocate(getOffset(segment.stageCount, 0), CACHE_LINE_SIZE);
        }
        return reader;
    }

    @Override
    public void close() {
        segment = null;
        POOL.addFirst(this);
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

    /** Returns where {@link #buffer} holds the 16 columns of one stage of a block. Those past the dimension are arbitrary. */
    static int getOffset(int stage, int blockInTile) {
        return TILE_ROW_COUNT + stage * STAGE_SIZE + blockInTile * FULL_BLOCK_SIZE;
    }

    CodeSegment getSegment() {
        return Objects.requireNonNull(segment);
    }

    /** Declares whether enough probes scan the segment to repay copying its later stages. */
    void setShared(boolean newIsShared) {
        isShared = newIsShared;
    }

    void selectTile(int tile) {
        firstBlock = tile * TILE_BLOCK_COUNT;
        Arrays.fill(loadedSlices, 0);
        Arrays.fill(decodedBlockIndexes, -1);
        Arrays.fill(measuredRowCounts, 0);
    }

    int getFirstRow() {
        return firstBlock * BLOCK_ROW_COUNT;
    }

    /** Applies {@link ScanKernels#scanStage} to a stage after the first. */
    long scanLaterStage(int stage, byte[] tables, int shift, long slices) {
        if (!isShared
                && !CodeSegment.isPacked(stage)
                && getSegment().getColumnStore() instanceof ColumnStore.OnHeap heap) {
            int blockSize = getSegment().getBlockSize(stage);
            prefetchBlocks(heap.columns()[stage], blockSize, slices);
            return ScanKernels.SELECTED.scanColumns(
                    heap.columns()[stage], firstBlock * blockSize, blockSize, buffer, tables, shift, slices);
        }
        loadStage(stage, slices);
        return ScanKernels.SELECTED.scanStage(buffer, stage, tables, 0, shift, slices);
    }

    /** Makes one stage of {@code slices} valid in {@link #buffer}. */
    void loadStage(int stage, long slices) {
        if ((slices & ~loadedSlices[stage]) != 0) {
            loadBlocks(stage, slices);
        }
    }

    private void loadBlocks(int stage, long slices) {
        ColumnStore store = getSegment().getColumnStore();
        boolean isPacked = CodeSegment.isPacked(stage);
        for (int source = stage - stage % CodeSegment.GROUP_STAGE_COUNT; isPacked && source < stage; source++) {
            loadStage(source, slices);
        }
        if (!isPacked && stage > 0 && store instanceof ColumnStore.OnHeap heap) {
            prefetchBlocks(heap.columns()[stage], getSegment().getBlockSize(stage), slices & ~loadedSlices[stage]);
        }
        NibblePlanes planes = store.planes();
        if (stage == 0 && !isShared && planes != null) {
            prefetchPlanes(planes, slices & ~loadedSlices[stage]);
        }
        for (long missing = slices & ~loadedSlices[stage]; missing != 0; missing &= ~loadedSlices[stage]) {
            int block = Long.numberOfTrailingZeros(missing) / BLOCK_SLICE_COUNT;
            if (isPacked) {
                ScanKernels.SELECTED.unpackBlock(buffer, getOffset(stage, block));
            } else if (store instanceof ColumnStore.InFile file) {
                loadPage(file, stage, block - block % RUN_BLOCK_COUNT);
            } else {
                loadHeapBlock((ColumnStore.OnHeap) store, stage, block);
            }
            loadedSlices[stage] |= getSlicesOfBlock(block);
        }
    }

    /** Reads a byte of each cache line, so that the misses of scattered blocks overlap. Java has no prefetch instruction. */
    private void prefetchBlocks(byte[] columns, int blockSize, long slices) {
        int sum = 0;
        for (long remaining = slices; remaining != 0; ) {
            int block = Long.numberOfTrailingZeros(remaining) / BLOCK_SLICE_COUNT;
            remaining &= ~getSlicesOfBlock(block);
            int offset = (firstBlock + block) * blockSize;
            for (int column = 0; column < STAGE_AXIS_COUNT; column++) {
                sum += columns[offset + column * BLOCK_ROW_COUNT];
            }
        }
        prefetchSink = sum;
    }

    private void prefetchPlanes(NibblePlanes planes, long slices) {
        int sum = 0;
        for (long remaining = slices; remaining != 0; ) {
            int block = Long.numberOfTrailingZeros(remaining) / BLOCK_SLICE_COUNT;
            remaining &= ~getSlicesOfBlock(block);
            sum += planes.prefetchPlanes(firstBlock + block);
        }
        prefetchSink = sum;
    }

    private void loadHeapBlock(ColumnStore.OnHeap store, int stage, int block) {
        NibblePlanes planes = store.planes();
        if (stage == 0 && planes != null) {
            ScanKernels.SELECTED.joinBlock(planes, firstBlock + block, buffer, getOffset(stage, block));
        } else {
            copyBlock(
                    store.columns()[stage],
                    (firstBlock + block) * getSegment().getBlockSize(stage),
                    getOffset(stage, block));
        }
    }

    private void loadPage(ColumnStore.InFile file, int stage, int firstBlockInTile) {
        file.readPage((firstBlock + firstBlockInTile) / RUN_BLOCK_COUNT * loadedSlices.length + stage, page);
        for (int index = 0; index < RUN_BLOCK_COUNT; index++) {
            copyBlock(page, index * getSegment().getBlockSize(stage), getOffset(stage, firstBlockInTile + index));
            loadedSlices[stage] |= getSlicesOfBlock(firstBlockInTile + index);
        }
    }

    private void copyBlock(byte[] columns, int columnOffset, int offset) {
        MemorySegment.copy(columns, columnOffset, buffer, ValueLayout.JAVA_BYTE, offset, FULL_BLOCK_SIZE);
    }

    /** Returns the grid positions of the centres of a row's cells, in a buffer that the next call overwrites. */
    float[] readPositions(int rowInTile) {
        for (int stage = 0; stage < loadedSlices.length; stage++) {
            loadStage(stage, 1L << (rowInTile / SLICE_ROW_COUNT));
            long offset = (long) getOffset(stage, rowInTile / BLOCK_ROW_COUNT) + rowInTile % BLOCK_ROW_COUNT;
            // An axis past the dimension gets an arbitrary position, which its grid maps to 0.
            for (int column = 0; column < STAGE_AXIS_COUNT; column++) {
                positions[stage * STAGE_AXIS_COUNT + column] = CodeGrid.getCentrePosition(
                        buffer.get(ValueLayout.JAVA_BYTE, offset + (long) column * BLOCK_ROW_COUNT));
            }
        }
        return positions;
    }

    /** Returns whether {@link #decodeBlock} is faster than {@link #readPositions} for {@code rowCount} rows, given the earlier probes of this tile. */
    boolean shouldDecodeBlock(int blockInTile, int rowCount) {
        measuredRowCounts[blockInTile] += rowCount;
        boolean keepsBlocks = isShared && decodedBlocks.length == TILE_BLOCK_COUNT;
        return rowCount >= MIN_MEASURING_ROW_COUNT
                && (keepsBlocks ? measuredRowCounts[blockInTile] : rowCount) >= MIN_DECODING_ROW_COUNT;
    }

    /** Returns the decoded points of a block as the columns of {@link BlockKernels}, in a buffer that a later call may overwrite. */
    float[] decodeBlock(int blockInTile) {
        // The blocks of a single probe stay in the L1 cache if they share one buffer.
        int entry = isShared ? blockInTile % decodedBlocks.length : 0;
        float[] decodedBlock = decodedBlocks[entry];
        if (decodedBlockIndexes[entry] == blockInTile) {
            return decodedBlock;
        }
        decodedBlockIndexes[entry] = blockInTile;
        CodeSegment codes = getSegment();
        for (int stage = 0; stage < codes.stageCount; stage++) {
            loadStage(stage, getSlicesOfBlock(blockInTile));
            int offset = getOffset(stage, blockInTile);
            int axisCount = codes.getAxisCount(stage);
            for (int column = 0; column < axisCount; column++) {
                BlockKernels.SELECTED.decodeColumn(
                        codes.grid,
                        stage * STAGE_AXIS_COUNT + column,
                        buffer,
                        offset + column * BLOCK_ROW_COUNT,
                        decodedBlock);
            }
        }
        return decodedBlock;
    }
}
