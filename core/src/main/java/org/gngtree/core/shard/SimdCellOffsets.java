package org.gngtree.core.shard;

import static org.gngtree.core.kernel.PreferredSpecies.DOUBLES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.HALF_FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;
import static org.gngtree.core.kernel.PreferredSpecies.LONGS;
import static org.gngtree.core.kernel.PreferredSpecies.loadDoubles;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.gngtree.core.filter.LeafCodes;

/** {@link RowFormat#describeCell} and the offsets of {@link CellOffsets} on the Vector API, with one axis per lane. */
final class SimdCellOffsets {

    /** The low mantissa bits of this double count in units. */
    private static final double INTEGER_BIAS = 0x1p52;

    private static final long INTEGER_BIAS_BITS = Double.doubleToRawLongBits(INTEGER_BIAS);
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private SimdCellOffsets() {}

    static int getVectorEnd(int dimension) {
        return FLOATS.loopBound(dimension);
    }

    static void computeCellEnds(
            float[] lower, float[] upper, long[] packedCodes, int rowCount, float[] lowerEnds, float[] upperEnds) {
        int vectorEnd = getVectorEnd(lower.length);
        for (int axis = 0; axis < vectorEnd; axis += DOUBLES.length()) {
            DoubleVector lowers = loadDoubles(lower, axis);
            DoubleVector uppers = loadDoubles(upper, axis);
            DoubleVector widths = uppers.sub(lowers);
            DoubleVector margins = widths.mul(RowFormat.CELL_MARGIN);
            DoubleVector cellWidths = widths.mul(1.0 / LeafCodes.CELL_COUNT);
            DoubleVector maxCodes = DoubleVector.broadcast(DOUBLES, (double) LeafCodes.CODE_MASK);
            LongVector packed = LongVector.fromArray(LONGS, packedCodes, axis);
            for (int row = 0; row < rowCount; row++) {
                DoubleVector codes = packed.and(LeafCodes.CODE_MASK)
                        .or(INTEGER_BIAS_BITS)
                        .reinterpretAsDoubles()
                        .sub(INTEGER_BIAS);
                packed = packed.lanewise(VectorOperators.LSHR, Byte.SIZE);
                DoubleVector firstEnds = lowers.sub(margins.sub(codes.mul(cellWidths)));
                DoubleVector lastEnds =
                        uppers.sub(maxCodes.sub(codes).mul(cellWidths).sub(margins));
                ((FloatVector) firstEnds.convertShape(VectorOperators.D2F, HALF_FLOATS, 0))
                        .intoArray(lowerEnds, row * vectorEnd + axis);
                ((FloatVector) lastEnds.convertShape(VectorOperators.D2F, HALF_FLOATS, 0))
                        .intoArray(upperEnds, row * vectorEnd + axis);
            }
        }
    }

    /** Returns the sum of the stored {@code bitCounts}. */
    static int describeCells(float[] lowerEnds, float[] upperEnds, int axisCount, int[] firstBits, int[] bitCounts) {
        IntVector sums = IntVector.zero(INTS);
        for (int axis = 0; axis < axisCount; axis += FLOATS.length()) {
            IntVector lowerBits = FloatVector.fromArray(FLOATS, lowerEnds, axis).reinterpretAsInts();
            IntVector upperBits = FloatVector.fromArray(FLOATS, upperEnds, axis).reinterpretAsInts();
            IntVector minBits = lowerBits.min(upperBits);
            // As in computePairs. A shared method would box its vectors wherever it is not inlined.
            IntVector zeroCounts = lowerBits
                    .max(upperBits)
                    .sub(minBits)
                    .or(lowerBits.lanewise(VectorOperators.XOR, upperBits).and(Integer.MIN_VALUE))
                    .lanewise(VectorOperators.LEADING_ZEROS_COUNT);
            IntVector counts = IntVector.broadcast(INTS, Integer.SIZE).sub(zeroCounts);
            minBits.intoArray(firstBits, axis);
            counts.intoArray(bitCounts, axis);
            sums = sums.add(counts);
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }

    static boolean computePairs(
            float[] values,
            int offset,
            float[] lowerEnds,
            float[] upperEnds,
            int endOffset,
            int axisCount,
            long[] pairBits,
            long[] pairBitCounts) {
        IntVector spareBitCounts = IntVector.zero(INTS);
        for (int axis = 0; axis < axisCount; axis += FLOATS.length()) {
            IntVector firstBits =
                    FloatVector.fromArray(FLOATS, lowerEnds, endOffset + axis).reinterpretAsInts();
            IntVector lastBits =
                    FloatVector.fromArray(FLOATS, upperEnds, endOffset + axis).reinterpretAsInts();
            IntVector minBits = firstBits.min(lastBits);
            // If the signs differ, the high bit is set in the exclusive-or, which gives the 32 bits of such a cell.
            IntVector zeroCounts = firstBits
                    .max(lastBits)
                    .sub(minBits)
                    .or(firstBits.lanewise(VectorOperators.XOR, lastBits).and(Integer.MIN_VALUE))
                    .lanewise(VectorOperators.LEADING_ZEROS_COUNT);
            IntVector offsets = FloatVector.fromArray(FLOATS, values, offset + axis)
                    .reinterpretAsInts()
                    .sub(minBits);
            spareBitCounts = spareBitCounts.or(
                    offsets.lanewise(VectorOperators.LEADING_ZEROS_COUNT).sub(zeroCounts));
            LongVector bitCounts =
                    IntVector.broadcast(INTS, Integer.SIZE).sub(zeroCounts).reinterpretAsLongs();
            LongVector evenBitCounts = bitCounts.and(LOW_HALF);
            LongVector pairs = offsets.reinterpretAsLongs();
            pairs.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.LSHL, evenBitCounts)
                    .or(pairs.and(LOW_HALF))
                    .intoArray(pairBits, axis >> 1);
            bitCounts
                    .lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .add(evenBitCounts)
                    .intoArray(pairBitCounts, axis >> 1);
        }
        return !spareBitCounts.lt(0).anyTrue();
    }
}
