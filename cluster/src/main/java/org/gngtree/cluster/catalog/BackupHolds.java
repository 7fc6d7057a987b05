package org.gngtree.cluster.catalog;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Keeps on the workers the input files that the leader replaces by itself after a backup, so that a copy of their directories has what
 * that backup lists. A dataset's hold ends after {@link #DURATION}, when a request deletes or corrects its rows, or when it retires a version
 * while rows await their erasure. It thus delays only an erasure that was due before the backup. Ages count {@link AgeHistory} commands. See journal/K725-backup-hold.md.
 */
public record BackupHolds(SortedMap<String, Hold> holdsByDataset) {
    public static final Duration DURATION = Duration.ofHours(6);
    private static final long MAX_AGE = DURATION.dividedBy(AgeHistory.INTERVAL);

    /** Returns whether a backup still needs the file {@code name}, which the catalog no longer lists. */
    public boolean holdsFile(String name) {
        return holdsByDataset.values().stream().anyMatch(hold -> hold.fileAges.containsKey(name));
    }

    /** Returns the holds after one {@link AgeHistory}. */
    @Nullable
    BackupHolds advanceAge() {
        return mapHolds(entry -> entry.getValue().advanceAge());
    }

    /** Returns the holds after a recovery. They take no further file, and keep the replaced ones, which would otherwise count as orphaned. */
    @Nullable
    BackupHolds closeHolds() {
        return mapHolds(entry -> {
            Hold hold = entry.getValue();
            return hold.fileAges.isEmpty() ? null : new Hold(hold.age, 0, hold.fileAges);
        });
    }

    /** Returns the holds after a command has changed {@code base} to have {@code datasets} and {@code blobs}. */
    @Nullable
    BackupHolds followChange(Catalog base, Map<String, Dataset> datasets, Map<String, Blob> blobs) {
        return mapHolds(entry -> {
            Dataset former = base.requireDataset(entry.getKey());
            DatasetInput previous = former.input();
            Dataset current = datasets.get(entry.getKey());
            if (current == null || startsErasure(former, current)) {
                return null;
            }
            @SuppressWarnings("ReferenceEquality") // An unchanged input keeps its identity.
            boolean isUnchanged = current.input() == previous;
            if (isUnchanged) {
                return entry.getValue();
            }
            return hasErasure(previous, current.input())
                    ? null
                    : entry.getValue().withFiles(streamFileNames(previous).filter(name -> !blobs.containsKey(name)));
        });
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged versions keep their identity.
    private static boolean startsErasure(Dataset former, Dataset current) {
        return former.versions() != current.versions()
                && former.versions().stream()
                        .anyMatch(version ->
                                current.versions().stream().noneMatch(kept -> kept.number() == version.number()))
                && (streamRemovedIds(former.input()).findAny().isPresent()
                        || former.input().edits().edits().stream().anyMatch(edit -> edit.releaseId() == null));
    }

    /** A removed file can leave the input in the command that removes it, but only a removal or an edit lowers the row count. */
    private static boolean hasErasure(DatasetInput previous, DatasetInput current) {
        if (current.edits().findLastRevision() > previous.edits().findLastRevision()
                || current.countRows() < previous.countRows()) {
            return true;
        }
        Set<Long> removedIds = streamRemovedIds(previous).collect(Collectors.toSet());
        return !streamRemovedIds(current).allMatch(removedIds::contains);
    }

    private static Stream<Long> streamRemovedIds(DatasetInput input) {
        return input.files().stream().filter(file -> file.endBuildId() != null).map(InputFile::id);
    }

    private static Stream<String> streamFileNames(DatasetInput input) {
        return Stream.concat(
                Stream.concat(
                                input.files().stream(),
                                input.supersededFiles().stream().map(superseded -> superseded.file()))
                        .flatMap(file -> file.chunks().stream())
                        .flatMap(chunk -> chunk.listBlobNames().stream()),
                input.edits().edits().stream().map(Edit::fileName));
    }

    /** Drops the holds for which {@code mapper} returns null, and returns null if none is left. */
    private @Nullable BackupHolds mapHolds(Function<Map.Entry<String, Hold>, @Nullable Hold> mapper) {
        SortedMap<String, Hold> holds = new TreeMap<>();
        for (Map.Entry<String, Hold> entry : holdsByDataset.entrySet()) {
            Hold hold = mapper.apply(entry);
            if (hold != null) {
                holds.put(entry.getKey(), hold);
            }
        }
        return holds.isEmpty() ? null : new BackupHolds(holds);
    }

    /**
     * The hold of one dataset.
     *
     * @param age that of the last backup
     * @param lastOwnerId the last id that was issued before that backup, which lists no file of a later owner
     * @param fileAges for each replaced file, the age of the last backup before its replacement. Later backups thus do not prolong its life
     */
    public record Hold(int age, long lastOwnerId, SortedMap<String, Integer> fileAges) {
        Hold withFiles(Stream<String> names) {
            return new Hold(
                    age,
                    lastOwnerId,
                    TreePMap.fromSortedMap(fileAges)
                            .plusAll(names.filter(name -> BlobNames.getOwnerId(name) <= lastOwnerId)
                                    .distinct()
                                    .collect(Collectors.toMap(name -> name, _ -> age))));
        }

        @Nullable
        Hold advanceAge() {
            SortedMap<String, Integer> ages = new TreeMap<>(fileAges);
            ages.replaceAll((_, fileAge) -> fileAge + 1);
            ages.values().removeIf(fileAge -> fileAge > MAX_AGE);
            return age < MAX_AGE ? new Hold(age + 1, lastOwnerId, ages) : null;
        }
    }

    /** Starts or renews the holds of all datasets. It precedes the read of the catalog for a backup. */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record HoldFiles() implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            BackupHolds previous = editor.getBase().backupHolds();
            SortedMap<String, Hold> holds = new TreeMap<>();
            for (String name : editor.getBase().datasets().keySet()) {
                Hold hold = previous == null ? null : previous.holdsByDataset.get(name);
                holds.put(
                        name, new Hold(0, editor.getBase().lastId(), hold == null ? TreePMap.empty() : hold.fileAges));
            }
            editor.setBackupHolds(new BackupHolds(holds));
            return 0;
        }
    }
}
