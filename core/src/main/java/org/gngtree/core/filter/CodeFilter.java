package org.gngtree.core.filter;

import java.util.stream.IntStream;
import org.gngtree.core.tree.Hyperbox;

/**
 * Excludes rows of one leaf from a query by their {@link LeafCodes}, and never excludes a matching row. Not thread-safe.
 *
 * <p>For a ball, a row's lower bound is the squared distance from the centre to the row's cell. Lengths are scaled per
 * leaf so that the squared radius becomes at most 254. The first stage sums 8-bit table entries with saturation; the
 * second recomputes the bound of the survivors in float32. Scaled lengths are below 2^25, so nothing overflows, and the
 * margins cover rounding and underflow.
 */
public final class CodeFilter {
    private static final double MAX_SCALED_LIMIT = FilterKernels.MAX_TABLE_ENTRY - 1;

    /** The scale is capped, so that the leaf's scaled radius is at most 2^20 times the square root of the limit above. */
    private static final double MIN_LIMIT_PER_SQUARED_RADIUS = 0x1p-40;

    /** Keeps the scale finite for a limit of zero on a leaf of identical rows. A nonzero distance is at least 2^-298. */
    private static final double MIN_LIMIT = 0x1p-400;

    /** A float32 sum of 2,048 squared gaps has a relative error below 2^-12. */
    private static final double RELATIVE_MARGIN = 0x1p-10;

    private static final double UNDERFLOW_MARGIN = 0x1p-20;

    /** Element {@code 16 * first + last} is the table of one axis with 0 for the codes in that range and 1 for the others. */
    private static final byte[][] RANGE_TABLES = IntStream.range(0, LeafCodes.CELL_COUNT * LeafCodes.CELL_COUNT)
            .mapToObj(range -> createRangeTable(range / LeafCodes.CELL_COUNT, range % LeafCodes.CELL_COUNT))
            .toArray(byte[][]::new);

    private final int pairCount;
    private final float[] positions;
    private final float[] cellWidths;
    private final byte[] table;
    private float scaledLimit;
    private boolean refinesSurvivors;

    public CodeFilter(int dimension) {
        pairCount = LeafCodes.getBytesPerRow(dimension);
        positions = new float[2 * pairCount + FilterKernels.ARRAY_PADDING];
        cellWidths = new float[positions.length];
        table = new byte[2 * pairCount * LeafCodes.CELL_COUNT + FilterKernels.ARRAY_PADDING];
    }

    /**
     * Prepares to keep the rows of {@code leaf} whose reference distance from {@code vector} is at most {@code limit}.
     * The limit must be finite, and not below {@link Region#computeLowerBound}.
     */
    public void prepareBall(Region leaf, float[] vector, double limit) {
        double minLimit = Math.max(MIN_LIMIT, leaf.radius() * leaf.radius() * MIN_LIMIT_PER_SQUARED_RADIUS);
        double squaredScale = MAX_SCALED_LIMIT / Math.max(limit, minLimit);
        double scale = Math.sqrt(squaredScale);
        Hyperbox box = leaf.box();
        FilterKernels.SELECTED.scaleDifferences(vector, box.lower(), scale, positions);
        FilterKernels.SELECTED.scaleDifferences(box.upper(), box.lower(), scale / LeafCodes.CELL_COUNT, cellWidths);
        FilterKernels.SELECTED.fillDistanceTable(positions, cellWidths, 2 * pairCount, table);
        scaledLimit = (float) (limit * squaredScale * (1 + RELATIVE_MARGIN) + UNDERFLOW_MARGIN);
        refinesSurvivors = true;
    }

    /** Prepares to keep the rows of {@code leaf} that lie in {@code queryBox}, which must intersect the leaf's box. */
    public void prepareBox(Region leaf, Hyperbox queryBox) {
        Hyperbox box = leaf.box();
        for (int axis = 0; axis < box.lower().length; axis++) {
            double scale = LeafCodes.computeScale(box, axis);
            float origin = box.lower()[axis];
            int firstCode = LeafCodes.computeCode(Math.max(queryBox.lower()[axis], origin), origin, scale);
            int lastCode = LeafCodes.computeCode(Math.min(queryBox.upper()[axis], box.upper()[axis]), origin, scale);
            System.arraycopy(
                    RANGE_TABLES[firstCode * LeafCodes.CELL_COUNT + lastCode],
                    0,
                    table,
                    axis * LeafCodes.CELL_COUNT,
                    LeafCodes.CELL_COUNT);
        }
        scaledLimit = 0;
        refinesSurvivors = false;
    }

    /**
     * Returns the subset of {@code rowMask} that may match, for the block of {@code rowCount} rows at {@code
     * codes[offset]}. The array must come from {@link LeafCodes#allocateCodes}.
     */
    public long filterBlock(byte[] codes, int offset, int rowCount, long rowMask) {
        long survivors = rowMask
                & FilterKernels.SELECTED.scanBlock(codes, offset, rowCount, pairCount, table, (int) scaledLimit);
        for (long remaining = refinesSurvivors ? survivors : 0; remaining != 0; remaining &= remaining - 1) {
            if (computeCellDistance(codes, offset + Long.numberOfTrailingZeros(remaining), rowCount) > scaledLimit) {
                survivors ^= Long.lowestOneBit(remaining);
            }
        }
        return survivors;
    }

    private static byte[] createRangeTable(int firstCode, int lastCode) {
        byte[] entries = new byte[LeafCodes.CELL_COUNT];
        for (int code = 0; code < entries.length; code++) {
            entries[code] = (byte) ((code < firstCode || code > lastCode) ? 1 : 0);
        }
        return entries;
    }

    private float computeCellDistance(byte[] codes, int offset, int stride) {
        float sum = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            int codePair = Byte.toUnsignedInt(codes[offset + pair * stride]);
            float lowGap = ScalarFilterKernels.computeCellGap(
                    positions[2 * pair], cellWidths[2 * pair], codePair & LeafCodes.CODE_MASK);
            float highGap = ScalarFilterKernels.computeCellGap(
                    positions[2 * pair + 1], cellWidths[2 * pair + 1], codePair >>> LeafCodes.CODE_BITS);
            sum += lowGap * lowGap + highGap * highGap;
        }
        return sum;
    }
}
