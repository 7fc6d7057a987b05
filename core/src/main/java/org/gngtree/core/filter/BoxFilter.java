package org.gngtree.core.filter;

import java.util.Arrays;
import org.gngtree.core.tree.Hyperbox;

/**
 * The filter of box queries. It tests the axes on which the query leaves the fewest cells first and skips those that the
 * query covers, so it usually excludes a leaf after reading a small part of its codes.
 */
public final class BoxFilter implements LeafFilter {
    private final Hyperbox queryBox;
    private final int[] firstCodes;
    private final int[] lastCodes;

    /** For each count of remaining cells, a linked list of pairs of axes. */
    private final int[] firstPairs = new int[LeafCodes.CELL_COUNT];

    private final int[] nextPairs;

    public BoxFilter(Hyperbox queryBox) {
        this.queryBox = queryBox;
        nextPairs = new int[LeafCodes.getBytesPerRow(queryBox.lower().length)];
        firstCodes = new int[2 * nextPairs.length];
        lastCodes = new int[firstCodes.length];
        Arrays.fill(lastCodes, LeafCodes.CODE_MASK);
    }

    @Override
    public void filterLeaf(Region leaf, double limit, byte[] codes, int offset, int rowCount, long[] masks) {
        computeCodeRanges(leaf.box());
        Arrays.fill(firstPairs, -1);
        for (int pair = 0; pair < nextPairs.length; pair++) {
            int span = Math.min(
                    lastCodes[2 * pair] - firstCodes[2 * pair], lastCodes[2 * pair + 1] - firstCodes[2 * pair + 1]);
            nextPairs[pair] = firstPairs[span];
            firstPairs[span] = pair;
        }
        for (int span = 0; span < LeafCodes.CODE_MASK; span++) {
            for (int pair = firstPairs[span]; pair >= 0; pair = nextPairs[pair]) {
                if (!filterPair(pair, codes, offset, rowCount, masks)) {
                    return;
                }
            }
        }
    }

    @Override
    public CellDistance measureCell(byte[] codes, int offset, int stride) {
        return new CellDistance(0, 0);
    }

    private void computeCodeRanges(Hyperbox box) {
        for (int axis = 0; axis < box.lower().length; axis++) {
            double scale = LeafCodes.computeScale(box, axis);
            float lower = box.lower()[axis];
            float first = queryBox.lower()[axis];
            float last = queryBox.upper()[axis];
            firstCodes[axis] = first <= lower ? 0 : LeafCodes.computeCode(first, lower, scale);
            lastCodes[axis] =
                    last >= box.upper()[axis] ? LeafCodes.CODE_MASK : LeafCodes.computeCode(last, lower, scale);
        }
    }

    /** Returns whether any row remains. */
    private boolean filterPair(int pair, byte[] codes, int offset, int rowCount, long[] masks) {
        int firstCodePair = firstCodes[2 * pair] | (firstCodes[2 * pair + 1] << LeafCodes.CODE_BITS);
        int lastCodePair = lastCodes[2 * pair] | (lastCodes[2 * pair + 1] << LeafCodes.CODE_BITS);
        long remaining = 0;
        for (int row = 0; row < rowCount; row += LeafCodes.BLOCK_ROW_COUNT) {
            int block = row / LeafCodes.BLOCK_ROW_COUNT;
            if (masks[block] != 0) {
                int stride = Math.min(LeafCodes.BLOCK_ROW_COUNT, rowCount - row);
                masks[block] &= FilterKernels.SELECTED.matchCodeRanges(
                        codes, offset + row * nextPairs.length + pair * stride, firstCodePair, lastCodePair);
                remaining |= masks[block];
            }
        }
        return remaining != 0;
    }
}
