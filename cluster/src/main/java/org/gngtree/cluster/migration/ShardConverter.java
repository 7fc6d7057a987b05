package org.gngtree.cluster.migration;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gngtree.cluster.build.publish.ShardFiles;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.migration.ShardFileReader;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Subtree;

/** Converts a shard file of release 0.1.0 on a worker, which first fetches it unless it is a replica. Repeating a conversion writes the same bytes. */
public final class ShardConverter {
    private static final RpcMethod<Request, Blob> CONVERT = RpcMethod.define(
            "migration.convert", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Request.class, Blob.class);
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(5), 3, Duration.ofSeconds(30));

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final ManifestCache manifests;

    public ShardConverter(NodeContext node, BlobStore store, BlobTransfer transfer, ManifestCache manifests) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.manifests = manifests;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(CONVERT, this::convertShard);
    }

    /** Has {@code worker} convert a shard, and returns the index file that replaces it. */
    static Blob requestConversion(NodeContext node, String worker, Request request) {
        return node.peers().callNode(worker, CONVERT, request);
    }

    /**
     * The index file inherits the shard's replicas, with this worker first. A replica that is down fetches it later or is
     * replaced, as for any blob, so that its absence does not keep the version from answering.
     */
    private Blob convertShard(Request request) {
        Catalog catalog = node.catalogClient().awaitRevision(request.revision());
        Blob shard = catalog.requireBlob(request.shardName());
        if (!shard.replicas().contains(node.getName())) {
            transfer.fetchBlob(shard);
        }
        long buildId = BlobNames.getOwnerId(shard.name());
        Manifest manifest = manifests.getManifest(catalog, buildId).manifest();
        long taskBytes = BuildSizing.estimateSubtreeBytes(
                catalog.requireBuild(buildId).resolveTreeParameters(),
                manifest.getSummary(BlobNames.getIndex(shard.name())).getRowCount(),
                manifest.getUpperTree().getDimension());
        Blob index = TaskSlots.runInSlot(
                        node, MemoryPool.BUILD_TASKS, taskBytes, () -> writeFiles(catalog, shard.name(), manifest))
                .withReplicas(List.of(node.getName()));
        List<String> replicas = Stream.concat(Stream.of(node.getName()), shard.replicas().stream())
                .distinct()
                .toList();
        List<String> targets = replicas.stream()
                .skip(1)
                .filter(worker -> !node.catalogClient().hasHeartbeatTimedOut(worker))
                .toList();
        Broadcast.callEach(node.scheduler(), STRAGGLER_POLICY, targets, target -> transfer.requestFetch(target, index));
        return index.withReplicas(replicas);
    }

    private Blob writeFiles(Catalog catalog, String shardName, Manifest manifest) {
        BuildKey key = catalog.getBuildKey(BlobNames.getOwnerId(shardName));
        int shardIndex = BlobNames.getIndex(shardName);
        Build build = catalog.requireBuild(key.id());
        ShardSummary summary = manifest.getSummary(shardIndex);
        long expectedBytes = BuildSizing.estimateIndexBytes(
                build.resolveTreeParameters(),
                summary.getRowCount(),
                manifest.getUpperTree().getDimension());
        try (TemporaryFile file = store.createTemporaryFile(expectedBytes)) {
            List<Subtree> subtrees = store.streamBlob(
                    shardName,
                    Scheduler.WorkClass.BACKGROUND,
                    source -> ShardFileReader.readSubtrees(source, shardName, summary));
            String indexName = key.getIndexName(shardIndex);
            try (ShardFiles files = new ShardFiles(store, build, indexName)) {
                files.createCacheFiles(subtrees, expectedBytes, 0);
                files.writeFiles(file, subtrees, ColumnEncoder.NONE, UnaryOperator.identity(), node.memory());
                Blob index = file.commitAs(indexName);
                files.commitCacheFiles();
                return index;
            }
        }
    }

    /** Names a shard of the catalog at {@code revision}. */
    record Request(String shardName, long revision) {}
}
