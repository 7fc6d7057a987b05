package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;

/**
 * Rows in a box that is a few float32 values wide on every axis. A value is stored as its offset: the number of float32
 * values that separate it from the box's lower bound. Equal rows take no space.
 *
 * @param words the offsets axis by axis, each in the fewest bits that hold the axis' largest, from the low bits up; every
 *     axis starts a word, and no offset spans two
 */
record OffsetRows(Hyperbox box, int rowCount, long[] words) {
    /** Returns how many float32 values {@code second} is above {@code first}. Negative zero precedes zero. */
    static long countSteps(float first, float second) {
        return (long) flipNegative(Float.floatToRawIntBits(second)) - flipNegative(Float.floatToRawIntBits(first));
    }

    /** Converts between the bits of a float32 and an integer with the same order. It is its own inverse. */
    private static int flipNegative(int bits) {
        return bits ^ ((bits >> (Integer.SIZE - 1)) >>> 1);
    }

    private static int getMaxOffset(Hyperbox box, int axis) {
        return (int) countSteps(box.lower()[axis], box.upper()[axis]);
    }

    private static int getBitCount(Hyperbox box, int axis) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(getMaxOffset(box, axis));
    }

    static int computeWordCount(Hyperbox box, int rowCount) {
        int wordCount = 0;
        for (int axis = 0; axis < box.lower().length; axis++) {
            int bitCount = getBitCount(box, axis);
            wordCount += bitCount == 0 ? 0 : Math.ceilDiv(rowCount, Long.SIZE / bitCount);
        }
        return wordCount;
    }

    /** Encodes {@code rows}, which lie in {@code box} in the order of {@link #countSteps}. */
    static OffsetRows encodeRows(RowBlock rows, Hyperbox box) {
        int rowCount = rows.getRowCount();
        int dimension = rows.getDimension();
        long[] words = new long[computeWordCount(box, rowCount)];
        for (int axis = 0, index = 0; axis < dimension; axis++) {
            int bitCount = getBitCount(box, axis);
            for (int row = 0; bitCount > 0 && row < rowCount; index++) {
                long word = 0;
                for (int shift = 0; shift + bitCount <= Long.SIZE && row < rowCount; shift += bitCount, row++) {
                    word |= countSteps(box.lower()[axis], rows.getValues()[row * dimension + axis]) << shift;
                }
                words[index] = word;
            }
        }
        return new OffsetRows(box, rowCount, words);
    }

    /** Returns for each row the sum of the terms of its values, added in axis order. */
    double[] sumTerms(ExactRows.AxisTerm term) {
        double[] sums = new double[rowCount];
        double[] terms = {};
        for (int axis = 0, index = 0; axis < box.lower().length; axis++) {
            int bitCount = getBitCount(box, axis);
            terms = terms.length < 1 << bitCount ? new double[1 << bitCount] : terms;
            int lowerKey = flipNegative(Float.floatToRawIntBits(box.lower()[axis]));
            for (int offset = getMaxOffset(box, axis); offset >= 0; offset--) {
                terms[offset] = term.computeTerm(axis, Float.intBitsToFloat(flipNegative(lowerKey + offset)));
            }
            if (bitCount == 0) {
                addConstant(terms[0], sums);
            } else {
                index = addTerms(index, bitCount, terms, sums);
            }
        }
        return sums;
    }

    private static void addConstant(double term, double[] sums) {
        for (int row = 0; row < sums.length; row++) {
            sums[row] += term;
        }
    }

    /** Adds the terms of the axis that starts at {@code firstWord}, and returns the first word of the next axis. */
    private int addTerms(int firstWord, int bitCount, double[] terms, double[] sums) {
        int mask = (1 << bitCount) - 1;
        int rowsPerWord = Long.SIZE / bitCount;
        int index = firstWord;
        long word = 0;
        for (int row = 0, nextWordRow = 0; row < sums.length; row++, word >>>= bitCount) {
            if (row == nextWordRow) {
                word = words[index++];
                nextWordRow += rowsPerWord;
            }
            sums[row] += terms[(int) word & mask];
        }
        return index;
    }

    int getSerializedSize() {
        return 2 * box.lower().length * Float.BYTES + words.length * Long.BYTES;
    }

    /** Writes the float32 lower and upper bounds and the int64 words. */
    void writeTo(ByteBuffer buffer) {
        Buffers.putFloats(buffer, box.lower());
        Buffers.putFloats(buffer, box.upper());
        Arrays.stream(words).forEach(buffer::putLong);
    }

    static OffsetRows readFrom(ByteBuffer buffer, int dimension, int rowCount) {
        Hyperbox box = new Hyperbox(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension));
        long[] words = new long[computeWordCount(box, rowCount)];
        Arrays.setAll(words, _ -> buffer.getLong());
        return new OffsetRows(box, rowCount, words);
    }
}
