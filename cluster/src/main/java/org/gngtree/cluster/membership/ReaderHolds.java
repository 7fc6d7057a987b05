package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Lets a reader keep the files that it started with. A file that leaves the catalog stays on its workers, and known to every node, for
 * {@link #RETENTION}, and beyond that while an earlier reader of its dataset renews its hold. Thread-safe. See journal/K550-scan-during-compaction.md.
 */
public final class ReaderHolds {
    /** How long a file outlives its last reference. It exceeds the query timeout, so a query needs no hold. */
    public static final Duration RETENTION = Duration.ofSeconds(60);

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(15);
    private static final Duration HOLD_DURATION = RENEWAL_INTERVAL.multipliedBy(3);

    private static final RpcMethod<Hold, Boolean> RENEW = RpcMethod.define(
            "readers.renew-hold", RpcMethod.Purpose.CONTROL, RENEWAL_INTERVAL, Hold.class, Boolean.class);

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final CatalogClient catalogClient;
    private final Peers peers;
    private final Map<Hold, Long> renewalNanoTimes = new ConcurrentHashMap<>();

    /** Newest first. */
    private final Deque<FormerState> formerStates = new ConcurrentLinkedDeque<>();

    ReaderHolds(Scheduler scheduler, Rpc rpc, CatalogClient catalogClient, Peers peers) {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.catalogClient = catalogClient;
        this.peers = peers;
        catalogClient.addListener(this::recordChange);
        rpc.registerAsyncHandler(RENEW, hold -> {
            renewalNanoTimes.put(hold, scheduler.getNanoTime());
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Keeps the files that {@code dataset} has in {@code catalog} on all nodes until the result is closed. A short read sends no message. */
    public Reader openReader(Catalog catalog, String dataset) {
        Reader reader = new Reader(new Hold(dataset, catalog.revision(), catalog.lastId()));
        reader.scheduleRenewal();
        return reader;
    }

    /** Returns whether a reader may need the file {@code name}, which has had no reference since at most catalog revision {@code revision}. */
    public boolean holdsFile(Catalog catalog, String name, long revision) {
        long ownerId = BlobNames.getOwnerId(name);
        Build build = catalog.builds().get(ownerId);
        Import ownerImport = catalog.imports().get(ownerId);
        return streamHolds(revision)
                .filter(hold -> ownerId <= hold.lastId && catalog.datasets().containsKey(hold.dataset))
                .anyMatch(hold -> build != null
                        ? build.specification().dataset().equals(hold.dataset)
                        : ownerImport == null || ownerImport.dataset().equals(hold.dataset));
    }

    /** Returns whether a reader that has started no later than {@code catalog} may read the version of build {@code buildId}. */
    boolean holdsVersion(Catalog catalog, long buildId) {
        Build build = catalog.builds().get(buildId);
        return build != null
                && streamHolds(catalog.revision() + 1)
                        .anyMatch(hold ->
                                hold.dataset.equals(build.specification().dataset()));
    }

    /** Returns the record of the file {@code name}, which {@code catalog} lists or a reader may still need. */
    public Optional<Blob> findBlob(Catalog catalog, String name) {
        return Optional.ofNullable(catalog.blobs().get(name))
                .or(() -> formerStates.stream()
                        .flatMap(state -> Stream.ofNullable(state.blobs.get(name)))
                        .findFirst());
    }

    /** Like {@link SnapshotKey#requireEdits}, and also serves a reader whose version was retired, or whose edits were merged, since its start. */
    public List<Edit> requireEdits(Catalog catalog, SnapshotKey snapshot) {
        try {
            return snapshot.requireEdits(catalog);
        } catch (ApiException error) {
            Build build = catalog.builds().get(snapshot.build().id());
            FormerState former = formerStates.stream()
                    .filter(state -> state.servesSnapshot(snapshot))
                    .findFirst()
                    .orElse(null);
            if (build == null || former == null) {
                throw error;
            }
            return former.edits.requireEdits(build.specification().resolveRevision(), snapshot.editRevision());
        }
    }

    public void discardExpiredEntries() {
        renewalNanoTimes.values().removeIf(nanoTime -> tasks.hasElapsed(nanoTime, HOLD_DURATION));
        formerStates.removeIf(state -> tasks.hasElapsed(state.nanoTime, RETENTION)
                && streamHolds(state.endRevision).noneMatch(hold -> hold.dataset.equals(state.dataset)));
    }

    /** Returns the holds of the readers that have started before catalog revision {@code revision}. */
    private Stream<Hold> streamHolds(long revision) {
        return renewalNanoTimes.keySet().stream().filter(hold -> hold.revision < revision);
    }

    /** Runs before the node's catalog moves to {@code next}. */
    private void recordChange(Catalog next) {
        Catalog previous = catalogClient.getCatalog();
        if (!previous.findEpoch().hasSameHistory(next.findEpoch())) {
            formerStates.clear();
            return;
        }
        for (Dataset dataset : previous.datasets().values()) {
            Dataset changed = next.datasets().get(dataset.name());
            if (changed != null && mayHaveLostFiles(dataset, changed)) {
                formerStates.addFirst(new FormerState(
                        dataset.name(),
                        dataset.versions(),
                        dataset.input().edits(),
                        previous.blobs(),
                        next.revision(),
                        scheduler.getNanoTime()));
            }
        }
    }

    private static boolean mayHaveLostFiles(Dataset previous, Dataset changed) {
        return previous.input().edits().compactionCount()
                        != changed.input().edits().compactionCount()
                || !previous.versions().equals(changed.versions())
                || previous.input().files().size() > changed.input().files().size()
                || previous.input().removedFiles().size()
                        != changed.input().removedFiles().size();
    }

    /** A reader of {@code dataset} whose catalog has {@code revision} and {@code lastId}. */
    private record Hold(String dataset, long revision, long lastId) {}

    /** A dataset before catalog revision {@code endRevision}. {@code blobs} shares its structure with the later catalogs. */
    private record FormerState(
            String dataset,
            List<Version> versions,
            DatasetEdits edits,
            Map<String, Blob> blobs,
            long endRevision,
            long nanoTime) {
        boolean servesSnapshot(SnapshotKey snapshot) {
            return versions.stream()
                            .anyMatch(version ->
                                    version.buildId() == snapshot.build().id())
                    && !edits.listEdits(snapshot.editRevision() - 1, snapshot.editRevision())
                            .isEmpty();
        }
    }

    /** Renews the hold of one running read. */
    public final class Reader implements AutoCloseable {
        private final Hold hold;
        private volatile boolean isClosed;
        private volatile CompletableFuture<Void> timer = CompletableFuture.completedFuture(null);

        private Reader(Hold hold) {
            this.hold = hold;
        }

        private void scheduleRenewal() {
            CompletableFuture<Void> nextTimer = scheduler.startTimer(RENEWAL_INTERVAL);
            timer = nextTimer;
            nextTimer.handle((_, _) -> {
                if (!isClosed) {
                    scheduleRenewal();
                    scheduler.startThread(this::renewHold);
                }
                return true;
            });
        }

        /** The call changes no stored state, so it needs only that its receiver has it, and not that the upgrade is finalized. */
        private void renewHold() {
            catalogClient.getCatalog().members().forEach((name, member) -> {
                if (member.resolveFeatureLevels().max() >= FeatureLevels.LEVEL_2) {
                    peers.startCall(name, RENEW, hold);
                }
            });
        }

        @Override
        public void close() {
            isClosed = true;
            timer.cancel(false);
        }
    }
}
