package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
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
        long rowCount = createPlanner(dataset, filter).apply(catalog).countRows();
        // The plan does not notice a lost file that its workers have cached.
        committer.restorer.restoreAnyFile(catalog, dataset, createSelector(dataset, filter), null);
        return new Deletion(dataset, catalog.getDatasetRevision(dataset), rowCount, Deletion.State.DRY_RUN);
    }

    /** Commits one deletion per idempotency {@code key}, and waits briefly for its acknowledgement. */
    public Deletion deleteRows(String dataset, Filter filter, String key, ClientRequest request) {
        return committer.awaitDeletion(
                dataset, committer.commitFilteredEdit(dataset, filter, key, request, createPlanner(dataset, filter)));
    }

    /** Ends the refusal of reads that {@link LostEdits} cause. A node refuses them until it has the new edits, so that needs no wait. */
    public Deletion recoverDeletions(
            String dataset, boolean applies, boolean acceptsMissingRows, String key, ClientRequest request) {
        catalogClient.readLatest();
        LostEdits.awaitReports(node, node::getCatalog, LostEdits::new, dataset);
        Catalog catalog = node.getCatalog();
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, catalog.requireDataset(dataset));
        List<String> names = orphaned.listNames(BlobKind.EDIT).stream()
                .filter(name -> LostEdits.awaitsDecision(catalog, name))
                .toList();
        SortedSet<Long> ownerIds =
                names.stream().map(BlobNames::getOwnerId).collect(Collectors.toCollection(TreeSet::new));
        new LostEdits(catalog).checkComplete(dataset, ownerIds);
        if (applies) {
            orphaned.checkCommitsKnown(names);
        }
        EditRecovery recovery = new EditRecovery(node, committer, dataset, request, ownerIds);
        SequencedMap<String, List<EditSection>> files = orphaned.loadFiles(names);
        try {
            return executeDecision(catalog, recovery, orphaned, files, applies, acceptsMissingRows, key);
        } catch (ApiException error) {
            if (!applies || acceptsMissingRows || error.getCode() != ErrorCode.CONFLICT) {
                throw error;
            }
            List<EditSection> sections = OrphanedEdits.selectNewestSections(files);
            throw new UnexaminedFiles(recovery, sections).extendRefusal(error, EditFile.uniteDeletedIds(sections));
        }
    }

    private Deletion executeDecision(
            Catalog catalog,
            EditRecovery recovery,
            OrphanedEdits orphaned,
            SequencedMap<String, List<EditSection>> files,
            boolean applies,
            boolean acceptsMissingRows,
            String key) {
        String dataset = recovery.dataset();
        List<EditSection> lostSections = recovery.restoreListedEdits(files, acceptsMissingRows || !applies);
        if (applies) {
            recovery.restoreAttributes(lostSections, acceptsMissingRows);
        }
        ChunkRecovery chunks = new ChunkRecovery(node, orphans, committer.edits);
        IdSet deletedIds = EditFile.uniteDeletedIds(lostSections);
        IdSet repeatedIds = applies ? deletedIds : IdSet.fromIds();
        ChunkRecovery.StaleRows staleRows = chunks.findStaleRows(
                catalogClient.readLatest().requireDataset(dataset),
                orphaned,
                OrphanedEdits.selectNewestSections(files),
                repeatedIds);
        recovery.deleteStaleRows(staleRows.ids(), acceptsMissingRows ? null : repeatedIds, key);
        Optional<ApiException> missingRows =
                chunks.recoverChunks(dataset, staleRows.lostChunks(), repeatedIds, acceptsMissingRows);
        Optional<Long> revision;
        long unexaminedRowCount;
        try {
            UnexaminedFiles unexamined = new UnexaminedFiles(recovery, applies ? lostSections : List.of());
            unexamined.deleteRows(deletedIds, acceptsMissingRows, key);
            SortedSet<Long> lostHashes = unexamined.listLostContents();
            if (!lostHashes.isEmpty() && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                // Every later commit of such a file is refused, and the second pass finds those since the first.
                catalogClient.submitCommand(new EditCommands.ResolveLostEdits(
                        dataset, catalog.computeDatasetKey(dataset), 0, null, lostHashes));
                unexamined.deleteRows(deletedIds, acceptsMissingRows, key);
            }
            unexaminedRowCount = unexamined.countDeletedRows(key);
            revision = applies ? recovery.repeatDeletions(deletedIds, lostHashes, key) : Optional.empty();
            recovery.recordErasedRows(chunks, lostSections, applies, key);
            recovery.commitDecision(
                    catalog,
                    lostSections,
                    applies ? recovery.repeatCorrections(orphaned, lostSections, lostHashes, key) : Optional.empty());
        } catch (ApiException error) {
            // An edit cannot read the rows of a lost chunk.
            throw missingRows.orElse(error);
        }
        if (missingRows.isPresent()) {
            throw missingRows.get();
        }
        return new Deletion(
                dataset,
                revision.orElse(catalog.getDatasetRevision(dataset)),
                revision.map(found -> committer.countRows(node.getCatalog(), dataset, found, false))
                                .orElse(0L)
                        + unexaminedRowCount,
                Deletion.State.COMPLETE);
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

    private Function<Catalog, EditCommitter.Plan> createPlanner(String dataset, Filter filter) {
        RowSelector selector = createSelector(dataset, filter);
        return catalog -> committer.restorer.runWithRestoration(
                catalog,
                dataset,
                createSelector(dataset, filter),
                null,
                () -> EditCommitter.Plan.createDeletion(committer.findMatches(catalog, dataset, selector)));
    }
}
