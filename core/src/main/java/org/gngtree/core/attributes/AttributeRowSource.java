package org.gngtree.core.attributes;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowSource;

/** Rows whose payloads have their labels and attributes, as {@link PayloadEncoder} writes them. */
public interface AttributeRowSource extends RowSource {
    /** Returns the columns of the payloads of {@code source}, which are none unless it is of this type. */
    static List<ColumnSelector> listColumns(RowSource source) {
        return source instanceof AttributeRowSource rows ? rows.listColumns() : List.of();
    }

    /** Likewise for {@link #estimateColumnBytesPerRow()}. */
    static long estimateColumnBytesPerRow(RowSource source) throws IOException {
        return source instanceof AttributeRowSource rows ? rows.estimateColumnBytesPerRow() : 0;
    }

    List<ColumnSelector> listColumns();

    /** Returns the approximate size of a row's values, as {@link AttributeColumn#countBytes} counts them. */
    long estimateColumnBytesPerRow() throws IOException;
}
