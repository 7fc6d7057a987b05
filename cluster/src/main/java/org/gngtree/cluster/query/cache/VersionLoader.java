package org.gngtree.cluster.query.cache;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ManifestCache;
import org.jspecify.annotations.Nullable;

/** The two steps that bring a version into service on all reachable nodes: loading its files, and switching to it. */
public final class VersionLoader {
    private static final RpcMethod<LoadRequest, LoadReply> LOAD = RpcMethod.define(
            "version.load", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, LoadRequest.class, LoadReply.class);
    private static final RpcMethod<PrepareRequest, LoadReply> PREPARE = RpcMethod.define(
            "version.prepare",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            PrepareRequest.class,
            LoadReply.class);
    private static final RpcMethod<Long, Long> ACTIVATE = RpcMethod.define(
            "version.activate", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(15), Long.class, Long.class);
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(15), 4, Duration.ofMinutes(5));

    /** For the nodes that confirm only their index files. They are too few to have a median. */
    private static final HedgePolicy LATE_NODE_POLICY =
            new HedgePolicy(STRAGGLER_POLICY.minDelay(), 1, STRAGGLER_POLICY.minDelay());

    /**
     * A worker confirms its durable files after this long, even while it still preloads them. A straggler's files would be copied to other
     * workers, which have no row files.
     */
    private static final Duration MAX_LOAD_DURATION =
            STRAGGLER_POLICY.minDelay().minusSeconds(3);

    /** The commit does not wait for the manifest of one in this many nodes. Such a node delays only the queries that clients send to it. */
    private static final int NODES_PER_LATE_MANIFEST = 20;

    /** Short, because each activation takes this long while a machine is switched off. */
    private static final Duration DOWN_NODE_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext node;
    private final BlobStore store;
    private final ManifestCache manifests;
    private final ShardCache shards;
    private final ShardRoles roles;
    private volatile Runnable memoryReleaser = () -> {};

    public VersionLoader(
            NodeContext node, BlobStore store, ManifestCache manifests, ShardCache shards, ShardRoles roles) {
        this.node = node;
        this.store = store;
        this.manifests = manifests;
        this.shards = shards;
        this.roles = roles;
        node.rpc().registerHandler(LOAD, this::loadLocalFiles);
        node.rpc().registerHandler(PREPARE, request -> {
            manifests.prefetchParts(request.manifestParts());
            return new LoadReply(confirmShards(request.shards()));
        });
        node.rpc().registerHandler(ACTIVATE, revision -> {
            long appliedRevision = node.catalogClient().awaitRevision(revision).revision();
            node.catalogClient().flushAppliedRevision();
            return appliedRevision;
        });
    }

    /** Returns whether every node knows the parts of manifests. */
    public boolean canPrefetchManifest() {
        return node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    /** Has all nodes start to fetch the {@code parts} of a manifest. */
    public void prefetchManifest(List<Blob> parts) {
        List<String> names = listLiveNodes();
        callNodes(STRAGGLER_POLICY, names, names.size(), PREPARE, _ -> new PrepareRequest(parts, List.of()));
    }

    /**
     * Loads each index on its first healthy replica, and the manifest on nearly all nodes, from {@code parts} if there are any. Returns the files that
     * each node confirms.
     */
    public Map<String, Set<String>> loadVersion(Blob manifest, List<Blob> parts, List<Blob> shardBlobs) {
        Map<String, List<Blob>> shardsByNode = groupByReplica(shardBlobs);
        // A slow worker without a replica has nothing to confirm, and loads the manifest after the commit.
        List<String> names = listLiveNodes().stream()
                .filter(name -> !node.catalogClient().isSlow(name) || shardsByNode.containsKey(name))
                .toList();
        boolean hasLevel2 = canPrefetchManifest();
        int sufficientCount = names.size() - (hasLevel2 ? names.size() / NODES_PER_LATE_MANIFEST : 0);
        SortedMap<String, LoadReply> replies = callNodes(
                STRAGGLER_POLICY,
                names,
                sufficientCount,
                LOAD,
                name -> new LoadRequest(
                        manifest, shardsByNode.getOrDefault(name, List.of()), hasLevel2 ? parts : null));
        if (replies.size() >= sufficientCount) {
            List<String> lateNames = names.stream()
                    .filter(name -> !replies.containsKey(name) && shardsByNode.containsKey(name))
                    .toList();
            replies.putAll(callNodes(
                    LATE_NODE_POLICY,
                    lateNames,
                    lateNames.size(),
                    PREPARE,
                    name -> new PrepareRequest(List.of(), shardsByNode.getOrDefault(name, List.of()))));
        }
        Map<String, Set<String>> confirmedNames = new TreeMap<>();
        replies.forEach((name, reply) -> confirmedNames.put(name, reply.names()));
        return confirmedNames;
    }

    private static Map<String, List<Blob>> groupByReplica(List<Blob> blobs) {
        Map<String, List<Blob>> blobsByNode = new HashMap<>();
        for (Blob blob : blobs) {
            blob.replicas()
                    .forEach(worker -> blobsByNode
                            .computeIfAbsent(worker, _ -> new ArrayList<>())
                            .add(blob));
        }
        return blobsByNode;
    }

    /** Sets the action that frees this worker's unreserved build memory, for a version that does not fit beside it at the commit. */
    public void setMemoryReleaser(Runnable action) {
        memoryReleaser = action;
    }

    /** Has this worker prepare shard {@code name}, which it is building, to answer queries from the switch on. */
    public void markBuiltShard(String name) {
        roles.markBuiltShard(name);
    }

    /** Loads the stored shard {@code name}, which {@link #markBuiltShard} has marked, if it fits. */
    public void preloadShard(String name) {
        shards.preloadShardDuringBuild(name);
    }

    /**
     * Waits until the reachable nodes know {@code revision}. A node that counts as down is called too, because one with an
     * unusable disk sends no heartbeats but answers queries.
     */
    public void activateRevision(long revision) {
        List<String> liveNames = listLiveNodes();
        Map<String, Member> downMembers = new TreeMap<>(node.getCatalog().members());
        liveNames.forEach(downMembers::remove);
        // These calls bypass Peers, where a failure would keep a node suspected after its restart.
        List<CompletableFuture<Boolean>> downNodeWaits = downMembers.values().stream()
                .map(member ->
                        node.tasks().forkTask(() -> node.rpc().callNode(member.descriptor(), ACTIVATE, revision)))
                .map(call -> node.tasks().forkTask(() -> node.tasks().awaitDone(call, DOWN_NODE_TIMEOUT)))
                .toList();
        callNodes(STRAGGLER_POLICY, liveNames, liveNames.size(), ACTIVATE, name -> revision);
        downNodeWaits.forEach(CompletableFuture::join);
    }

    /** Opens the files of the latest versions in advance, for example after a restart. */
    public void preloadLatestVersions() {
        if (node.catalogClient().isSynchronized()) {
            roles.removeObsoleteMarks();
            shards.maintainShards();
        }
        Catalog catalog = node.getCatalog();
        for (Dataset dataset : catalog.datasets().values()) {
            dataset.findLatestVersion()
                    .ifPresent(version -> Tasks.tryAction(
                            "Loading a manifest", () -> manifests.preloadManifest(catalog, version.buildId())));
        }
    }

    private List<String> listLiveNodes() {
        return node.getCatalog().members().keySet().stream()
                .filter(name -> !node.catalogClient().hasHeartbeatTimedOut(name))
                .toList();
    }

    private <Q, R> SortedMap<String, R> callNodes(
            HedgePolicy policy,
            List<String> names,
            int sufficientCount,
            RpcMethod<Q, R> method,
            Function<String, Q> requestFunction) {
        return Broadcast.callEach(
                node.scheduler(),
                policy,
                names,
                sufficientCount,
                name -> node.peers().callNode(name, method, requestFunction.apply(name)));
    }

    private LoadReply loadLocalFiles(LoadRequest request) {
        Blob manifest = request.manifest();
        List<Blob> parts = Objects.requireNonNullElse(request.manifestParts(), List.of());
        CompletableFuture<Set<String>> confirmation = node.tasks().forkTask(() -> confirmShards(request.shards()));
        boolean isLoaded = Tasks.tryAction("Loading " + manifest.name(), () -> manifests.loadManifest(manifest, parts));
        Set<String> names = new TreeSet<>(Tasks.joinUnwrapped(confirmation));
        if (isLoaded && store.hasBlob(manifest)) {
            names.add(manifest.name());
        }
        return new LoadReply(names);
    }

    /** Loads those of {@code blobs} that this worker will answer for, and returns the names of all that it holds. */
    private Set<String> confirmShards(List<Blob> blobs) {
        if (blobs.isEmpty()) {
            return Set.of();
        }
        CompletableFuture<Boolean> preload = node.tasks().forkTask(() -> preloadShards(blobs));
        if (node.tasks().awaitDone(preload, MAX_LOAD_DURATION)) {
            Tasks.joinUnwrapped(preload);
        }
        // The other replicas were checksummed on receipt. A load that fails marks its file as damaged.
        return blobs.stream().filter(store::hasBlob).map(Blob::name).collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean preloadShards(List<Blob> blobs) {
        node.tasks().mapParallel(blobs, node.getTaskSlotCount(), this::preloadIfPreferred);
        // A running load counts with an upper estimate of its size, so an index that was skipped may fit now.
        blobs.forEach(this::preloadIfPreferred);
        return true;
    }

    private boolean preloadIfPreferred(Blob shard) {
        boolean isPreferred = store.hasBlob(shard) && roles.getReplicaRank(shard) == 0;
        if (isPreferred) {
            roles.markBuiltShard(shard.name());
            if (!shards.preloadShardDuringBuild(shard.name())) {
                memoryReleaser.run();
                shards.preloadShard(shard.name());
            }
        }
        return isPreferred;
    }

    private record PrepareRequest(List<Blob> manifestParts, List<Blob> shards) {}

    /** {@code manifestParts} is null below {@link FeatureLevels#LEVEL_2}. */
    private record LoadRequest(
            Blob manifest, List<Blob> shards, @Nullable List<Blob> manifestParts) {}

    private record LoadReply(Set<String> names) {}
}
