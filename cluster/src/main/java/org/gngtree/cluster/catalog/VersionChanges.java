package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Detects the commands that change which version answers a query. */
final class VersionChanges {
    private VersionChanges() {}

    /** Returns whether a version was added or retired, or a dataset deleted, since {@code base}. */
    @SuppressWarnings(
            "ReferenceEquality") // An unchanged map keeps its identity, which spares most commands the comparison.
    static boolean differsFrom(Catalog base, Map<String, Dataset> datasets, Map<String, Dataset.Tombstone> tombstones) {
        return (tombstones != base.tombstones()
                        && !tombstones.entrySet().stream()
                                .allMatch(entry ->
                                        hasSameNumbers(base.tombstones().get(entry.getKey()), entry.getValue())))
                || (datasets != base.datasets()
                        && datasets.values().stream().anyMatch(dataset -> {
                            Dataset previous = base.datasets().get(dataset.name());
                            return !dataset.versions().equals(previous == null ? List.of() : previous.versions());
                        }));
    }

    private static boolean hasSameNumbers(Dataset.@Nullable Tombstone previous, Dataset.Tombstone current) {
        return previous != null
                && previous.lastVersionNumber() == current.lastVersionNumber()
                && previous.lastFileId() == current.lastFileId();
    }
}
