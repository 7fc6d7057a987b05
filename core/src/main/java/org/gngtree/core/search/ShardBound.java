package org.gngtree.core.search;

/**
 * A shard that a query may need.
 *
 * @param lowerBound at most the squared distance of every row in the shard; 0 for a box query. A kNN query needs the shard
 *     unless this is strictly greater than its bound.
 */
public record ShardBound(int shard, double lowerBound) {}
