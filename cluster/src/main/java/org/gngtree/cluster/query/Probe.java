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
record Probe(Query query, double bound, BitSet shards, int replicaIndex) {

    private static final int OVERHEAD_BYTES = 256;

    Probe(Query query, double bound, BitSet shards) {
        this(query, bound, shards, 0);
    }

    /** Returns an upper bound of the memory of {@code probes} in a message, or after they are decoded. */
    static long estimateBytes(List<Probe> probes) {
        return probes.isEmpty()
                ? 0
                : probes.size()
                        * (OVERHEAD_BYTES
                                + 2L * Float.BYTES * probes.getFirst().query.getDimension());
    }

    Probe withShards(BitSet newShards) {
        return new Probe(query, bound, newShards, replicaIndex);
    }

    Probe withReplicaIndex(int newReplicaIndex) {
        return new Probe(query, bound, shards, newReplicaIndex);
    }
}
