package org.gngtree.cluster.orphan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.gngtree.cluster.storage.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Copies the {@link OrphanedFiles} of a draining worker until the accepting workers hold enough copies: the replica count of an
 * irreplaceable file, and one of any other. Each pass counts the copies again, so it needs no durable state.
 */
public final class OrphanDrainer {
    private static final RpcMethod<CopyRequest, Boolean> COPY = RpcMethod.define(
            "orphan.copy", RpcMethod.Purpose.REPLICATION, RpcMethod.LONG_TIMEOUT, CopyRequest.class, Boolean.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;
    private final OrphanedFiles orphans;
    private final OrphanService service;

    public OrphanDrainer(
            NodeContext node,
            BlobStore store,
            BlobTransfer transfer,
            BlobReplicator replicator,
            OrphanedFiles orphans,
            OrphanService service) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        this.orphans = orphans;
        this.service = service;
        node.rpc().registerHandler(COPY, this::fetchCopy);
    }

    public void start() {
        node.tasks().repeatWhile("Copying orphaned files", () -> true, INTERVAL, this::copyFiles);
    }

    private void copyFiles() {
        Catalog catalog = node.getCatalog();
        Member member = catalog.members().get(node.getName());
        Set<String> copiedNames = new TreeSet<>(
                member != null && member.draining() ? orphans.listSizes().keySet() : Set.of());
        if (!copiedNames.isEmpty()) {
            Map<String, OrphanService.NodeFiles> filesByWorker =
                    service.collectFiles(catalog, catalog.listAcceptingWorkers());
            copiedNames.removeIf(
                    name -> !Tasks.tryAction("Copying " + name, () -> copyFile(catalog, name, filesByWorker)));
        }
        orphans.setCopiedNames(copiedNames);
    }

    /** Returns the workers with an intact copy of the local file {@code name}, in the order of {@code filesByWorker}. */
    List<String> listHolders(String name, Map<String, OrphanService.NodeFiles> filesByWorker) {
        boolean isTentative = store.getTentativeEdits().isTentative(name);
        // This worker may be the only one that has seen the commit of an edit file.
        return filesByWorker.entrySet().stream()
                .filter(entry -> entry.getValue().sizes().getOrDefault(name, 0L) > 0
                        && (isTentative || !entry.getValue().isTentative(name)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Adds the copies of the local file {@code name} that the workers in {@code filesByWorker} lack, or throws. */
    void copyFile(Catalog catalog, String name, Map<String, OrphanService.NodeFiles> filesByWorker) {
        List<String> holders = new ArrayList<>(listHolders(name, filesByWorker));
        Placement placement = replicator.getPlacement(catalog);
        boolean isIrreplaceable = BlobKind.fromName(name).getReplication() == BlobKind.Replication.IRREPLACEABLE;
        Set<String> candidates = new HashSet<>(filesByWorker.keySet());
        while (isIrreplaceable ? !placement.isSufficient(holders) : holders.isEmpty()) {
            String target = placement
                    .chooseTarget(holders, BlobNames.getIndex(name), candidates::contains)
                    .orElseThrow(() -> new ApiException(ErrorCode.UNAVAILABLE, "no further worker accepts " + name));
            candidates.remove(target);
            if (trySendCopy(catalog, name, target)) {
                holders.add(target);
            }
        }
    }

    /** Returns whether {@code target} has stored the local file {@code name}, which replaces a damaged copy. */
    boolean trySendCopy(Catalog catalog, String name, String target) {
        CopyRequest request = new CopyRequest(
                catalog.findHistoryId(),
                store.describeFile(name).withReplicas(List.of(node.getName())),
                catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                        ? store.getTentativeEdits().isTentative(name)
                        : null);
        return Tasks.tryAction(
                "Copying " + name + " to " + target, () -> node.peers().callNode(target, COPY, request));
    }

    private boolean fetchCopy(CopyRequest request) {
        if (!orphans.hasHistory(request.historyId)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, node.getName() + " has another history than '" + request.historyId + "'");
        }
        String name = request.blob.name();
        orphans.addMarker(name);
        if (Boolean.TRUE.equals(request.isTentative) && !store.isIntact(name)) {
            store.getTentativeEdits().addMarker(name);
        } else if (Boolean.FALSE.equals(request.isTentative)
                && store.getTentativeEdits().isTentative(name)) {
            store.getTentativeEdits().removeMarkers(List.of(name));
        }
        return transfer.fetchBlob(request.blob);
    }

    /** {@code isTentative} is the sender's state in {@link org.gngtree.cluster.storage.TentativeEdits}, and null below feature level 2. */
    private record CopyRequest(
            String historyId, Blob blob, @Nullable Boolean isTentative) {}
}
