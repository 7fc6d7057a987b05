package org.gngtree.cluster.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * The edit files of this node whose commit it has not seen. A file is stored before its command, so after a recovery only this record tells
 * a failed attempt from a lost edit. Thread-safe. See journal/K601-uncommitted-edits.md.
 *
 * <p>The state is in empty files named {@code tentative-<name>}. A file without one counts as committed, as all do below feature level 2.
 */
public final class TentativeEdits {
    private static final String MARKER_PREFIX = "tentative-";

    private final Disk disk;
    private final Scheduler scheduler;
    private final Set<String> markedNames = new ConcurrentSkipListSet<>();

    TentativeEdits(Disk disk, Scheduler scheduler) {
        this.disk = disk;
        this.scheduler = scheduler;
    }

    /** Reads the markers among the {@code fileNames} of the disk. */
    void loadMarkers(List<String> fileNames) {
        fileNames.stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .forEach(name -> markedNames.add(name.substring(MARKER_PREFIX.length())));
    }

    public boolean isTentative(String name) {
        return markedNames.contains(name);
    }

    boolean hasMarkers() {
        return !markedNames.isEmpty();
    }

    /** Marks the file {@code name} if it belongs to an unfinished edit of {@code catalog}. */
    void markFile(Catalog catalog, String name) {
        long ownerId = BlobNames.getOwnerId(name);
        if (BlobKind.EDIT.matchesName(name)
                && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                && ownerId > catalog.findEpoch().computeIdFloor()
                && catalog.isOwnerActive(ownerId)
                && !isTentative(name)) {
            addMarker(name);
        }
    }

    /** The caller's commit of the file {@code name} syncs the marker. */
    public void addMarker(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            disk.createMarker(MARKER_PREFIX + name);
            return markedNames.add(name);
        });
    }

    /** Durably removes the markers of the files that {@code catalog} has committed, and of finished attempts whose file is deleted. */
    void removeMarkers(Catalog catalog, Predicate<String> hasFile) {
        removeMarkers(markedNames.stream()
                .filter(name -> isCommitted(catalog, name)
                        || !(catalog.isOwnerActive(BlobNames.getOwnerId(name)) || hasFile.test(name)))
                .toList());
    }

    /** Durably removes the markers of the files {@code names}. */
    public void removeMarkers(List<String> names) {
        if (!names.isEmpty()) {
            scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                for (String name : names) {
                    disk.deleteFile(MARKER_PREFIX + name);
                }
                disk.syncDirectory();
                names.forEach(markedNames::remove);
                return true;
            });
        }
    }

    private static boolean isCommitted(Catalog catalog, String name) {
        Import owner = catalog.imports().get(BlobNames.getOwnerId(name));
        return catalog.blobs().containsKey(name)
                || (owner != null && owner.state().isCommitted());
    }
}
