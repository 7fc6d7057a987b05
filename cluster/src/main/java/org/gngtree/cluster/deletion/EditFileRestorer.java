package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditScope;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.core.attributes.AttributeColumn;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recreates the lost file of an edit, bit for bit, when a request repeats its filter and its {@code values}, which are null for a deletion.
 * The catalog does not change. Thread-safe. See journal/K844-lost-edit-file.md.
 */
final class EditFileRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(EditFileRestorer.class);

    private final RowMatcher matcher;
    private final EditCache edits;
    private final BlobReplicator replicator;

    EditFileRestorer(RowMatcher matcher, EditCache edits, BlobReplicator replicator) {
        this.matcher = matcher;
        this.edits = edits;
        this.replicator = replicator;
    }

    /** Runs {@code planner}, and once more if it has failed for an edit file and {@code selector} restores one of {@code datasetName}. */
    <T> T runWithRestoration(
            Catalog catalog,
            String datasetName,
            RowSelector selector,
            @Nullable SortedMap<String, AttributeColumn> values,
            Supplier<T> planner) {
        try {
            return planner.get();
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE) {
                throw error;
            }
            if (catalog.requireDataset(datasetName).input().edits().edits().stream()
                            .noneMatch(
                                    edit -> String.valueOf(error.getMessage()).contains(edit.fileName()))
                    || !restoreAnyFile(catalog, datasetName, selector, values)) {
                throw error;
            }
            return planner.get();
        }
    }

    /** Returns whether {@code selector} has restored a file of {@code datasetName}. It reads the files of all unerased edits of that kind. */
    boolean restoreAnyFile(
            Catalog catalog,
            String datasetName,
            RowSelector selector,
            @Nullable SortedMap<String, AttributeColumn> values) {
        Dataset dataset = catalog.requireDataset(datasetName);
        return dataset.input().edits().edits().stream()
                .anyMatch(edit -> (edit.corrected() == null) == (values == null)
                        && isLost(edit)
                        && tryRestoreFile(catalog, dataset, edit, selector, values));
    }

    /** A merged file has several edits, which one filter does not tell apart. The read bypasses the cache, which outlives the replicas. */
    private boolean isLost(Edit edit) {
        return edit.firstRevision() == null
                && edit.releaseId() == null
                && !Tasks.tryAction("Reading " + edit.fileName(), () -> edits.fetchSections(edit.fileName()));
    }

    private boolean tryRestoreFile(
            Catalog catalog,
            Dataset dataset,
            Edit edit,
            RowSelector selector,
            @Nullable SortedMap<String, AttributeColumn> values) {
        return Tasks.tryAction(
                "Restoring " + edit.fileName(), () -> restoreFile(catalog, dataset, edit, selector, values));
    }

    /** Throws unless the rows that {@code selector} would have matched have the checksums of {@code edit} and of its file. */
    private void restoreFile(
            Catalog catalog,
            Dataset dataset,
            Edit edit,
            RowSelector selector,
            @Nullable SortedMap<String, AttributeColumn> values) {
        List<Chunk> chunks = dataset.input().files().stream()
                .flatMap(file -> file.chunks().stream())
                .filter(chunk -> chunk.streamEditRevisions().anyMatch(revision -> revision == edit.revision()))
                .map(chunk -> chunk.selectRevision(edit.revision()))
                .toList();
        List<RowMatcher.Selection> selections = selector.selectRows(
                catalog,
                dataset,
                chunks.stream()
                        .map(chunk -> chunk.selectRevision(edit.revision() - 1))
                        .toList());
        List<RowMatcher.LiveMatch> matches = values == null
                ? matcher.sumRows(catalog, dataset.dimension(), selections)
                : matcher.selectLiveRows(selections);
        // A chunk lists the sum of a deletion's rows, and the number of a correction's.
        Map<String, Long> expectedSums = chunks.stream()
                .collect(Collectors.toMap(
                        Chunk::blobName,
                        chunk -> values == null
                                ? chunk.deletions().getLast().contentHash()
                                : chunk.corrections().getLast().rowCount()));
        Map<String, Long> sums = matches.stream()
                .map(RowMatcher.LiveMatch::rows)
                .collect(Collectors.toMap(
                        rows -> rows.chunkName(), rows -> values == null ? rows.contentHash() : rows.rowCount()));
        IdSet ids = EditCommitter.Plan.createDeletion(matches).uniteIds();
        long ownerId = BlobNames.getOwnerId(edit.fileName());
        EditSection section =
                new EditSection(ownerId, 0, ids, values == null ? null : new EditSection.Correction(ids, values));
        Blob listed = catalog.requireBlob(edit.fileName());
        // The edit may predate feature level 2, a recovery, or the drop of all files.
        EditScope current = EditScope.fromEdit(catalog, dataset.input(), ids);
        IdSet gapStartIds = IdSet.fromIds(
                current.gapStartIds().listIds(1, Epoch.computeNumber(ownerId) * ReplicatedLog.TERMS_PER_EPOCH));
        EditFile file = Stream.of(
                        new EditScope(current.missedFileIds(), current.contentHashes(), gapStartIds),
                        new EditScope(IdSet.fromIds(), current.contentHashes(), gapStartIds),
                        EditScope.NONE)
                .map(scope -> EditFile.encodeSections(
                        ownerId, catalog.computeDatasetKey(dataset.name()), List.of(section.withScope(scope))))
                .filter(candidate -> sums.equals(expectedSums)
                        && candidate.name().equals(listed.name())
                        && listed.matchesContents(candidate.contents()))
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        ErrorCode.UNAVAILABLE, "the request differs from the edit in " + listed.name()));
        replicator.restoreBytes(listed, file.contents());
        LOG.info("A repeated edit has restored the unreadable file {} of dataset {}", listed.name(), dataset.name());
    }
}
