package org.gngtree.formats.generator;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The synthetic distributions that {@link RowGenerator} draws from. */
public enum Distribution {
    /** 1,001 randomly rotated Gaussians: one holds 40% of the rows, and the others have Zipf weights. */
    SKEWED,
    /** The Gaussians of {@link #SKEWED} with equal weights. */
    BALANCED,
    /** Unit vectors near a curved manifold of dimension about 16, in overlapping clusters. */
    MANIFOLD,
    /** Exact copies of the 1,001 centres of {@link #SKEWED}, with its weights. */
    DUPLICATES,
    /** Independent coordinates, uniform in [-1, 1). */
    UNIFORM;

    /** Returns the distribution with this name, in any letter case. */
    public static Distribution parse(String name) {
        for (Distribution distribution : values()) {
            if (distribution.name().equalsIgnoreCase(name)) {
                return distribution;
            }
        }
        String names = Arrays.stream(values()).map(Distribution::getName).collect(Collectors.joining(", "));
        throw new IllegalArgumentException("distribution must be one of " + names + ", got '" + name + "'");
    }

    /** Returns the name that the API and the command line use. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
