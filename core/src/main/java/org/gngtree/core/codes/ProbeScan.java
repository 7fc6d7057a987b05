package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.TileReader.BLOCK_SLICE_COUNT;
import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;
import static org.gngtree.core.codes.TileReader.TILE_BLOCK_COUNT;

import java.util.BitSet;

/** One probe's pass over one segment: a {@link BlockFilter}, a {@link TableFilter}, and then a test of each remaining row's decoded point. */
abstract sealed class ProbeScan permits VectorScan, BoxScan {
    final TileReader tile;
    final CodeSegment segment;
    final CandidateSink sink;
    final TableFilter filter;
    private final BlockFilter blockFilter;
    private final long[] blockMask;

    ProbeScan(TileReader tile, CodeProbe probe, CandidateSink sink) {
        this.tile = tile;
        this.sink = sink;
        segment = tile.getSegment();
        filter = probe.selectCodebook(segment.codebook);
        blockFilter = probe.blockFilter;
        blockMask = sink.getBlocks();
    }

    /** Returns the normalized radius around the filter's point or box that contains every row of interest. */
    abstract double getRadius();

    /** Tests the rows in the mask {@code rows} of a block, and offers those that pass. */
    abstract void offerRows(int blockInTile, long rows);

    /** Excludes whole blocks before any tile is scanned, and returns the mask of the tiles that have others. */
    final long filterBlocks(boolean usesNibbles) {
        filter.setRadius(getRadius());
        int blockCount = filter.isBounded()
                ? blockFilter.filterBlocks(segment, filter, blockMask, usesNibbles)
                : BitSet.valueOf(blockMask).cardinality();
        sink.countScannedRows(blockCount * BLOCK_ROW_COUNT);
        long tiles = 0;
        for (int index = 0; index * TILE_BLOCK_COUNT < segment.blockCount; index++) {
            tiles |= (long) Long.signum(getTileBlocks(index * TILE_BLOCK_COUNT)) << index;
        }
        return tiles;
    }

    private long getTileBlocks(int firstBlock) {
        return (blockMask[firstBlock / Long.SIZE] >>> (firstBlock % Long.SIZE))
                & TileReader.maskRange(0, TILE_BLOCK_COUNT);
    }

    /** Scans the current tile. The radius changes only when rows are offered. */
    final void scanTile() {
        long slices = TileReader.getSlicesOfBlocks(getTileBlocks(tile.getFirstRow() / BLOCK_ROW_COUNT));
        // Without a limit every row is decoded, so the scan asks for the limit again after each block.
        while (slices != 0 && !filter.isBounded()) {
            int block = findFirstBlock(slices);
            slices &= ~TileReader.getSlicesOfBlock(block);
            offerBlock(block, -1);
            filter.setRadius(getRadius());
        }
        long survivors = slices == 0 ? 0 : filter.filterRows(tile, slices);
        if (survivors != 0) {
            offerSlices(survivors);
            filter.setRadius(getRadius());
        }
    }

    private void offerSlices(long slices) {
        for (long remaining = slices; remaining != 0; ) {
            int block = findFirstBlock(remaining);
            int maxSum = filter.computeMaxSum(getRadius());
            long rows = 0;
            for (; findFirstBlock(remaining) == block; remaining &= remaining - 1) {
                int row = Long.numberOfTrailingZeros(remaining) * SLICE_ROW_COUNT;
                rows |= ScanKernels.SELECTED.selectSums(tile.buffer, row, maxSum) << (row % BLOCK_ROW_COUNT);
            }
            offerBlock(block, rows);
        }
    }

    private void offerBlock(int block, long rows) {
        int firstRow = tile.getFirstRow() + block * BLOCK_ROW_COUNT;
        long retained = sink.retainRows(firstRow, rows & TileReader.maskRange(0, segment.getRowCount() - firstRow));
        if (retained != 0) {
            offerRows(block, retained);
        }
    }

    private static int findFirstBlock(long slices) {
        return Long.numberOfTrailingZeros(slices) / BLOCK_SLICE_COUNT;
    }
}
