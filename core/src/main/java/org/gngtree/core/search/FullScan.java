package org.gngtree.core.search;

import java.util.function.IntPredicate;
import org.gngtree.core.data.RowBlock;

/** The reference answer: evaluates a query on every row, without an index. Not thread-safe. */
public final class FullScan {
    private final Query query;
    private final HitCollector collector;

    public FullScan(Query query) {
        this.query = query;
        this.collector = new HitCollector(query);
    }

    /** Scans rows, which may come in any order. */
    public void addRows(RowBlock rows) {
        addRows(rows, _ -> true);
    }

    /** Scans those of {@code rows} whose index in the block {@code isSelected} accepts. */
    public void addRows(RowBlock rows, IntPredicate isSelected) {
        query.checkDimension(rows.getDimension());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (isSelected.test(row)) {
                collector.offerHit(rows.getIds()[row], query.measureRow(rows.getValues(), row * rows.getDimension()));
            }
        }
    }

    /** Returns the answer over the rows added so far. */
    public Hits getHits() {
        return collector.toHits();
    }
}
