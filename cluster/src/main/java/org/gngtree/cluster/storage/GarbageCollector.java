package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.BackupHolds;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.ReaderHolds;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the files of this node that the catalog no longer needs. Only a purge of orphaned files deletes a blob otherwise. Used by one thread.
 *
 * <p>A file that duplicates listed input is the last copy of its rows if the replicas of that input are damaged, which
 * nobody may know yet. It is therefore deleted only after an {@link InputCheck} that began when the deletion was due has
 * released it. A draining worker has its files checked at once as well, because the operator erases it when none is left. That
 * includes files that it keeps for an import, a build or the queries of a shard.
 *
 * <p>{@link OrphanedFiles} stay.
 */
final class GarbageCollector {

    private static final Duration MAX_CHECK_DELAY = Duration.ofMinutes(2);

    private final NodeContext node;
    private final BlobStore store;
    private final OrphanedFiles orphans;
    private final Conversions conversions;
    private final EditRetention editRetention;
    /** The unreferenced files, and the referenced ones that a drain has checked. */
    private Map<String, Garbage> garbage = Map.of();

    private @Nullable RunningCheck runningCheck;
    private int unreleasedFileCount;

    GarbageCollector(
            NodeContext node,
            BlobStore store,
            OrphanedFiles orphans,
            Conversions conversions,
            EditRetention editRetention) {
        this.node = node;
        this.store = store;
        this.orphans = orphans;
        this.conversions = conversions;
        this.editRetention = editRetention;
    }

    /** Returns whether a file awaits its deletion, a check or a marker. */
    boolean hasGarbage() {
        return !garbage.isEmpty() || orphans.hasUnsavedMarkers();
    }

    /** Returns the number of files with rows or labels, referenced or not, that no check has released. */
    int getUnreleasedFileCount() {
        return unreleasedFileCount;
    }

    /** Deletes what is due and released, and starts a check of the rest. Does not wait for the network. */
    void deleteUnreferencedFiles(Catalog catalog) {
        if (!orphans.hasHistory(catalog.findHistoryId())) {
            // A check of an earlier history releases no file in this one.
            garbage = Map.of();
            runningCheck = null;
            editRetention.restoreFiles(catalog);
        }
        finishCheck(catalog);
        Map<String, Garbage> remaining = new TreeMap<>();
        int unreleasedCount = 0;
        Member member = catalog.members().get(node.getName());
        boolean isDraining = member != null && member.draining();
        List<String> blobNames = store.listBlobFiles();
        orphans.updateMarkers(catalog, blobNames);
        Set<Long> sourceBuildIds = BuildSources.listHeldBuildIds(catalog);
        for (String name : blobNames) {
            if (orphans.isMarked(name)) {
                continue;
            }
            boolean isReferenced = isReferenced(catalog, sourceBuildIds, name);
            if (isReferenced && !(isDraining && isReleasableInUse(catalog, name))) {
                unreleasedCount += RowOrigin.fromFileName(catalog, name) instanceof RowOrigin.None ? 0 : 1;
            } else {
                Garbage file = garbage.get(name);
                if (file == null || (isReferenced && file.dueNanoTime != null)) {
                    file = new Garbage(catalog, name);
                }
                if (!isReferenced) {
                    file.scheduleDeletion(catalog);
                    file.isHeld = !isDraining && (file.isNeededByBackup(catalog) || file.isNeededByReader(catalog));
                }
                unreleasedCount += file.isReleased && !file.mayBecomeReplica(catalog) ? 0 : 1;
                remaining.put(name, file);
            }
        }

        garbage = remaining;
        unreleasedFileCount = unreleasedCount;
        // In descending order, a row file precedes its index file.
        for (Garbage file : List.copyOf(remaining.values()).reversed()) {
            if (file.isDeletable() && Tasks.tryAction("Deleting " + file.name, () -> store.deleteBlob(file.name))) {
                remaining.remove(file.name);
            }
        }
        startCheck(isDraining);
    }

    /** A chunk or label file that is still listed here must be counted until another worker has replaced this one. */
    private boolean isReleasableInUse(Catalog catalog, String name) {
        Blob blob = catalog.blobs().get(name);
        return BlobKind.ROWS.matchesName(name)
                || (RowOrigin.fromFileName(catalog, name) instanceof RowOrigin.InputBlob
                        && (blob == null || !blob.replicas().contains(node.getName())));
    }

    private void startCheck(boolean isDraining) {
        List<Garbage> files = garbage.values().stream()
                .filter(file -> file.needsCheck(isDraining))
                .toList();
        if (runningCheck == null && !files.isEmpty()) {
            InputCheck request = new InputCheck(
                    node.getName(), files.stream().map(file -> file.name).toList());
            runningCheck = new RunningCheck(
                    files,
                    node.scheduler().getNanoTime(),
                    node.tasks().forkTask(() -> node.catalogClient().callLeader(InputCheck.METHOD, request)));
        }
    }

    private void finishCheck(Catalog catalog) {
        RunningCheck check = runningCheck;
        if (check == null || !check.reply.isDone()) {
            return;
        }
        boolean hasFailed = check.reply.isCompletedExceptionally();
        if (hasFailed || check.reply.join().revision() <= catalog.revision()) {
            Set<String> releasedNames =
                    hasFailed ? Set.of() : check.reply.join().releasedNames();
            check.files.forEach(file -> file.recordCheck(check.startNanoTime, releasedNames.contains(file.name)));
            runningCheck = null;
        }
    }

