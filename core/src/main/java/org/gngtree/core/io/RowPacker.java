package org.gngtree.core.io;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.PlanePacking;

/**
 * A lossless encoding of row blocks for the network, at about 27 bits per value and about two bytes per id if the ids ascend.
 * Holds scratch space, so is not thread-safe.
 *
 * <p>{@link PlanePacking} keeps the low 28 bits of each value's word. The base is chosen so that the high four bits of nearly
 * all words are zero, and a patch restores each other word. {@link ExponentCoder} shortens the four bits of the exponent.
 *
 * <p>Layout: the row count and the zigzag difference of each id from the previous one, as LEB128 integers; then the values
 * in runs of at most 4,096. A run has int16 patch count, uint8 base exponent, the six planes, the up to seven remaining words,
 * an int32 per patch, which is the value's index times 16 plus the high bits, and a {@link BitStream} of exponents. A run that
 * would not shrink has a patch count of -1, followed by its float32 values.
 */
public final class RowPacker {
    private static final int RUN_LENGTH = 4096;
    private static final int PLANE_COUNT = PlanePacking.PLANE_COUNT;
    private static final int LOW_BITS = PlanePacking.LOW_BITS;
    private static final int HIGH_BITS = Integer.SIZE - LOW_BITS;
    private static final int EXPONENT_SHIFT = PlanePacking.EXPONENT_SHIFT;
    private static final short RAW_RUN = -1;

    private static final int WINDOW_SIZE = 1 << (LOW_BITS - EXPONENT_SHIFT);

    /** The base exponent and the size of the exponents. */
    private static final int PACKED_HEADER_SIZE = 3;

    /** The base gives this many of a block's first values the shortest codes. */
    private static final int BASE_SAMPLE_LENGTH = 192;

    /** Keeps an unpatched value from being a NaN, whose bits a float need not preserve. */
    private static final int MAX_BASE_EXPONENT = 239;

    /** Three rows of this dimension leave partial vectors and a partial plane. */
    private static final int WARM_UP_DIMENSION = 101;

    private static final int WARM_UP_ITERATION_COUNT = 20_000;

    /** The words of a run, followed by its patches. */
    private final int[] words = new int[2 * RUN_LENGTH];

    private final int[] exponents = new int[RUN_LENGTH / PLANE_COUNT];
    private final int[] exponentCounts = new int[1 << Byte.SIZE];
    private final BitStream exponentCodes = new BitStream();
    private final int[] highBits = new int[RUN_LENGTH / PLANE_COUNT];

