package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.source.Partition;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.shuffle.WorkerShares;

/** What a build reads, and its parameters. Every node derives an equivalent value from the catalog. */
public record BuildInput(
        TreeParameters parameters,
        int dimension,
        long rowCount,
        long subtreeRowLimit,
        ExecutionPlan plan,
        List<Partition> partitions,
        BuildColumns columns) {
    static BuildInput fromCatalog(Catalog catalog, long buildId) {
        Build build = catalog.requireBuild(buildId);
        Build.Specification specification = build.specification();
        return new BuildInput(
                build.resolveTreeParameters(),
                catalog.requireDataset(specification.dataset()).dimension(),
                specification.rowCount(),
                build.subtreeRowLimit(),
                specification.plan(),
                Partition.sliceChunks(catalog.getInput(buildId), specification.partitionCount()),
                build.resolveIndexFormat().hasColumns() ? BuildColumns.fromCatalog(catalog, build) : BuildColumns.NONE);
    }

    /** See {@link WorkerShares#computeLoadLimit}. */
    public double computeLoadLimit(int workerCount) {
        return WorkerShares.computeLoadLimit((double) rowCount / subtreeRowLimit / Math.max(1, workerCount));
    }

    /** Returns the target size of the rows of a shard. */
    public long getShardBytes() {
        return subtreeRowLimit * dimension * Float.BYTES;
    }

    /** Returns an upper bound of the size of {@code count} rows and their payloads in the shuffle. */
    public long estimateShuffleBytes(long count) {
        return BuildSizing.estimateEncodedBytes(count, dimension) + columns.estimateEncodedBytes(count);
    }

    /** Returns the number of rows and ids in one bulk message. */
    public int countTransferRows(NodeContext node) {
        return (int) Math.ceilDiv(node.settings().transferBytes(), BuildSizing.estimateRowBytes(1, dimension));
    }

    public List<Integer> listPartitionIndexes() {
        return IntStream.range(0, partitions.size()).boxed().toList();
    }

    /** Returns the workers that can scan a partition. All nodes prefer the same one, which holds the cached state. */
    List<String> orderReplicas(Catalog catalog, int partitionIndex) {
        List<String> replicas = new ArrayList<>(partitions.get(partitionIndex).getReplicas(catalog));
        Collections.rotate(replicas, -partitions.get(partitionIndex).replicaOffset());
        if (Hashes.combine(0, partitionIndex) < 0 && !replicas.isEmpty()) {
            // Spreads the partitions of a failed worker over all its peers.
            Collections.reverse(replicas.subList(1, replicas.size()));
        }
        return replicas;
    }
}
