package org.gngtree.cluster.query;

/**
 * Candidates for which a worker has no row file. They are not among its hits, and the caller of the search must measure them.
 *
 * @param queryIndex the index of the shard query in the request
 * @param lowerBounds at most the squared distance of each row
 */
public record DeferredRows(int queryIndex, long[] ids, double[] lowerBounds) {
    public DeferredRows withQueryIndex(int newQueryIndex) {
        return new DeferredRows(newQueryIndex, ids, lowerBounds);
    }
}
