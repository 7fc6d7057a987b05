package org.gngtree.cluster.storage;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Makes the files of this node match the catalog: it fetches the replicas that are placed here, and runs the
 * {@link GarbageCollector}.
 *
 * <p>One thread both deletes and reports. A file that a report counts as present at some revision is therefore never
 * deleted on the strength of an older one, and the leader can rely on reports when it drops another replica.
 */
public final class ReplicaReconciler {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int FETCH_CONCURRENCY = 2;
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(2);

    /** A pass visits every file, so passes are spaced to take about 1% of a core at most. */
    private static final int FILES_PER_INTERVAL = 2000;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final ManifestCache manifests;
    private final DiskProbe diskProbe;
    private final OrphanedFiles orphans;
    private final GarbageCollector collector;
    private final ReplicaMerger merger;
    private final FetchFailures fetchFailures;
    private long reconciledChangeCount = -1;
    private Set<String> reconciledIsolatedNames = Set.of();
    private volatile Heartbeat report;
    private volatile Assignment assignment = new Assignment(Map.of(), List.of());

    public ReplicaReconciler(
            NodeContext node,
            BlobStore store,
            BlobTransfer transfer,
            ManifestCache manifests,
            DiskProbe diskProbe,
            OrphanedFiles orphans,
            Conversions conversions,
            EditRetention editRetention) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.manifests = manifests;
        this.diskProbe = diskProbe;
        this.orphans = orphans;
        this.collector = new GarbageCollector(node, store, orphans, conversions, editRetention);
        RowFileCover.registerHandler(node, store);
        this.fetchFailures = new FetchFailures(node.scheduler());
        this.merger = new ReplicaMerger(node, store, transfer);
        this.report = new Heartbeat(node.getName(), 0, store.getVolumeId(), -1, Set.of(), Set.of(), Set.of(), 0, null);
    }

    /** {@code orphanChecker} rereads an orphaned file, for which the catalog has no checksum. */
    public void start(Consumer<String> orphanChecker) {
        // The first heartbeat must not report a full disk for lack of a measurement.
        Tasks.tryAction("Reconciling files", this::reconcileFiles);
        Tasks tasks = node.tasks();
        node.catalogClient().setFlushAction(() -> {
            if (store.getTentativeEdits().hasMarkers()) {
                tasks.awaitDone(tasks.forkTask(this::removeEditMarkers), MARKER_TIMEOUT);
            }
        });
        tasks.repeatWhile("Reconciling files", () -> true, INTERVAL, () -> {
            reconcileFiles();
            int extraIntervalCount = assignment.assignedBlobs().size() / FILES_PER_INTERVAL;
            if (extraIntervalCount > 0) {
                tasks.sleep(INTERVAL.multipliedBy(extraIntervalCount));
            }
        });
        tasks.repeatWhile("Fetching replicas", () -> true, INTERVAL, this::fetchMissingBlobs);
        new Scrubber(node, store, manifests, orphans, orphanChecker).start();
    }

    /** Returns the result of the last pass. It does not touch the disk, so a slow disk cannot delay a heartbeat. */
    public Heartbeat getReport() {
        return report;
    }

    private void reconcileFiles() {
        store.deleteAbandonedFiles();
        Catalog catalog = node.getCatalog();
        long changeCount = store.getChangeCount();
        Set<String> isolatedNames = store.listIsolatedNames();
        Set<String> missingBlobs = report.missingBlobs();
        Set<String> unlistedBlobs = report.unlistedBlobs();
        if (catalog.revision() != report.reconciledRevision()
                || changeCount != reconciledChangeCount
                || !isolatedNames.equals(reconciledIsolatedNames)
                || collector.hasGarbage()) {
            // A failed disk must not prevent the report, which makes the leader repair its files.
            boolean isListed = Tasks.tryAction("Listing files", () -> collector.deleteUnreferencedFiles(catalog));
            reconciledChangeCount = isListed ? changeCount : -1;
            reconciledIsolatedNames = isolatedNames;
            unlistedBlobs = store.listIntactNames().stream()
                    .filter(name -> isUnlistedCopy(catalog, name) && !isolatedNames.contains(name))
                    .collect(Collectors.toCollection(TreeSet::new));
            missingBlobs = listAssignedBlobs(catalog).stream()
                    .filter(blob -> !store.hasBlob(blob) || isolatedNames.contains(blob.name()))
                    .map(Blob::name)
                    .collect(Collectors.toCollection(TreeSet::new));
            manifests.evictManifests(catalog);
            node.rpc().getTrafficMeter().retainOwners(catalog::isOwnerActive);
        }
        manifests.removeExpiredPieces();
        removeEditMarkers();
        // Before the adoption, a peer can pass on the catalog of the former cluster.
        if (node.catalogClient()
                        .hasLeaderContact(
                                Heartbeat.getInterval(catalog.members().size()))
                && catalog.revision() > 0
                && Objects.equals(
                        catalog.findEpoch().clusterId(), node.identity().findRecoveredId())) {
            orphans.updateReplacement(catalog, node.getName());
        }
        Set<String> failedBlobs = new TreeSet<>(fetchFailures.selectFailedNames(missingBlobs));
        isolatedNames.stream().filter(missingBlobs::contains).forEach(failedBlobs::add);
        report = new Heartbeat(
                node.getName(),
                measureUsableBytes(),
                store.getVolumeId(),
                catalog.revision(),
                missingBlobs,
                failedBlobs,
                unlistedBlobs,
                collector.getUnreleasedFileCount(),
                orphans.createReport(catalog, node.getName()));
    }

    private boolean removeEditMarkers() {
        return Tasks.tryAction(
                "Recording committed edits",
                () -> store.getTentativeEdits()
                        .removeMarkers(
                                node.getCatalog(),
                                name -> store.isIntact(name)
                                        || orphans.isMarked(name)
                                        || store.listDamagedNames().contains(name)));
    }

    /** Returns 0 for a disk that has failed or is read-only, so that the leader places the missing files elsewhere. */
    private long measureUsableBytes() {
        try {
            return diskProbe.isWritable() ? store.estimateWritableBytes() : 0;
        } catch (UncheckedIOException error) {
            return 0;
        }
    }

    private boolean isUnlistedCopy(Catalog catalog, String name) {
        Blob blob = catalog.blobs().get(name);
        return blob != null && !isBroadcast(name) && !blob.replicas().contains(node.getName()) && store.hasBlob(blob);
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity, and equals would visit every blob.
    private List<Blob> listAssignedBlobs(Catalog catalog) {
        Assignment cached = assignment;
        if (cached.allBlobs() != catalog.blobs()) {
            cached = new Assignment(
                    catalog.blobs(),
                    catalog.blobs().values().stream()
                            .filter(blob -> blob.replicas().contains(node.getName()))
                            .toList());
            assignment = cached;
        }
        return cached.assignedBlobs();
    }

    private void fetchMissingBlobs() {
        merger.retainBlobs(report.missingBlobs());
        // Every node keeps a copy of a manifest, although the catalog lists only some workers.
        List<String> names = Stream.concat(
                        report.missingBlobs().stream(),
                        store.listDamagedNames().stream().filter(BlobKind.MANIFEST::matchesName))
                .distinct()
                .toList();
        node.tasks().mapParallel(names, FETCH_CONCURRENCY, name -> {
            Blob blob = node.getCatalog().blobs().get(name);
            if (blob == null || store.hasBlob(blob)) {
                return false;
            }
            List<String> unreachableSources = new ArrayList<>();
            boolean isFetched = fetchBlob(blob, unreachableSources::add);
            unreachableSources.removeIf(node.catalogClient()::hasHeartbeatTimedOut);
            fetchFailures.recordAttempt(name, isFetched, !unreachableSources.isEmpty());
            return isFetched;
        });
    }

    private boolean fetchBlob(Blob blob, Consumer<String> onUnreachable) {
        String name = blob.name();
        if (isBroadcast(name)) {
            return manifests.restoreFile(blob, onUnreachable);
        }
        if (!blob.replicas().contains(node.getName())) {
            return false;
        }
        return Tasks.tryAction("Fetching " + name, () -> transfer.fetchBlob(blob, onUnreachable))
                || ((BlobKind.LABELS.matchesName(name) || BlobKind.EDIT.matchesName(name))
                        && Tasks.tryAction("Merging " + name, () -> merger.mergeReplicas(blob)));
    }

    private static boolean isBroadcast(String name) {
        return BlobKind.fromName(name).getReplication() == BlobKind.Replication.BROADCAST;
    }

    private record Assignment(Map<String, Blob> allBlobs, List<Blob> assignedBlobs) {}
}
