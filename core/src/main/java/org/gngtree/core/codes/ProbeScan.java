package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.TILE_BLOCK_COUNT;
import static org.gngtree.core.codes.TileReader.BLOCK_SLICE_COUNT;
import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;

import java.util.Arrays;
import java.util.BitSet;

/** One probe's pass over one segment: a {@link BlockFilter}, a {@link TableFilter}, and then a test of each remaining row's decoded point. */
abstract sealed class ProbeScan permits VectorScan, BoxScan {
    final TileReader tile;
    final CandidateSink sink;
    final TableFilter filter;
    private final long[] blockMask;

    ProbeScan(TileReader tile, CandidateSink sink, TableFilter filter) {
        this.tile = tile;
        this.sink = sink;
        this.filter = filter;
        blockMask = Arrays.copyOf(sink.getBlocks().toLongArray(), Math.ceilDiv(tile.segment.blockCount, Long.SIZE));
    }

    /** Returns the normalized radius around the filter's point or box that contains every row of interest. */
    abstract double getRadius();

    /** Tests the rows in the mask {@code rows} of a block, and offers those that pass. */
    abstract void offerRows(int blockInTile, long rows);

    /** Excludes whole blocks before any tile is scanned, and returns the mask of the tiles that have others. */
    final long filterBlocks(BlockFilter blockFilter) {
        filter.setRadius(getRadius());
        int blockCount = filter.isBounded()
                ? blockFilter.filterBlocks(tile.segment, filter, blockMask)
                : BitSet.valueOf(blockMask).cardinality();
        sink.countScannedRows(blockCount * BLOCK_ROW_COUNT);
        long tiles = 0;
        for (int index = 0; index * TILE_BLOCK_COUNT < tile.segment.blockCount; index++) {
            tiles |= (long) Long.signum(getTileBlocks(index * TILE_BLOCK_COUNT)) << index;
        }
        return tiles;
    }

    private long getTileBlocks(int firstBlock) {
        return (blockMask[firstBlock / Long.SIZE] >>> (firstBlock % Long.SIZE))
                & TileReader.maskRange(0, TILE_BLOCK_COUNT);
    }

    /** Scans a non-empty range of rows, counted from the start of the current tile. */
    final void scanTile(int firstRow, int endRow) {
        long slices = TileReader.getSlicesOfBlocks(getTileBlocks(tile.getFirstRow() / BLOCK_ROW_COUNT))
                & TileReader.maskRange(firstRow / SLICE_ROW_COUNT, Math.ceilDiv(endRow, SLICE_ROW_COUNT));
        while (slices != 0) {
            double radius = getRadius();
            filter.setRadius(radius);
            // Without a limit every row is decoded, so the scan asks for the limit again after each block.
            long selected = radius == Double.POSITIVE_INFINITY
                    ? slices & TileReader.getSlicesOfBlock(findFirstBlock(slices))
                    : slices;
            slices &= ~selected;
            offerSlices(filter.filterRows(tile, selected), firstRow, endRow);
        }
    }

    private void offerSlices(long slices, int firstRow, int endRow) {
        for (long remaining = slices; remaining != 0; ) {
            int block = findFirstBlock(remaining);
            int maxSum = filter.computeMaxSum(getRadius());
            long rows = 0;
            for (; findFirstBlock(remaining) == block; remaining &= remaining - 1) {
                int row = Long.numberOfTrailingZeros(remaining) * SLICE_ROW_COUNT;
                rows |= ScanKernels.SELECTED.selectSums(tile.sums, row, maxSum) << (row % BLOCK_ROW_COUNT);
            }
            rows &= TileReader.maskRange(firstRow - block * BLOCK_ROW_COUNT, endRow - block * BLOCK_ROW_COUNT);
            rows = sink.retainRows(tile.getFirstRow() + block * BLOCK_ROW_COUNT, rows);
            if (rows != 0) {
                offerRows(block, rows);
            }
        }
    }

    private static int findFirstBlock(long slices) {
        return Long.numberOfTrailingZeros(slices) / BLOCK_SLICE_COUNT;
    }
}
