package org.gngtree.core.io;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.PlanePacking;

/**
 * A lossless encoding of row blocks for the network, at 28 bits per value and about two bytes per id if the ids ascend.
 * Holds scratch space, so is not thread-safe.
 *
 * <p>{@link PlanePacking} keeps the low 28 bits of each value's word. The base is chosen so that the high four bits of nearly
 * all words are zero, and a patch restores each other word.
 *
 * <p>Layout: the row count and the zigzag difference of each id from the previous one, as LEB128 integers; then the values
 * in runs of at most 4,096. A run has int32 patch count, int32 base, the seven planes, the up to seven remaining words,
 * and an int32 per patch: the value's index times 16 plus the high bits. A run that would not shrink has a patch
 * count of -1, followed by its float32 values.
 */
public final class RowPacker {
    private static final int RUN_LENGTH = 4096;
    private static final int PLANE_COUNT = PlanePacking.PLANE_COUNT;
    private static final int LOW_BITS = PlanePacking.LOW_BITS;
    private static final int HIGH_BITS = Integer.SIZE - LOW_BITS;
    private static final int EXPONENT_SHIFT = 24;
    private static final int RAW_RUN = -1;

    /** The base puts the largest exponent among this many values second from the top of its 16 exponents. */
    private static final int BASE_SAMPLE_LENGTH = 64;

    private static final int EXPONENTS_BELOW_SAMPLE_MAXIMUM = 14;

    /** Keeps an unpatched value from being a NaN, whose bits a float need not preserve. */
    private static final int MAX_BASE_EXPONENT = 239;

    /** Three rows of this dimension leave partial vectors and a partial plane. */
    private static final int WARM_UP_DIMENSION = 101;

    private static final int WARM_UP_ITERATION_COUNT = 20_000;

    /** The words of a run, followed by its patches. */
    private final int[] words = new int[2 * RUN_LENGTH];

    private final int[] highBits = new int[RUN_LENGTH / PLANE_COUNT];

    /** Packs short blocks until the JIT compiler has optimized the kernels; before that, they are far slower. */
    public static void warmUp() {
        RowPacker packer = new RowPacker();
        RowBlock rows = RowBlock.wrap(WARM_UP_DIMENSION, 0, new float[3 * WARM_UP_DIMENSION]);
        RowBlock unpacked = new RowBlock(WARM_UP_DIMENSION, rows.getRowCount());
        ByteBuffer buffer = Buffers.allocate(getMaxSize(rows.getRowCount(), WARM_UP_DIMENSION));
        for (int iteration = 0; iteration < WARM_UP_ITERATION_COUNT; iteration++) {
            rows.getValues()[BASE_SAMPLE_LENGTH] = iteration % 2;
            packer.packRows(rows, buffer.clear());
            unpacked.clear();
            packer.unpackRows(buffer.flip(), unpacked);
        }
    }

    /** Returns an upper bound of the number of bytes that {@link #packRows} writes. */
    public static int getMaxSize(int rowCount, int dimension) {
        long valueCount = (long) rowCount * dimension;
        return Math.toIntExact((rowCount + 1L) * Buffers.MAX_VARINT_SIZE
                + (valueCount + Math.ceilDiv(valueCount, RUN_LENGTH)) * Float.BYTES);
    }

    /** Writes all {@code rows} in the byte order of {@code buffer}. */
    public void packRows(RowBlock rows, ByteBuffer buffer) {
        Buffers.putVarint(buffer, rows.getRowCount());
        packIds(rows.getIds(), rows.getRowCount(), buffer);
        int end = rows.getRowCount() * rows.getDimension();
        for (int offset = 0; offset < end; offset += RUN_LENGTH) {
            packRun(rows.getValues(), offset, Math.min(RUN_LENGTH, end - offset), buffer);
        }
    }

    /** Appends the rows that one call of {@link #packRows} wrote to {@code destination}. */
    public void unpackRows(ByteBuffer buffer, RowBlock destination) {
        int firstRow = destination.reserveRows(Math.toIntExact(Buffers.getVarint(buffer)));
        unpackIds(buffer, destination.getIds(), firstRow, destination.getRowCount());
        int end = destination.getRowCount() * destination.getDimension();
        for (int offset = firstRow * destination.getDimension(); offset < end; offset += RUN_LENGTH) {
            unpackRun(buffer, destination.getValues(), offset, Math.min(RUN_LENGTH, end - offset));
        }
    }

