package org.gngtree.cluster.query;

import java.util.BitSet;
import org.gngtree.core.search.Query;

/**
 * A query on some shards of one version.
 *
 * @param bound for a kNN query, rows with a greater squared distance are omitted
 * @param shards the shard indexes, which must not be modified
 */
record Probe(Query query, double bound, BitSet shards) {}
