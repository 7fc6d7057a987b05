package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * How a query reaches the workers. Every plan gives the same answer. A null field selects the first constant of its
 * type. See journal/query-speed.md for the measurements.
 */
public record QueryPlan(@Nullable FanOut fanOut, @Nullable Seeds seeds) {
    public static final QueryPlan DEFAULT = new QueryPlan(null, null);

    /** Who calls the workers. */
    public enum FanOut {
        /** {@link #DIRECT} on up to 64 workers, and {@link #RELAY} on more. */
        AUTOMATIC,
        /** The receiving node, which then needs a connection to every worker and one call for each. */
        DIRECT,
        /** One relay per group of workers. It adds a hop, and reduces a node's calls to the square root of the workers. */
        RELAY
    }

    /** Where the kNN queries of a batch search for their first distance bound. */
    public enum Seeds {
        /** On the first replica of each shard, which has the rows in its page cache. */
        FIRST_REPLICA,
        /**
         * On all replicas if many queries start on one worker, which triples the processors and disks for them. It is
         * off because the other replicas must read the rows from disk; use it where all replicas fit into memory.
         */
        ALL_REPLICAS
    }
}