    /** A lagging catalog errs on the safe side: it knows neither the newer owners nor that an owner has finished. */
    private boolean isReferenced(Catalog catalog, Set<Long> sourceBuildIds, String name) {
        BlobKind.Replication replication = BlobKind.fromName(name).getReplication();
        Blob blob = OrphanedFiles.findListedBlob(catalog, name);
        return catalog.isOwnerActive(BlobNames.getOwnerId(name))
                || sourceBuildIds.contains(BlobNames.getOwnerId(name))
                || conversions.isUncommittedOutput(catalog, name)
                || (blob != null
                        && (replication == BlobKind.Replication.BROADCAST
                                || (blob.replicas().isEmpty() && store.hasBlob(blob))
                                || blob.replicas().contains(node.getName())));
    }

    private boolean isUnlistedCommittedEdit(Catalog catalog, String name) {
        return BlobKind.EDIT.matchesName(name)
                && !catalog.blobs().containsKey(name)
                && !wasNeverPublished(catalog, name)
                && !store.getTentativeEdits().isTentative(name);
    }

    private static boolean wasNeverPublished(Catalog catalog, String name) {
        long ownerId = BlobNames.getOwnerId(name);
        Build build = catalog.builds().get(ownerId);
        Import ownerImport = catalog.imports().get(ownerId);
        return build != null
                ? build.version() == null
                : ownerImport != null && ownerImport.state() == Import.State.ABORTED;
    }

    private record RunningCheck(List<Garbage> files, long startNanoTime, CompletableFuture<InputCheck.Reply> reply) {}

    /** A file during one period without a reference, and during the drain before it. A new reference therefore voids its release. */
    private final class Garbage {
        private final String name;
        private final long startNanoTime = node.scheduler().getNanoTime();
        private final Backoff checkBackoff = new Backoff(node.scheduler(), MAX_CHECK_DELAY);

        /** Null while the file is referenced. */
        private @Nullable Long dueNanoTime;

        /** The first catalog revision at which this node has seen the file without a reference, or 0 if it has had no readers. */
        private long unreferencedRevision;

        private boolean isReleased;
        private boolean isReleasedWhenDue;

        /** Whether a backup or a reader postpones the deletion. */
        private boolean isHeld;

        Garbage(Catalog catalog, String name) {
            this.name = name;
            isReleased = duplicatesNoInput(catalog);
        }

        void scheduleDeletion(Catalog catalog) {
            if (dueNanoTime == null) {
                boolean hasNoReaders = wasNeverPublished(catalog, name) || conversions.isConverted(catalog, name);
                dueNanoTime = node.scheduler().getNanoTime() + (hasNoReaders ? 0 : ReaderHolds.RETENTION.toNanos());
                unreferencedRevision = hasNoReaders ? 0 : catalog.revision();
                isReleasedWhenDue = duplicatesNoInput(catalog);
                isReleased |= isReleasedWhenDue;
                // A failure must not prevent the deletion, which may have to free the disk.
                if (isUnlistedCommittedEdit(catalog, name)) {
                    Tasks.tryAction("Archiving " + name, () -> editRetention.retainFile(catalog, name));
                }
            }
        }

        /** An open import records a chunk after it is stored, or never if the upload has failed. */
        boolean mayBecomeReplica(Catalog catalog) {
            return dueNanoTime == null
                    && !BlobKind.ROWS.matchesName(name)
                    && !catalog.blobs().containsKey(name)
                    && !node.tasks().hasElapsed(startNanoTime, ReaderHolds.RETENTION);
        }

        /** A copy of the directories can also miss a listed file that has moved to a worker whose copy was made first. */
        boolean isNeededByBackup(Catalog catalog) {
            BackupHolds holds = catalog.backupHolds();
            return holds != null
                    && (holds.holdsFile(name)
                            || (catalog.blobs().containsKey(name)
                                    && BlobKind.fromName(name).getReplication() == BlobKind.Replication.IRREPLACEABLE
                                    && !node.tasks().hasElapsed(startNanoTime, BackupHolds.DURATION)));
        }

        boolean isNeededByReader(Catalog catalog) {
            return node.readerHolds().holdsFile(catalog, name, unreferencedRevision);
        }

        private boolean duplicatesNoInput(Catalog catalog) {
            return RowOrigin.fromFileName(catalog, name).listInputNames(catalog).isEmpty();
        }

        /** An index file holds the ids of its row file. */
        boolean isDeletable() {
            return isDue()
                    && isReleasedWhenDue
                    && !(BlobKind.INDEX.matchesName(name)
                            && garbage.containsKey(BlobNames.getSiblingName(name, BlobKind.ROWS)));
        }

        boolean needsCheck(boolean isDraining) {
            return checkBackoff.hasExpired() && (isDue() ? !isReleasedWhenDue : isDraining && !isReleased);
        }

        void recordCheck(long checkNanoTime, boolean hasReleased) {
            isReleased = hasReleased;
            isReleasedWhenDue = hasReleased && isDueAt(checkNanoTime);
            checkBackoff.startDelay();
        }

        private boolean isDue() {
            return !isHeld && isDueAt(node.scheduler().getNanoTime());
        }

        private boolean isDueAt(long nanoTime) {
            return dueNanoTime != null && nanoTime - dueNanoTime >= 0;
        }
    }
}
