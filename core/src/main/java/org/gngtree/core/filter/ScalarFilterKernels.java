package org.gngtree.core.filter;

/** The filter kernels without the Vector API. {@link SimdFilterKernels} uses the static methods for its loop tails. */
final class ScalarFilterKernels implements FilterKernels {
    @Override
    public double estimateSquaredDistance(float[] vector, float[] values, int offset) {
        return ReferenceDistance.computeSquaredDistance(vector, values, offset);
    }

    @Override
    public double estimateSquaredBoxDistance(float[] vector, float[] lower, float[] upper) {
        return ReferenceDistance.computeSquaredBoxDistance(vector, lower, upper, 0);
    }

    @Override
    public void addRow(float[] values, int offset, double[] sums) {
        addRowFrom(0, values, offset, sums);
    }

    static void addRowFrom(int firstAxis, float[] values, int offset, double[] sums) {
        for (int axis = firstAxis; axis < sums.length; axis++) {
            sums[axis] += values[offset + axis];
        }
    }

    @Override
    public void packCodes(
            float[] values, int offset, int rowCount, double[] origins, double[] scales, long[] packedCodes) {
        packCodesFrom(0, values, offset, rowCount, origins, scales, packedCodes);
    }

    static void packCodesFrom(
            int firstAxis,
            float[] values,
            int offset,
            int rowCount,
            double[] origins,
            double[] scales,
            long[] packedCodes) {
        for (int axis = firstAxis; axis < origins.length; axis++) {
            long packed = 0;
            for (int row = 0; row < rowCount; row++) {
                long code = LeafCodes.computeCode(
                        values[offset + row * origins.length + axis], origins[axis], scales[axis]);
                packed |= code << (row * Byte.SIZE);
            }
            packedCodes[axis] = packed;
        }
    }

    @Override
    public void scaleDifferences(float[] minuends, float[] subtrahends, double scale, float[] differences) {
        scaleDifferencesFrom(0, minuends, subtrahends, scale, differences);
    }

    static void scaleDifferencesFrom(
            int firstAxis, float[] minuends, float[] subtrahends, double scale, float[] differences) {
        for (int axis = firstAxis; axis < minuends.length; axis++) {
            differences[axis] = (float) (((double) minuends[axis] - subtrahends[axis]) * scale);
        }
    }

    @Override
    public void fillDistanceTable(float[] positions, float[] cellWidths, int axisCount, byte[] table) {
        int biasBits = Float.floatToRawIntBits(FLOAT_ROUNDING_BIAS);
        for (int axis = 0; axis < axisCount; axis++) {
            for (int code = 0; code < LeafCodes.CELL_COUNT; code++) {
                float gap = computeCellGap(positions[axis], cellWidths[axis], code);
                int entry = Float.floatToRawIntBits(gap * gap - 0.5f + FLOAT_ROUNDING_BIAS) - biasBits;
                table[axis * LeafCodes.CELL_COUNT + code] = (byte) Math.min(entry, MAX_TABLE_ENTRY);
            }
        }
    }

    /** Returns the distance from {@code position}, relative to the start of cell 0, to the widened cell {@code code}. */
    static float computeCellGap(float position, float cellWidth, int code) {
        float gap = Math.abs(position - cellWidth * (code + 0.5f)) - cellWidth * CELL_HALF_WIDTH;
        return (gap + Math.abs(gap)) * 0.5f; // Equals max(gap, 0), without the cost of its NaN and signed zero rules.
    }

    @Override
    public long scanBlock(byte[] codes, int offset, int rowCount, int pairCount, byte[] table, int threshold) {
        long mask = 0;
        for (int row = 0; row < rowCount; row++) {
            int sum = 0;
            for (int pair = 0; pair < pairCount && sum <= threshold; pair++) {
                int codePair = Byte.toUnsignedInt(codes[offset + pair * rowCount + row]);
                int tableOffset = 2 * pair * LeafCodes.CELL_COUNT;
                sum += Byte.toUnsignedInt(table[tableOffset + (codePair & LeafCodes.CODE_MASK)])
                        + Byte.toUnsignedInt(
                                table[tableOffset + LeafCodes.CELL_COUNT + (codePair >>> LeafCodes.CODE_BITS)]);
            }
            mask |= (sum <= threshold ? 1L : 0L) << row;
        }
        return mask;
    }
}
