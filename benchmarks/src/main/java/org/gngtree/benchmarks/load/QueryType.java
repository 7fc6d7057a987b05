package org.gngtree.benchmarks.load;

/** The query types of the load. */
public enum QueryType {
    KNN,
    RADIUS,
    BOX
}
