package org.gngtree.cluster.build.workspace;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.gngtree.core.kernel.Hashes;

/**
 * Moves partitions from slow workers to their other replicas. Any replica computes the same results, so this affects only
 * the time of a build. See journal/version-layout.md.
 *
 * @param shareByWorker the fraction of its partitions that each slow worker keeps; other workers keep all
 */
public record PartitionShares(Map<String, Double> shareByWorker) {
    public static final PartitionShares UNCHANGED = new PartitionShares(Map.of());

    public double findShare(String worker) {
        return shareByWorker.getOrDefault(worker, 1.0);
    }

    /** Moves the workers that do not keep partition {@code partitionIndex} to the end of {@code replicas}. */
    void reorderReplicas(int partitionIndex, List<String> replicas) {
        double rank = (Hashes.combine(1, partitionIndex) >>> 11) * 0x1p-53;
        replicas.sort(Comparator.comparing(worker -> rank >= findShare(worker)));
    }
}
