package org.gngtree.cluster.config;

/**
 * A range of feature levels. A level fixes the catalog commands, the messages and the file formats that nodes may use, so
 * different releases can form one cluster at a level that all of them support. See journal/feature-levels.md.
 */
public record FeatureLevels(int min, int max) {
    /** The level of release 0.5.0, and of a catalog that an earlier release wrote. */
    public static final int INITIAL_LEVEL = 1;

    /** The level that release 0.6.0 adds. */
    public static final int LEVEL_2 = 2;

    public static final FeatureLevels INITIAL = new FeatureLevels(INITIAL_LEVEL, INITIAL_LEVEL);

    /** The levels of this program. */
    public static final FeatureLevels SUPPORTED = new FeatureLevels(INITIAL_LEVEL, LEVEL_2);

    public boolean containsLevel(int level) {
        return min <= level && level <= max;
    }

    public boolean overlapsRange(FeatureLevels other) {
        return min <= other.max && other.min <= max;
    }

    /** Drops the levels below {@code activeLevel}, to which a cluster never returns. */
    public FeatureLevels dropLevelsBelow(int activeLevel) {
        return new FeatureLevels(Math.clamp(activeLevel, min, max), max);
    }

    /** Returns why the node {@code name}, whose program has these levels, must end in a cluster with {@code activeLevel}. */
    public String describeRefusal(String name, int activeLevel) {
        return "%s supports %s, but the cluster has feature level %d; install a release that supports it"
                .formatted(name, describeRange(), activeLevel);
    }

    public String describeRange() {
        return min == max ? "feature level " + min : "feature levels " + min + " to " + max;
    }
}
