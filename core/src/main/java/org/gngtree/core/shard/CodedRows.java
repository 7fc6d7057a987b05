package org.gngtree.core.shard;

import org.gngtree.core.codes.CodeSegment;
import org.jspecify.annotations.Nullable;

/** Codes of ascending rows of one segment. A code index counts these rows. */
public interface CodedRows {
    /** Returns null if there is no such row. The other methods need one. */
    @Nullable
    CodeSegment getCodes();

    /** Returns the number of these rows below the shard's row index {@code row}. */
    int countCodesBefore(int row);

    /** Returns the row index of the shard that has the code {@code codeIndex}. */
    int findRow(int codeIndex);

    /** Returns the number of these rows from {@code start} to {@code end}, exclusive. */
    default int countCodes(int start, int end) {
        return Math.max(0, countCodesBefore(end) - countCodesBefore(start));
    }
}
