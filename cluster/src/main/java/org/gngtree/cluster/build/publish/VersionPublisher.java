package org.gngtree.cluster.build.publish;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;

/** Commits the finished shards of one build as a version, once each file has loaded on enough replicas. */
public final class VersionPublisher {
    private final NodeContext node;

    private final BlobReplicator replicator;
    private final VersionLoader versionLoader;
    private final BuildRecorder recorder;
    private final Leadership leadership;
    private final BuildKey key;
    private final FinishedShards shards;

    public VersionPublisher(
            NodeContext node,
            BlobReplicator replicator,
            VersionLoader versionLoader,
            BuildRecorder recorder,
            Leadership leadership,
            BuildKey key,
            FinishedShards shards) {
        this.node = node;

        this.replicator = replicator;
        this.versionLoader = versionLoader;
        this.recorder = recorder;
        this.leadership = leadership;
        this.key = key;
        this.shards = shards;
    }

    /** Publishes the version and returns true, or starts to restore the shards that lack replicas and returns false. */
    public boolean tryPublishVersion(UpperTree tree, InputChecksum inputChecksum) {
        Manifest manifest = recorder.recordSpan(key.id(), "Create manifest", () -> createManifest(tree, inputChecksum));
        Blob manifestBlob = recorder.recordSpan(
                key.id(), "Store manifest", () -> replicator.replicateBytes(key.getManifestName(), manifest.toBytes()));
        List<Blob> shardBlobs = shards.listBlobs();
        Map<String, Set<String>> blobNamesByNode = new HashMap<>(recorder.recordSpan(
                key.id(), "Load version", () -> versionLoader.loadVersion(manifestBlob, shardBlobs)));
        Catalog catalog = leadership.getCatalog();
        // The operator may stop a draining worker at any time, because its blob count omits uncommitted index files.
        blobNamesByNode.keySet().retainAll(Set.copyOf(catalog.listAcceptingWorkers()));
        Confirmations confirmations = new Confirmations(blobNamesByNode);
        Placement placement = replicator.getPlacement(catalog);
        List<Blob> confirmedShards =
                shardBlobs.stream().map(confirmations::keepConfirmedReplicas).toList();
        List<Blob> deficientShards = confirmedShards.stream()
                .filter(blob -> !placement.isSufficient(blob.replicas()))
                .toList();
        if (!deficientShards.isEmpty()) {
            Set<String> failedNodes = new HashSet<>(node.getCatalog().members().keySet());
            failedNodes.removeAll(confirmations.blobNamesByNode().keySet());
            deficientShards.forEach(blob -> shards.startRestoration(blob, failedNodes));
            return false;
        }
        leadership.commitCommand(new BuildCommands.PublishVersion(
                key.id(),
                manifest.getTreeDigest(),
                chooseManifestReplicas(manifestBlob, confirmations, placement),
                confirmedShards));
        return true;
    }

    private Manifest createManifest(UpperTree tree, InputChecksum inputChecksum) {
        ShardPlan plan = ShardLayout.decodePlan(leadership.getCatalog(), key.id(), tree);
        Manifest manifest = Manifest.create(tree, plan, shards.listSummaries());
        inputChecksum
                .findMismatch(leadership.getCatalog().getInput(key.id()), manifest)
                .or(() -> inputChecksum.findAttributeMismatch(manifest))
                .ifPresent(mismatch -> {
                    throw new IllegalStateException(mismatch);
                });
        return manifest;
    }

    /** Every worker stores the manifest when it loads the version, so any of them can replace a failed replica. */
    private Blob chooseManifestReplicas(Blob manifestBlob, Confirmations confirmations, Placement placement) {
        List<String> holders = new ArrayList<>(
                confirmations.keepConfirmedReplicas(manifestBlob).replicas());
        for (String worker : node.peers().listAvailableWorkers()) {
            if (!placement.isSufficient(holders)
                    && !holders.contains(worker)
                    && confirmations.isConfirmed(worker, manifestBlob)) {
                holders.add(worker);
            }
        }
        if (!placement.isSufficient(holders)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "too few workers have loaded " + manifestBlob.name());
        }
        return manifestBlob.withReplicas(holders);
    }

    /** The files that each node has loaded. */
    private record Confirmations(Map<String, Set<String>> blobNamesByNode) {
        boolean isConfirmed(String worker, Blob blob) {
            return blobNamesByNode.getOrDefault(worker, Set.of()).contains(blob.name());
        }

        Blob keepConfirmedReplicas(Blob blob) {
            return blob.withReplicas(blob.replicas().stream()
                    .filter(worker -> isConfirmed(worker, blob))
                    .toList());
        }
    }
}
