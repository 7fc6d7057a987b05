package org.gngtree.core.filter;

/** The filter kernels without the Vector API. {@link SimdFilterKernels} uses the static methods for its loop tails. */
final class ScalarFilterKernels implements FilterKernels {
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
    private static float computeCellGap(float position, float cellWidth, int code) {
        float gap = Math.abs(position - cellWidth * (code + 0.5f)) - cellWidth * CELL_HALF_WIDTH;
        return (gap + Math.abs(gap)) * 0.5f; // Equals max(gap, 0), without the cost of its NaN and signed zero rules.
    }

    @Override
    public void measureCell(float[] positions, float[] cellWidths, int[] rowCodes, int axisCount, float[] distances) {
        float gapSum = 0;
        float centreSum = 0;
        for (int axis = 0; axis < axisCount; axis++) {
            float gap = computeCellGap(positions[axis], cellWidths[axis], rowCodes[axis]);
            float difference = positions[axis] - cellWidths[axis] * (rowCodes[axis] + 0.5f);
            gapSum += gap * gap;
            centreSum += difference * difference;
        }
        distances[0] = gapSum;
        distances[1] = centreSum;
    }

    @Override
    public void scanBlocks(
            byte[] codes, int offset, int rowCount, int pairCount, byte[] table, int threshold, long[] masks) {
        for (int row = 0; row < rowCount; row += LeafCodes.BLOCK_ROW_COUNT) {
            int block = row / LeafCodes.BLOCK_ROW_COUNT;
            if (masks[block] != 0) {
                masks[block] &= scanBlock(
                        codes,
                        offset + row * pairCount,
                        LeafCodes.getStride(row, rowCount),
                        pairCount,
                        table,
                        threshold);
            }
        }
    }

    private static long scanBlock(byte[] codes, int offset, int rowCount, int pairCount, byte[] table, int threshold) {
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

    @Override
    public long matchCodeRanges(byte[] codes, int offset, int stride, int[] ranges, int start, int end) {
        long mask = 0;
        for (int row = 0; row < stride; row++) {
            boolean matches = true;
            for (int index = start; index < end; index++) {
                int range = ranges[index];
                int spans = Byte.toUnsignedInt((byte) (range >>> Byte.SIZE));
                int steps = Byte.toUnsignedInt((byte) (codes[offset + (range >>> Short.SIZE) * stride + row] - range));
                matches &= steps <= spans && (steps & LeafCodes.CODE_MASK) <= (spans & LeafCodes.CODE_MASK);
            }
            mask |= (matches ? 1L : 0L) << row;
        }
        return mask;
    }

    @Override
    public void measureProjectedBoxes(float[] point, float[] bounds, float[] boxDistances, float[] centreDistances) {
        for (int box = 0; box < boxDistances.length; box++) {
            int offset = box * ProjectedCodes.BOUNDS_PER_LEAF;
            float boxSum = 0;
            float centreSum = 0;
            for (int direction = 0; direction < point.length; direction++) {
                float below = bounds[offset + direction] - point[direction];
                float above = point[direction] - bounds[offset + point.length + direction];
                float gap = Math.max(0, Math.max(below, above));
                boxSum += gap * gap;
                centreSum += (below - above) * (below - above);
            }
            boxDistances[box] = boxSum;
            centreDistances[box] = centreSum;
        }
    }
}
