package org.gngtree.cluster.query.cache;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.speed.NodeSpeeds;

/** Determines which of this worker's shards queries will reach, and thus what is worth its memory. Thread-safe. */
public final class ShardRoles {
    /** The rank of a file that no query reaches on this worker. */
    static final int NO_RANK = -1;

    private final NodeContext node;
    private final Set<String> builtNames = ConcurrentHashMap.newKeySet();

    public ShardRoles(NodeContext node) {
        this.node = node;
    }

    /** Records that this worker is building shard {@code name}, and will therefore be its first replica. */
    void markBuiltShard(String name) {
        builtNames.add(name);
    }

    /** Drops the marks of the builds that have ended. */
    void removeObsoleteMarks() {
        Catalog catalog = node.getCatalog();
        builtNames.removeIf(name -> !catalog.isOwnerActive(BlobNames.getOwnerId(name)));
    }

    /** Returns whether shard {@code name} belongs to a latest version or to a running build. */
    boolean isCurrent(String name) {
        Catalog catalog = node.getCatalog();
        return findLatestVersion(catalog, name).isPresent() || catalog.isOwnerActive(BlobNames.getOwnerId(name));
    }

    /**
     * Returns whether file {@code name} is published while its build still waits for the nodes to switch. Optional loads wait for the
     * end of that, because they would saturate the disk and the core of a worker that the leader is waiting for.
     */
    boolean isActivating(String name) {
        Catalog catalog = node.getCatalog();
        return catalog.isOwnerActive(BlobNames.getOwnerId(name))
                && findLatestVersion(catalog, name).isPresent();
    }

    boolean isPublished(String name) {
        return node.getCatalog().blobs().containsKey(name);
    }

    /** Returns whether this worker is the first healthy replica of shard {@code name} of a latest or upcoming version. */
    boolean isPreferred(String name) {
        return getReplicaRank(name) == 0;
    }

    /** Returns whether this worker answers the queries of a latest version for shard {@code name}. */
    boolean isServing(String name) {
        return isPublished(name) && isPreferred(name);
    }

    /** Like {@link #isServing}, but false on the substitute of a starting worker, which will have returned before the file pays. */
    boolean needsCellFile(String name) {
        Blob blob = node.getCatalog().blobs().get(name);
        return blob != null
                && isPreferred(name)
                && blob.replicas().stream()
                        .takeWhile(worker -> !worker.equals(node.getName()))
                        .noneMatch(node.catalogClient().getSpeeds()::isStarting);
    }

    /** Returns whether another replica answers the queries for shard {@code name}, so that only hedges and failovers reach this worker. */
    public boolean isStandby(String name) {
        Blob blob = node.getCatalog().blobs().get(name);
        return blob != null && blob.replicas().indexOf(node.getName()) > 0 && getReplicaRank(blob) > 0;
    }

    /** Returns how many replicas of shard {@code name} a query of the latest version tries before this worker, or {@link #NO_RANK}. */
    int getReplicaRank(String name) {
        Catalog catalog = node.getCatalog();
        Blob blob = catalog.blobs().get(name);
        if (blob == null) {
            return builtNames.contains(name) ? 0 : NO_RANK;
        }
        return findLatestVersion(catalog, name).isPresent() ? getReplicaRank(blob) : NO_RANK;
    }

    /**
     * Returns the index of this worker among the replicas of {@code blob} in the order of their health, or {@link #NO_RANK}. Only the
     * leader's view counts, because one failed call of this worker moves no other node's queries. A starting worker prepares for the
     * queries that it will get.
     */
    int getReplicaRank(Blob blob) {
        CatalogClient catalogClient = node.catalogClient();
        NodeSpeeds speeds = catalogClient.getSpeeds();
        return blob.replicas().stream()
                .sorted(Comparator.comparing(catalogClient::hasHeartbeatTimedOut)
                        .thenComparing(worker -> speeds.isStarting(worker) && !worker.equals(node.getName()))
                        .thenComparing(worker -> speeds.isShed(worker, blob.name())))
                .toList()
                .indexOf(node.getName());
    }

    /**
     * Returns whether shard {@code name} belongs to a latest version whose plan gives this replica a row file. A substitute for down replicas
     * needs one too, but not during a build, which it would slow down, and which usually replaces the version.
     */
    boolean needsRowFile(String name) {
        Catalog catalog = node.getCatalog();
        Blob blob = catalog.blobs().get(name);
        boolean maySubstitute = catalog.findProgressingBuild().isEmpty();
        return blob != null
                && blob.replicas().stream()
                        .dropWhile(
                                worker -> maySubstitute && node.catalogClient().hasHeartbeatTimedOut(worker))
                        .limit(1)
                        .anyMatch(node.getName()::equals)
                && findLatestVersion(catalog, name)
                        .filter(version -> usesRowFiles(catalog, version))
                        .isPresent();
    }

    boolean isFirstReplica(String name) {
        Blob blob = node.getCatalog().blobs().get(name);
        return blob != null && blob.replicas().indexOf(node.getName()) == 0;
    }

    static boolean usesRowFiles(Catalog catalog, Version version) {
        return catalog.requireBuild(version.buildId()).specification().plan().rowFiles() != ExecutionPlan.RowFiles.NONE;
    }

    static Stream<Version> streamLatestVersions(Catalog catalog) {
        return catalog.datasets().values().stream().flatMap(dataset -> dataset.findLatestVersion().stream());
    }

    /** Returns the latest version that file {@code name} belongs to. */
    private static Optional<Version> findLatestVersion(Catalog catalog, String name) {
        long buildId = BlobNames.getOwnerId(name);
        return Optional.ofNullable(catalog.builds().get(buildId))
                .map(build -> catalog.datasets().get(build.specification().dataset()))
                .flatMap(Dataset::findLatestVersion)
                .filter(version -> version.buildId() == buildId);
    }
}
