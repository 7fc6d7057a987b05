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

    private SnapshotChunks(Dataset dataset, Predicate<InputFile> fileFilter, @Nullable Build build) {
        this.dataset = dataset;
        this.fileFilter = fileFilter;
        this.build = build;
    }

    /** Selects the chunks that the dataset had when build {@code buildId} was submitted, which its versions index. */
    public static SnapshotChunks selectForBuild(Catalog catalog, long buildId) {
        Build build = catalog.requireBuild(buildId);
        return new SnapshotChunks(
                catalog.requireDataset(build.specification().dataset()), file -> file.isInputOf(buildId), build);
    }

    /** Selects the chunks of the current revision, which the next build would read. */
    public static SnapshotChunks selectCurrent(Dataset dataset) {
        return new SnapshotChunks(dataset, file -> file.endBuildId() == null, null);
    }

    /** Selects the chunks of the current revision, of the retained versions and of the unfinished builds. */
    public static SnapshotChunks selectRetained(Dataset dataset) {
        return new SnapshotChunks(dataset, _ -> true, null);
    }

    public int getDimension() {
        return dataset.dimension();
    }

    /** Returns the chunks in id order, or throws if some of a build's have been collected. */
    public List<Chunk> listChunks() {
        List<Chunk> chunks = dataset.input().files().stream()
                .filter(fileFilter)
                .flatMap(file -> file.chunks().stream())
                .toList();
        if (build != null
                && chunks.stream().mapToLong(Chunk::rowCount).sum()
                        != build.specification().rowCount()) {
            throw new ApiException(ErrorCode.NOT_FOUND, "the input of build " + build.id() + " does not exist");
        }
        return chunks;
    }

    /** Returns the chunk whose id range has {@code rowId}, in logarithmic time, or throws. */
    public Chunk requireChunk(long rowId) {
        return dataset.input()
                .findFile(rowId)
                .filter(fileFilter)
                .map(file -> DatasetInput.findChunk(file, rowId))
                .filter(chunk -> chunk.spansId(rowId))
                .orElseThrow(() ->
                        new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset.name() + "' has no row " + rowId));
    }
}
