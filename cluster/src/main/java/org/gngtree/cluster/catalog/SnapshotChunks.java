package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The chunks that a build, a search, a scan, a verification or a row read covers. Thread-safe. */
public final class SnapshotChunks {
    private final Dataset dataset;
    private final Predicate<InputFile> fileFilter;

    /** The build whose input these chunks must be in full. */
    private final @Nullable Build build;

    /** The deletions up to this revision apply. */
    private final long revision;

    private SnapshotChunks(Dataset dataset, Predicate<InputFile> fileFilter, @Nullable Build build, long revision) {
        this.revision = revision;
        this.dataset = dataset;
        this.fileFilter = fileFilter;
        this.build = build;
    }

    /** Selects the chunks that the dataset had when build {@code buildId} was submitted, which its versions index. */
    public static SnapshotChunks selectForBuild(Catalog catalog, long buildId) {
        Build build = catalog.requireBuild(buildId);
        Dataset dataset = catalog.requireDataset(build.specification().dataset());
        return new SnapshotChunks(
                dataset.withInput(dataset.input().selectLayout(buildId)),
                file -> file.isInputOf(buildId),
                build,
                build.specification().resolveRevision());
    }

    /** Selects the chunks of the current revision, which the next build would read. */
    public static SnapshotChunks selectCurrent(Dataset dataset) {
        return selectFiles(dataset, file -> file.endBuildId() == null);
    }

    /** Selects the chunks of the current revision, of the retained versions and of the unfinished builds. */
    public static SnapshotChunks selectRetained(Dataset dataset) {
        return selectFiles(dataset, _ -> true);
    }

    static SnapshotChunks selectFiles(Dataset dataset, Predicate<InputFile> fileFilter) {
        return new SnapshotChunks(dataset, fileFilter, null, Long.MAX_VALUE);
    }

    /** Starts with the newest file, which decides at once in a dataset whose imports all have labels. */
    boolean hasLabels() {
        return dataset.input().files().reversed().stream().anyMatch(fileFilter.and(InputFile::hasLabels));
    }

    /** Returns those of these chunks that the earlier build {@code buildId} has read too. */
    public SnapshotChunks selectInputOf(long buildId) {
        return new SnapshotChunks(dataset, fileFilter.and(file -> file.isInputOf(buildId)), null, revision);
    }

    public int getDimension() {
        return dataset.dimension();
    }

    /** Returns the chunks that have live rows, in id order and with the deletions that apply, or throws if some of a build's have been collected. */
    public List<Chunk> listChunks() {
        List<Chunk> chunks = dataset.input().files().stream()
                .filter(fileFilter)
                .flatMap(file -> file.chunks().stream())
                .toList();
        if (build != null
                && chunks.stream()
                                .mapToLong(chunk -> chunk.selectRevision(
                                                build.specification().resolveRevision())
                                        .countLiveRows())
                                .sum()
                        != build.specification().rowCount()) {
            throw new ApiException(ErrorCode.NOT_FOUND, "the input of build " + build.id() + " does not exist");
        }
        return chunks.stream()
                .map(chunk -> chunk.selectRevision(revision))
                .filter(chunk -> chunk.countLiveRows() > 0)
                .toList();
    }

    /** Returns the chunk whose id range has {@code rowId}, in logarithmic time, or throws. */
    public Chunk requireChunk(long rowId) {
        return dataset.input()
                .findFile(rowId)
                .filter(fileFilter)
                .map(file -> DatasetInput.findChunk(file, rowId))
                .filter(chunk -> chunk.spansId(rowId))
                .map(chunk -> chunk.selectRevision(revision))
                .orElseThrow(() ->
                        new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset.name() + "' has no row " + rowId));
    }
}
