package org.gngtree.cli.query;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.local.LocalIndex;

/** Reads the labels and attributes of hits, as {@link LocalIndex#readValues} does. It may omit nulls. */
@FunctionalInterface
public interface ValueReader {
    /** The reader of rows without labels and attributes. */
    ValueReader NONE = (_, _, _) -> {};

    void readValues(long[] sortedIds, List<ColumnSelector> columns, LocalIndex.ValueConsumer consumer)
            throws IOException;
}
