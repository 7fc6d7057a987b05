package org.gngtree.cluster.build;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.tree.UpperTree;

/** Commits the finished shards of one build as a version, once each file has loaded on enough replicas. */
final class VersionPublisher {
    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;
    private final long buildId;
    private final FinishedShards shards;

    VersionPublisher(BuildServices services, Leadership leadership, long buildId, FinishedShards shards) {
        this.services = services;
        this.node = services.node;
        this.leadership = leadership;
        this.buildId = buildId;
        this.shards = shards;
    }

    /** Publishes the version and returns true, or starts to restore the shards that lack replicas and returns false. */
    boolean tryPublishVersion(UpperTree tree, long inputChecksum) {
        Manifest manifest = createManifest(tree, inputChecksum);
        Blob manifestBlob = services.replicator.replicateLocalBlob(
                services.store.storeBytes(BlobNames.getManifestName(buildId), manifest.toBytes()));
        List<Blob> shardBlobs = shards.listBlobs();
        Confirmations confirmations = new Confirmations(services.versionLoader.loadVersion(manifestBlob, shardBlobs));
        Placement placement = services.replicator.getPlacement(node.getCatalog());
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
                buildId,
                manifest.getTreeDigest(),
                chooseManifestReplicas(manifestBlob, confirmations, placement),
                confirmedShards));
        return true;
    }

    private Manifest createManifest(UpperTree tree, long inputChecksum) {
        Build build = leadership.getCatalog().requireBuild(buildId);
        Manifest manifest = Manifest.create(tree, build.subtreeRowLimit(), shards.listSummaries());
        long inputRowCount = build.specification().rowCount();
        if (manifest.getRowCount() != inputRowCount || manifest.getRowChecksum() != inputChecksum) {
            throw new IllegalStateException(
                    "the shards have " + manifest.getRowCount() + " rows with checksum " + manifest.getRowChecksum()
                            + ", but the input has " + inputRowCount + " with checksum " + inputChecksum);
        }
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
