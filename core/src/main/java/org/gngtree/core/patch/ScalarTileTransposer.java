package org.gngtree.core.patch;

import org.gngtree.core.data.Buffers;

/** Transposes one tile at a time. */
final class ScalarTileTransposer implements TileTransposer {
    @Override
    public void transposeLines(byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets, int first) {
        for (int offset = 0; offset < LINE_BYTES; offset += TILE_SIZE) {
            long line0 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 0] + offset);
            long line1 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 1] + offset);
            long line2 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 2] + offset);
            long line3 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 3] + offset);
            long line4 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 4] + offset);
            long line5 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 5] + offset);
            long line6 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 6] + offset);
            long line7 = (long) Buffers.LONGS.get(source, sourceOffsets[first + 7] + offset);

            long change = ((line0 >>> 32) ^ line4) & LOW_HALVES;
            line0 ^= change << 32;
            line4 ^= change;
            change = ((line1 >>> 32) ^ line5) & LOW_HALVES;
            line1 ^= change << 32;
            line5 ^= change;
            change = ((line2 >>> 32) ^ line6) & LOW_HALVES;
            line2 ^= change << 32;
            line6 ^= change;
            change = ((line3 >>> 32) ^ line7) & LOW_HALVES;
            line3 ^= change << 32;
            line7 ^= change;

            change = ((line0 >>> 16) ^ line2) & LOW_PAIRS;
            line0 ^= change << 16;
            line2 ^= change;
            change = ((line1 >>> 16) ^ line3) & LOW_PAIRS;
            line1 ^= change << 16;
            line3 ^= change;
            change = ((line4 >>> 16) ^ line6) & LOW_PAIRS;
            line4 ^= change << 16;
            line6 ^= change;
            change = ((line5 >>> 16) ^ line7) & LOW_PAIRS;
            line5 ^= change << 16;
            line7 ^= change;

            change = ((line0 >>> 8) ^ line1) & LOW_BYTES;
            line0 ^= change << 8;
            line1 ^= change;
            change = ((line2 >>> 8) ^ line3) & LOW_BYTES;
            line2 ^= change << 8;
            line3 ^= change;
            change = ((line4 >>> 8) ^ line5) & LOW_BYTES;
            line4 ^= change << 8;
            line5 ^= change;
            change = ((line6 >>> 8) ^ line7) & LOW_BYTES;
            line6 ^= change << 8;
            line7 ^= change;

            Buffers.LONGS.set(target, targetOffsets[first + 0] + offset, line0);
            Buffers.LONGS.set(target, targetOffsets[first + 1] + offset, line1);
            Buffers.LONGS.set(target, targetOffsets[first + 2] + offset, line2);
            Buffers.LONGS.set(target, targetOffsets[first + 3] + offset, line3);
            Buffers.LONGS.set(target, targetOffsets[first + 4] + offset, line4);
            Buffers.LONGS.set(target, targetOffsets[first + 5] + offset, line5);
            Buffers.LONGS.set(target, targetOffsets[first + 6] + offset, line6);
            Buffers.LONGS.set(target, targetOffsets[first + 7] + offset, line7);
        }
    }
}
