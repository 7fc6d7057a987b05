package org.gngtree.benchmarks.load;

/** The origin of a query's probe. Only {@link #REPEATED} probes can occur more than once in a run. */
public enum ProbeKind {
    /** A probe of the fixed set with Zipf frequencies, or a calibrated range query that is being reused. */
    REPEATED,
    /** A new draw from the distribution of the rows. */
    ORDINARY,
    /** A new draw at twice the deviation, which has no near neighbour. */
    DISTANT,
    /** One of the related probes that a client sends at once. */
    BURST
}
