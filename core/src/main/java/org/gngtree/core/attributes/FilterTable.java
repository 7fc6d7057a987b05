package org.gngtree.core.attributes;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;

/** Rows on which a {@link RowFilter} can be evaluated. A column that the table lacks is null. */
public interface FilterTable {
    /** Returns a table of {@code rowCount} rows with {@code columns}, by key. */
    static FilterTable fromColumns(Map<String, AttributeColumn> columns, int rowCount) {
        return new FilterTable() {
            @Override
            public int countRows() {
                return rowCount;
            }

            @Override
            public BitSet selectRows(Condition condition) {
                return condition.selectValues(columns.get(condition.getColumn().key()), rowCount);
            }
        };
    }

    int countRows();

    /** Returns a new set with the indexes of the rows that pass {@code condition}. */
    BitSet selectRows(Condition condition) throws IOException;
}
