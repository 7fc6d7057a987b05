package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.erasure.ChunkRecovery;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.cluster.storage.LostEdits;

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
        long rowCount = createPlanner(dataset, createSelector(dataset, filter))
                .apply(catalog)
                .countRows();
        return new Deletion(dataset, catalog.getDatasetRevision(dataset), rowCount, Deletion.State.DRY_RUN);
    }

    /** Commits one deletion per idempotency {@code key}, and waits briefly for its acknowledgement. */
    public Deletion deleteRows(String dataset, Filter filter, String key, ClientRequest request) {
        return committer.awaitDeletion(
                dataset,
                committer.commitEdit(dataset, key, request, createPlanner(dataset, createSelector(dataset, filter))));
    }

    /** Ends the refusal of reads that {@link LostEdits} cause. A node refuses them until it has the new edits, so that needs no wait. */
    public Deletion recoverDeletions(
            String dataset, boolean applies, boolean acceptsMissingRows, String key, ClientRequest request) {
        catalogClient.readLatest();
        LostEdits.awaitReports(node, dataset, LostEdits::new);
        Catalog catalog = node.getCatalog();
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, catalog.requireDataset(dataset));
        List<String> names = orphaned.listNames(BlobKind.EDIT).stream()
                .filter(name -> LostEdits.awaitsDecision(catalog, name))
                .toList();
        long revision = catalog.getDatasetRevision(dataset);
        long rowCount = 0;
        boolean isRepetition = EditCommands.CommitEdit.createWithoutRows(catalog, dataset, key)
                .findRevision(catalog)
                .isPresent();
        if (applies) {
            new LostEdits(catalog).checkComplete(dataset, names);
        }
        List<EditSection> lostSections =
                new EditRecovery(node, committer).restoreListedEdits(dataset, orphaned.loadFiles(names));
        Optional<ApiException> missingRows =
                new ChunkRecovery(node, orphans, committer.edits).recoverChunks(dataset, acceptsMissingRows);
        if (applies && (isRepetition || !names.isEmpty())) {
            revision = committer.commitEdit(
                    dataset,
                    key,
                    request,
                    latest -> EditCommitter.Plan.createDeletion(
                            committer.findMatches(latest, dataset, EditFile.uniteDeletedIds(lostSections))));
            rowCount = committer.countRows(node.getCatalog(), dataset, revision, false);
            new EditRecovery(node, committer).repeatCorrections(dataset, lostSections, key, request);
        }
        catalogClient.submitCommand(new EditCommands.ResolveLostEdits(
                dataset, catalog.computeDatasetKey(dataset), catalog.findEpoch().computeIdFloor()));
        if (missingRows.isPresent()) {
            throw missingRows.get();
        }
        return new Deletion(dataset, revision, rowCount, Deletion.State.COMPLETE);
    }

    public Deletion describeDeletion(String dataset, long revision) {
        Catalog catalog = catalogClient.readLatest();
        Deletion.State state = EditCommitter.findState(catalog, dataset, revision);
        return new Deletion(dataset, revision, committer.countRows(catalog, dataset, revision, false), state);
    }

    private RowSelector createSelector(String dataset, Filter filter) {
        return FilterSelector.createConditional(
                committer.matcher, filter, "to delete all rows, run 'gngtree dataset delete " + dataset + "'");
    }

    private Function<Catalog, EditCommitter.Plan> createPlanner(String dataset, RowSelector selector) {
        return catalog -> EditCommitter.Plan.createDeletion(committer.findMatches(catalog, dataset, selector));
    }
}
