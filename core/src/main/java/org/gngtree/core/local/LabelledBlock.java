package org.gngtree.core.local;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Level;

/** Rows with consecutive ids, and the upper tree node that each has reached. Used by one thread at a time. */
final class LabelledBlock {
    private final RowBlock rows;
    private final int[] labels;
    private int appliedLevelCount;

    LabelledBlock(RowBlock rows) {
        this.rows = rows;
        this.labels = new int[rows.getRowCount()];
    }

    RowBlock getRows() {
        return rows;
    }

    /** Returns each row's label after {@code levels}, which must extend the levels of any earlier call. */
    int[] advanceLabels(List<Level> levels) {
        for (; appliedLevelCount < levels.size(); appliedLevelCount++) {
            levels.get(appliedLevelCount).advanceLabels(rows, labels);
        }
        return labels;
    }
}
