package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recreates the lost file of a deletion, bit for bit, when a request repeats its filter. The catalog does not change. Thread-safe. See
 * journal/K844-lost-edit-file.md.
 */
final class DeletionFileRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionFileRestorer.class);

    private final RowMatcher matcher;
    private final EditCache edits;
    private final BlobReplicator replicator;

    DeletionFileRestorer(RowMatcher matcher, EditCache edits, BlobReplicator replicator) {
        this.matcher = matcher;
        this.edits = edits;
        this.replicator = replicator;
    }

    /** Runs {@code planner}, and once more if it has failed for an edit file and {@code selector} restores one of {@code datasetName}. */
    <T> T runWithRestoration(Catalog catalog, String datasetName, RowSelector selector, Supplier<T> planner) {
        try {
            return planner.get();
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE) {
                throw error;
            }
            if (catalog.requireDataset(datasetName).input().edits().edits().stream()
                            .noneMatch(
                                    edit -> String.valueOf(error.getMessage()).contains(edit.fileName()))
                    || !restoreAnyFile(catalog, datasetName, selector)) {
                throw error;
            }
            return planner.get();
        }
    }

    /** Returns whether {@code selector} has restored a file of {@code datasetName}. It reads the files of all unerased deletions. */
    boolean restoreAnyFile(Catalog catalog, String datasetName, RowSelector selector) {
        Dataset dataset = catalog.requireDataset(datasetName);
        return dataset.input().edits().edits().stream()
                .anyMatch(edit -> isLostDeletion(edit) && tryRestoreFile(catalog, dataset, edit, selector));
    }

    /** A merged file has several deletions, which one filter does not tell apart. The read bypasses the cache, which outlives the replicas. */
    private boolean isLostDeletion(Edit edit) {
        return edit.corrected() == null
                && edit.firstRevision() == null
                && edit.releaseId() == null
                && !Tasks.tryAction("Reading " + edit.fileName(), () -> edits.fetchSections(edit.fileName()));
    }

    private boolean tryRestoreFile(Catalog catalog, Dataset dataset, Edit edit, RowSelector selector) {
        return Tasks.tryAction("Restoring " + edit.fileName(), () -> restoreFile(catalog, dataset, edit, selector));
    }

    /** Throws unless the rows that {@code selector} would have matched have the checksums of {@code edit} and of its file. */
    private void restoreFile(Catalog catalog, Dataset dataset, Edit edit, RowSelector selector) {
        List<Chunk> chunks = dataset.input().files().stream()
                .flatMap(file -> file.chunks().stream())
                .map(chunk -> chunk.selectRevision(edit.revision()))
                .filter(chunk -> !chunk.deletions().isEmpty()
                        && chunk.deletions().getLast().revision() == edit.revision())
                .toList();
        Map<String, Long> expectedHashes = chunks.stream()
                .collect(Collectors.toMap(
                        Chunk::blobName, chunk -> chunk.deletions().getLast().contentHash()));
        List<Chunk> earlierChunks = chunks.stream()
                .map(chunk -> chunk.selectRevision(edit.revision() - 1))
                .toList();
        List<RowMatcher.LiveMatch> matches =
                matcher.sumRows(catalog, dataset.dimension(), selector.selectRows(catalog, dataset, earlierChunks));
        Map<String, Long> hashes = matches.stream()
                .map(RowMatcher.LiveMatch::rows)
                .collect(Collectors.toMap(rows -> rows.chunkName(), rows -> rows.contentHash()));
        IdSet ids = EditCommitter.Plan.createDeletion(matches).uniteIds();
        long ownerId = BlobNames.getOwnerId(edit.fileName());
        EditFile file = EditFile.encodeSections(
                ownerId, catalog.computeDatasetKey(dataset.name()), List.of(new EditSection(ownerId, 0, ids, null)));
        Blob listed = catalog.requireBlob(edit.fileName());
        if (!hashes.equals(expectedHashes)
                || !file.name().equals(listed.name())
                || !listed.matchesContents(file.contents())) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the filter does not select the rows of " + listed.name());
        }
        replicator.restoreBytes(listed, file.contents());
        LOG.info(
                "A repeated deletion has restored the unreadable file {} of dataset {}", listed.name(), dataset.name());
    }
}
