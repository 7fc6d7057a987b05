package org.gngtree.cluster.build.publish;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the finished shards of one build as a version, once each file has loaded on enough replicas. */
public final class VersionPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionPublisher.class);

    private final NodeContext node;
    private final BlobReplicator replicator;
    private final BlobTransfer transfer;
    private final VersionLoader versionLoader;
    private final BuildRecorder recorder;
    private final Leadership leadership;
    private final BuildKey key;
    private final FinishedShards shards;
    private @Nullable ManifestStream stream;

    public VersionPublisher(
            NodeContext node,
            BlobReplicator replicator,
            BlobTransfer transfer,
            VersionLoader versionLoader,
            BuildRecorder recorder,
            Leadership leadership,
            BuildKey key,
            FinishedShards shards) {
        this.node = node;
        this.replicator = replicator;
        this.transfer = transfer;
        this.versionLoader = versionLoader;
        this.recorder = recorder;
        this.leadership = leadership;
        this.key = key;
        this.shards = shards;
    }

    /** Starts to send the manifest to the nodes, unless that is already under way. Call it before any shard is added. */
    public void startManifest(UpperTree tree, ShardPlan plan) {
        if (stream == null) {
            ManifestStream started = new ManifestStream(node, transfer, versionLoader, key, tree, plan);
            shards.setListener((index, result) -> started.addSummary(index, result.summary(), shards.getCount()));
            stream = started;
        }
    }

    @Override
    public void close() {
        if (stream != null) {
            stream.close();
        }
    }

    /** Publishes the version and returns true, or starts to restore the shards that lack replicas and returns false. */
    public boolean tryPublishVersion(UpperTree tree, InputChecksum inputChecksum) {
        List<Blob> shardBlobs = shards.listBlobs();
        List<Blob> parts = Objects.requireNonNull(stream).finishParts();
        Manifest manifest = recorder.recordSpan(
                key.id(),
                "Create manifest",
                () -> node.scheduler()
                        .runWork(Scheduler.WorkClass.MANIFEST, () -> createManifest(tree, inputChecksum)));
        CompletableFuture<String> treeDigest =
                node.scheduler().startWork(Scheduler.WorkClass.MANIFEST, manifest::getTreeDigest);
        byte[] manifestBytes = node.scheduler().runWork(Scheduler.WorkClass.MANIFEST, manifest::toBytes);
        // The nodes that are still loading at the commit then read the leader's own copy.
        try (BlobTransfer.Offer offer = transfer.openOffer(key.getManifestName(), manifestBytes)) {
            Blob manifestBlob = offer.getBlob();
            Map<String, Set<String>> blobNamesByNode = recorder.recordSpan(
                    key.id(), "Load version", () -> versionLoader.loadVersion(manifestBlob, parts, shardBlobs));
            Blob replicatedManifest = chooseManifestReplicas(manifestBlob, blobNamesByNode)
                    .orElseGet(() -> replicator.replicateBytes(manifestBlob.name(), manifestBytes));
            return tryCommitVersion(Tasks.joinUnwrapped(treeDigest), replicatedManifest, shardBlobs, blobNamesByNode);
        }
    }

    private boolean tryCommitVersion(
            String treeDigest, Blob manifestBlob, List<Blob> shardBlobs, Map<String, Set<String>> blobNamesByNode) {
        Catalog catalog = leadership.getCatalog();
        Confirmations confirmations = Confirmations.create(catalog, blobNamesByNode);
        Placement placement = replicator.getPlacement(catalog);
        List<Blob> confirmedShards =
                shardBlobs.stream().map(confirmations::keepConfirmedReplicas).toList();
        List<Blob> deficientShards = confirmedShards.stream()
                .filter(blob -> !placement.isSufficient(blob.replicas()))
                .toList();
        if (!deficientShards.isEmpty()) {
            Set<String> failedNodes = new HashSet<>(node.getCatalog().members().keySet());
            failedNodes.removeAll(confirmations.blobNamesByNode().keySet());
            LOG.info(
                    "Build {} restores replicas of {} index files before its commit. Workers without a reply: {}",
                    key.id(),
                    deficientShards.size(),
                    catalog.listWorkers().stream().filter(failedNodes::contains).toList());
            deficientShards.forEach(blob -> shards.startRestoration(blob, failedNodes));
            return false;
        }
        recorder.recordSpan(
                key.id(),
                "Publish version",
                () -> leadership.commitCommand(
                        new BuildCommands.PublishVersion(key.id(), treeDigest, manifestBlob, confirmedShards)));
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

    /** Every worker stores the manifest when it loads the version, so its replicas need no transfer of their own, unless too few have succeeded. */
    private Optional<Blob> chooseManifestReplicas(Blob manifestBlob, Map<String, Set<String>> blobNamesByNode) {
        Catalog catalog = leadership.getCatalog();
        Confirmations confirmations = Confirmations.create(catalog, blobNamesByNode);
        Placement placement = replicator.getPlacement(catalog);
        List<String> holders = new ArrayList<>();
        while (!placement.isSufficient(holders)) {
            Optional<String> holder = placement.chooseTarget(
                    holders,
                    Long.hashCode(key.id()) & Integer.MAX_VALUE,
                    worker -> confirmations.isConfirmed(worker, manifestBlob));
            if (holder.isEmpty()) {
                return Optional.empty();
            }
            holders.add(holder.get());
        }
        return Optional.of(manifestBlob.withReplicas(holders));
    }

    /** The files that each node has loaded. */
    private record Confirmations(Map<String, Set<String>> blobNamesByNode) {
        /** The operator may stop a draining worker at any time, because its blob count omits uncommitted index files. */
        static Confirmations create(Catalog catalog, Map<String, Set<String>> blobNamesByNode) {
            Map<String, Set<String>> acceptedNames = new HashMap<>(blobNamesByNode);
            acceptedNames.keySet().retainAll(Set.copyOf(catalog.listAcceptingWorkers()));
            return new Confirmations(acceptedNames);
        }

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
