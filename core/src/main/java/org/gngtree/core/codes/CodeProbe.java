package org.gngtree.core.codes;

import org.jspecify.annotations.Nullable;

/**
 * A query vector or box. It keeps its tables while consecutive segments have the same codebook, so it is not thread-safe. The caller must not
 * modify the arrays that it passed.
 */
public final class CodeProbe {
    /** For a vector, both corners are that vector. */
    final float[] lower;

    final float[] upper;
    final boolean isBox;
    final BlockFilter blockFilter = new BlockFilter();
    private @Nullable TableFilter filter;

    private CodeProbe(float[] lower, float[] upper, boolean isBox) {
        this.lower = lower;
        this.upper = upper;
        this.isBox = isBox;
    }

    public static CodeProbe createForVector(float[] vector) {
        return new CodeProbe(vector, vector, false);
    }

    /** Both corners are inclusive. */
    public static CodeProbe createForBox(float[] lower, float[] upper) {
        return new CodeProbe(lower, upper, true);
    }

    /** Returns the filter for the codes of {@code codebook}, which invalidates the previous one. */
    TableFilter selectCodebook(Codebook codebook) {
        if (filter == null || !filter.codebook.equals(codebook)) {
            codebook.basis.checkDimension(lower.length);
            float[] normalized = codebook.normalization.normalizeVector(lower);
            filter = isBox
                    ? TableFilter.createForBox(
                            codebook, normalized, codebook.normalization.normalizeVector(upper), filter)
                    : TableFilter.createForBall(codebook, normalized, filter);
        }
        return filter;
    }
}
