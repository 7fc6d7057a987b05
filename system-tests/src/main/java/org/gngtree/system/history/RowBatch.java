package org.gngtree.system.history;

import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;

/** A range of the {@code skewed} rows of one seed. A history stores this description instead of the values. */
public record RowBatch(long seed, long firstRow, long rowCount) {
    public static final String DISTRIBUTION = "skewed";

    public RowGenerator createGenerator(int dimension) {
        return RowGenerator.create(Distribution.parse(DISTRIBUTION), seed, firstRow + rowCount, dimension, false);
    }
}
