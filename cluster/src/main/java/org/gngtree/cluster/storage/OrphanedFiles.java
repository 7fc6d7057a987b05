package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.BackupHolds;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that this node keeps for an earlier history of the catalog. See journal/K254-orphaned-files.md.
 *
 * <p>When the node first sees another {@link Catalog#findHistoryId}, it marks each file that cannot be recomputed and that the new
 * history has not committed. A marked file is deleted only by {@link #purgeFiles}. It loses its marker if the catalog commits it.
 *
 * <p>The state is in the names of empty files: {@code orphaned-<name>} for each marked file, and {@code history-<id>}, which is written
 * after them. A crash in between repeats the comparison. Marked files keep their names, since a name determines its file's content.
 * {@code purged-<owner id>} keeps repair from spreading the files of a node that has missed a purge, until the history changes.
 * {@code replaced-directory} stays from {@link #markReplaced} until a catalog no longer depends on it. See journal/K1142-copies-count-as-witnesses.md.
 *
 * <p>Thread-safe, except that only the thread of the {@link GarbageCollector} calls {@link #updateMarkers}.
 */
public final class OrphanedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanedFiles.class);
    private static final String FILE_PREFIX = "orphaned-";
    private static final String HISTORY_PREFIX = "history-";
    private static final String PURGE_PREFIX = "purged-";
    private static final String REPLACEMENT_MARKER = "replaced-directory";

    private final Disk disk;
    private final Scheduler scheduler;
    private final BlobStore store;
    private final Set<String> markedNames = new ConcurrentSkipListSet<>();
    private final Set<Long> purgedOwnerIds = new ConcurrentSkipListSet<>();
    /** Null until the first update. */
    private volatile @Nullable String historyId;

    /** The marked files that an open import of this history has listed. Its dataset may be deleted before an update sees its commit. */
    private final Set<String> listedNames = new HashSet<>();

    private volatile Set<String> copiedNames = Set.of();
    private boolean hasUnsavedMarkers;
    private volatile boolean isReplaced;

    public OrphanedFiles(Disk disk, Scheduler scheduler, BlobStore store) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.store = store;
    }

    public static boolean isHistoryMarkerName(String fileName) {
        return fileName.startsWith(HISTORY_PREFIX)
                || fileName.startsWith(PURGE_PREFIX)
                || fileName.equals(REPLACEMENT_MARKER);
    }

    /** Makes the stopped node with {@code disk} compare its files with the catalog again. */
    public static void forgetHistory(Disk disk) throws IOException {
        for (String savedId : listSuffixes(disk.listFiles(), HISTORY_PREFIX)) {
            disk.deleteFile(HISTORY_PREFIX + savedId);
        }
        disk.syncDirectory();
    }

    /** Records that {@code disk} of a stopped worker is new or a copy, and so can lack edit files that the worker has acknowledged. */
    public static void markReplaced(Disk disk) throws IOException {
        disk.createMarker(REPLACEMENT_MARKER);
        disk.syncDirectory();
    }

    /** Deletes the marker of {@link #markReplaced} unless {@code catalog}, which must stem from a running leader, depends on it. */
    void updateReplacement(Catalog catalog, String nodeName) {
        if (isReplaced && !LostEdits.dependsOnDirectory(catalog, nodeName)) {
            isReplaced = !Tasks.tryAction(
                    "Deleting " + REPLACEMENT_MARKER,
                    () -> scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                        disk.deleteFile(REPLACEMENT_MARKER);
                        return true;
                    }));
        }
    }

    /** Returns whether the files have been compared with a catalog of {@code expectedHistoryId}. */
    public boolean hasHistory(String expectedHistoryId) {
        return expectedHistoryId.equals(historyId);
    }

    /** Returns the sizes of the marked files by name. A file that is known to be damaged has size 0. */
    public SortedMap<String, Long> listSizes() {
        SortedMap<String, Long> sizes = new TreeMap<>();
        Set<String> damagedNames = Set.copyOf(store.listDamagedNames());
        for (String name : markedNames) {
            if (store.isIntact(name) || damagedNames.contains(name)) {
                sizes.put(name, store.getSize(name));
            }
        }
        return sizes;
    }

    /** Durably marks the file {@code name}, which the caller then fetches. */
    public void addMarker(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            disk.createMarker(FILE_PREFIX + name);
            disk.syncDirectory();
            return markedNames.add(name);
        });
    }

    /** Deletes the marked files of {@code ownerId} that {@code catalog} does not list, except those of undecided {@link LostEdits}. */
    public void purgeFiles(Catalog catalog, long ownerId, EditRetention editRetention) {
        LostEdits lostEdits = new LostEdits(catalog);
        for (String name : markedNames) {
            if (BlobNames.getOwnerId(name) == ownerId
                    && findListedBlob(catalog, name) == null
                    && !lostEdits.needsFile(name)) {
                if (BlobKind.EDIT.matchesName(name)
                        && !store.getTentativeEdits().isTentative(name)) {
                    editRetention.retainPurgedFile(name);
                }
                store.deleteBlob(name);
                removeMarker(name);
            }
        }
        // The deletions come first, since they may have to make room for the marker.
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            if (catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                purgedOwnerIds.add(ownerId);
                disk.createMarker(PURGE_PREFIX + ownerId);
            }
            disk.syncDirectory();
            return true;
        });
    }

    /** Returns the owners whose files this node was told to purge in the present history, from feature level 2 on. */
    public List<Long> listPurgedOwnerIds() {
        return List.copyOf(purgedOwnerIds);
    }

    /** Records the files that a drain has copied to enough other workers. */
    public void setCopiedNames(Set<String> names) {
        copiedNames = names;
    }

    /** Returns null before the first update, and if the history has never changed. */
    @Nullable
    OrphanReport createReport(Catalog catalog, String nodeName) {
        String reportedId = historyId;
        if (reportedId == null || reportedId.isEmpty()) {
            return null;
        }
        SortedMap<String, Long> sizes = listSizes();
        SortedMap<String, SortedSet<Long>> editOwners = sizes.keySet().stream()
                .filter(BlobKind.EDIT::matchesName)
                .collect(Collectors.groupingBy(
                        name -> BlobNames.findDatasetKey(name).orElseThrow(),
                        TreeMap::new,
                        Collectors.mapping(BlobNames::getOwnerId, Collectors.toCollection(TreeSet::new))));
        SortedMap<String, Long> lastEditOwners = new TreeMap<>();
        editOwners.forEach((key, ownerIds) -> lastEditOwners.put(key, ownerIds.last()));
        boolean isLevel2 = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        return new OrphanReport(
                reportedId,
                sizes.size(),
                sizes.values().stream().mapToLong(Long::longValue).sum(),
                (int) sizes.keySet().stream()
                        .filter(name -> !copiedNames.contains(name))
                        .count(),
                lastEditOwners,
                isLevel2 ? editOwners : null,
                (isLevel2 && isReplaced && LostEdits.dependsOnDirectory(catalog, nodeName)) ? Boolean.TRUE : null);
    }

    public boolean isMarked(String name) {
        return markedNames.contains(name);
    }

    /** Returns whether the disk has refused a marker. The files are protected nevertheless, and the next update tries again. */
    boolean hasUnsavedMarkers() {
        return hasUnsavedMarkers;
    }

    /** Compares {@code blobNames}, the files on the disk, with {@code catalog}. Must precede every deletion that it justifies. */
    void updateMarkers(Catalog catalog, List<String> blobNames) {
        if (catalog.revision() == 0) {
            return;
        }
        String newHistoryId = catalog.findHistoryId();
        if (!Objects.requireNonNullElseGet(historyId, this::loadMarkers).equals(newHistoryId)) {
            listedNames.clear();
            purgedOwnerIds.clear();
            markUncommittedFiles(catalog, blobNames);
            hasUnsavedMarkers = true;
        }
        historyId = newHistoryId;
        for (String name : markedNames) {
            if (catalog.blobs().containsKey(name)) {
                listedNames.add(name);
            }
            Import owner = catalog.imports().get(BlobNames.getOwnerId(name));
            if (isCommitted(catalog, name)
                    || (listedNames.contains(name)
                            && owner != null
                            && owner.state().isCommitted())) {
                Tasks.tryAction("Deleting the marker of " + name, () -> removeMarker(name));
            }
        }
        if (hasUnsavedMarkers) {
            hasUnsavedMarkers = !Tasks.tryAction(
                    "Marking orphaned files",
                    () -> scheduler.runWork(Scheduler.WorkClass.DISK, () -> saveMarkers(newHistoryId)));
        }
    }

    private void markUncommittedFiles(Catalog catalog, List<String> blobNames) {
        for (String name : blobNames) {
            if (!isCommitted(catalog, name)
                    && !isRecomputable(catalog, name)
                    && !isNewEdit(catalog, name)
                    && !isReplaced(catalog, name)) {
                markedNames.add(name);
                if (BlobKind.ROWS.matchesName(name)) {
                    // A row file of format 1 has its ids there.
                    markedNames.add(BlobNames.getSiblingName(name, BlobKind.INDEX));
                }
            }
        }
        if (!markedNames.isEmpty()) {
            LOG.warn(
                    "The catalog was restored or recovered, and lacks {} files of this node; they stay until 'gngtree orphan purge'",
                    listSizes().size());
        }
    }

    /**
     * An edit can reach this node before its first comparison. The leader has raised the id floor above every epoch that this node has
     * seen, so such a file is no {@link LostEdits lost edit}, and no decision would cover it.
     */
    private static boolean isNewEdit(Catalog catalog, String name) {
        return BlobKind.EDIT.matchesName(name)
                && BlobNames.getOwnerId(name) > catalog.findEpoch().computeIdFloor();
    }

    /** Returns whether the history of {@code catalog} has replaced the file {@code name} itself, and keeps it only for a backup. */
    private static boolean isReplaced(Catalog catalog, String name) {
        BackupHolds holds = catalog.backupHolds();
        return holds != null && holds.holdsFile(name);
    }

    /** The rows of a build that {@code catalog} records are in its input, which the {@link GarbageCollector} checks before a deletion. */
    private static boolean isRecomputable(Catalog catalog, String name) {
        return switch (BlobKind.fromName(name).getReplication()) {
            case IRREPLACEABLE, BROADCAST -> false;
            case RECOMPUTABLE, LOCAL_CACHE ->
                !(RowOrigin.fromFileName(catalog, name) instanceof RowOrigin.UnknownBuild);
        };
    }

    /** The earlier history may have committed an import that is open in this one, and that this one aborts. */
    private static boolean isCommitted(Catalog catalog, String name) {
        return findListedBlob(catalog, name) != null && !catalog.isOwnerActive(BlobNames.getOwnerId(name));
    }

    /** Returns the entry of {@code catalog} that justifies the file {@code name}: its own, or for a cache that of its index file. */
    public static @Nullable Blob findListedBlob(Catalog catalog, String name) {
        boolean isCache = BlobKind.fromName(name).getReplication() == BlobKind.Replication.LOCAL_CACHE;
        return catalog.blobs().get(isCache ? BlobNames.getSiblingName(name, BlobKind.INDEX) : name);
    }

    /** Returns the saved history id, which equals none if a crash has left two. */
    private String loadMarkers() {
        List<String> fileNames = scheduler.runWork(Scheduler.WorkClass.DISK, disk::listFiles);
        for (String name : listSuffixes(fileNames, FILE_PREFIX)) {
            if (Collections.binarySearch(fileNames, name) >= 0) {
                markedNames.add(name);
            } else {
                Tasks.tryAction("Deleting the marker of " + name, () -> removeMarker(name));
            }
        }
        isReplaced = fileNames.contains(REPLACEMENT_MARKER);
        purgedOwnerIds.addAll(parsePurgedOwnerIds(fileNames));
        return String.join(",", listSuffixes(fileNames, HISTORY_PREFIX));
    }

    private boolean saveMarkers(String newHistoryId) throws IOException {
        for (String name : markedNames) {
            disk.createMarker(FILE_PREFIX + name);
        }
        for (long ownerId : parsePurgedOwnerIds(disk.listFiles())) {
            if (!purgedOwnerIds.contains(ownerId)) {
                disk.deleteFile(PURGE_PREFIX + ownerId);
            }
        }
        disk.syncDirectory();
        disk.createMarker(HISTORY_PREFIX + newHistoryId);
        for (String savedId : listSuffixes(disk.listFiles(), HISTORY_PREFIX)) {
            if (!savedId.equals(newHistoryId)) {
                disk.deleteFile(HISTORY_PREFIX + savedId);
            }
        }
        disk.syncDirectory();
        return true;
    }

    private void removeMarker(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            disk.deleteFile(FILE_PREFIX + name);
            return markedNames.remove(name);
        });
    }

    private static List<Long> parsePurgedOwnerIds(List<String> fileNames) {
        return listSuffixes(fileNames, PURGE_PREFIX).stream()
                .filter(suffix -> suffix.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .toList();
    }

    private static List<String> listSuffixes(List<String> fileNames, String prefix) {
        return fileNames.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }
}
