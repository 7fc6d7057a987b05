package org.gngtree.core.local;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;

/** Input blocks with an index of their rows by group. Thread-safe. */
record GroupedRows(List<Block> blocks) {
    int countRows(int group) {
        int rowCount = 0;
        for (Block block : blocks) {
            rowCount += block.groups().getStart(group + 1) - block.groups().getStart(group);
        }
        return rowCount;
    }

    /** Appends the rows of {@code group} to {@code destination} in id order, and returns {@code destination}. */
    RowBlock appendGroup(int group, RowBlock destination) {
        for (Block block : blocks) {
            int end = block.groups().getStart(group + 1);
            for (int start = block.groups().getStart(group); start < end; start += Kernels.PREFETCH_ROW_COUNT) {
                block.appendRows(start, Math.min(end, start + Kernels.PREFETCH_ROW_COUNT), destination);
            }
        }
        return destination;
    }

    /** One input block and the groups of its rows. */
    record Block(RowBlock rows, RowGroups groups) {
        private void appendRows(int start, int end, RowBlock destination) {
            int[] rowIndexes = groups.getRowIndexes();
            Kernels.prefetchRows(rows.getValues(), rows.getDimension(), rowIndexes, start, end);
            // The ids of a block are consecutive, and loading each would be another cache miss.
            long firstId = rows.getIds()[0];
            for (int index = start; index < end; index++) {
                destination.addRow(
                        firstId + rowIndexes[index], rows.getValues(), rowIndexes[index] * rows.getDimension());
            }
        }
    }
}
