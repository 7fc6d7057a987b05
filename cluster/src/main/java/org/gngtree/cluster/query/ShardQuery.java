package org.gngtree.cluster.query;

import java.util.BitSet;
import java.util.List;
import org.gngtree.core.search.Query;

/**
 * A query on some shards of one version.
 *
 * @param bound for a kNN query, rows with a greater squared distance are omitted
 * @param shards the shard indexes, which must not be modified
 * @param replicaIndex which replica of each shard is preferred, modulo the number of replicas
 */
public record ShardQuery(Query query, double bound, BitSet shards, int replicaIndex) {

    private static final int OVERHEAD_BYTES = 256;

    public ShardQuery(Query query, double bound, BitSet shards) {
        this(query, bound, shards, 0);
    }

    /** Returns an upper bound of the memory of {@code shardQueries} in a message, or after they are decoded. */
    public static long estimateBytes(List<ShardQuery> shardQueries) {
        return shardQueries.isEmpty()
                ? 0
                : estimateBytes(
                        shardQueries.size(), shardQueries.getFirst().query.getDimension());
    }

    public static long estimateBytes(int queryCount, int dimension) {
        return queryCount * (OVERHEAD_BYTES + 2L * Float.BYTES * dimension);
    }

    public ShardQuery withShards(BitSet newShards) {
        return new ShardQuery(query, bound, newShards, replicaIndex);
    }

    public ShardQuery withReplicaIndex(int newReplicaIndex) {
        return new ShardQuery(query, bound, shards, newReplicaIndex);
    }
}
