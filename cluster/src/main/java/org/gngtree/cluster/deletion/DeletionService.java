package org.gngtree.cluster.deletion;

import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.core.attributes.RowFilter;

/** Serves the requests that delete rows. Runs on any node. Thread-safe. See journal/deletion.md. */
public final class DeletionService {
    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final EditCommitter committer;
    private final OrphanService orphans;

    public DeletionService(NodeContext node, EditCommitter committer, OrphanService orphans) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.committer = committer;
        this.orphans = orphans;
    }

    /** Returns the result of a dry run. */
    public Deletion countRows(String dataset, Filter filter) {
        Catalog catalog = catalogClient.readLatest();
        long rowCount = committer.findMatches(catalog, dataset, createSelector(filter)).stream()
                .mapToLong(match -> match.rows().rowCount())
                .sum();
        return new Deletion(dataset, catalog.getDatasetRevision(dataset), rowCount, Deletion.State.DRY_RUN);
    }

    /** Commits one deletion per idempotency {@code key}, and waits briefly for its acknowledgement. */
    public Deletion deleteRows(String dataset, Filter filter, String key, ClientRequest request) {
        return committer.awaitDeletion(dataset, commitDeletion(dataset, createSelector(filter), key, request));
    }

    /** Ends the refusal of reads that {@link LostEdits} cause. A node refuses them until it has the new deletion, so that needs no wait. */
    public Deletion recoverDeletions(String dataset, boolean applies, String key, ClientRequest request) {
        Catalog catalog = catalogClient.readLatest();
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, catalog.requireDataset(dataset));
        List<String> names = orphaned.listNames(BlobKind.EDIT).stream()
                .filter(name -> LostEdits.awaitsDecision(catalog, name))
                .toList();
        long revision = catalog.getDatasetRevision(dataset);
        long rowCount = 0;
        boolean isRepetition = EditCommands.CommitDeletion.createWithoutRows(catalog, dataset, key)
                .findRevision(catalog)
                .isPresent();
        if (applies) {
            new LostEdits(catalog).checkComplete(dataset, names);
        }
        if (applies && (isRepetition || !names.isEmpty())) {
            revision = commitDeletion(dataset, RowSelector.fromIds(orphaned.loadIds(names)), key, request);
            rowCount = EditCommitter.countDeletedRows(node.getCatalog(), dataset, revision);
        }
        catalogClient.submitCommand(new EditCommands.ResolveLostEdits(
                dataset, catalog.computeDatasetKey(dataset), catalog.findEpoch().computeIdFloor()));
        return new Deletion(dataset, revision, rowCount, Deletion.State.COMPLETE);
    }

    /** Any past revision has a status, because a deletion that matches no row leaves no record. */
    public Deletion describeDeletion(String dataset, long revision) {
        Catalog catalog = catalogClient.readLatest();
        DatasetEdits edits = catalog.requireDataset(dataset).input().edits();
        if (revision < 1 || revision > catalog.getDatasetRevision(dataset)) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND,
                    "dataset '" + dataset + "' has no revision " + revision + "; the latest is "
                            + catalog.getDatasetRevision(dataset));
        }
        return new Deletion(
                dataset,
                revision,
                EditCommitter.countDeletedRows(catalog, dataset, revision),
                edits.hasPendingEdit(revision) ? Deletion.State.PENDING : Deletion.State.COMPLETE);
    }

    private RowSelector createSelector(Filter filter) {
        return new FilterSelector(committer.matcher, dataset -> {
            RowFilter parsed = FilterParser.parseFilter(filter, dataset.getSchema());
            if (parsed.isUnconditional()) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "filter is empty or passes every row; to delete all rows, run 'gngtree dataset delete "
                                + dataset.name() + "'");
            }
            return parsed;
        });
    }

    private long commitDeletion(String dataset, RowSelector selector, String key, ClientRequest request) {
        return committer.repeatAttempt(catalog -> {
            var withoutRows = EditCommands.CommitDeletion.createWithoutRows(catalog, dataset, key);
            List<RowMatcher.LiveMatch> matches;
            try {
                matches = withoutRows.findRevision(catalog).isPresent()
                                || request.findRefusal(catalog).isPresent()
                        ? List.of()
                        : committer.findMatches(catalog, dataset, selector);
            } catch (ApiException error) {
                return refuseDeletion(request, withoutRows, error);
            }
            return committer.commitMatches(catalog, withoutRows, matches, request::wrapCommand);
        });
    }

    /** Makes a refusal final, unless another attempt has succeeded. The catalog does not get its message, which can quote the filter. */
    private long refuseDeletion(ClientRequest request, Command command, ApiException error) {
        if (!Refusal.isDefinite(error)) {
            throw error;
        }
        try {
            return catalogClient.submitCommand(
                    request.refuseCommand(command, new Refusal(error.getCode(), "the deletion is refused")));
        } catch (ApiException recorded) {
            throw Refusal.isDefinite(recorded) ? error : recorded;
        }
    }
}
