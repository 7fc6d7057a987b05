package org.gngtree.core.codes;

import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;

/**
 * Excludes whole blocks of a segment for one probe: by their boxes, and then by the coarse one of the {@link NibblePlanes}. A coarse entry is
 * the minimum of the entries that it replaces, so it needs no further rounding margin.
 */
final class BlockFilter {
    private static final ScanKernels KERNELS = ScanKernels.SELECTED;

    private BlockFilter() {}

    /**
     * Clears the bits of {@code blockMask} whose blocks have no row that passes {@code filter}, and returns how many blocks passed by their boxes.
     *
     * @param usesNibbles saves memory traffic, which is of no use if other probes load the blocks anyway
     */
    static int filterBlocks(CodeSegment segment, TableFilter filter, long[] blockMask, boolean usesNibbles) {
        int passedCount = 0;
        for (int firstBlock = 0; firstBlock < segment.blockCount; firstBlock += SLICE_ROW_COUNT) {
            int shift = firstBlock % Long.SIZE;
            long selected = (blockMask[firstBlock / Long.SIZE] >>> shift) & TileReader.maskRange(0, SLICE_ROW_COUNT);
            if (selected != 0) {
                long kept = selected & KERNELS.selectBoxes(segment, firstBlock, filter);
                passedCount += Long.bitCount(kept);
                if (usesNibbles && kept != 0) {
                    // A block whose centre is within the radius would pass by its nibbles too, and then be scanned
                    // twice.
                    long near = kept & KERNELS.selectCentres(segment, firstBlock, filter);
                    kept = near | scanNibbles(segment, filter, firstBlock, kept & ~near);
                }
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
