package org.gngtree.core.codes;

import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;

/**
 * Excludes whole blocks of a segment for one probe: by their boxes, and then by the coarse one of the {@link NibblePlanes}. A coarse entry is
 * the minimum of the entries that it replaces, so it needs no further rounding margin. Not thread-safe.
 */
final class BlockFilter {
    private static final ScanKernels KERNELS = ScanKernels.SELECTED;

    /** For one vector of blocks, the sums of table entries at the nearest point and at the centre of each box. */
    final byte[] nearestSums = new byte[SLICE_ROW_COUNT];

    final byte[] centreSums = new byte[SLICE_ROW_COUNT];

    /** Clears the bits of {@code blockMask} whose blocks have no row that passes {@code filter}, and returns how many blocks passed by their boxes. */
    int filterBlocks(CodeSegment segment, TableFilter filter, long[] blockMask) {
        int passedCount = 0;
        for (int firstBlock = 0; firstBlock < segment.blockCount; firstBlock += SLICE_ROW_COUNT) {
            int shift = firstBlock % Long.SIZE;
            long selected = (blockMask[firstBlock / Long.SIZE] >>> shift) & TileReader.maskRange(0, SLICE_ROW_COUNT);
            if (selected != 0) {
                KERNELS.measureBoxes(segment, firstBlock, filter.pointCells, filter.getFirstTables(), this);
                long passed = selected & KERNELS.selectSums(nearestSums, 0, filter.getThreshold());
                passedCount += Long.bitCount(passed);
                // A block whose centre is within the radius would pass by its nibbles too, and then be scanned twice.
                long near = passed & KERNELS.selectSums(centreSums, 0, filter.getThreshold());
                long kept = near | scanNibbles(segment, filter, firstBlock, passed & ~near);
                blockMask[firstBlock / Long.SIZE] ^= (selected ^ kept) << shift;
            }
        }
        return passedCount;
    }

    private static long scanNibbles(CodeSegment segment, TableFilter filter, int firstBlock, long blocks) {
        NibblePlanes planes = segment.getColumnStore().planes();
        return (blocks == 0 || planes == null)
                ? blocks
                : KERNELS.scanNibbles(
                        planes.coarse(), firstBlock, blocks, filter.getNibbleTables(), filter.getThreshold());
    }
}