    /** Packs short blocks until the JIT compiler has optimized the kernels; before that, they are far slower. */
    public static void warmUp() {
        RowPacker packer = new RowPacker();
        RowBlock rows = RowBlock.wrap(WARM_UP_DIMENSION, 0, new float[3 * WARM_UP_DIMENSION]);
        Arrays.fill(rows.getValues(), 1);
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

    /** Writes all {@code rows} to the little-endian {@code buffer}. */
    public void packRows(RowBlock rows, ByteBuffer buffer) {
        Buffers.putVarint(buffer, rows.getRowCount());
        packIds(rows.getIds(), rows.getRowCount(), buffer);
        int end = rows.getRowCount() * rows.getDimension();
        int base = chooseBase(rows.getValues(), Math.min(end, BASE_SAMPLE_LENGTH));
        for (int offset = 0; offset < end; offset += RUN_LENGTH) {
            packRun(rows.getValues(), offset, Math.min(RUN_LENGTH, end - offset), base, buffer);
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

    private void packRun(float[] values, int offset, int length, int base, ByteBuffer buffer) {
        int planeLength = length / PLANE_COUNT;
        int firstPatch = countWords(length);
        int wordCount = firstPatch;
        if (PlanePacking.packPlanes(values, offset, planeLength, base, words, exponents, highBits)) {
            wordCount = addPatches(values, offset, planeLength, base, wordCount);
        }
        encodeExponents(planeLength);
        if (PACKED_HEADER_SIZE + wordCount * Integer.BYTES + exponentCodes.getByteCount() >= length * Float.BYTES) {
            buffer.putShort(RAW_RUN).asFloatBuffer().put(values, offset, length);
            buffer.position(buffer.position() + length * Float.BYTES);
            return;
        }

        for (int index = planeLength * PLANE_COUNT; index < length; index++) {
            words[firstPatch - length + index] = PlanePacking.toWord(values[offset + index], base);
        }
        buffer.putShort((short) (wordCount - firstPatch))
                .put((byte) (base >>> EXPONENT_SHIFT))
                .asIntBuffer()
                .put(words, 0, wordCount);
        buffer.position(buffer.position() + wordCount * Integer.BYTES);
        exponentCodes.writeTo(buffer);
    }

    /** Returns the number of words of a run of {@code length} values, without its patches. */
    private static int countWords(int length) {
        return length / PLANE_COUNT * PlanePacking.MANTISSA_PLANE_COUNT + length % PLANE_COUNT;
    }

    private void encodeExponents(int planeLength) {
        int paddedLength = Math.ceilDiv(planeLength, ExponentCoder.GROUP_WORD_COUNT) * ExponentCoder.GROUP_WORD_COUNT;
        Arrays.fill(exponents, planeLength, paddedLength, ExponentCoder.PADDING_WORD);
        exponentCodes.startWriting(paddedLength * PLANE_COUNT * ExponentCoder.MAX_CODE_BITS);
        for (int offset = 0; offset < planeLength; offset += ExponentCoder.GROUP_WORD_COUNT) {
            ExponentCoder.encodeGroup(exponents, offset, exponentCodes);
        }
    }

    private int chooseBase(float[] values, int length) {
        Arrays.fill(exponentCounts, 0);
        int maxExponent = 0;
        for (int index = 0; index < length; index++) {
            int exponent = PlanePacking.toWord(values[index], 0) >>> EXPONENT_SHIFT;
            exponentCounts[exponent]++;
            maxExponent = Math.max(maxExponent, exponent);
        }
        int bestBase = 0;
        int bestSaving = -1;
        // The candidates put the largest exponent at one of the four top positions of the window.
        for (int position = WINDOW_SIZE - 4; position < WINDOW_SIZE; position++) {
            int base = Math.clamp(maxExponent - position, 0, MAX_BASE_EXPONENT);
            int saving = countSavedBits(base);
            if (saving > bestSaving) {
                bestSaving = saving;
                bestBase = base;
            }
        }
        return bestBase << EXPONENT_SHIFT;
    }

    /** Returns about how many bits fewer the sample takes with {@code baseExponent} than with a patch for every value. */
    private int countSavedBits(int baseExponent) {
        int bitCount = 0;
        for (int position = 0; position < WINDOW_SIZE; position++) {
            bitCount += exponentCounts[baseExponent + position] * (Integer.SIZE - ExponentCoder.getCodeBits(position));
        }
        return bitCount;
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
        int patchCount = buffer.getShort();
        if (patchCount == RAW_RUN) {
            buffer.asFloatBuffer().get(values, offset, length);
            buffer.position(buffer.position() + length * Float.BYTES);
            return;
        }
        int base = buffer.get() << EXPONENT_SHIFT;
        int planeLength = length / PLANE_COUNT;
        int firstPatch = countWords(length);
        buffer.asIntBuffer().get(words, 0, firstPatch + patchCount);
        buffer.position(buffer.position() + (firstPatch + patchCount) * Integer.BYTES);
        exponentCodes.startReading(buffer);
        for (int word = 0; word < planeLength; word += ExponentCoder.GROUP_WORD_COUNT) {
            ExponentCoder.decodeGroup(exponentCodes, exponents, word);
        }
        PlanePacking.unpackPlanes(words, exponents, planeLength, base, values, offset);
        for (int index = planeLength * PLANE_COUNT; index < length; index++) {
            values[offset + index] = PlanePacking.toValue(words[firstPatch - length + index], base);
        }
        for (int patch = firstPatch; patch < firstPatch + patchCount; patch++) {
            int index = offset + (words[patch] >>> HIGH_BITS);
            values[index] =
                    PlanePacking.toValue(PlanePacking.toWord(values[index], base) | (words[patch] << LOW_BITS), base);
        }
    }
}
