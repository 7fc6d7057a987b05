package org.gngtree.cluster.tail;

import java.util.BitSet;
import java.util.List;

/** The live rows that {@code run} contributes to a segment from {@code firstId} on, as their positions, which must not be modified. */
record SelectedRows(TailRun run, long firstId, BitSet rows) {
    static int countRows(List<SelectedRows> parts) {
        return parts.stream().mapToInt(part -> part.rows.cardinality()).sum();
    }
}
