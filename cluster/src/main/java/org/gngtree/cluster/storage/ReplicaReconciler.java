package org.gngtree.cluster.storage;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Makes the files of this node match the catalog: it fetches the replicas that are placed here, deletes the files that
 * nothing needs, and rereads the rest from time to time.
 *
 * <p>One thread both deletes and reports. A file that a report counts as present at some revision is therefore never
 * deleted on the strength of an older one, and the leader can rely on reports when it drops another replica.
 */
public final class ReplicaReconciler {

    /** How long a file outlives its last reference. It exceeds the query timeout, so running queries keep their files. */
    private static final Duration DELETION_DELAY = Duration.ofSeconds(60);

    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_FIRST_SCRUB_DELAY = Duration.ofMinutes(10);
    private static final int FETCH_CONCURRENCY = 2;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final ManifestCache manifests;
    private final DiskProbe diskProbe;
    private Map<String, Long> unreferencedNanoTimes = Map.of();
    private long reconciledChangeCount = -1;
    private volatile Heartbeat report;
    private volatile Assignment assignment = new Assignment(Map.of(), List.of());

    public ReplicaReconciler(
            NodeContext node, BlobStore store, BlobTransfer transfer, ManifestCache manifests, DiskProbe diskProbe) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.manifests = manifests;
        this.diskProbe = diskProbe;
        this.report = new Heartbeat(node.getName(), 0, store.getVolumeId(), -1, Set.of(), Set.of());
    }

    public void start() {
        // The first heartbeat must not report a full disk for lack of a measurement.
        Tasks.tryAction("Reconciling files", this::reconcileFiles);
        Tasks tasks = node.tasks();
        tasks.repeatWhile("Reconciling files", () -> true, INTERVAL, this::reconcileFiles);
        tasks.repeatWhile("Fetching replicas", () -> true, INTERVAL, this::fetchMissingBlobs);
        node.scheduler().startThread(() -> {
            tasks.sleep(Collections.min(List.of(node.settings().scrubInterval(), MAX_FIRST_SCRUB_DELAY)));
            tasks.repeatWhile("Scrubbing", () -> true, node.settings().scrubInterval(), this::scrubBlobs);
        });
    }

    /** Returns the result of the last pass. It does not touch the disk, so a slow disk cannot delay a heartbeat. */
    public Heartbeat getReport() {
        return report;
    }

    private void reconcileFiles() {
        Catalog catalog = node.getCatalog();
        long changeCount = store.getChangeCount();
        Set<String> missingBlobs = report.missingBlobs();
        Set<String> unlistedBlobs = report.unlistedBlobs();
        if (catalog.revision() != report.reconciledRevision()
                || changeCount != reconciledChangeCount
                || !unreferencedNanoTimes.isEmpty()) {
            // A failed disk must not prevent the report, which makes the leader repair its files.
            boolean isListed = Tasks.tryAction("Listing files", () -> deleteUnreferencedFiles(catalog));
            reconciledChangeCount = isListed ? changeCount : -1;
            unlistedBlobs = store.listIntactNames().stream()
                    .filter(name -> isUnlistedCopy(catalog, name))
                    .collect(Collectors.toCollection(TreeSet::new));
            missingBlobs = listAssignedBlobs(catalog).stream()
                    .filter(blob -> !store.hasBlob(blob))
                    .map(Blob::name)
                    .collect(Collectors.toCollection(TreeSet::new));
            manifests.evictManifests(catalog);
            node.rpc().getTrafficMeter().retainOwners(catalog::isOwnerActive);
        }
        report = new Heartbeat(
                node.getName(),
                measureUsableBytes(),
                store.getVolumeId(),
                catalog.revision(),
                missingBlobs,
                unlistedBlobs);
    }

    /** Returns 0 for a disk that has failed or is read-only, so that the leader places the missing files elsewhere. */
    private long measureUsableBytes() {
        try {
            return diskProbe.isWritable() ? store.getUsableBytes() : 0;
        } catch (UncheckedIOException error) {
            return 0;
        }
    }

    private void deleteUnreferencedFiles(Catalog catalog) {
        Map<String, Long> previousNanoTimes = unreferencedNanoTimes;
        unreferencedNanoTimes = new HashMap<>();
        for (String name : store.listBlobFiles()) {
            if (!isReferenced(catalog, name)) {
                long nanoTime = node.scheduler().getNanoTime();
                // The copy may be the last one, so its delay passes only while the leader can adopt it.
                if (node.catalogClient().hasLeaderContact() || !isUnlistedCopy(catalog, name)) {
                    nanoTime = previousNanoTimes.getOrDefault(name, nanoTime);
                }
                boolean isDue = wasNeverPublished(catalog, name)
                        || isConvertedShard(catalog, name)
                        || node.tasks().hasElapsed(nanoTime, DELETION_DELAY);
                if (!isDue || !Tasks.tryAction("Deleting " + name, () -> store.deleteBlob(name))) {
                    unreferencedNanoTimes.put(name, nanoTime);
                }
            }
        }
    }

    /** A lagging catalog errs on the safe side: it knows neither the newer owners nor that an owner has finished. */
    private boolean isReferenced(Catalog catalog, String name) {
        boolean isCache = BlobKind.fromName(name).getReplication() == BlobKind.Replication.LOCAL_CACHE;
        Blob blob = catalog.blobs().get(isCache ? BlobNames.getSiblingName(name, BlobKind.INDEX) : name);
        return catalog.isOwnerActive(BlobNames.getOwnerId(name))
                || isUncommittedConversion(catalog, name)
                || (blob != null
                        && (isBroadcast(name)
                                || blob.replicas().isEmpty()
                                || blob.replicas().contains(node.getName())));
    }

    private static boolean isUncommittedConversion(Catalog catalog, String name) {
        return (BlobKind.INDEX.matchesName(name) || BlobKind.ROWS.matchesName(name))
                && catalog.blobs().containsKey(BlobNames.getSiblingName(name, BlobKind.SHARD));
    }

    /** No query reads such a file, so its space is freed at once. */
    private static boolean isConvertedShard(Catalog catalog, String name) {
        return BlobKind.SHARD.matchesName(name)
                && catalog.blobs().containsKey(BlobNames.getSiblingName(name, BlobKind.INDEX));
    }

    private boolean isUnlistedCopy(Catalog catalog, String name) {
        Blob blob = catalog.blobs().get(name);
        return blob != null && !isBroadcast(name) && !blob.replicas().contains(node.getName()) && store.hasBlob(blob);
    }

    private static boolean wasNeverPublished(Catalog catalog, String name) {
        long ownerId = BlobNames.getOwnerId(name);
        Build build = catalog.builds().get(ownerId);
        Import ownerImport = catalog.imports().get(ownerId);
        return build != null
                ? build.version() == null
                : ownerImport != null && ownerImport.state() == Import.State.ABORTED;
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
        node.tasks().mapParallel(List.copyOf(report.missingBlobs()), FETCH_CONCURRENCY, name -> {
            Blob blob = node.getCatalog().blobs().get(name);
            if (blob == null || store.hasBlob(blob) || !blob.replicas().contains(node.getName())) {
                return false;
            }
            Blob sources = isBroadcast(name) ? manifests.withAllSources(blob) : blob;
            return Tasks.tryAction("Fetching " + name, () -> transfer.fetchBlob(sources));
        });
    }

    private static boolean isBroadcast(String name) {
        return BlobKind.fromName(name).getReplication() == BlobKind.Replication.BROADCAST;
    }

    /** A pass yields to builds for one scrub interval at most, since the build queue may never be empty. */
    private void scrubBlobs() {
        long startNanoTime = node.scheduler().getNanoTime();
        for (Blob blob : listAssignedBlobs(node.getCatalog())) {
            while (node.getCatalog().findProgressingBuild().isPresent()
                    && !node.tasks().hasElapsed(startNanoTime, node.settings().scrubInterval())) {
                node.tasks().sleep(INTERVAL);
            }
            if (store.hasBlob(blob)) {
                store.checkBlob(blob, Scheduler.WorkClass.BACKGROUND);
            }
        }
    }

    private record Assignment(Map<String, Blob> allBlobs, List<Blob> assignedBlobs) {}
}
