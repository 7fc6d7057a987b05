package org.gngtree.core.codes;

/** A query vector or box, for the segments of one basis. Immutable; the caller must not modify the arrays that it passed. */
public final class CodeProbe {
    final CodeBasis basis;
    /** For a vector, both corners are that vector. */
    final float[] lower;

    final float[] upper;
    final boolean isBox;

    private CodeProbe(CodeBasis basis, float[] lower, float[] upper, boolean isBox) {
        basis.checkDimension(lower.length);
        basis.checkDimension(upper.length);
        this.basis = basis;
        this.lower = lower;
        this.upper = upper;
        this.isBox = isBox;
    }

    public static CodeProbe createForVector(CodeBasis basis, float[] vector) {
        return new CodeProbe(basis, vector, vector, false);
    }

    /** Both corners are inclusive. */
    public static CodeProbe createForBox(CodeBasis basis, float[] lower, float[] upper) {
        return new CodeProbe(basis, lower, upper, true);
    }
}
