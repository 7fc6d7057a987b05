package org.gngtree.cluster.catalog;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of a dataset from which one request is answered, and the catalog in which it was found.
 *
 * @param version {@link Version#NONE} if the snapshot has only unindexed rows
 * @param endRowId the snapshot includes the unindexed rows below this id; {@link #NO_UNINDEXED_ROWS} if it has only the version's rows
 */
public record Snapshot(
        Catalog catalog, Dataset dataset, long generation, Version version, long revision, long endRowId) {
    public static final long NO_UNINDEXED_ROWS = -1;

    /** Returns the current revision of {@code dataset} with the retained version {@code number}, or the latest if that is null. */
    public static Snapshot fromCatalog(Catalog catalog, String dataset, @Nullable Long number) {
        return create(catalog, dataset, catalog.requireDataset(dataset).requireVersion(number));
    }

    /** Returns the current revision of {@code dataset} with its latest version, if it has one, and all rows that this version lacks. */
    public static Snapshot fromCatalogWithUnindexed(Catalog catalog, String dataset) {
        Dataset current = catalog.requireDataset(dataset);
        return create(catalog, dataset, current.findLatestVersion().orElse(Version.NONE))
                .withEndRowId(current.input().nextRowId());
    }

    private static Snapshot create(Catalog catalog, String dataset, Version version) {
        return new Snapshot(
                catalog,
                catalog.requireDataset(dataset),
                catalog.getGeneration(dataset),
                version,
                catalog.getDatasetRevision(dataset),
                NO_UNINDEXED_ROWS);
    }

    public Snapshot withEndRowId(long newEndRowId) {
        return new Snapshot(catalog, dataset, generation, version, revision, newEndRowId);
    }

    public boolean includesUnindexed() {
        return endRowId != NO_UNINDEXED_ROWS;
    }

    /** Returns the build of the version, unless there is none. */
    public Optional<Build> findBuild() {
        return version.equals(Version.NONE) ? Optional.empty() : Optional.of(catalog.requireBuild(version.buildId()));
    }

    /** Returns the version that the further pages of a query should name, or null if they must not name one. */
    public @Nullable Long findPagingVersion() {
        return includesUnindexed() ? null : version.number();
    }

    /** Returns whether a file of the version, or an included unindexed one, has labels. */
    public boolean hasLabels() {
        return findBuild().filter(build -> build.specification().labelled()).isPresent()
                || (includesUnindexed() && selectUnindexedChunks().hasLabels());
    }

    /** Selects the chunks of the version and the included unindexed ones, with all deletions. */
    public SnapshotChunks selectChunks() {
        return SnapshotChunks.selectFiles(dataset, file -> file.isInputOf(version.buildId()) || isIncluded(file));
    }

    /** Selects the included unindexed chunks, with all deletions. Their ids exceed those of the version. */
    public SnapshotChunks selectUnindexedChunks() {
        return SnapshotChunks.selectFiles(dataset, this::isIncluded);
    }

    /** Returns a value that another node's snapshot of the same version shares only if it has the same rows. */
    public RowSet describeRows() {
        return new RowSet(
                dataset.input().edits().findLastRevision(),
                endRowId,
                includesUnindexed()
                        ? selectUnindexedChunks().listChunks().stream()
                                .mapToLong(Chunk::countLiveRows)
                                .sum()
                        : 0);
    }

    /** Imports and file removals change no row of a version, so none of them is an edit. */
    public SnapshotKey createKey() {
        Build.Specification build = catalog.requireBuild(version.buildId()).specification();
        long editRevision = dataset.input().edits().findLastRevision();
        return new SnapshotKey(
                catalog.getBuildKey(version.buildId()),
                revision,
                editRevision > build.resolveRevision() ? editRevision : SnapshotKey.NO_EDIT);
    }

    private boolean isIncluded(InputFile file) {
        return file.isUnindexedIn(version) && file.chunks().getLast().getLastId() < endRowId;
    }

    /** Below {@code endRowId}, unindexed rows can only vanish, so their count identifies them. */
    public record RowSet(long editRevision, long endRowId, long unindexedRowCount) {}
}
