package org.gngtree.core.filter;

import java.util.Arrays;
import org.gngtree.core.tree.Hyperbox;

/**
 * The filter of box queries. If a few pairs of axes should exclude all rows of a leaf, it tests the most selective pairs
 * first and stops when no row remains. Otherwise it reads the codes in storage order, which the processor prefetches.
 */
public final class BoxFilter implements LeafFilter {
    /** The pairs tested together. Their loads overlap, but all are read even if the first excludes every row. */
    private static final int GROUP_PAIR_COUNT = 4;

    /** The expected share of a leaf's rows below each cell boundary, for a Gaussian that spans six deviations. */
    private static final double[] CUMULATIVE_SHARES = {
        0, 0.004, 0.012, 0.03, 0.067, 0.13, 0.227, 0.354, 0.5, 0.646, 0.773, 0.87, 0.933, 0.97, 0.988, 0.996, 1
    };

    private static final int SELECTIVITY_COUNT = 32;

    /** Below this sum over all axes, most of the codes would be read anyway. See journal/search-speed.md for other values. */
    private static final int MIN_RANKED_SELECTIVITY = 160;

    /** For {@code 16 * firstCode + lastCode}, -8 times the logarithm of the share of rows in those cells, rounded up. */
    private static final int[] SELECTIVITIES = computeSelectivities();

    private final Hyperbox queryBox;
    private final long[] firstCodes;
    private final long[] lastCodes;

    /** For each selectivity, a linked list of pairs of axes. */
    private final int[] firstPairs = new int[SELECTIVITY_COUNT];

    private final int[] nextPairs;
    private final int[] selectivities;

    /** See {@link FilterKernels#matchCodeRanges}. */
    private final int[] ranges;

    public BoxFilter(Hyperbox queryBox) {
        this.queryBox = queryBox;
        nextPairs = new int[LeafCodes.getBytesPerRow(queryBox.lower().length)];
        ranges = new int[nextPairs.length];
        selectivities = new int[nextPairs.length];
        firstCodes = new long[2 * nextPairs.length];
        lastCodes = new long[firstCodes.length];
        Arrays.fill(lastCodes, LeafCodes.CODE_MASK);
    }

    private static int[] computeSelectivities() {
        int[] selectivities = new int[LeafCodes.CELL_COUNT * LeafCodes.CELL_COUNT];
        for (int first = 0; first < LeafCodes.CELL_COUNT; first++) {
            for (int last = first; last < LeafCodes.CELL_COUNT; last++) {
                selectivities[first * LeafCodes.CELL_COUNT + last] =
                        (int) Math.ceil(-8 * Math.log(CUMULATIVE_SHARES[last + 1] - CUMULATIVE_SHARES[first]));
            }
        }
        return selectivities;
    }

    @Override
    public void filterLeaf(Region leaf, double limit, byte[] codes, int offset, int rowCount, long[] masks) {
        EncodingKernels.SELECTED.computePointCodes(queryBox.lower(), leaf.box(), firstCodes);
        EncodingKernels.SELECTED.computePointCodes(queryBox.upper(), leaf.box(), lastCodes);
        int selectivitySum = 0;
        for (int pair = 0; pair < ranges.length; pair++) {
            selectivities[pair] = getSelectivity(leaf.box(), 2 * pair) + getSelectivity(leaf.box(), 2 * pair + 1);
            selectivitySum += selectivities[pair];
        }
        boolean isRanked = selectivitySum >= MIN_RANKED_SELECTIVITY;
        int rangeCount = isRanked ? rankRanges() : listRanges();
        int groupSize = isRanked ? GROUP_PAIR_COUNT : rangeCount;
        long remaining = -1;
        for (int start = 0; start < rangeCount && remaining != 0; start += groupSize) {
            int end = Math.min(rangeCount, start + groupSize);
            remaining = 0;
            for (int row = 0; row < rowCount; row += LeafCodes.BLOCK_ROW_COUNT) {
                int block = row / LeafCodes.BLOCK_ROW_COUNT;
                if (masks[block] != 0) {
                    masks[block] &= FilterKernels.SELECTED.matchCodeRanges(
                            codes,
                            offset + row * ranges.length,
                            LeafCodes.getStride(row, rowCount),
                            ranges,
                            start,
                            end);
                    remaining |= masks[block];
                }
            }
        }
    }

    @Override
    public CellDistance measureCell(byte[] codes, int offset, int stride) {
        return new CellDistance(0, 0);
    }

    /** Fills {@link #ranges}, most selective first, and returns how many exclude a cell. */
    private int rankRanges() {
        int usedSelectivities = 0;
        Arrays.fill(firstPairs, -1);
        for (int pair = 0; pair < ranges.length; pair++) {
            int selectivity = Math.min(SELECTIVITY_COUNT - 1, selectivities[pair]);
            nextPairs[pair] = firstPairs[selectivity];
            firstPairs[selectivity] = pair;
            usedSelectivities |= 1 << selectivity;
        }
        int rangeCount = 0;
        for (int remaining = usedSelectivities & ~1; remaining != 0; remaining ^= Integer.highestOneBit(remaining)) {
            for (int pair = firstPairs[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(remaining)];
                    pair >= 0;
                    pair = nextPairs[pair]) {
                ranges[rangeCount++] = packRange(pair);
            }
        }
        return rangeCount;
    }

    /** Fills {@link #ranges} in storage order, and returns their count. */
    private int listRanges() {
        for (int pair = 0; pair < ranges.length; pair++) {
            ranges[pair] = packRange(pair);
        }
        return ranges.length;
    }

    private int packRange(int pair) {
        int firstCodePair = packCodePair(firstCodes, pair);
        return firstCodePair | ((packCodePair(lastCodes, pair) - firstCodePair) << Byte.SIZE) | (pair << Short.SIZE);
    }

    /** On an axis of zero width, every row is in the first cell. */
    private int getSelectivity(Hyperbox box, int axis) {
        return (lastCodes[axis] == 0 && box.lower()[axis] == box.upper()[axis])
                ? 0
                : SELECTIVITIES[(int) (firstCodes[axis] * LeafCodes.CELL_COUNT + lastCodes[axis])];
    }

    private static int packCodePair(long[] codes, int pair) {
        return (int) (codes[2 * pair] | (codes[2 * pair + 1] << LeafCodes.CODE_BITS));
    }
}
