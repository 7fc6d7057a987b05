package org.gngtree.core.filter;

import java.util.List;
import org.gngtree.core.tree.Hyperbox;

/**
 * Hyperboxes as cells of a {@link BoxGrid}, in one array: for each axis, a column of lower cells and a column of upper cells. A query
 * tests 64 boxes at a time with sequential reads, instead of several cache misses for each. Immutable.
 */
public final class BoxColumns {
    private final int boxCount;

    /** Padded, so that 64 cells can be read at every box. */
    private final byte[] cells;

    public BoxColumns(BoxGrid grid, List<Hyperbox> boxes) {
        boxCount = boxes.size();
        int dimension = boxes.isEmpty() ? 0 : boxes.getFirst().lower().length;
        cells = new byte[2 * dimension * boxCount + Long.SIZE];
        for (int index = 0; index < boxCount; index++) {
            Hyperbox box = boxes.get(index);
            for (int axis = 0; axis < dimension; axis++) {
                cells[2 * axis * boxCount + index] = grid.findCell(axis, box.lower()[axis]);
                cells[(2 * axis + 1) * boxCount + index] = grid.findCell(axis, box.upper()[axis]);
            }
        }
    }

    /** Returns those of the mask {@code boxes}, counted from {@code firstBox}, that may intersect {@code query}. */
    public long selectIntersecting(QueryCells query, int firstBox, long boxes) {
        return RegionKernels.SELECTED.selectBoxes(cells, firstBox + boxCount, firstBox, 2 * boxCount, query, boxes);
    }

    /** Returns those that may be contained in {@code query}. */
    public long selectContained(QueryCells query, int firstBox, long boxes) {
        return RegionKernels.SELECTED.selectBoxes(cells, firstBox, firstBox + boxCount, 2 * boxCount, query, boxes);
    }

    public long getMemoryBytes() {
        return cells.length;
    }
}
