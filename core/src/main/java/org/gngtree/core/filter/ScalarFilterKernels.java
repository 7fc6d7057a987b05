package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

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
    public void addRows(float[] values, int rowCount, double[] sums) {
        addRowsFrom(0, values, rowCount, sums);
    }

    static void addRowsFrom(int firstAxis, float[] values, int rowCount, double[] sums) {
        for (int axis = firstAxis; axis < sums.length; axis++) {
            double sum = sums[axis];
            for (int row = 0; row < rowCount; row++) {
                sum += values[row * sums.length + axis];
            }
            sums[axis] = sum;
        }
    }

    @Override
    public void estimateRowDistances(float[] vector, float[] values, float[] distances) {
        for (int row = 0; row < distances.length; row++) {
            distances[row] = sumSquaresFrom(0, vector, values, row * vector.length);
        }
    }

    static float sumSquaresFrom(int firstAxis, float[] vector, float[] values, int offset) {
        float sum = 0;
        for (int axis = firstAxis; axis < vector.length; axis++) {
            float difference = vector[axis] - values[offset + axis];
            sum += difference * difference;
        }
        return sum;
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
    public void computePointCodes(float[] point, Hyperbox box, long[] codes) {
        computePointCodesFrom(0, point, box, codes);
    }

    static void computePointCodesFrom(int firstAxis, float[] point, Hyperbox box, long[] codes) {
        for (int axis = firstAxis; axis < point.length; axis++) {
            float value = Math.min(Math.max(point[axis], box.lower()[axis]), box.upper()[axis]);
            codes[axis] = LeafCodes.computeCode(value, box.lower()[axis], LeafCodes.computeScale(box, axis));
        }
    }

    @Override
    public void subtractOrigin(float[] values, int offset, float[] origin, float[] differences) {
        subtractOriginFrom(0, values, offset, origin, differences);
    }

    static void subtractOriginFrom(int firstAxis, float[] values, int offset, float[] origin, float[] differences) {
        for (int axis = firstAxis; axis < origin.length; axis++) {
            differences[axis] = values[offset + axis] - origin[axis];
        }
    }

    @Override
    public void projectVector(float[] vector, float[] basis, float[] projected, int offset) {
        int count = Projection.DIRECTION_COUNT;
        for (int direction = 0; direction < count; direction++) {
            float sum0 = 0;
            float sum1 = 0;
            float sum2 = 0;
            float sum3 = 0;
            for (int axis = 0; axis < vector.length; axis += PARTIAL_SUM_COUNT) {
                int index = axis * count + direction;
                sum0 += basis[index] * vector[axis];
                sum1 += basis[index + count] * vector[axis + 1];
                sum2 += basis[index + 2 * count] * vector[axis + 2];
                sum3 += basis[index + 3 * count] * vector[axis + 3];
            }
            projected[offset + direction] = (sum0 + sum1) + (sum2 + sum3);
        }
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
