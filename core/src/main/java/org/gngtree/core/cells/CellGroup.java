package org.gngtree.core.cells;

import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.BlockLayout;

/** The location of one group of a {@link CellFile}. */
record CellGroup(ByteSource source, int firstRow, int endRow, CellGrid grid, BlockLayout firstColumn, boolean isExact) {
    BlockLayout getColumn(int axis) {
        long position = firstColumn.position() + axis * (firstColumn.getEndPosition() - firstColumn.position());
        return new BlockLayout(position, firstColumn.recordSize(), firstColumn.recordCount(), firstColumn.salt());
    }

    /** Returns the column that bounds, for each row, the difference between its stored cells and the true ones. */
    BlockLayout getErrorColumn() {
        return getColumn(grid.origins().length);
    }
}
