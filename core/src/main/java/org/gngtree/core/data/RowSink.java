package org.gngtree.core.data;

import java.io.IOException;

/** Receives a sequence of rows in batches. */
@FunctionalInterface
public interface RowSink {
    /** Receives the next rows. It neither modifies {@code rows} nor keeps a reference to them. */
    void addRows(RowBlock rows) throws IOException;
}