    private static void packIds(long[] ids, int rowCount, ByteBuffer buffer) {
        long previousId = 0;
        for (int row = 0; row < rowCount; row++) {
            long difference = ids[row] - previousId;
            Buffers.putVarint(buffer, (difference << 1) ^ (difference >> (Long.SIZE - 1)));
            previousId = ids[row];
        }
    }

    private static void unpackIds(ByteBuffer buffer, long[] ids, int firstRow, int endRow) {
        long id = 0;
        for (int row = firstRow; row < endRow; row++) {
            long zigzag = Buffers.getVarint(buffer);
            id += (zigzag >>> 1) ^ -(zigzag & 1);
            ids[row] = id;
        }
    }

    private void packRun(float[] values, int offset, int length, ByteBuffer buffer) {
        int base = chooseBase(values, offset, Math.min(length, BASE_SAMPLE_LENGTH));
        int planeLength = length / PLANE_COUNT;
        int firstPatch = length - planeLength;
        int wordCount = firstPatch;
        if (PlanePacking.packPlanes(values, offset, planeLength, base, words, highBits)) {
            wordCount = addPatches(values, offset, planeLength, base, wordCount);
        }
        if (wordCount >= length) {
            buffer.putInt(RAW_RUN).asFloatBuffer().put(values, offset, length);
            buffer.position(buffer.position() + length * Float.BYTES);
            return;
        }

        for (int index = planeLength * PLANE_COUNT; index < length; index++) {
            words[index - planeLength] = PlanePacking.toWord(values[offset + index], base);
        }
        buffer.putInt(wordCount - firstPatch).putInt(base).asIntBuffer().put(words, 0, wordCount);
        buffer.position(buffer.position() + wordCount * Integer.BYTES);
    }

    private static int chooseBase(float[] values, int offset, int length) {
        int maxExponent = 0;
        for (int index = offset; index < offset + length; index++) {
            maxExponent = Math.max(maxExponent, PlanePacking.toWord(values[index], 0) >>> EXPONENT_SHIFT);
        }
        return Math.clamp(maxExponent - EXPONENTS_BELOW_SAMPLE_MAXIMUM, 0, MAX_BASE_EXPONENT) << EXPONENT_SHIFT;
    }

    private int addPatches(float[] values, int offset, int planeLength, int base, int wordCount) {
        int position = wordCount;
        for (int column = 0; column < planeLength; column++) {
            for (int index = column; highBits[column] != 0 && index < PLANE_COUNT * planeLength; index += planeLength) {
                int patch = PlanePacking.toWord(values[offset + index], base) >>> LOW_BITS;
                if (patch != 0) {
                    words[position++] = (index << HIGH_BITS) | patch;
                }
            }
        }
        return position;
    }

    private void unpackRun(ByteBuffer buffer, float[] values, int offset, int length) {
        int patchCount = buffer.getInt();
        if (patchCount == RAW_RUN) {
            buffer.asFloatBuffer().get(values, offset, length);
            buffer.position(buffer.position() + length * Float.BYTES);
            return;
        }
        int base = buffer.getInt();
        int planeLength = length / PLANE_COUNT;
        int firstPatch = length - planeLength;
        buffer.asIntBuffer().get(words, 0, firstPatch + patchCount);
        buffer.position(buffer.position() + (firstPatch + patchCount) * Integer.BYTES);
        PlanePacking.unpackPlanes(words, planeLength, base, values, offset);
        for (int index = planeLength * PLANE_COUNT; index < length; index++) {
            values[offset + index] = PlanePacking.toValue(words[index - planeLength], base);
        }
        for (int patch = firstPatch; patch < firstPatch + patchCount; patch++) {
            int index = offset + (words[patch] >>> HIGH_BITS);
            values[index] =
                    PlanePacking.toValue(PlanePacking.toWord(values[index], base) | (words[patch] << LOW_BITS), base);
        }
    }
}
