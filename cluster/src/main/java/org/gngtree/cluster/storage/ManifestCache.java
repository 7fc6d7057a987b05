package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.Manifest;

/**
 * The manifests that this node has loaded. Every node needs them to route queries, so they spread along a binary tree
 * over the members rather than from their three replicas, and every node keeps a copy on disk.
 */
public final class ManifestCache {
    private static final RpcMethod<Blob, Boolean> LOAD = RpcMethod.define(
            "manifest.load", RpcMethod.Purpose.REPLICATION, Duration.ofSeconds(15), Blob.class, Boolean.class);

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final Memoizer<Long, LoadedManifest> manifests = new Memoizer<>();

    public ManifestCache(NodeContext node, BlobStore store, BlobTransfer transfer) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        node.rpc().registerHandler(LOAD, blob -> {
            loadManifest(blob);
            return true;
        });
    }

    /** Returns the manifest of a version that {@code catalog} retains. */
    public LoadedManifest getManifest(Catalog catalog, long buildId) {
        return loadManifest(catalog.requireBlob(BlobNames.getManifestName(buildId)));
    }

    /** Returns the manifest stored as {@code blob}, which need not be published yet. */
    public LoadedManifest loadManifest(Blob blob) {
        return manifests.getValue(BlobNames.getOwnerId(blob.name()), () -> {
            byte[] bytes = transfer.loadBytes(store.hasBlob(blob) ? withAllSources(blob, List.of()) : withParent(blob));
            if (!store.hasBlob(blob)) {
                Tasks.tryAction("Storing " + blob.name(), () -> store.storeBytes(blob.name(), bytes));
            }
            return node.scheduler().runWork(Scheduler.WorkClass.QUERY, () -> {
                Manifest manifest = Manifest.fromBytes(bytes);
                return new LoadedManifest(manifest, new ShardRouter(manifest));
            });
        });
    }

    /** Drops the manifests of builds that are neither retained nor running. */
    public void evictManifests(Catalog catalog) {
        manifests.removeKeys(buildId ->
                !catalog.isOwnerActive(buildId) && !catalog.blobs().containsKey(BlobNames.getManifestName(buildId)));
    }

    /** Returns {@code blob} with every member as a possible source, after {@code preferred} and its replicas. */
    Blob withAllSources(Blob blob, List<String> preferred) {
        return blob.withReplicas(Stream.of(
                        preferred, blob.replicas(), node.getCatalog().members().keySet())
                .flatMap(Collection::stream)
                .distinct()
                .toList());
    }

    /** A parent always precedes its child in descending name order, so differing views cannot form a cycle. */
    private Blob withParent(Blob blob) {
        List<String> members = node.getCatalog().members().reversed().keySet().stream()
                .filter(name -> !node.peers().isSuspected(name))
                .toList();
        int index = members.indexOf(node.getName());
        if (index <= 0) {
            return withAllSources(blob, List.of());
        }
        String parent = members.get((index - 1) / 2);
        Tasks.tryAction(
                "Loading " + blob.name() + " on " + parent, () -> node.peers().callNode(parent, LOAD, blob));
        return withAllSources(blob, List.of(parent));
    }

    /** A manifest with its router. */
    public record LoadedManifest(Manifest manifest, ShardRouter router) {}
}
