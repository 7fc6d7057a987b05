package org.gngtree.core.search;

import org.gngtree.core.data.RowBlock;

/** The reference answer: evaluates a query on every row, without an index or a filter. Not thread-safe. */
public final class FullScan {
    private final Query query;
    private final HitCollector collector;

    public FullScan(Query query) {
        this.query = query;
        this.collector = new HitCollector(query);
    }

    /** Scans rows, which may come in any order. */
    public void addRows(RowBlock rows) {
        query.checkDimension(rows.getDimension());
        for (int row = 0; row < rows.getRowCount(); row++) {
            collector.offerHit(rows.getIds()[row], query.measureRow(rows.getValues(), row * rows.getDimension()));
        }
    }

    /** Returns the answer over the rows added so far. */
    public Hits getHits() {
        return collector.toHits();
    }
}
