package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.Update;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSet;

/** Serves the requests that correct labels and attributes. Runs on any node. Thread-safe. See journal/corrections.md. */
public final class UpdateService {
    private final NodeContext node;
    private final EditCommitter committer;

    public UpdateService(NodeContext node, EditCommitter committer) {
        this.node = node;
        this.committer = committer;
    }

    /** Returns the result of a dry run. */
    public Update countRows(String dataset, Filter filter, ColumnValues values) {
        Catalog catalog = node.catalogClient().readLatest();
        long rowCount = createPlanner(dataset, filter, values).apply(catalog).countRows();
        // The plan does not notice a lost file that its workers have cached.
        committer.restorer.restoreAnyFile(
                catalog,
                dataset,
                createSelector(filter),
                FilterParser.parseValues(values, catalog.requireDataset(dataset).getSchema()));
        return new Update(dataset, catalog.getDatasetRevision(dataset), rowCount, Deletion.State.DRY_RUN);
    }

    /** Commits one correction per idempotency {@code key}, and waits briefly for its acknowledgement. */
    public Update updateRows(String dataset, Filter filter, ColumnValues values, String key, ClientRequest request) {
        long revision =
                committer.commitFilteredEdit(dataset, filter, key, request, createPlanner(dataset, filter, values));
        return new Update(
                dataset,
                revision,
                committer.countRows(node.getCatalog(), dataset, revision, true),
                committer.awaitEdit(dataset, revision));
    }

    public Update describeUpdate(String dataset, long revision) {
        Catalog catalog = node.catalogClient().readLatest();
        Deletion.State state = EditCommitter.findState(catalog, dataset, revision);
        return new Update(dataset, revision, committer.countRows(catalog, dataset, revision, true), state);
    }

    private RowSelector createSelector(Filter filter) {
        return FilterSelector.createConditional(committer.matcher, filter, "an update needs a condition");
    }

    private Function<Catalog, EditCommitter.Plan> createPlanner(String dataset, Filter filter, ColumnValues set) {
        RowSelector selector = createSelector(filter);
        return catalog -> {
            // The values of a lost correction would otherwise be repeated on top of these.
            new LostEdits(catalog).checkReadable(catalog, dataset);
            Dataset current = catalog.requireDataset(dataset);
            SortedMap<String, AttributeColumn> values = FilterParser.parseValues(set, current.getSchema());
            return committer.restorer.runWithRestoration(
                    catalog,
                    dataset,
                    createSelector(filter),
                    values,
                    () -> planCorrection(catalog, current, selector, values));
        };
    }

    private EditCommitter.Plan planCorrection(
            Catalog catalog, Dataset current, RowSelector selector, SortedMap<String, AttributeColumn> values) {
        List<RowMatcher.Selection> selections = selector.selectRows(
                catalog, current, SnapshotChunks.selectRetained(current).listChunks());
        if (values.containsKey(ColumnSet.LABEL_NAME)
                && selections.stream()
                        .anyMatch(selection -> !selection.chunk().hasLabels()
                                && !committer
                                        .matcher
                                        .selectLiveRows(List.of(selection))
                                        .isEmpty())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "set has 'label', but the filter matches rows that were imported without labels");
        }
        List<RowMatcher.LiveMatch> matches = committer.matcher.selectLiveRows(selections);
        EditSection.Correction correction = new EditSection.Correction(
                EditCommitter.Plan.createDeletion(matches).uniteIds(), values);
        checkSize(catalog, current.dimension(), selections, matches, correction);
        return new EditCommitter.Plan(matches, List.of(correction));
    }

    /** Refuses values that an import would refuse for these rows, and those that need a split which the cluster cannot do yet. */
    private void checkSize(
            Catalog catalog,
            int dimension,
            List<RowMatcher.Selection> selections,
            List<RowMatcher.LiveMatch> matches,
            EditSection.Correction correction) {
        ColumnSizes sizes = new ColumnSizes(node, committer.edits);
        long maxBytes = sizes.computeMaxCorrectedBytes(dimension);
        long valueBytes = correction.values().values().stream()
                .mapToLong(value -> value.text().length)
                .sum();
        Map<String, Chunk> chunksByName = selections.stream()
                .map(RowMatcher.Selection::chunk)
                .collect(Collectors.toMap(Chunk::blobName, chunk -> chunk));
        for (RowMatcher.LiveMatch match : matches) {
            Chunk chunk = Objects.requireNonNull(chunksByName.get(match.rows().chunkName()));
            if (valueBytes * match.rows().rowCount()
                    > Math.max(maxBytes, (long) chunk.rowCount() * ColumnSizes.MAX_MEAN_ROW_BYTES)) {
                throw new ApiException(
                        ErrorCode.REQUEST_TOO_LARGE,
                        "set has " + valueBytes + " bytes for " + match.rows().rowCount() + " of the rows from id "
                                + chunk.firstId() + " to " + chunk.getLastId()
                                + ", but a row's label and attributes may take " + ColumnSizes.MAX_MEAN_ROW_BYTES
                                + " bytes on average; shorten the values or match fewer rows");
            }
            if (!ColumnSizes.canSplitChunks(catalog)
                    && committer
                                    .edits
                                    .loadCorrections(chunk)
                                    .appendCorrection(correction)
                                    .estimateBytes(chunk)
                            > maxBytes) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "the corrected values of the rows from id " + chunk.firstId() + " to " + chunk.getLastId()
                                + " would exceed " + maxBytes + " bytes, which needs feature level "
                                + FeatureLevels.LEVEL_2 + "; run finalize-upgrade first");
            }
        }
    }
}
