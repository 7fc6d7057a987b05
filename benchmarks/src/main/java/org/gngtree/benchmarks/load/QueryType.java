package org.gngtree.benchmarks.load;

import java.util.Locale;

/** The query types of the load. */
public enum QueryType {
    KNN,
    RADIUS,
    /** A box with the same width on every axis. */
    CUBE,
    /** A box that bounds a few axes and leaves the others open. */
    PARTIAL_BOX;

    /** Returns the name in reports. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
