package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;

/** Detects the commands that change which version answers a query. */
final class VersionChanges {
    private VersionChanges() {}

    /** Returns whether a version was added or retired, or a dataset deleted, since {@code base}. */
    @SuppressWarnings(
            "ReferenceEquality") // An unchanged map keeps its identity, which spares most commands the comparison.
    static boolean differsFrom(Catalog base, Map<String, Dataset> datasets, Map<String, Dataset.Tombstone> tombstones) {
        return (tombstones != base.tombstones() && !tombstones.equals(base.tombstones()))
                || (datasets != base.datasets()
                        && datasets.values().stream().anyMatch(dataset -> {
                            Dataset previous = base.datasets().get(dataset.name());
                            return !dataset.versions().equals(previous == null ? List.of() : previous.versions());
                        }));
    }
}
