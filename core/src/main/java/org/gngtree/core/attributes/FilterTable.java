package org.gngtree.core.attributes;

import java.io.IOException;
import java.util.BitSet;

/** Rows on which a {@link RowFilter} can be evaluated. A column that the table lacks is null. */
public interface FilterTable {
    int countRows();

    /** Returns a new set with the indexes of the rows that pass {@code condition}. */
    BitSet selectRows(Condition condition) throws IOException;
}
