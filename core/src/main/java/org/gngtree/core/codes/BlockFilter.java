package org.gngtree.core.codes;

import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;

/**
 * Excludes whole blocks of a segment for one probe: by their boxes, and then by the coarse one of the {@link NibblePlanes}. A coarse entry is
 * the minimum of the entries that it replaces, so it needs no further rounding margin. Not thread-safe.
 */
final class BlockFilter {
    private static final ScanKernels KERNELS = ScanKernels.SELECTED;

    /** With vectors below 512 bits, the lookups of one block fill the processor's reorder buffer, so its cache misses overlap with no others. */
    private static final boolean PREFETCHES_NIBBLES = SLICE_ROW_COUNT < CodeSegment.BLOCK_ROW_COUNT;

    /** While the nibbles do not pay, they are tested on one in this many vectors of blocks. */
    private static final int SAMPLE_INTERVAL = 16;

    /** Bounds the blocks after which a change of the nibbles' effect is noticed. */
    private static final int MAX_BALANCE = 256;

    /** The blocks that nibbles have excluded minus those that they have kept. Reading them costs half as much as reading a block. */
    private int nibbleBalance;

    private int skippedCount;

    /** Keeps the JIT compiler from eliminating the reads that prefetch. */
    int prefetchSink;

    /**
     * Clears the bits of {@code blockMask} whose blocks have no row that passes {@code filter}, and returns how many blocks passed by their boxes.
     *
     * @param usesNibbles saves memory traffic, which is of no use if other probes load the blocks anyway
     */
    int filterBlocks(CodeSegment segment, TableFilter filter, long[] blockMask, boolean usesNibbles) {
        if (usesNibbles) {
            prefetchBoxes(segment.boxes);
        }
        int passedCount = 0;
        for (int firstBlock = 0; firstBlock < segment.blockCount; firstBlock += SLICE_ROW_COUNT) {
            int shift = firstBlock % Long.SIZE;
            long selected = (blockMask[firstBlock / Long.SIZE] >>> shift) & TileReader.maskRange(0, SLICE_ROW_COUNT);
            if (selected != 0) {
                long kept = selected & KERNELS.selectBoxes(segment, firstBlock, filter);
                passedCount += Long.bitCount(kept);
                if (usesNibbles && kept != 0 && (nibbleBalance >= 0 || ++skippedCount % SAMPLE_INTERVAL == 0)) {
                    // A block whose centre is within the radius would pass by its nibbles too, and then be scanned
                    // twice.
                    long near = kept & KERNELS.selectCentres(segment, firstBlock, filter);
                    long far = scanNibbles(segment, filter, firstBlock, kept & ~near);
                    nibbleBalance = Math.clamp(
                            (long) nibbleBalance + Long.bitCount(kept & ~near) - 2L * Long.bitCount(far),
                            -Long.SIZE,
                            MAX_BALANCE);
                    kept = near | far;
                }
                blockMask[firstBlock / Long.SIZE] ^= (selected ^ kept) << shift;
            }
        }
        return passedCount;
    }

    private void prefetchBoxes(byte[] boxes) {
        int sum = 0;
        for (int index = 0; index < boxes.length; index += TileReader.CACHE_LINE_SIZE) {
            sum += boxes[index];
        }
        prefetchSink = sum;
    }

    private long scanNibbles(CodeSegment segment, TableFilter filter, int firstBlock, long blocks) {
        NibblePlanes planes = segment.getColumnStore().planes();
        if (blocks == 0 || planes == null) {
            return blocks;
        }
        if (PREFETCHES_NIBBLES) {
            prefetchSink = planes.prefetchCoarse(firstBlock, blocks);
        }
        return KERNELS.scanNibbles(
                planes.coarse(), firstBlock, blocks, filter.getNibbleTables(), filter.getThreshold());
    }
}
