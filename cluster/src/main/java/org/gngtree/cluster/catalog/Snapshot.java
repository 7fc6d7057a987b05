package org.gngtree.cluster.catalog;

import org.jspecify.annotations.Nullable;

/** The state of a dataset from which one request is answered, and the catalog in which it was found. */
public record Snapshot(Catalog catalog, long generation, Version version, long revision) {
    /** Returns the current revision of {@code dataset} with the retained version {@code number}, or the latest if that is null. */
    public static Snapshot fromCatalog(Catalog catalog, String dataset, @Nullable Long number) {
        return new Snapshot(
                catalog,
                catalog.getGeneration(dataset),
                catalog.requireDataset(dataset).requireVersion(number),
                catalog.getDatasetRevision(dataset));
    }

    /** Selects the chunks of the version, with all deletions. */
    public SnapshotChunks selectChunks() {
        return SnapshotChunks.selectForBuild(catalog, version.buildId()).applyDeletions(revision);
    }

    /** Imports and file removals change no row of a version, so none of them is an edit. */
    public SnapshotKey createKey() {
        Build.Specification build = catalog.requireBuild(version.buildId()).specification();
        long editRevision =
                catalog.requireDataset(build.dataset()).input().edits().findLastRevision();
        return new SnapshotKey(
                catalog.getBuildKey(version.buildId()),
                revision,
                editRevision > build.resolveRevision() ? editRevision : SnapshotKey.NO_EDIT);
    }
}
