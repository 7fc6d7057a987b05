package org.gngtree.core.gng;

import java.util.Arrays;

/**
 * Selects the tree nodes that {@link StableTrainer} trains; {@link BatchedTrainer} trains all others. A build records its variant, because
 * the tree depends on it. See journal/stable-training.md.
 */
public enum TrainingVariant {
    /** No node. Releases up to 0.4.0 built their versions this way, and a repair must reproduce them. */
    BATCHED(0, 0, Integer.MAX_VALUE, 0),
    /** Nodes from about 131,000 rows on, which have 512 rows in a sample of one row in 256. */
    STABLE(1, 8, 512, 1 << 24),
    /** Nodes from about 128 rows on. Its trees are worse; it lets tests reach every step of stable training with a few thousand rows. */
    STABLE_MINIATURE(2, 1, 64, 0);

    private final byte code;
    /** The sample has one row in 2 to the power of this value. */
    final int sampleShift;

    final int minSampleRowCount;
    /** Bounds the rows times the dimension that one node trains on. */
    final int maxSampleValueCount;

    TrainingVariant(int code, int sampleShift, int minSampleRowCount, int maxSampleValueCount) {
        this.code = (byte) code;
        this.sampleShift = sampleShift;
        this.minSampleRowCount = minSampleRowCount;
        this.maxSampleValueCount = maxSampleValueCount;
    }

    /** Returns the value that files store. */
    public byte getCode() {
        return code;
    }

    public static TrainingVariant fromCode(byte code) {
        return Arrays.stream(values())
                .filter(variant -> variant.code == code)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown training variant " + code));
    }
}
